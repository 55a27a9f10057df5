package client

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func newKeyValues(keyCount, valueBytes int) (keyValues []*mvccpb.KeyValue) {
	for index := range int64(keyCount) {
		keyValues = append(keyValues, &mvccpb.KeyValue{
			Key: []byte(formatKey(int(index))), Value: bytes.Repeat([]byte{byte(index)}, valueBytes),
			CreateRevision: 2 + index, ModRevision: 300 + index, Version: 1 + index, Lease: index % 2,
		})
	}
	return keyValues
}

func encodeMessage(t testing.TB, message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return encoded
}

func splitIntoBuffers(encoded []byte, bufferBytes int) *rawMessage {
	var message rawMessage
	for part := range slices.Chunk(encoded, bufferBytes) {
		message.buffers = append(message.buffers, mem.SliceBuffer(part), mem.SliceBuffer(nil))
	}
	return &message
}

// decodeInPlace returns what the in-place decoder finds in a message with the type of template.
func decodeInPlace(message *rawMessage, template proto.Message) (proto.Message, error) {
	if _, isWatch := template.(*pb.WatchResponse); isWatch {
		var events []*mvccpb.Event
		response, err := message.decodeWatchResponse(func(event *mvccpb.Event) error {
			events = append(events, proto.CloneOf(event))
			return nil
		})
		response.Events = events
		return response, err
	}
	var keyValues []*mvccpb.KeyValue
	response, err := message.decodeChunk(func(keyValue *mvccpb.KeyValue) error {
		keyValues = append(keyValues, proto.CloneOf(keyValue))
		return nil
	})
	response.Kvs = keyValues
	return &pb.RangeStreamResponse{RangeResponse: response}, err
}

func newSampleMessages() []proto.Message {
	header, keyValues := &pb.ResponseHeader{ClusterId: 7, Revision: 900}, newKeyValues(4, 40)
	return []proto.Message{
		&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Header: header, Kvs: keyValues, More: true, Count: 1000}},
		&pb.WatchResponse{Header: header, WatchId: 3, Events: []*mvccpb.Event{{Type: mvccpb.Event_DELETE, Kv: keyValues[1], PrevKv: keyValues[3]}, {Kv: keyValues[2]}}},
	}
}

func TestDecoderSkipsUnknownFieldsForAnyBufferSize(t *testing.T) {
	unknownFields := protowire.AppendBytes(protowire.AppendTag(nil, 97, protowire.BytesType), []byte("padding"))
	unknownFields = protowire.AppendFixed32(protowire.AppendTag(unknownFields, 98, protowire.Fixed32Type), 1)
	unknownFields = protowire.AppendFixed64(protowire.AppendTag(unknownFields, 99, protowire.Fixed64Type), 1)
	for _, expected := range newSampleMessages() {
		for _, bufferBytes := range []int{1, 2, 3, 7, 100, 1 << 14} {
			decoded, err := decodeInPlace(splitIntoBuffers(append(encodeMessage(t, expected), unknownFields...), bufferBytes), expected)
			require.NoError(t, err)
			require.True(t, proto.Equal(expected, decoded), "bufferBytes=%d: %v", bufferBytes, decoded)
		}
	}
}

// FuzzDecoder requires that the standard decoder agrees with every result of the in-place decoder.
func FuzzDecoder(f *testing.F) {
	for _, message := range newSampleMessages() {
		encoded := encodeMessage(f, message)
		f.Add(encoded, uint8(50))
		f.Add(encoded[:len(encoded)/2], uint8(0))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, bufferBytes uint8) {
		chunk, watchResponse := &pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{}}, &pb.WatchResponse{}
		for _, expected := range []proto.Message{chunk, watchResponse} {
			decoded, err := decodeInPlace(splitIntoBuffers(encoded, 1+int(bufferBytes)), expected)
			if err != nil {
				require.ErrorIs(t, err, ErrInvalidResponse)
				continue
			}
			require.NoError(t, proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}.Unmarshal(encoded, expected))
			for _, event := range watchResponse.Events {
				event.Kv = cmp.Or(event.Kv, &mvccpb.KeyValue{})
			}
			require.True(t, proto.Equal(expected, decoded), "expected %v, got %v", expected, decoded)
		}
	})
}

func BenchmarkDecodePage(b *testing.B) {
	buffers := splitIntoBuffers(encodeMessage(b, &pb.RangeResponse{Kvs: newKeyValues(85, 3000)}), 16<<10).buffers
	b.SetBytes(int64(buffers.Len()))
	b.ReportAllocs()
	for b.Loop() {
		_, err := (&rawMessage{buffers}).decodePage(func(*mvccpb.KeyValue) error { return nil })
		require.NoError(b, err)
	}
}
