package clients

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
)

// newRangeResponse returns a response, and the recorder that its key-values produce.
func newRangeResponse(t testing.TB, keyCount, valueSizeBytes int) (*pb.RangeResponse, history.ListRecorder) {
	values, keyspace := workload.NewValueGenerator(1, 2.5), workload.Keyspace{Root: "/test/", ObjectCount: 1000, ObjectPrefixCount: 4}
	response := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 900, RaftTerm: 3}, More: true, Count: 1000}
	var recorder history.ListRecorder
	for i := range int64(keyCount) {
		value, _ := values.AppendValue(nil, uint64(i), 0, valueSizeBytes+int(i))
		keyValue := &mvccpb.KeyValue{Key: []byte(keyspace.FormatKey(int(i))), Value: value, CreateRevision: 2 + i, ModRevision: 300 + i, Version: 1 + i, Lease: i % 2}
		require.NoError(t, recorder.AddKeyValue(keyValue))
		response.Kvs = append(response.Kvs, keyValue)
	}
	return response, recorder
}

func encodeMessage(t testing.TB, message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return encoded
}

func splitIntoBuffers(encoded []byte, bufferSizeBytes int) (buffers mem.BufferSlice) {
	for piece := range slices.Chunk(encoded, bufferSizeBytes) {
		buffers = append(buffers, mem.SliceBuffer(piece), mem.SliceBuffer(nil))
	}
	return buffers
}

func TestListDecoderEqualsTheStandardDecoderForAnyBufferSize(t *testing.T) {
	response, expectedRecorder := newRangeResponse(t, 20, 120)
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), []byte("padding"))
	encodedPage := append(encodeMessage(t, response), unknownField...)
	encodedChunk := append(encodeMessage(t, &pb.RangeStreamResponse{RangeResponse: response}), unknownField...)
	response.Kvs = nil
	for _, bufferSizeBytes := range []int{1, 2, 3, 7, 100, 233, 1 << 14} {
		decoder, page, chunk := &listDecoder{}, &pb.RangeResponse{}, &pb.RangeStreamResponse{}
		// clientv3 repeats a Range whose status is retryable, after it has decoded the body.
		for range 2 {
			require.NoError(t, decoder.Unmarshal(splitIntoBuffers(encodedPage, bufferSizeBytes), page))
		}
		require.Equal(t, decodedMessage{recorder: expectedRecorder}, decoder.page)
		require.True(t, proto.Equal(response, page), page)

		require.NoError(t, decoder.Unmarshal(splitIntoBuffers(encodedChunk, bufferSizeBytes), chunk))
		require.Equal(t, decodedMessage{recorder: expectedRecorder}, decoder.takeChunk())
		require.True(t, proto.Equal(response, chunk.RangeResponse), chunk)
	}
}

func TestListDecoderAcceptsNoDamageThatTheStandardDecoderShows(t *testing.T) {
	response, expectedRecorder := newRangeResponse(t, 3, 30)
	encoded := encodeMessage(t, &pb.RangeStreamResponse{RangeResponse: response})
	random := rand.New(rand.NewPCG(1, 0))
	rejectionCount := 0
	for range 20_000 {
		damaged := slices.Clone(encoded)
		damaged[random.IntN(len(damaged))] = byte(random.Uint32())
		damaged = damaged[:len(damaged)-random.IntN(2)*random.IntN(len(damaged))]
		decoder := &listDecoder{}
		require.NoError(t, decoder.Unmarshal(splitIntoBuffers(damaged, 50), &pb.RangeStreamResponse{}))
		if decoded := decoder.takeChunk(); decoded.err != nil || decoded.recorder.Summary != expectedRecorder.Summary {
			rejectionCount++
			continue
		}
		var standard pb.RangeStreamResponse
		require.NoError(t, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(damaged, &standard))
		require.True(t, proto.Equal(&pb.RangeResponse{Kvs: response.Kvs}, &pb.RangeResponse{Kvs: standard.RangeResponse.Kvs}))
	}
	require.Greater(t, rejectionCount, 15_000)
}

func BenchmarkListDecoder(b *testing.B) {
	response, _ := newRangeResponse(b, 85, 3000)
	buffers := splitIntoBuffers(encodeMessage(b, response), 16<<10)
	decoder := &listDecoder{}
	b.SetBytes(int64(buffers.Len()))
	for b.Loop() {
		require.NoError(b, decoder.Unmarshal(buffers, &pb.RangeResponse{}))
	}
}
