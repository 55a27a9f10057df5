package watch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/wait"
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
	data         []byte
	release      func(isReusable bool)
}

// testStream is a Transport and its client. It has no buffer between them: a
// piece is released when the client reads it, so a client that does not call
// receive is stalled.
type testStream struct {
	t        testing.TB
	ctx      context.Context
	cancel   context.CancelFunc
	requests chan *pb.WatchRequest
	changed  wait.Signal
	// done is closed when Serve has returned result.
	done   chan struct{}
	result error

	// mutex protects the fields below.
	mutex        sync.Mutex
	messageBytes int
	pieces       []queuedPiece
	isClosed     bool
}

func openTestStream(t testing.TB, hub *Hub) *testStream {
	s := &testStream{t: t, requests: make(chan *pb.WatchRequest), changed: wait.NewSignal(), done: make(chan struct{})}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	go func() {
		s.result = hub.Serve(s.ctx, s, func() Identity { return testIdentity })
		close(s.done)
	}()
	t.Cleanup(s.close)
	return s
}

func (s *testStream) GetClientID() budget.ClientID { return 1 }
func (s *testStream) Interrupt()                   { s.cancel() }
func (s *testStream) BeginMessage(sizeBytes int)   { s.messageBytes = sizeBytes }

func (s *testStream) Receive(message proto.Message) (*budget.Reservation, error) {
	select {
	case request, isOpen := <-s.requests:
		if !isOpen {
			return nil, io.EOF
		}
		proto.Merge(message, request)
		return nil, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

func (s *testStream) Write(buffers [][]byte, release func(isReusable bool)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.ctx.Err(); err != nil {
		release(false)
		return err
	}
	s.pieces = append(s.pieces, queuedPiece{s.messageBytes, buffers[0], release})
	s.messageBytes = 0
	s.changed.Notify()
	return nil
}

func (s *testStream) CloseConnection() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.cancel()
	for _, piece := range s.pieces {
		piece.release(false)
	}
	s.pieces = nil
}

func (s *testStream) close() {
	s.CloseConnection()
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

// takePiece returns the next piece, or after the last one the result of Serve.
func (s *testStream) takePiece() (queuedPiece, error) {
	for isDone := false; ; {
		s.mutex.Lock()
		pieces, isClosed := s.pieces, s.isClosed
		if len(pieces) > 0 {
			s.pieces = pieces[1:]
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
		piece.release(true)
	}
	response := &pb.WatchResponse{}
	return response, proto.Unmarshal(message, response)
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
