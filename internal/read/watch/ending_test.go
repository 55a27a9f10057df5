package watch

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

func (f *fixture) openStreamOf(client Client) *testStream {
	s := newTestStream(f.t, f.hub)
	s.client = client
	return s.startServing(f.hub)
}

const pythonUserAgent = "grpc-python/1.51.1 grpc-c/29.0.0 (linux; chttp2)"

func (f *fixture) openStreamWithUserAgent(userAgent string) *testStream {
	s := newTestStream(f.t, f.hub)
	s.userAgent = userAgent
	return s.startServing(f.hub)
}

// grpc-proxy and a clientv3 with a stream interceptor lack the metadata of ClientV3.
func TestIdleWatchOfAnyGoClientGetsItsProgressAndResumes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Minute})
	startRevision := f.Put("barrier", "") + 1
	s := f.openStreamOf(Client{Kind: GRPCClient})
	idle := s.createWatch(newPrefixRequest("idle/", 0))
	f.putKeys("other/", 3, 1)
	f.Compact(mvcc.Revision(f.getRevision()))
	f.waitForPublication()

	f.hub.AbortStreams(errors.New("cause"))
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(f.getRevision()), WatchId: idle.WatchId})
	require.Len(t, f.resumeWatch(GRPCClient, "barrier", "", startRevision).Events, 1)
}

func TestEndReportsProgressOnlyToWatchesOfClientV3ThatWouldResumeAsCompacted(t *testing.T) {
	t.Parallel()
	// The time limit of End must not depend on the machine's speed.
	f, cause := newFixture(t, Options{MonitorInterval: time.Minute}), errors.New("cause")
	clientV3, other := f.openStreamOf(Client{Kind: ClientV3}), f.openStreamWithUserAgent(pythonUserAgent)
	other.createWatch(newPrefixRequest("idle/", 0))
	idle := clientV3.createWatch(newPrefixRequest("idle/", 0))
	clientV3.createWatch(newPrefixRequest("busy/", 0))
	clientV3.createWatch(newPrefixRequest("future/", 1000))
	f.putKeys("other/", 3, 1)
	f.Compact(mvcc.Revision(f.getRevision()))
	f.putKeys("busy/", 1, 1)
	require.Len(t, clientV3.requireResponse().Events, 1)
	f.putKeys("other/", 3, 1)
	f.waitForPublication()

	f.hub.AbortStreams(cause)
	clientV3.requireNext(&pb.WatchResponse{Header: newTestHeader(f.getRevision()), WatchId: idle.WatchId})
	for _, s := range []*testStream{clientV3, other} {
		_, err := s.receive()
		require.ErrorIs(t, err, cause)
	}
}

func TestFinalProgressSkipsNoEventOfAWatchThatIsBehind(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Minute})
	c := newHistoryChecker(f, f.openStreamOf(Client{Kind: ClientV3}))
	c.createWatch(newPrefixRequest("busy/", 0))
	c.createWatch(newPrefixRequest("late/", 0))
	f.putKeys("busy/", 100, 4<<10)
	waitUntil(t, c.stream.isSenderBlocked)
	lateRevision := f.Put("late/key", "")
	f.putKeys("other/", 3, 1)
	f.Compact(lateRevision)
	f.waitForPublication()

	f.hub.AbortStreams(errors.New("cause"))
	var lateProgress int64
	for response, err := c.stream.receive(); err == nil; response, err = c.stream.receive() {
		if response.WatchId == 1 {
			require.Empty(t, response.Events)
			lateProgress = response.Header.Revision
		}
	}
	require.EqualValues(t, lateRevision-1, lateProgress)
}

func TestEndDoesNotWaitForABlockedClient(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Millisecond})
	s := f.openStreamOf(Client{Kind: ClientV3})
	s.createWatch(newPrefixRequest("idle/", 0))
	s.createWatch(newPrefixRequest("busy/", 0))
	f.putKeys("busy/", 100, 4<<10)
	waitUntil(t, s.isSenderBlocked)
	f.Compact(mvcc.Revision(f.getRevision()))
	f.hub.AbortStreams(errors.New("cause"))
	<-s.done
	require.ErrorIs(t, s.result, ErrAborted)
}

// A member that is cut off does not learn of the compaction, and so sends no progress.
func TestIdleRangeWatchResumesAfterACompactionThatItsMemberMissed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Minute})
	f.Put("first", "")
	ended := f.openStreamOf(Client{Kind: ClientV3})
	startRevision := ended.createWatch(newPrefixRequest("idle/", 0)).Header.Revision
	f.putKeys("other/", 3, 1)
	f.waitForPublication()
	f.hub.AbortStreams(errors.New("cause"))
	for response, err := ended.receive(); err == nil; response, err = ended.receive() {
		startRevision = response.Header.Revision + 1
	}
	f.Compact(mvcc.Revision(f.getRevision()))
	require.Zero(t, f.resumeWatch(ClientV3, "idle/", "idle0", mvcc.Revision(startRevision)).CompactRevision, "the watch resumed as compacted")
}
