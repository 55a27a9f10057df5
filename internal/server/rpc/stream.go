package rpc

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/activity"
)

const messageHeaderBytes = 5

// transportStream is grpc-go's transport stream, without its Write method.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(sizeBytes int) (mem.BufferSlice, error)
	WriteStatus(result *status.Status) error
	SetHeader(header metadata.MD) error
	RecvCompress() string
	SetSendCompress(name string) error
}

// streamState is the state of a stream's handler.
type streamState uint8

const (
	// streamAdmitted precedes the handler's start.
	streamAdmitted streamState = iota
	streamRunning
	// streamIdle is a stream in ServeRequests that has no goroutine.
	streamIdle
	// streamFinished follows the handler's end, and lasts until the stream's frames have left the transport.
	streamFinished
)

// Stream is one RPC. One goroutine may receive while another sends. Neither may
// continue after the handler has returned.
type Stream struct {
	connection *connection
	method     *servedMethod
	id         uint32
	call       activity.Call
	// openTime is the running time of the HEADERS frame.
	openTime time.Duration
	// openError is the refusal of a stream that was not admitted.
	openError error
	// transportContext ends when the transport drops the stream. ctx, its child, also ends at Interrupt.
	transportContext context.Context
	ctx              context.Context
	cancel           context.CancelFunc
	metadata         metadata.MD
	transport        transportStream
	receiveHeader    [messageHeaderBytes]byte

	// The next three fields belong to the handler. See ServeRequests and InterruptAfter.
	handleRequest func() error
	finish        func(error) error
	mapResult     func(error) error

	// The next four fields belong to the sending goroutine. sendHeader precedes
	// the next piece, and unwrittenBytes is what the current message still lacks.
	sendHeader     []byte
	unwrittenBytes int
	// isInsideMessage is true while the transport has only a part of a message.
	isInsideMessage bool
	// isDropped means that the transport has refused a write. It cancels transportContext slightly later.
	isDropped bool

	// The fields below are protected by connection.mutex.
	state streamState
	// isClosed is set when the transport has written the stream's last frame, or will write none.
	isClosed bool
	// isReset is set by the client's RST_STREAM frame.
	isReset bool
	// isReadOnly is set by MarkReadOnly.
	isReadOnly bool
	// hasResponse is set by the first write.
	hasResponse bool
	input       streamInput
	memory      streamMemory
	flow        streamFlow
	firstPiece  *piece
	queuedBytes int64
	// writableCallbacks run, and writable is signaled if it is not nil, when queuedBytes is at most maxQueuedBytes.
	writableCallbacks []func()
	writable          wait.Signal
}

type streamKey struct{}

// admitStream runs on the connection's reader goroutine. The transport waits on the
// context that it returns, so canceling that context unblocks reads and writes.
//
// It leaves refusals to the handler: after an error here, grpc-go never cancels
// ctx, which then stays in memory until its deadline.
func (s *Server) admitStream(ctx context.Context, info *tap.Info) (context.Context, error) {
	client, _ := peer.FromContext(ctx)
	connection, method := client.LocalAddr.(connectionAddress).connection, s.methodsByName[info.FullMethodName]
	connection.hasLastStreamRecord = true
	if method == nil {
		connection.refuseStream()
		return ctx, nil
	}
	connection.reader.waitForOnlyStream(method)
	stream := &Stream{
		connection: connection, method: method, id: connection.lastHeaders.getStreamID(), transportContext: ctx,
		metadata: info.Header, openTime: s.getRunningTime(),
	}
	stream.connection.startCall(&stream.call, stream.method, stream.metadata["user-agent"])
	stream.ctx, stream.cancel = context.WithCancel(ctx)
	stream.input.hasUnreadEnd = connection.lastHeaders.isLastOfSender()
	if stream.openError = stream.openStream(); stream.openError != nil {
		connection.refuseStream()
	}
	connection.reader.updateStreamLimit(stream)
	connection.reader.extendWindowIfBehind(stream)
	connection.requestSweep()
	return context.WithValue(stream.ctx, streamKey{}, stream), nil
}

