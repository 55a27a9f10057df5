package watch

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/client/compression/masked"
	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
)

// testTimeout only turns a hang into a failure.
const testTimeout = 2 * time.Minute

var (
	errConnectionClosed = errors.New("connection closed")
	errTruncatedMessage = errors.New("truncated message")
	testIdentity        = Identity{ClusterID: 1 << 63, MemberID: 22, Term: 3}
)

type queuedPiece struct {
	// messageBytes is nonzero for the first piece of a message.
	messageBytes int
	isCompressed bool
	data         []byte
	release      func()
}

// writableQueueBytes is the queue size up to which a testStream is writable.
const writableQueueBytes = 32 << 10

var lastClientID atomic.Uint64

// testStream is a Transport and its client. It has no buffer between them: a
// piece is released when the client reads it, so a client that does not call
// receive is stalled.
type testStream struct {
	pieceWaiter budget.Waiter
	t           testing.TB
	sendPool    *budget.Pool
	clientID    budget.ClientID
	server      *Stream
	client      Client
	// userAgent is that of grpc-go if it is empty.
	userAgent    string
	ctx          context.Context
	cancel       context.CancelFunc
	requests     chan *pb.WatchRequest
	isHalfClosed bool
	encoding     compress.Encoding
	// discardsEvents releases every piece above maxControlResponseBytes at once.
	discardsEvents bool
	hasSlowPath    bool
	isBulk         atomic.Bool
	changed        wait.Signal
	// done is closed when Finish has returned result.
	done   chan struct{}
	result error
	// reportStall does what the transport does after the stall timeout.
	reportStall func()

	// mutex protects the fields below.
	mutex        sync.Mutex
	messageBytes int
	isCompressed bool
	pieces       []queuedPiece
	// queuedBytes includes an overhead for each piece, so that small responses soon fill the queue.
	queuedBytes    int
	notifyWritable func()
	isClosed       bool
}

// newTestStream returns a stream whose requests nobody handles.
func newTestStream(t testing.TB, hub *Hub) *testStream {
	s := &testStream{
		t: t, sendPool: hub.options.SendPool, clientID: budget.ClientID(lastClientID.Add(1)),
		requests: make(chan *pb.WatchRequest), changed: wait.NewSignal(), done: make(chan struct{}),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func getTestIdentity() Identity { return testIdentity }

func openTestStream(t testing.TB, hub *Hub) *testStream {
	return newTestStream(t, hub).startServing(hub)
}

func (s *testStream) startServing(hub *Hub) *testStream {
	s.server, s.result = hub.OpenStream(s, s.client, getTestIdentity)
	go func() {
		defer close(s.done)
		if s.server == nil {
			return
		}
		s.server.SetUserAgent(cmp.Or(s.userAgent, "grpc-go/1.0"))
		for s.result == nil {
			s.result = s.server.HandleRequest()
		}
		s.result = s.server.Finish(s.result)
	}()
	s.t.Cleanup(s.close)
	return s
}

func (s *testStream) Context() context.Context     { return s.ctx }
func (s *testStream) GetClientID() budget.ClientID { return s.clientID }
func (s *testStream) Interrupt()                   { s.cancel() }
func (s *testStream) BeginMessage(sizeBytes int)   { s.messageBytes = sizeBytes }
func (s *testStream) SetBulk(isBulk bool)          { s.isBulk.Store(isBulk) }
func (s *testStream) IsBlockedWithOthers() bool    { return false }

func (s *testStream) OnStall(_ time.Duration, notify func()) { s.reportStall = notify }

func (s *testStream) SelectEncoding() compress.Encoding { return s.encoding }
func (s *testStream) HasSlowPath() bool                 { return s.hasSlowPath }

func (s *testStream) BeginCompressedMessage(sizeBytes int) {
	s.messageBytes, s.isCompressed = sizeBytes, true
}

func (s *testStream) IsWritable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queuedBytes <= writableQueueBytes
}

func (s *testStream) NotifyWritable(notify func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.notifyWritable = notify
	s.notifyIfWritableLocked()
}

func (s *testStream) notifyIfWritableLocked() {
	if notify := s.notifyWritable; notify != nil && s.queuedBytes <= writableQueueBytes {
		s.notifyWritable = nil
		notify()
	}
}

func (s *testStream) isSenderBlocked() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.notifyWritable != nil
}

func (s *testStream) TryReservePiece(sizeBytes int64) (*budget.Reservation, bool) {
	if sizeBytes <= 1<<10 && s.getQueuedPieceCount() == 0 {
		return nil, true
	}
	if !s.IsWritable() {
		return nil, false
	}
	return s.sendPool.TryReserve(s.clientID, sizeBytes)
}

func (s *testStream) PollPiece(sizeBytes int64, notify func()) *budget.Reservation {
	return s.pieceWaiter.Poll(s.sendPool, s.clientID, sizeBytes, notify)
}

func (s *testStream) CancelPoll() { s.pieceWaiter.Cancel() }

