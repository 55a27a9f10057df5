package rpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcgzip "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/client/compression"
	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/base/wire"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2/grpccall"
)

func TestStreamMixesCompressedAndUncompressedMessages(t *testing.T) {
	value := bytes.Repeat([]byte("levee "), 1000)
	client := startServer(t, func(stream *Stream) error {
		encoding := stream.SelectEncoding()
		if err := stream.Send(wrapperspb.Bytes([]byte(encoding.String()))); err != nil {
			return err
		}
		message := compress.NewMessage(encoding)
		message.AppendSegment(compress.Compress(encoding, [][]byte{value}, compress.StoreOnHeap))
		buffers, sizeBytes := message.Finish(wire.AppendFieldPrefix(nil, 1, len(value)))
		stream.BeginCompressedMessage(sizeBytes)
		return stream.WritePiece(buffers, nil, nil)
	}).dial(t)
	for _, accepted := range [][]string{{grpcgzip.Name}, {grpcgzip.Name, compression.Name}} {
		stream, err := client.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, methodName, experimental.AcceptCompressors(accepted...))
		require.NoError(t, err)
		for _, expected := range []string{accepted[len(accepted)-1], string(value)} {
			var response wrapperspb.BytesValue
			require.NoError(t, stream.RecvMsg(&response))
			require.Equal(t, expected, string(response.Value))
		}
	}
}

func TestFullLinkGivesEveryStreamASlowPathUntilThatExpires(t *testing.T) {
	isLimiting := false
	server := &Server{options: Options{IsLinkLimiting: func() bool { return isLimiting }}}
	stream := &Stream{connection: &connection{server: server}}
	server.observeLink()
	require.False(t, stream.HasSlowPath())
	for _, isLimiting = range []bool{true, false} {
		server.observeLink()
		require.True(t, stream.HasSlowPath())
	}
	server.sweepCount.Add(int64(slowPathDuration / sweepInterval))
	require.False(t, stream.HasSlowPath())
}

func TestGzipRequestsAreReservedAndLimitedByTheirExpandedSize(t *testing.T) {
	client := startServer(t, func(stream *Stream) error {
		var message wrapperspb.BytesValue
		reservation, err := stream.Receive(&message)
		if err != nil {
			return err
		}
		defer reservation.Release()
		if pools := stream.method.Pools; pools.Messages.GetUsedBytes()+pools.LargeMessages.GetUsedBytes() < int64(len(message.Value))*budget.RequestExpansionFactor {
			return status.Errorf(codes.DataLoss, "a request of %d bytes is not reserved", len(message.Value))
		}
		return stream.Send(&message)
	}).dial(t)
	noise := make([]byte, maxMessageBytes/2)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, value := range [][]byte{{1}, make([]byte, maxMessageBytes-4), noise[:30<<10], noise} {
		var response wrapperspb.BytesValue
		require.NoError(t, client.Invoke(t.Context(), methodName, wrapperspb.Bytes(value), &response, grpc.UseCompressor(grpcgzip.Name)))
		require.True(t, bytes.Equal(value, response.Value), "%d bytes", len(value))
	}
	err := client.Invoke(t.Context(), methodName, wrapperspb.Bytes(make([]byte, maxMessageBytes)), &wrapperspb.BytesValue{}, grpc.UseCompressor(grpcgzip.Name))
	require.Equal(t, codes.ResourceExhausted, status.Code(err), err)
}

func TestGzipRequestWithAWrongSizeOrChecksumFails(t *testing.T) {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write(make([]byte, 1000))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	member := grpccall.GzipMessage(buffer.Bytes())
	require.NoError(t, member.DecodeInto(make([]byte, 1000)))
	require.ErrorContains(t, member.DecodeInto(make([]byte, 999)), "exceeds the declared")
	require.ErrorContains(t, member.DecodeInto(make([]byte, 1001)), io.ErrUnexpectedEOF.Error())
	for lengthBytes := range member {
		require.Error(t, member[:lengthBytes].DecodeInto(make([]byte, 1000)), "truncated to %d bytes", lengthBytes)
	}
	binary.LittleEndian.PutUint32(member[len(member)-8:], 1)
	require.ErrorContains(t, member.DecodeInto(make([]byte, 1000)), gzip.ErrChecksum.Error())
}
