package clients

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/bench/history"
)

// decodingKVClient adds a call option to the requests of a list.
type decodingKVClient struct {
	pb.KVClient
	option grpc.CallOption
}

func (c *decodingKVClient) Range(ctx context.Context, request *pb.RangeRequest, options ...grpc.CallOption) (*pb.RangeResponse, error) {
	return c.KVClient.Range(ctx, request, append([]grpc.CallOption{c.option}, options...)...)
}

func (c *decodingKVClient) RangeStream(ctx context.Context, request *pb.RangeRequest, options ...grpc.CallOption) (pb.KV_RangeStreamClient, error) {
	return c.KVClient.RangeStream(ctx, request, append([]grpc.CallOption{c.option}, options...)...)
}

// decodedMessage is the state of a list after one message. err means a wrong answer.
type decodedMessage struct {
	recorder history.ListRecorder
	err      error
}

// listDecoder is the gRPC codec of one Range or RangeStream call. It records the
// key-values where they lie in the receive buffers, and leaves them out of the
// decoded message. The standard codec copies each value twice and allocates it,
// which takes more CPU from the servers than their own work does.
type listDecoder struct {
	// recorder is the state before the next message.
	recorder history.ListRecorder
	// page is the result of the latest attempt of a Range call.
	page    decodedMessage
	scratch []byte

	// chunks holds a result for each chunk that clientv3 has not delivered yet.
	mutex  sync.Mutex
	chunks []decodedMessage
}

// Name is empty, so that requests keep the default content type.
func (d *listDecoder) Name() string { return "" }

func (d *listDecoder) Marshal(message any) (mem.BufferSlice, error) {
	return encoding.GetCodecV2(grpcproto.Name).Marshal(message)
}

func (d *listDecoder) Unmarshal(data mem.BufferSlice, message any) error {
	reader := wireReader{buffers: data, remainingBytes: data.Len(), scratch: &d.scratch}
	decoded := decodedMessage{recorder: d.recorder}
	switch message := message.(type) {
	case *pb.RangeResponse:
		message.Reset()
		decoded.err = decodeRangeResponse(&reader, 0, message, &decoded.recorder)
		d.page = decoded
	case *pb.RangeStreamResponse:
		message.RangeResponse = &pb.RangeResponse{}
		decoded.err = decodeChunk(&reader, message.RangeResponse, &decoded.recorder)
		d.recorder = decoded.recorder
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.chunks = append(d.chunks, decoded)
	default:
		return fmt.Errorf("a list cannot decode a %T", message)
	}
	return nil
}

// takeChunk returns the result of the oldest chunk, or nothing if the decoder is not in use.
func (d *listDecoder) takeChunk() (decoded decodedMessage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.chunks) > 0 {
		decoded, d.chunks = d.chunks[0], d.chunks[1:]
	}
	return decoded
}

// Field numbers from etcd's rpc.proto and kv.proto.
const (
	chunkResponseField = 1
	keyValuesField     = 2

	keyField            = 1
	createRevisionField = 2
	modRevisionField    = 3
	versionField        = 4
	valueField          = 5
	leaseField          = 6
)

