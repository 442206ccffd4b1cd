package apiserver

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// messageCounter counts the messages of a request that is not decoded yet.
type messageCounter struct{ count, limit int }

func (c *messageCounter) countMessage() error {
	if c.count++; c.count > c.limit {
		return fmt.Errorf("the request has more than %d nested messages, such as operations, objects and rules; split it", c.limit)
	}
	return nil
}

// strictJSONCodec replaces Connect's JSON codec, which discards unknown fields: a misspelled
// "dry_run" or rule selector must be an error, not a different write.
type strictJSONCodec struct {
	name            string
	maxMessageCount int
}

func (c strictJSONCodec) Name() string { return c.name }

func (strictJSONCodec) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(message.(proto.Message))
}

func (c strictJSONCodec) Unmarshal(data []byte, message any) error {
	request := message.(proto.Message)
	if err := scanJSON(data, request.ProtoReflect().Descriptor(), c.maxMessageCount); err != nil {
		return err
	}
	return protojson.Unmarshal(data, request)
}

// strictBinaryCodec rejects the fields of a newer client, which this build would ignore.
type strictBinaryCodec struct{ maxMessageCount int }

func (strictBinaryCodec) Name() string { return "proto" }

func (strictBinaryCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (c strictBinaryCodec) Unmarshal(data []byte, message any) error {
	request := message.(proto.Message)
	if err := scanBinary(data, request.ProtoReflect().Descriptor(), &messageCounter{limit: c.maxMessageCount}); err != nil {
		return err
	}
	return proto.Unmarshal(data, request)
}

// scanBinary counts messages and finds unknown fields without allocating. No request type is recursive.
func scanBinary(data []byte, message protoreflect.MessageDescriptor, counter *messageCounter) error {
	err := counter.countMessage()
	for len(data) > 0 && err == nil {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		field := message.Fields().ByNumber(number)
		if field == nil || wireType != getWireType(field.Kind()) && (!field.IsList() || wireType != protowire.BytesType) {
			return errors.New("the request has fields that this version of the controller does not know")
		}
		if field.Message() != nil {
			_, _, tagSize := protowire.ConsumeTag(data)
			value, _ := protowire.ConsumeBytes(data[tagSize:])
			err = scanBinary(value, field.Message(), counter)
		}
		data = data[size:]
	}
	return err
}

func getWireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.MessageKind, protoreflect.StringKind, protoreflect.BytesKind:
		return protowire.BytesType
	case protoreflect.DoubleKind, protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind:
		return protowire.Fixed64Type
	case protoreflect.FloatKind, protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind:
		return protowire.Fixed32Type
	default:
		return protowire.VarintType
	}
}
