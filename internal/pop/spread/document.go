package spread

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
	"vasterline.dev/vasterline/internal/pki"
	"vasterline.dev/vasterline/internal/revision"
	"vasterline.dev/vasterline/internal/transfer"
)

// encodeDocument returns the length-delimited update without its objects, and then the compressed
// objects. The first chunk thereby proves the version.
func encodeDocument(update *controlv1.SignedConfig, compressor *flate.Writer) ([]byte, error) {
	var document bytes.Buffer
	header := &controlv1.SignedConfig{Generation: update.Generation, Revision: update.Revision, Full: update.Full, Signature: update.Signature}
	_, headerErr := protodelim.MarshalTo(&document, header)
	objects, objectsErr := proto.Marshal(&controlv1.SignedConfig{Deleted: update.Deleted, Put: update.Put})
	compressor.Reset(&document)
	_, writeErr := compressor.Write(objects)
	err := errors.Join(headerErr, objectsErr, writeErr, compressor.Close())
	return document.Bytes(), err
}

// decodeHeader verifies the signature at the start of a document.
func decodeHeader(verifier pki.Verifier, document []byte) (header *controlv1.SignedConfig, rest *bytes.Reader, err error) {
	header, rest = &controlv1.SignedConfig{}, bytes.NewReader(document)
	if err := (protodelim.UnmarshalOptions{MaxSize: transfer.ChunkSize}).UnmarshalFrom(rest, header); err != nil {
		return nil, nil, err
	}
	return header, rest, revision.VerifySignature(verifier, header)
}

// decodeDocument verifies the signature, but not the objects.
func decodeDocument(verifier pki.Verifier, document []byte) (*controlv1.SignedConfig, error) {
	update, compressed, err := decodeHeader(verifier, document)
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(compressed), revision.MaxEncodedBytes))
	if err != nil {
		return nil, err
	}
	objects := &controlv1.SignedConfig{}
	err = proto.Unmarshal(encoded, objects)
	update.Deleted, update.Put = objects.Deleted, objects.Put
	return update, err
}
