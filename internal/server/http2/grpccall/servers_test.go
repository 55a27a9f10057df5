package grpccall

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	_ "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

const (
	maxRequestBytes  = 2 << 20
	cachedBlockBytes = 1 << 20
)

// serverCall lets both servers run the same handlers.
type serverCall interface {
	Context() context.Context
	GetMetadata(key string) []string
	AddResponseMetadata(key, value string)
	receiveMessage() ([]byte, error)
	sendMessage(message []byte) error
}

// cachedBlocks is replaced by a larger one in a benchmark's server.
var cachedBlocks = newRandomBytes(0, 2*cachedBlockBytes)

func newRandomBytes(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func handleCall(methodName string, call serverCall) error {
	request, err := call.receiveMessage()
	if methodName == "/test/EchoAll" {
		for ; err == nil; request, err = call.receiveMessage() {
			if err := call.sendMessage(request); err != nil {
				return err
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	switch methodName {
	case "/test/Echo":
		return call.sendMessage(request)
	case "/test/List":
		blockCount, err := strconv.Atoi(string(request))
		for index := 0; index < blockCount && err == nil; index++ {
			err = call.sendMessage(cachedBlocks[index*cachedBlockBytes%len(cachedBlocks):][:cachedBlockBytes])
		}
		return err
	case "/test/Metadata":
		for _, key := range []string{"text", "data-bin"} {
			for _, value := range call.GetMetadata(key) {
				call.AddResponseMetadata(key, value+"!")
			}
		}
		return status.Error(codes.NotFound, "after metadata")
	case "/test/FailAfterMessage":
		_ = call.sendMessage(request)
		return errors.New(string(request))
	case "/test/FailWithDetails":
		result, _ := status.New(codes.ResourceExhausted, string(request)).WithDetails(&errdetails.ErrorInfo{Reason: "limit"})
		return result.Err()
	case "/test/Deadline":
		deadline, hasDeadline := call.Context().Deadline()
		return call.sendMessage(fmt.Append(nil, hasDeadline, time.Until(deadline).Round(time.Hour)))
	}
	return status.Error(codes.Unimplemented, methodName)
}

type ownCall struct{ *Call }

func (c ownCall) receiveMessage() ([]byte, error) {
	header, err := c.ReadMessageHeader(maxRequestBytes)
	if err != nil {
		return nil, err
	}
	body := make([]byte, header.SizeBytes)
	if err := c.ReadMessageBody(body); err != nil || !header.IsCompressed {
		return body, err
	}
	sizeBytes, err := GzipMessage(body).GetDecodedBytes(maxRequestBytes)
	if err != nil {
		return nil, err
	}
	decoded := make([]byte, sizeBytes)
	return decoded, GzipMessage(body).DecodeInto(decoded)
}

func (c ownCall) sendMessage(message []byte) error {
	if err := c.WaitQueuedAtMost(c.Context(), http2.WritableBytes); err != nil {
		return err
	}
	c.BeginMessage(len(message))
	return c.WritePiece(http2.Data{Buffers: [][]byte{message}})
}

// newOwnServer returns a server that runs handle in a goroutine for each call.
func newOwnServer(tlsConfig *tls.Config, handle func(*Call)) *http2test.Server {
	server := http2test.NewServer()
	server.TLSConfig, server.Options.KeepaliveMinTime = tlsConfig, time.Hour
	server.Handler = func(stream *http2.Stream) {
		switch call := NewCall(stream); {
		case call == nil:
		case call.Accept(server.NewStreamMemory()):
			go handle(call)
		default:
			call.Refuse(status.Error(codes.ResourceExhausted, "no memory for a stream"))
		}
	}
	return server
}

func handleOwnCall(call *Call) { call.Finish(handleCall(call.GetMethodName(), ownCall{call})) }

type referenceCall struct{ grpc.ServerStream }

func (c referenceCall) GetMetadata(key string) []string {
	return metadata.ValueFromIncomingContext(c.Context(), key)
}
func (c referenceCall) AddResponseMetadata(key, value string) {
	_ = c.SetHeader(metadata.Pairs(key, value))
}
func (c referenceCall) sendMessage(message []byte) error { return c.SendMsg(&message) }
func (c referenceCall) receiveMessage() (message []byte, err error) {
	err = c.RecvMsg(&message)
	return message, err
}

// bytesCodec sends and receives *[]byte.
type bytesCodec struct{}

func (bytesCodec) Name() string { return "" }
func (bytesCodec) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(*message.(*[]byte))}, nil
}

// Unmarshal discards data if message is nil.
func (bytesCodec) Unmarshal(data mem.BufferSlice, message any) error {
	if message != nil {
		*message.(*[]byte) = data.Materialize()
	}
	return nil
}

func newReferenceServer(tlsConfig *tls.Config, options ...grpc.ServerOption) *grpc.Server {
	if tlsConfig != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(tlsConfig)))
	}
	return grpc.NewServer(append(options,
		grpc.ForceServerCodecV2(bytesCodec{}), grpc.MaxRecvMsgSize(maxRequestBytes), grpc.MaxHeaderListSize(http2.MaxHeaderListBytes),
		grpc.StaticStreamWindowSize(64<<10), grpc.StaticConnWindowSize(4<<20), grpc.HeaderTableSize(1<<10),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Hour, PermitWithoutStream: true}),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			methodName, _ := grpc.MethodFromServerStream(stream)
			return handleCall(methodName, referenceCall{stream})
		}))...)
}

func startReferenceServer(t *testing.T, tlsConfig *tls.Config) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := newReferenceServer(tlsConfig)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func dialServer(t testing.TB, address string, tlsConfig *tls.Config, options ...grpc.DialOption) *grpc.ClientConn {
	security := insecure.NewCredentials()
	if tlsConfig != nil {
		security = credentials.NewTLS(tlsConfig)
	}
	client, err := grpc.NewClient("passthrough:///"+address, append(options,
		grpc.WithNoProxy(), grpc.WithTransportCredentials(security), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(bytesCodec{})))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

var bidirectional = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
