package roofline

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/grpccall"
)

const (
	maxRequestBytes       = 4 << 20
	connectionWindowBytes = 4 << 20
)

// transportOptions has the largest stream window, and the largest batches that a member writes.
var transportOptions = http2.Options{
	StreamWindowBytes: 64<<10 - 1, MaxBatchBytes: 128 << 10, HasSpareMemory: func() bool { return true }, FrameTimeout: time.Minute,
}

// unlimitedMemory is an http2.StreamMemory that grants every reservation.
type unlimitedMemory struct{}

func (unlimitedMemory) TryResize(int64) bool { return true }
func (unlimitedMemory) WaitForMemory() bool  { return true }

// Serve serves a TCP listener until ctx ends, with TLS unless tlsConfig is nil.
func Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	service := &server{store: newStore()}
	for {
		network, err := listener.Accept()
		if err != nil {
			select {
			case <-ctx.Done():
				return nil
			default:
				return err
			}
		}
		connections.Go(func() {
			connection, err := openConnection(ctx, network.(http2.NetworkConnection), tlsConfig, service.acceptStream)
			if err != nil {
				_ = network.Close()
				return
			}
			defer context.AfterFunc(ctx, connection.Close)()
			connection.ExtendReceiveWindow(connectionWindowBytes)
			// The client reports a failed connection.
			_ = connection.Serve()
		})
	}
}

func openConnection(ctx context.Context, network http2.NetworkConnection, tlsConfig *tls.Config, handler http2.Handler) (*http2.Connection, error) {
	socket, err := http2.NewSocket(network, nil)
	if err != nil {
		return nil, err
	}
	if tlsConfig != nil {
		rawSocket, err := network.SyscallConn()
		if err != nil {
			return nil, err
		}
		recordWriter := socketio.NewWriter(rawSocket)
		secure := socketio.NewTLSServer(network, recordWriter, tlsConfig, transportOptions.MaxBatchBytes)
		if err := secure.HandshakeContext(ctx); err != nil {
			return nil, err
		}
		socket.UseTLS(secure, recordWriter)
	}
	return http2.NewConnection(socket, &transportOptions, unlimitedMemory{}, handler)
}

func (s *server) acceptStream(stream *http2.Stream) {
	if call := grpccall.NewCall(stream); call != nil && call.Accept(unlimitedMemory{}) {
		go func() { call.Finish(s.handleCall(serverCall{call})) }()
	}
}

// serverCall receives and sends whole messages.
type serverCall struct{ *grpccall.Call }

func (c serverCall) receiveMessage(message proto.Message) error {
	header, err := c.ReadMessageHeader(maxRequestBytes)
	if err != nil {
		return err
	}
	if header.IsCompressed {
		return errUnsupported
	}
	body := make([]byte, header.SizeBytes)
	if err := c.ReadMessageBody(body); err != nil {
		return err
	}
	return proto.Unmarshal(body, message)
}

// sendMessage queues the concatenation of buffers without copying them. It does not retain the outer slice.
func (c serverCall) sendMessage(buffers ...[]byte) error {
	if err := c.WaitQueuedAtMost(c.Context(), 2*chunkBytes); err != nil {
		return err
	}
	c.BeginMessage(countBytes(buffers))
	return c.WritePiece(http2.Data{Buffers: buffers})
}

func countBytes(buffers [][]byte) (sizeBytes int) {
	for _, buffer := range buffers {
		sizeBytes += len(buffer)
	}
	return sizeBytes
}
