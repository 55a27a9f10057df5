package client

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// The tags of fields in etcd's rpc.proto and kv.proto.
const (
	varintType, bytesType = uint64(protowire.VarintType), uint64(protowire.BytesType)

	chunkResponseTag = 1<<3 | bytesType
	keyValuesTag     = 2<<3 | bytesType
	eventsTag        = 11<<3 | bytesType

	eventTypeTag     = 1<<3 | varintType
	eventKeyValueTag = 2<<3 | bytesType
	eventPreviousTag = 3<<3 | bytesType

	keyTag            = 1<<3 | bytesType
	createRevisionTag = 2<<3 | varintType
	modRevisionTag    = 3<<3 | varintType
	versionTag        = 4<<3 | varintType
	valueTag          = 5<<3 | bytesType
	leaseTag          = 6<<3 | varintType
)

// decodePage passes each key-value of a RangeResponse to visit, and returns the other fields.
func (m *rawMessage) decodePage(visit func(*mvccpb.KeyValue) error) (*pb.RangeResponse, error) {
	d, response := openDecoder(m), new(pb.RangeResponse)
	defer d.releaseMessage(m)
	return response, d.decodeRangeResponse(d.remainingBytes, response, visit)
}

// decodeChunk is decodePage for a RangeStreamResponse.
func (m *rawMessage) decodeChunk(visit func(*mvccpb.KeyValue) error) (*pb.RangeResponse, error) {
	d, response := openDecoder(m), new(pb.RangeResponse)
	defer d.releaseMessage(m)
	return response, d.splitMessage(d.remainingBytes, chunkResponseTag, new(pb.RangeStreamResponse), func(lengthBytes int) error {
		return d.decodeRangeResponse(lengthBytes, response, visit)
	})
}

// decodeWatchResponse passes each event to visit, with a Kv that is not nil, and returns the other fields.
func (m *rawMessage) decodeWatchResponse(visit func(*mvccpb.Event) error) (*pb.WatchResponse, error) {
	d, response := openDecoder(m), new(pb.WatchResponse)
	defer d.releaseMessage(m)
	return response, d.splitMessage(d.remainingBytes, eventsTag, response, func(lengthBytes int) error {
		if err := d.decodeEvent(d.readBytes(lengthBytes)); err != nil {
			return err
		}
		return visit(&d.event)
	})
}

// A decoder reads protobuf fields from a message that is split over buffers.
type decoder struct {
	current []byte
	buffers mem.BufferSlice
	// remainingBytes is the total length of current and buffers.
	remainingBytes int
	// scratch holds a field that spans buffers.
	scratch            []byte
	event              mvccpb.Event
	keyValue, previous mvccpb.KeyValue
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

func openDecoder(message *rawMessage) *decoder {
	d := decoders.Get().(*decoder)
	d.buffers, d.remainingBytes = message.buffers, message.buffers.Len()
	return d
}

func (d *decoder) releaseMessage(message *rawMessage) {
	*d = decoder{scratch: d.scratch}
	decoders.Put(d)
	message.releaseBuffers()
}

func (d *decoder) decodeRangeResponse(lengthBytes int, response *pb.RangeResponse, visit func(*mvccpb.KeyValue) error) error {
	return d.splitMessage(lengthBytes, keyValuesTag, response, func(lengthBytes int) error {
		d.keyValue = mvccpb.KeyValue{}
		if err := mergeKeyValue(d.readBytes(lengthBytes), &d.keyValue); err != nil {
			return err
		}
		return visit(&d.keyValue)
	})
}

// splitMessage reads a message of lengthBytes. readField must read the content of each
// field with selectedTag. The standard decoder merges the other fields into remainder.
func (d *decoder) splitMessage(lengthBytes int, selectedTag uint64, remainder proto.Message, readField func(lengthBytes int) error) error {
	var otherFields []byte
	for endBytes := d.remainingBytes - lengthBytes; d.remainingBytes > endBytes; {
		tag, err := binary.ReadUvarint(d)
		var varint, contentBytes uint64
		wireType := protowire.Type(tag & 7)
		switch {
		case err != nil:
		case wireType == protowire.VarintType:
			varint, err = binary.ReadUvarint(d)
		case wireType == protowire.BytesType:
			varint, err = binary.ReadUvarint(d)
			contentBytes = varint
		case wireType == protowire.Fixed32Type:
			contentBytes = 4
		case wireType == protowire.Fixed64Type:
			contentBytes = 8
		default:
			err = fmt.Errorf("wire type %d", wireType)
		}
		if err != nil || d.remainingBytes < endBytes || contentBytes > uint64(d.remainingBytes-endBytes) {
			return fmt.Errorf("%w: field %d of %d bytes: %w", ErrInvalidResponse, tag>>3, contentBytes, cmp.Or(err, io.ErrUnexpectedEOF))
		}
		if tag == selectedTag {
			if err := readField(int(contentBytes)); err != nil {
				return err
			}
			continue
		}
		if otherFields = binary.AppendUvarint(otherFields, tag); wireType == protowire.VarintType || wireType == protowire.BytesType {
			otherFields = binary.AppendUvarint(otherFields, varint)
		}
		otherFields = append(otherFields, d.readBytes(int(contentBytes))...)
	}
	if err := (proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}).Unmarshal(otherFields, remainder); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidResponse, err)
	}
	return nil
}

