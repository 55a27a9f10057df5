package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	oldEtcdRevision = 100
	// oldEtcdCatchUpDuration covers two progress requests of a Watch.
	oldEtcdCatchUpDuration = 2*routedProgressInterval + 100*time.Millisecond
)

// oldEtcdServer answers a progress request at once, and ends a stream before its watch has caught up, unless it sends an event.
type oldEtcdServer struct {
	pb.UnimplementedWatchServer
	pb.UnimplementedMaintenanceServer
	startRevisions chan int64
}

func (s *oldEtcdServer) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Version: "3.5.7"}, nil
}

func (s *oldEtcdServer) Watch(stream pb.Watch_WatchServer) error {
	header := &pb.ResponseHeader{ClusterId: 1, Revision: oldEtcdRevision}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	startRevision := first.GetCreateRequest().GetStartRevision()
	s.startRevisions <- startRevision
	event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(formatKey(0)), CreateRevision: 2, ModRevision: startRevision, Version: 1}}
	// A failed Send also ends the stream.
	_ = stream.Send(&pb.WatchResponse{Header: header, Created: true})
	_ = stream.Send(&pb.WatchResponse{Header: header, Events: []*mvccpb.Event{event}})
	go func() {
		for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
			if request.GetProgressRequest() != nil {
				_ = stream.Send(&pb.WatchResponse{Header: header, WatchId: clientv3.InvalidWatchID})
			}
		}
	}()
	sleepFor(stream.Context(), oldEtcdCatchUpDuration)
	return status.Error(codes.Unavailable, "the server stops")
}

func TestEarlyProgressOfAnOlderEtcdSkipsNoEvent(t *testing.T) {
	t.Parallel()
	const startRevision = 10
	for name, startWatch := range map[string]func(*testing.T, testClient){
		"Watch": func(t *testing.T, c testClient) { c.Watch(t.Context(), formatKey(0), clientv3.WithRev(startRevision)) },
		"Mirror": func(t *testing.T, c testClient) {
			view := newTestView()
			request := view.newRequest()
			request.ResumePosition = Position{ClusterID: 1, Revision: startRevision - 1}
			c.startMirrorOfRequest(t, request, view)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server, old := grpc.NewServer(), &oldEtcdServer{startRevisions: make(chan int64, 100)}
			pb.RegisterWatchServer(server, old)
			pb.RegisterMaintenanceServer(server, old)
			go func() { _ = server.Serve(listener) }() // Stop ends it.
			t.Cleanup(server.Stop)
			startWatch(t, newTestClient(t, []string{"http://" + listener.Addr().String()}))
			require.EqualValues(t, startRevision, <-old.startRevisions)
			require.LessOrEqual(t, <-old.startRevisions, int64(startRevision+1), "the watch resumed after events that it has not received")
		})
	}
}

func TestOnlyLaterEtcdVersionsOrderTheirProgress(t *testing.T) {
	for version, expected := range map[string]bool{
		"": false, "3.3.40": false, "3.4.30": false, "3.4.31": true, "3.5.0": false, "3.5.12": false, "3.5.13": true, "3.6.0-rc.1": true, "4.0.0": true,
	} {
		require.Equal(t, expected, isVersionWithOrderedProgress(version), version)
	}
}