func (s *testStream) Receive(message proto.Message) (*budget.Reservation, error) {
	requests := s.requests
	if s.isHalfClosed {
		requests = nil
	}
	select {
	case request, isOpen := <-requests:
		if !isOpen {
			s.isHalfClosed = true
			return nil, io.EOF
		}
		proto.Merge(message, request)
		return nil, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

func (s *testStream) WritePiece(buffers [][]byte, reservation *budget.Reservation, releaseBuffers func()) error {
	release := func() {
		reservation.Release()
		releaseBuffers()
	}
	assert.True(s.t, s.IsWritable(), "the write would block a worker")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.ctx.Err(); err != nil {
		release()
		return err
	}
	if s.discardsEvents && s.messageBytes > maxControlResponseBytes {
		s.messageBytes, s.isCompressed = 0, false
		release()
		return nil
	}
	data := buffers[0]
	if len(buffers) > 1 {
		data = bytes.Join(buffers, nil)
	}
	s.pieces = append(s.pieces, queuedPiece{s.messageBytes, s.isCompressed, data, release})
	s.queuedBytes += len(data) + pieceOverheadBytes
	s.messageBytes, s.isCompressed = 0, false
	s.changed.Notify()
	return nil
}

func (s *testStream) closeConnection() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.cancel()
	for _, piece := range s.pieces {
		piece.release()
	}
	s.pieces = nil
}

func (s *testStream) close() {
	s.closeConnection()
	<-s.done
}

func (s *testStream) getQueuedPieceCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pieces)
}

func (s *testStream) send(request *pb.WatchRequest) {
	select {
	case s.requests <- request:
	case <-s.done:
	}
}

func (s *testStream) sendCreate(request *pb.WatchCreateRequest) {
	s.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
}

func (s *testStream) sendCancel(watchID int64) {
	s.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: watchID}}})
}

func (s *testStream) sendProgressRequest() {
	s.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

// takePiece returns the next piece, or after the last one the result of Finish.
func (s *testStream) takePiece() (queuedPiece, error) {
	for isDone := false; ; {
		s.mutex.Lock()
		pieces, isClosed := s.pieces, s.isClosed
		if len(pieces) > 0 {
			s.pieces = pieces[1:]
			s.queuedBytes -= len(pieces[0].data) + pieceOverheadBytes
			s.notifyIfWritableLocked()
		}
		s.mutex.Unlock()
		switch {
		case len(pieces) > 0:
			return pieces[0], nil
		case isClosed:
			return queuedPiece{}, errConnectionClosed
		case isDone:
			return queuedPiece{}, s.result
		}
		select {
		case <-s.changed:
		case <-s.done:
			isDone = true
		case <-time.After(testTimeout):
			return queuedPiece{}, fmt.Errorf("no response within %s", testTimeout)
		}
	}
}

func (s *testStream) receive() (*pb.WatchResponse, error) {
	var message []byte
	for message == nil || len(message) < cap(message) {
		piece, err := s.takePiece()
		if err != nil && message != nil {
			err = errors.Join(errTruncatedMessage, err)
		}
		if err != nil {
			return nil, err
		}
		if (message == nil) != (piece.messageBytes > 0) {
			return nil, fmt.Errorf("piece with messageBytes=%d follows %d of %d bytes", piece.messageBytes, len(message), cap(message))
		}
		if message == nil {
			message = make([]byte, 0, piece.messageBytes)
		}
		if len(message)+len(piece.data) > cap(message) {
			return nil, fmt.Errorf("piece of %d bytes follows %d of %d bytes", len(piece.data), len(message), cap(message))
		}
		message = append(message, piece.data...)
		piece.release()
		if piece.isCompressed {
			message = s.decompressMessage(message)
			break
		}
	}
	response := &pb.WatchResponse{}
	return response, proto.Unmarshal(message, response)
}

func (s *testStream) decompressMessage(message []byte) []byte {
	decompress := masked.Compressor{}.Decompress
	if s.encoding == compress.Gzip {
		decompress = func(input io.Reader) (io.Reader, error) { return gzip.NewReader(input) }
	}
	output, err := decompress(bytes.NewReader(message))
	require.NoError(s.t, err)
	message, err = io.ReadAll(output)
	require.NoError(s.t, err)
	return message
}

func (s *testStream) requireResponse() *pb.WatchResponse {
	s.t.Helper()
	response, err := s.receive()
	require.NoError(s.t, err)
	return response
}

func (s *testStream) requireNext(expected *pb.WatchResponse) {
	s.t.Helper()
	actual := s.requireResponse()
	require.True(s.t, proto.Equal(expected, actual), "expected %v\nactual   %v", expected, actual)
}

// createWatch requires that no other response is pending.
func (s *testStream) createWatch(request *pb.WatchCreateRequest) *pb.WatchResponse {
	s.t.Helper()
	s.sendCreate(request)
	response := s.requireResponse()
	require.True(s.t, response.Created && !response.Canceled, "response %v", response)
	return response
}

func newTestHeader(revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: testIdentity.ClusterID, MemberId: testIdentity.MemberID, RaftTerm: testIdentity.Term, Revision: revision}
}
