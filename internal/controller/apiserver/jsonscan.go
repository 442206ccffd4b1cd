package apiserver

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// jsonScanner checks what decoding would make expensive or invisible: the number of messages, and
// selectors that are present but empty.
type jsonScanner struct {
	*jsontext.Decoder
	counter messageCounter
}

func scanJSON(data []byte, message protoreflect.MessageDescriptor, maxMessageCount int) error {
	// protojson finds duplicate names.
	scanner := jsonScanner{jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true)), messageCounter{limit: maxMessageCount}}
	_, err := scanner.scanValue(message)
	return err
}

// scanValue consumes one value. message is the type of its objects, or nil if that is unknown.
func (s *jsonScanner) scanValue(message protoreflect.MessageDescriptor) (isEmpty bool, err error) {
	token, err := s.ReadToken()
	if err != nil {
		return false, err
	}
	switch token.Kind() {
	case '{':
		err = s.scanMembers(message)
	case '[':
		for isEmpty = true; err == nil && s.PeekKind() != ']'; isEmpty = false {
			_, err = s.scanValue(message)
		}
	default:
		return token.Kind() == 'n' || token.String() == "", nil
	}
	if err == nil {
		_, err = s.ReadToken()
	}
	return isEmpty, err
}

func (s *jsonScanner) scanMembers(message protoreflect.MessageDescriptor) error {
	for s.PeekKind() != '}' {
		key, err := s.ReadToken()
		if err != nil {
			return err
		}
		var field protoreflect.FieldDescriptor
		var valueType protoreflect.MessageDescriptor
		if name := key.String(); message != nil {
			field = cmp.Or(message.Fields().ByTextName(name), message.Fields().ByJSONName(name))
		}
		if field != nil {
			valueType = field.Message()
		}
		isEmpty, err := s.scanValue(valueType)
		if err != nil {
			return err
		}
		if isEmpty && field != nil && message.Name() == "Rule" && (field.IsList() || field.Name() == "protocol") {
			return fmt.Errorf("%s/%s: the value is empty, which would match everything; give a value, or remove the key",
				s.StackPointer().Parent(), field.Name())
		}
	}
	return s.counter.countMessage()
}
