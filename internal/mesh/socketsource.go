package mesh

import (
	"time"

	"vasterline.dev/vasterline/internal/udpio"
)

// A batch is long if its messages have a mean size of minLongTrainSize. Shorter ones take longer to
// handle than to verify and seal, so more runners would mostly wait for each other.
const minLongTrainSize = 16 << 10

// socketSource is the Source of a worker that receives.
type socketSource struct {
	worker *Worker
	// buffers is nil for a Conn with one set of buffers.
	buffers udpio.BufferSelector
	wakeAt  time.Duration
	batches [MaxRunners]socketBatch
}

type socketBatch struct {
	messages   []udpio.Message
	receivedAt time.Duration
	decoder    decoder
	isDecoded  bool
}

func (w *Worker) run() error {
	source := &socketSource{worker: w}
	source.buffers, _ = w.conn.(udpio.BufferSelector)
	return w.RunSource(source)
}

func (s *socketSource) ReadBatch(bufferIndex int, mayWait bool) (_ BatchKind, err error) {
	batch, node := &s.batches[bufferIndex], s.worker.node
	var timeout time.Duration
	if mayWait {
		timeout = max(s.wakeAt-node.Now(), 0)
	}
	if s.buffers != nil {
		s.buffers.SelectBuffers(bufferIndex)
	}
	if batch.messages, err = s.worker.conn.Receive(timeout); len(batch.messages) == 0 {
		return BatchEmpty, err
	}
	batch.receivedAt = node.Now()
	totalSize := 0
	for index := range batch.messages {
		totalSize += len(batch.messages[index].Data)
	}
	if totalSize >= len(batch.messages)*minLongTrainSize && s.buffers != nil {
		return BatchLong, nil
	}
	return BatchOrdinary, nil
}

func (s *socketSource) PrepareBatch(bufferIndex int) {
	batch, node := &s.batches[bufferIndex], s.worker.node
	batch.decoder.decodeMessages(node, batch.messages)
	if batch.isDecoded = true; node.options.FindPayloadKeys != nil {
		batch.decoder.verifyPayloads(node.options.FindPayloadKeys)
	}
}

func (s *socketSource) HandleBatch(bufferIndex int) {
	if batch := &s.batches[bufferIndex]; batch.isDecoded {
		s.wakeAt, batch.isDecoded = s.worker.processDecodedBatch(batch.messages, &batch.decoder, batch.receivedAt), false
	} else {
		s.wakeAt = s.worker.ProcessBatch(batch.messages)
	}
}