func decodeChunk(reader *wireReader, response *pb.RangeResponse, recorder *history.ListRecorder) error {
	for reader.remainingBytes > 0 {
		number, wireType, value, err := reader.readFieldHeader()
		switch {
		case err != nil || wireType != protowire.BytesType:
		case number == chunkResponseField:
			err = decodeRangeResponse(reader, reader.remainingBytes-int(value), response, recorder)
		default:
			reader.readBytes(int(value))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// decodeRangeResponse reads until endBytes of the reader remain.
func decodeRangeResponse(reader *wireReader, endBytes int, response *pb.RangeResponse, recorder *history.ListRecorder) error {
	var keyValue mvccpb.KeyValue
	var otherFields []byte
	for reader.remainingBytes > endBytes {
		number, wireType, value, err := reader.readFieldHeader()
		if err != nil {
			return err
		}
		if number == keyValuesField && wireType == protowire.BytesType {
			if err := decodeKeyValue(reader.readBytes(int(value)), &keyValue); err != nil {
				return err
			}
			if err := recorder.AddKeyValue(&keyValue); err != nil {
				return err
			}
			continue
		}
		otherFields = protowire.AppendVarint(protowire.AppendTag(otherFields, number, wireType), value)
		if wireType == protowire.BytesType {
			otherFields = append(otherFields, reader.readBytes(int(value))...)
		}
	}
	if reader.remainingBytes != endBytes {
		return errors.New("a field extends past the end of its range response")
	}
	return proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}.Unmarshal(otherFields, response)
}

// decodeKeyValue makes keyValue refer to encoded.
func decodeKeyValue(encoded []byte, keyValue *mvccpb.KeyValue) error {
	keyValue.Key, keyValue.Value = nil, nil
	keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version, keyValue.Lease = 0, 0, 0, 0
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeTag(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		encoded = encoded[length:]
		var integer uint64
		switch wireType {
		case protowire.VarintType:
			integer, length = protowire.ConsumeVarint(encoded)
			switch number {
			case createRevisionField:
				keyValue.CreateRevision = int64(integer)
			case modRevisionField:
				keyValue.ModRevision = int64(integer)
			case versionField:
				keyValue.Version = int64(integer)
			case leaseField:
				keyValue.Lease = int64(integer)
			}
		case protowire.BytesType:
			var content []byte
			content, length = protowire.ConsumeBytes(encoded)
			switch number {
			case keyField:
				keyValue.Key = content
			case valueField:
				keyValue.Value = content
			}
		default:
			length = protowire.ConsumeFieldValue(number, wireType, encoded)
		}
		if length < 0 {
			return protowire.ParseError(length)
		}
		encoded = encoded[length:]
	}
	return nil
}

// wireReader reads protobuf fields from a message that is split over buffers.
type wireReader struct {
	current []byte
	buffers mem.BufferSlice
	// remainingBytes is the total length of current and buffers.
	remainingBytes int
	scratch        *[]byte
}

// readBytes requires length <= remainingBytes. The result is valid until the
// next read. It copies only bytes that span two buffers.
func (r *wireReader) readBytes(length int) []byte {
	r.remainingBytes -= length
	if length <= len(r.current) {
		content := r.current[:length]
		r.current = r.current[length:]
		return content
	}
	content := (*r.scratch)[:0]
	for len(content)+len(r.current) < length {
		content = append(content, r.current...)
		r.current, r.buffers = r.buffers[0].ReadOnlyData(), r.buffers[1:]
	}
	lastLength := length - len(content)
	content, r.current = append(content, r.current[:lastLength]...), r.current[lastLength:]
	*r.scratch = content
	return content
}

func (r *wireReader) ReadByte() (byte, error) {
	if r.remainingBytes == 0 {
		return 0, io.ErrUnexpectedEOF
	}
	return r.readBytes(1)[0], nil
}

// readFieldHeader returns as value the integer of a varint field, or the length
// of a bytes field, which is at most remainingBytes. A range response has no other types.
func (r *wireReader) readFieldHeader() (number protowire.Number, wireType protowire.Type, value uint64, err error) {
	tag, err := binary.ReadUvarint(r)
	if err != nil {
		return 0, 0, 0, err
	}
	number, wireType = protowire.DecodeTag(tag)
	if wireType != protowire.VarintType && wireType != protowire.BytesType {
		return 0, 0, 0, fmt.Errorf("field %d has wire type %d", number, wireType)
	}
	if value, err = binary.ReadUvarint(r); err == nil && wireType == protowire.BytesType && value > uint64(r.remainingBytes) {
		err = fmt.Errorf("field %d has length %d, but %d bytes remain", number, value, r.remainingBytes)
	}
	return number, wireType, value, err
}
