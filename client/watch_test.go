package client

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/client/compression/masked"
	"levee.example/levee/internal/read/watch"
)

var scriptedHeader = &pb.ResponseHeader{ClusterId: 7, Revision: 1}

// fragmentServer lists no key at revision 1, and evicts each watch that does not accept fragments.
// The other watches get the elements of streams in turn. After the last, they fail with errScriptEnded.
type fragmentServer struct {
	scriptedServer
	createdHeader *pb.ResponseHeader
	streams       [][]*pb.WatchResponse
	streamCount   atomic.Int64
}

func (s *fragmentServer) Watch(stream pb.Watch_WatchServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	if !request.GetCreateRequest().Fragment {
		// The zero value has the message of an oversized revision.
		return status.Error(codes.ResourceExhausted, new(watch.EvictionError).Error())
	}
	index := int(s.streamCount.Add(1)) - 1
	if index >= len(s.streams) {
		return errScriptEnded
	}
	for _, response := range append([]*pb.WatchResponse{{Header: s.createdHeader, Created: true}}, s.streams[index]...) {
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return status.Error(codes.Unavailable, "the member has failed")
}

// recordingView records its calls, without repeated commits.
type recordingView struct{ calls []string }

func (v *recordingView) Reset() { v.calls = append(v.calls, "reset") }

func (v *recordingView) Apply(event *mvccpb.Event) error {
	v.calls = append(v.calls, string(event.Kv.Key[len(testPrefix):]))
	return nil
}

func (v *recordingView) Commit(position Position) error {
	if call := fmt.Sprint("commit ", position.Revision); call != v.calls[len(v.calls)-1] {
		v.calls = append(v.calls, call)
	}
	return nil
}

func (*recordingView) GetKeys() iter.Seq[string] { return func(func(string) bool) {} }

func (s *fragmentServer) runMirror(t *testing.T, options ...grpc.ServerOption) (calls []string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s.chunk = &pb.RangeResponse{Header: scriptedHeader}
	server := grpc.NewServer(options...)
	pb.RegisterKVServer(server, s)
	pb.RegisterWatchServer(server, s)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var view recordingView
	err = newTestClient(t, []string{"http://" + listener.Addr().String()}).Mirror(ctx, NewPrefixRequest(testPrefix), &view)
	return view.calls, err
}

// newFragment returns a part of revision 2.
func newFragment(isLast bool, keys ...string) *pb.WatchResponse {
	response := &pb.WatchResponse{Header: scriptedHeader, Fragment: !isLast}
	for _, key := range keys {
		response.Events = append(response.Events, &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(testPrefix + key), ModRevision: 2}})
	}
	return response
}

func TestOversizedRevisionArrivesOnceInFragments(t *testing.T) {
	t.Parallel()
	server := fragmentServer{createdHeader: scriptedHeader, streams: [][]*pb.WatchResponse{
		{newFragment(false, "a", "b")},
		{newFragment(false, "a")},
		{newFragment(false, "a"), newFragment(false, "b", "c"), newFragment(true, "d")},
	}}
	calls, err := server.runMirror(t)
	require.ErrorIs(t, err, errScriptEnded)
	require.Equal(t, []string{"reset", "commit 1", "a", "b", "c", "d", "commit 2"}, calls)
}

func TestCompactionBetweenFragmentsCausesAFullList(t *testing.T) {
	t.Parallel()
	server := fragmentServer{createdHeader: scriptedHeader, streams: [][]*pb.WatchResponse{
		{newFragment(false, "a"), {Header: scriptedHeader, Canceled: true, CompactRevision: 3}},
	}}
	calls, err := server.runMirror(t)
	require.ErrorIs(t, err, errScriptEnded)
	require.Equal(t, []string{"reset", "commit 1", "a", "reset", "commit 1"}, calls)
}

// grpc-proxy sends such a response for a watch that it shares with other clients.
func TestCreatedResponseWithoutClusterIDCausesNoList(t *testing.T) {
	t.Parallel()
	server := fragmentServer{createdHeader: &pb.ResponseHeader{Revision: 1}, streams: [][]*pb.WatchResponse{{newFragment(true, "a")}}}
	calls, err := server.runMirror(t)
	require.ErrorIs(t, err, errScriptEnded)
	require.Equal(t, []string{"reset", "commit 1", "a", "commit 2"}, calls)
}

type malformedCompressor struct{}

func (malformedCompressor) Type() string { return masked.Name }

func (malformedCompressor) Do(output io.Writer, _ []byte) error {
	_, err := io.WriteString(output, "\xff\xff\xff")
	return err
}

func TestMalformedCompressedResponseEndsMirror(t *testing.T) {
	t.Parallel()
	//nolint:staticcheck // The replacement registers the compressor for the whole process.
	_, err := new(fragmentServer).runMirror(t, grpc.RPCCompressor(malformedCompressor{}))
	require.ErrorIs(t, err, ErrInvalidResponse)
}
