package load

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// errWrongAnswer marks a response that is malformed, or differs from the expected one.
var errWrongAnswer = errors.New("wrong answer")

func newWrongAnswer(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errWrongAnswer, fmt.Sprintf(format, arguments...))
}

// messageReader walks the protobuf fields of gRPC messages as they arrive. It
// discards whatever a callback leaves unread, so no whole message is in memory.
type messageReader struct {
	reader *bufio.Reader
	// offset is the number of bytes consumed, without message headers.
	offset uint64
	field  []byte
}

func newMessageReader(body io.Reader, bufferSizeBytes int) *messageReader {
	return &messageReader{reader: bufio.NewReaderSize(body, bufferSizeBytes)}
}

func (m *messageReader) ReadByte() (byte, error) {
	m.offset++
	return m.reader.ReadByte()
}

// readMessages calls visit at the start of each message, until the body ends.
func (m *messageReader) readMessages(visit func(sizeBytes uint64) error) error {
	for {
		var header [messageHeaderBytes]byte
		if _, err := io.ReadFull(m.reader, header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := m.consumeBytes(uint64(binary.BigEndian.Uint32(header[1:])), visit); err != nil {
			return err
		}
	}
}

func (m *messageReader) consumeBytes(sizeBytes uint64, visit func(sizeBytes uint64) error) error {
	endOffset := m.offset + sizeBytes
	if err := visit(sizeBytes); err != nil {
		return err
	}
	_, err := m.reader.Discard(int(endOffset - m.offset))
	m.offset = endOffset
	return err
}

// readFields calls visit with the value of each integer field, and the length of each other field, in the next sizeBytes.
func (m *messageReader) readFields(sizeBytes uint64, visit func(number protowire.Number, value uint64) error) error {
	for endOffset := m.offset + sizeBytes; m.offset < endOffset; {
		tag, tagErr := binary.ReadUvarint(m)
		value, valueErr := binary.ReadUvarint(m)
		err := errors.Join(tagErr, valueErr)
		switch number, wireType := protowire.DecodeTag(tag); {
		case err != nil:
		case wireType == protowire.VarintType && m.offset <= endOffset:
			err = visit(number, value)
		case wireType == protowire.BytesType && value <= sizeBytes && m.offset+value <= endOffset:
			err = m.consumeBytes(value, func(uint64) error { return visit(number, value) })
		default:
			err = newWrongAnswer("field %d has wire type %d and length %d, in a message of %d bytes", number, wireType, value, sizeBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readPath calls visit at the start of each message that the field numbers of path lead to.
func (m *messageReader) readPath(sizeBytes uint64, path []protowire.Number, visit func(sizeBytes uint64) error) error {
	if len(path) == 0 {
		return visit(sizeBytes)
	}
	return m.readFields(sizeBytes, func(number protowire.Number, value uint64) error {
		if number != path[0] {
			return nil
		}
		return m.readPath(value, path[1:], visit)
	})
}

func (m *messageReader) decodeField(sizeBytes uint64, message proto.Message) error {
	m.offset += sizeBytes
	m.field = slices.Grow(m.field[:0], int(sizeBytes))[:sizeBytes]
	if _, err := io.ReadFull(m.reader, m.field); err != nil {
		return err
	}
	if err := proto.Unmarshal(m.field, message); err != nil {
		return newWrongAnswer("decode %T: %v", message, err)
	}
	return nil
}