// handleStream ends its goroutine without returning if grpc-go must not write a status.
func handleStream(_ any, grpcStream grpc.ServerStream) error {
	stream := grpcStream.Context().Value(streamKey{}).(*Stream)
	if stream.openError != nil || !stream.startHandler(grpc.ServerTransportStreamFromContext(grpcStream.Context())) {
		return stream.connection.endCall(&stream.call, stream.method, cmp.Or(stream.openError, context.Canceled))
	}
	err := stream.method.Handle(stream)
	if stream.handleRequest != nil {
		stream.connection.server.goroutines.Add(1)
		stream.handleRequests()
		runtime.Goexit()
	}
	hasStatus, err := stream.finishHandler(err)
	if !hasStatus {
		runtime.Goexit()
	}
	return err
}

// startHandler reports whether the handler may run.
func (s *Stream) startHandler(transport grpc.ServerTransportStream) bool {
	s.transport = transport.(transportStream)
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.abandonIfClosedLocked(); s.state != streamAdmitted {
		return false
	}
	if s.state = streamRunning; s.input.refusal != nil {
		s.cancel()
	}
	return true
}

// finishHandler converts the handler's result to the call's. The stream stays charged until its frames are sent.
//
// A truncated message has no status, because a client would report Internal instead. If the deadline
// has passed, grpc-go resets the stream. Otherwise the connection is closed, which a client retries.
func (s *Stream) finishHandler(err error) (hasStatus bool, _ error) {
	if s.mapResult != nil {
		err = s.mapResult(err)
	}
	if s.isInsideMessage && !s.isDropped && s.transportContext.Err() == nil {
		s.connection.resetConnection()
	}
	s.connection.mutex.Lock()
	if s.memory.isPreempted && err != nil {
		err = s.input.refusal
	}
	s.state, s.input.waitStartTime = streamFinished, 0
	s.connection.isUsed = s.connection.isUsed || err == nil
	s.recordCallSizeLocked(err)
	s.releaseIfDrainedLocked()
	s.connection.mutex.Unlock()
	s.connection.requestSweep()
	return !s.isInsideMessage, s.connection.endCall(&s.call, s.method, err)
}

// closeStreamLocked records that the transport has nothing more to write for a stream.
func (c *connection) closeStreamLocked(streamID uint32) {
	if _, isRefused := c.refusedStreams[streamID]; isRefused {
		delete(c.refusedStreams, streamID)
		c.readerWakeup.Notify()
	}
	stream := c.streams[streamID]
	if stream == nil {
		return
	}
	stream.isClosed = true
	stream.releaseIfDrainedLocked()
}

// abandonIfClosedLocked finishes a stream that was closed before its handler started. Until then its
// goroutine stays charged. The sweeper calls it too, because grpc-go starts no handler after a deadline.
func (s *Stream) abandonIfClosedLocked() {
	if (s.isClosed || s.isReset) && s.state == streamAdmitted {
		s.state = streamFinished
		s.releaseIfDrainedLocked()
	}
}

func (s *Stream) releaseIfDrainedLocked() {
	if s.state == streamFinished && s.isClosed && s.firstPiece == nil {
		delete(s.connection.streams, s.id)
		s.connection.activeTime = s.connection.server.getRunningTime()
		s.recordDurationLocked()
		s.releaseMemoryLocked()
	}
}

// Context ends when the client cancels, the connection closes, or Interrupt is called.
func (s *Stream) Context() context.Context { return s.ctx }

// GetClientID identifies the stream's connection.
func (s *Stream) GetClientID() budget.ClientID { return s.connection.clientID }

// GetMetadata returns the request's values for a lower-case key. The caller must not change them.
func (s *Stream) GetMetadata(key string) []string { return s.metadata[key] }

// AddResponseMetadata adds a value for a lower-case key. After the first write it has no effect.
func (s *Stream) AddResponseMetadata(key, value string) {
	_ = s.transport.SetHeader(metadata.MD{key: {value}})
}

// Interrupt fails the current and all later calls that receive, write or wait.
// The handler's status then reaches the client after the bytes already written.
// Any goroutine may call it.
func (s *Stream) Interrupt() { s.cancel() }

// InterruptAfter interrupts the stream when lifetime ends. getError then replaces the handler's result.
// A handler calls it at most once.
func (s *Stream) InterruptAfter(lifetime context.Context, getError func() error) {
	cancelInterrupt := context.AfterFunc(lifetime, s.cancel)
	s.mapResult = func(err error) error {
		if cancelInterrupt() {
			return err
		}
		return getError()
	}
}
