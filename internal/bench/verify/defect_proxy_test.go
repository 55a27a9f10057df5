package verify_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// exchange is one message on its way through a defectProxy.
type exchange struct {
	// ctx and server reach the real server.
	ctx    context.Context
	server *grpc.ClientConn
	method string
	// request is the call's first request.
	request proto.Message
	// messages is what the proxy forwards: at first one request, one response, or
	// nothing at the end of the call.
	messages []proto.Message
	// err, if not nil, ends the call. io.EOF is the status OK.
	err error
}

// getMessage returns the exchange's message if it has type T, and otherwise nil.
func getMessage[T proto.Message](e *exchange) (message T) {
	if len(e.messages) > 0 {
		message, _ = e.messages[0].(T)
	}
	return message
}

// defectProxy forwards any gRPC call, and lets plantDefect change its messages.
type defectProxy struct {
	server *grpc.ClientConn
	// mutex serializes the calls of plantDefect.
	mutex       sync.Mutex
	plantDefect func(*exchange)
}

// startDefectProxy returns the endpoint of a proxy in front of serverEndpoint.
func startDefectProxy(t *testing.T, serverEndpoint string, plantDefect func(*exchange)) string {
	t.Helper()
	connection, err := grpc.NewClient(strings.TrimPrefix(serverEndpoint, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithStaticConnWindowSize(16<<20), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	require.NoError(t, err)
	proxy := &defectProxy{server: connection, plantDefect: plantDefect}
	server := grpc.NewServer(grpc.UnknownServiceHandler(proxy.forwardCall), grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 1}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		require.NoError(t, connection.Close())
	})
	return listener.Addr().String()
}

func newMessage(descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	if err != nil {
		panic(err)
	}
	return messageType.New().Interface()
}

func (p *defectProxy) forwardCall(_ any, client grpc.ServerStream) error {
	name, _ := grpc.MethodFromServerStream(client)
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(name[1:], "/", ".")))
	if err != nil {
		return err
	}
	method := descriptor.(protoreflect.MethodDescriptor)
	server, err := p.server.NewStream(client.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, name)
	if err != nil {
		return err
	}
	request := newMessage(method.Input())
	if err := client.RecvMsg(request); err != nil {
		return err
	}
	forwardMessage := func(message proto.Message, err error, send func(any) error) error {
		current := exchange{ctx: client.Context(), server: p.server, method: name, request: request, err: err}
		if err == nil {
			current.messages = []proto.Message{message}
		}
		p.mutex.Lock()
		p.plantDefect(&current)
		p.mutex.Unlock()
		for _, message := range current.messages {
			_ = send(message) // The next receive fails too.
		}
		return current.err
	}
	_ = forwardMessage(request, nil, server.SendMsg)
	go func() {
		for next := newMessage(method.Input()); client.RecvMsg(next) == nil; next = newMessage(method.Input()) {
			_ = server.SendMsg(next)
		}
		_ = server.CloseSend()
	}()
	for err == nil {
		response := newMessage(method.Output())
		err = forwardMessage(response, server.RecvMsg(response), client.SendMsg)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
