package gateway

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const (
	// maxDecodedBytes is the largest input that protojson converts at once.
	maxDecodedBytes = 512
	// base64BlockBytes is a multiple of 3, so only the last block of a value is padded.
	base64BlockBytes = 3 << 10
)

// transcoder converts a message of any size from protobuf encoding to JSON, in constant memory. protojson converts small messages, strings
// and scalars. The transcoder splits larger messages into those, which requires that the elements of a repeated field are adjacent.
type transcoder struct {
	source io.LimitedReader
	input  *bufio.Reader
	output io.Writer
	// scratch holds the JSON of one step.
	scratch []byte
	// err is the first failure. After it, nothing is read or written.
	err error
}

var transcoders = sync.Pool{New: func() any { return &transcoder{input: bufio.NewReaderSize(nil, 2*base64BlockBytes)} }}

// transcodeMessage writes prefix, the JSON of the next sizeBytes of source, and suffix.
func transcodeMessage(output io.Writer, source io.Reader, sizeBytes int, messageType protoreflect.MessageType, prefix, suffix string) error {
	t := transcoders.Get().(*transcoder)
	defer transcoders.Put(t)
	t.source, t.output, t.err = io.LimitedReader{R: source, N: int64(sizeBytes)}, output, nil
	t.input.Reset(&t.source)
	t.writeText(prefix)
	t.convertMessage(messageType.New(), sizeBytes)
	t.writeText(suffix)
	t.source.R, t.output = nil, nil
	return t.err
}

func (t *transcoder) getUnreadBytes() int { return int(t.source.N) + t.input.Buffered() }

// peekInput returns bytes that are valid until the next read.
func (t *transcoder) peekInput(sizeBytes int) (data []byte) {
	if t.err == nil {
		data, t.err = t.input.Peek(sizeBytes)
	}
	return data
}

func (t *transcoder) skipInput(sizeBytes int) {
	if t.err == nil {
		_, t.err = t.input.Discard(sizeBytes)
	}
}

func (t *transcoder) readInput(sizeBytes int) []byte {
	defer t.skipInput(sizeBytes)
	return t.peekInput(sizeBytes)
}

func (t *transcoder) writeOutput(data []byte) {
	if t.err == nil {
		_, t.err = t.output.Write(data)
	}
}

func (t *transcoder) writeText(texts ...string) {
	t.scratch = t.scratch[:0]
	for _, text := range texts {
		t.scratch = append(t.scratch, text...)
	}
	t.writeOutput(t.scratch)
}

// encodeJSON overwrites t.scratch.
func (t *transcoder) encodeJSON(message proto.Message) []byte {
	if t.err == nil {
		t.scratch, t.err = protojson.MarshalOptions{UseProtoNames: true, AllowPartial: true}.MarshalAppend(t.scratch[:0], message)
	}
	return t.scratch
}

// decodeFields overwrites message with the next sizeBytes, and returns it.
func (t *transcoder) decodeFields(message protoreflect.Message, sizeBytes int) proto.Message {
	if encoded := t.readInput(sizeBytes); t.err == nil {
		t.err = proto.Unmarshal(encoded, message.Interface())
	}
	return message.Interface()
}

// objectState is the position in a JSON object that is written field by field.
type objectState struct {
	// separator precedes the next member. terminator closes the current member, if that is an array.
	separator, terminator string
	// field is that of the latest length-delimited value, and child a message of its type.
	field protoreflect.FieldDescriptor
	child protoreflect.Message
}

// convertMessage converts the next sizeBytes. message gives their type, and is overwritten.
func (t *transcoder) convertMessage(message protoreflect.Message, sizeBytes int) {
	if sizeBytes <= maxDecodedBytes {
		t.writeOutput(t.encodeJSON(t.decodeFields(message, sizeBytes)))
		return
	}
	var object objectState
	t.writeText("{")
	for followingBytes := t.getUnreadBytes() - sizeBytes; t.err == nil && t.getUnreadBytes() > followingBytes; {
		head := t.peekInput(min(t.getUnreadBytes()-followingBytes, maxDecodedBytes))
		if scalarBytes := measureVarintFields(head); scalarBytes > 0 {
			t.convertScalars(&object, message, scalarBytes)
		} else if t.err == nil {
			t.convertDelimitedField(&object, message, head)
		}
	}
	t.writeText(object.terminator, "}")
}

