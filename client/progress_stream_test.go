package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// scriptedWatchStream returns its responses, and then errCallMoved. It waits for a request before each progress response.
type scriptedWatchStream struct {
	grpc.ClientStream
	ctx       context.Context
	requests  chan any
	responses []*pb.WatchResponse
}

func (s *scriptedWatchStream) Context() context.Context { return s.ctx }

func (s *scriptedWatchStream) Header() (metadata.MD, error) {
	return metadata.Pairs(orderedProgressKey, "1"), nil
}

func (s *scriptedWatchStream) SendMsg(request any) error {
	s.requests <- request
	return nil
}

func (s *scriptedWatchStream) RecvMsg(message any) error {
	if len(s.responses) == 0 {
		return errCallMoved
	}
	next, response := s.responses[0], message.(*pb.WatchResponse)
	if s.responses = s.responses[1:]; next.WatchId < 0 {
		select {
		case <-s.requests:
		case <-time.After(time.Second):
			return context.DeadlineExceeded
		}
	}
	response.WatchId, response.Header, response.Created, response.Canceled, response.Events = next.WatchId, next.Header, next.Created, next.Canceled, next.Events
	return nil
}

func TestBrokenWatchStreamReportsTheProgressOfItsIdleWatches(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		const idleID, busyID, canceledID, lateID = 0, 1, 2, 3
		newHeader := func(revision int64) *pb.ResponseHeader { return &pb.ResponseHeader{Revision: revision} }
		stream, err := newProgressStream(&scriptedWatchStream{ctx: t.Context(), requests: make(chan any, 1), responses: []*pb.WatchResponse{
			{WatchId: idleID, Header: newHeader(1), Created: true},
			{WatchId: busyID, Header: newHeader(1), Created: true},
			{WatchId: canceledID, Header: newHeader(1), Created: true},
			{WatchId: -1, Header: newHeader(5)},
			{WatchId: -1, Header: newHeader(7)},
			{WatchId: busyID, Header: newHeader(8), Events: []*mvccpb.Event{{}}},
			{WatchId: canceledID, Header: newHeader(8), Canceled: true},
			{WatchId: lateID, Header: newHeader(9), Created: true},
		}}, nil)
		require.NoError(t, err)
		var received [][2]int64
		response := new(pb.WatchResponse)
		for err = stream.RecvMsg(response); err == nil; err = stream.RecvMsg(response) {
			received = append(received, [2]int64{response.WatchId, response.Header.Revision})
		}
		require.ErrorIs(t, err, errCallMoved)
		require.Equal(t, [][2]int64{{idleID, 1}, {busyID, 1}, {canceledID, 1}, {busyID, 8}, {canceledID, 8}, {lateID, 9}, {idleID, 7}}, received)
	})
}