// readBytes requires lengthBytes <= remainingBytes. The result is valid until the next read.
func (d *decoder) readBytes(lengthBytes int) []byte {
	d.remainingBytes -= lengthBytes
	if lengthBytes <= len(d.current) {
		content := d.current[:lengthBytes]
		d.current = d.current[lengthBytes:]
		return content
	}
	content := d.scratch[:0]
	for len(content)+len(d.current) < lengthBytes {
		content = append(content, d.current...)
		d.current, d.buffers = d.buffers[0].ReadOnlyData(), d.buffers[1:]
	}
	lastBytes := lengthBytes - len(content)
	content = append(content, d.current[:lastBytes]...)
	d.scratch, d.current = content, d.current[lastBytes:]
	return content
}

func (d *decoder) ReadByte() (byte, error) {
	if d.remainingBytes == 0 {
		return 0, io.ErrUnexpectedEOF
	}
	return d.readBytes(1)[0], nil
}

// visitFields passes the integer of each varint field, and the content of each length-delimited field.
func visitFields(encoded []byte, visit func(tag, integer uint64, content []byte) error) error {
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeTag(encoded)
		var integer uint64
		var content []byte
		if length >= 0 {
			switch encoded = encoded[length:]; wireType {
			case protowire.VarintType:
				integer, length = protowire.ConsumeVarint(encoded)
			case protowire.BytesType:
				content, length = protowire.ConsumeBytes(encoded)
			default:
				length = protowire.ConsumeFieldValue(number, wireType, encoded)
			}
		}
		if length < 0 {
			return fmt.Errorf("%w: field %d: %w", ErrInvalidResponse, number, protowire.ParseError(length))
		} else if !number.IsValid() {
			return fmt.Errorf("%w: field number %d", ErrInvalidResponse, number)
		}
		// Without the clip, a view's append to a key would overwrite the next field.
		if err := visit(protowire.EncodeTag(number, wireType), integer, slices.Clip(content)); err != nil {
			return err
		}
		encoded = encoded[length:]
	}
	return nil
}

// decodeEvent makes d.event refer to encoded.
func (d *decoder) decodeEvent(encoded []byte) error {
	d.event, d.keyValue, d.previous = mvccpb.Event{Kv: &d.keyValue}, mvccpb.KeyValue{}, mvccpb.KeyValue{}
	return visitFields(encoded, func(tag, integer uint64, content []byte) error {
		switch tag {
		case eventTypeTag:
			d.event.Type = mvccpb.Event_EventType(integer)
		case eventKeyValueTag:
			return mergeKeyValue(content, &d.keyValue)
		case eventPreviousTag:
			d.event.PrevKv = &d.previous
			return mergeKeyValue(content, &d.previous)
		}
		return nil
	})
}

// mergeKeyValue makes keyValue refer to encoded.
func mergeKeyValue(encoded []byte, keyValue *mvccpb.KeyValue) error {
	return visitFields(encoded, func(tag, integer uint64, content []byte) error {
		switch tag {
		case keyTag:
			keyValue.Key = content
		case createRevisionTag:
			keyValue.CreateRevision = int64(integer)
		case modRevisionTag:
			keyValue.ModRevision = int64(integer)
		case versionTag:
			keyValue.Version = int64(integer)
		case valueTag:
			keyValue.Value = content
		case leaseTag:
			keyValue.Lease = int64(integer)
		}
		return nil
	})
}