// measureVarintFields returns the size of the complete varint fields with which encoded starts.
func measureVarintFields(encoded []byte) (sizeBytes int) {
	for {
		_, wireType, fieldBytes := protowire.ConsumeField(encoded[sizeBytes:])
		if fieldBytes < 0 || wireType != protowire.VarintType {
			return sizeBytes
		}
		sizeBytes += fieldBytes
	}
}

func (t *transcoder) convertScalars(object *objectState, message protoreflect.Message, sizeBytes int) {
	scalars := t.decodeFields(message, sizeBytes)
	if message.SetUnknown(nil); proto.Size(scalars) == 0 {
		return
	}
	t.writeText(object.terminator, object.separator)
	t.writeContent(scalars)
	*object = objectState{separator: ","}
}

// writeContent writes the JSON of message without its braces or quotes.
func (t *transcoder) writeContent(message proto.Message) {
	if encoded := t.encodeJSON(message); t.err == nil {
		t.writeOutput(encoded[1 : len(encoded)-1])
	}
}

// convertDelimitedField converts the field of message whose tag and length are at the start of head.
func (t *transcoder) convertDelimitedField(object *objectState, message protoreflect.Message, head []byte) {
	number, wireType, tagBytes := protowire.ConsumeTag(head)
	length, lengthBytes := protowire.ConsumeVarint(head[max(tagBytes, 0):])
	if wireType != protowire.BytesType || lengthBytes < 0 {
		t.err = fmt.Errorf("field %d of %s has wire type %d or no valid length", number, message.Descriptor().FullName(), wireType)
		return
	}
	t.skipInput(tagBytes + lengthBytes)
	field := message.Descriptor().Fields().ByNumber(number)
	switch {
	case field == nil:
		t.skipInput(int(length))
		return
	case length == 0 && !field.HasPresence() && !field.IsList():
		return
	case field == object.field && field.IsList():
		t.writeText(",")
	case field.IsList():
		t.writeText(object.terminator, object.separator, `"`, field.TextName(), `":[`)
		*object = objectState{separator: ",", terminator: "]", field: field}
	default:
		t.writeText(object.terminator, object.separator, `"`, field.TextName(), `":`)
		*object = objectState{separator: ",", field: field}
	}
	switch field.Kind() {
	case protoreflect.MessageKind:
		if object.child == nil {
			object.child = newChildMessage(message, field)
		}
		t.convertMessage(object.child, int(length))
	case protoreflect.BytesKind:
		t.convertBytes(int(length))
	case protoreflect.StringKind:
		t.convertString(int(length))
	default:
		t.err = fmt.Errorf("packed field %s is not supported", field.FullName())
	}
}

func newChildMessage(parent protoreflect.Message, field protoreflect.FieldDescriptor) protoreflect.Message {
	if field.IsList() {
		return parent.NewField(field).List().NewElement().Message()
	}
	return parent.NewField(field).Message()
}

func (t *transcoder) convertBytes(sizeBytes int) {
	t.writeText(`"`)
	for ; sizeBytes > 0 && t.err == nil; sizeBytes -= base64BlockBytes {
		t.scratch = base64.StdEncoding.AppendEncode(t.scratch[:0], t.readInput(min(sizeBytes, base64BlockBytes)))
		t.writeOutput(t.scratch)
	}
	t.writeText(`"`)
}

func (t *transcoder) convertString(sizeBytes int) {
	t.writeText(`"`)
	for sizeBytes > 0 && t.err == nil {
		// A block ends before the first byte of a character.
		head := t.peekInput(min(sizeBytes, maxDecodedBytes+utf8.UTFMax))
		blockBytes := min(len(head), maxDecodedBytes)
		for blockBytes < len(head) && !utf8.RuneStart(head[blockBytes]) {
			blockBytes++
		}
		t.writeContent(wrapperspb.String(string(t.readInput(blockBytes))))
		sizeBytes -= blockBytes
	}
	t.writeText(`"`)
}
