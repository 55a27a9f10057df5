package watch

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

// newRefusal returns the refusal of a create request on an empty store.
func newRefusal(reason string) *pb.WatchResponse {
	return &pb.WatchResponse{Header: newTestHeader(1), WatchId: -1, Created: true, Canceled: true, CancelReason: reason}
}

func TestCreateAndCancelResponses(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	s := f.openStream()
	key := []byte("a")
	// The requests are pipelined: the responses must keep their order.
	for _, request := range []*pb.WatchCreateRequest{
		{Key: key}, {Key: key, WatchId: 1}, {Key: key}, {Key: key, WatchId: 2},
		{Key: []byte("b"), RangeEnd: key}, {Key: key, RangeEnd: key}, {Key: key, StartRevision: -1},
	} {
		s.sendCreate(request)
	}
	for id := range int64(3) {
		s.requireNext(&pb.WatchResponse{Header: newTestHeader(1), WatchId: id, Created: true})
	}
	s.requireNext(newRefusal("mvcc: duplicate watch ID provided on the WatchStream"))
	s.requireNext(newRefusal("mvcc: watcher range is empty"))
	s.requireNext(newRefusal("mvcc: watcher range is empty"))
	s.requireNext(newRefusal("etcdserver: mvcc: required revision has been compacted"))

	s.send(&pb.WatchRequest{})
	for _, id := range []int64{99, 0, 0, 2} {
		s.sendCancel(id)
	}
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(1), WatchId: 0, Canceled: true})
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(1), WatchId: 2, Canceled: true})

	close(s.requests)
	f.Apply(newPut("a", "1"))
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(2), WatchId: 1, Events: []*mvccpb.Event{
		{Kv: &mvccpb.KeyValue{Key: key, Value: []byte("1"), CreateRevision: 2, ModRevision: 2, Version: 1}},
	}})
}

func TestEventFields(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.Apply(newPut("\x00", "1"))
	f.Apply(newPut("\x00", ""))
	f.Apply(newDelete("\x00"), newPut("\x00", "3"))
	f.waitForPublication()
	s := f.openStream()
	s.createWatch(&pb.WatchCreateRequest{StartRevision: 1, PrevKv: true})
	key := []byte{0}
	first := &mvccpb.KeyValue{Key: key, Value: []byte("1"), CreateRevision: 2, ModRevision: 2, Version: 1}
	second := &mvccpb.KeyValue{Key: key, CreateRevision: 2, ModRevision: 3, Version: 2}
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(4), Events: []*mvccpb.Event{
		{Kv: first},
		{Kv: second, PrevKv: first},
		{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: key, ModRevision: 4}, PrevKv: second},
		{Kv: &mvccpb.KeyValue{Key: key, Value: []byte("3"), CreateRevision: 4, ModRevision: 4, Version: 1}},
	}})
}

func TestProgressRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	s := f.openStream()
	// Each dropped request is shown by the next response being another one.
	s.sendProgressRequest()
	s.createWatch(&pb.WatchCreateRequest{Key: []byte("a"), Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}})
	f.Apply(newPut("a", "filtered"))
	f.Apply(newPut("b", "not watched"))
	for range 3 {
		s.sendProgressRequest()
	}
	for range 3 {
		s.requireNext(&pb.WatchResponse{Header: newTestHeader(3), WatchId: -1})
	}

	futureID := s.createWatch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 4}).WatchId
	s.sendProgressRequest()
	s.sendCancel(futureID)
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(3), WatchId: futureID, Canceled: true})
	f.Apply(newPut("b", "not watched"))
	s.sendProgressRequest()
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(4), WatchId: -1})
}

func TestProgressNotify(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{ProgressNotifyInterval: time.Nanosecond})
	f.Apply(newPut("b", "not watched"))
	s := f.openStream()
	s.createWatch(&pb.WatchCreateRequest{Key: []byte("a")})
	s.createWatch(&pb.WatchCreateRequest{Key: []byte("a"), ProgressNotify: true, StartRevision: 100})
	id := s.createWatch(&pb.WatchCreateRequest{Key: []byte("a"), ProgressNotify: true}).WatchId
	for range 2 {
		s.requireNext(&pb.WatchResponse{Header: newTestHeader(2), WatchId: id})
	}
}

func TestLargeRevisionIsFragmentedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	const fragmentBytes = 20 << 10
	f := newFixture(t, Options{Cache: budget.NewFixedCache(64 << 10), BatchSizeBytes: 2 << 10, FragmentSizeBytes: fragmentBytes})
	f.putKeys("key/", 3000, 40)
	s := f.openStream()
	c := newHistoryChecker(f, s)
	for _, isFragmented := range []bool{false, true} {
		c.createWatch(&pb.WatchCreateRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), PrevKv: true, Fragment: isFragmented})
		c.createWatch(&pb.WatchCreateRequest{Key: []byte("key/001500"), Fragment: isFragmented})
	}
	require.NoError(t, c.receiveAll())
	f.Apply(newDeleteRange("key/", "key0"))
	responseCounts := map[int64]int{}
	c.observe = func(response *pb.WatchResponse) {
		responseCounts[response.WatchId]++
		if response.WatchId == 2 {
			require.LessOrEqual(t, proto.Size(response), fragmentBytes)
		}
	}
	require.NoError(t, c.receiveAll())
	require.Equal(t, 1, responseCounts[0])
	require.Greater(t, responseCounts[2], 10)
}

func TestValuesLargerThanEveryBuffer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{Cache: budget.NewFixedCache(256 << 10), SendPool: budget.NewPool("send", 128<<10)})
	c := newHistoryChecker(f, f.openStream())
	c.createWatch(&pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, PrevKv: true})
	random := rand.New(rand.NewPCG(1, 1))
	longKey := strings.Repeat("k", 200<<10)
	for _, sizeBytes := range []int{100 << 10, 300 << 10} {
		f.Apply(newPut("a", drawValue(random, sizeBytes)), newPut(longKey, drawValue(random, sizeBytes)))
	}
	f.Apply(newDelete(longKey))
	require.NoError(t, c.receiveAll())
}

func TestCreateWaitsForWatcherMemory(t *testing.T) {
	t.Parallel()
	pool := budget.NewPool("watchers", 2*watcherOverheadBytes)
	f := newFixture(t, Options{WatcherPool: pool})
	running, waiting := f.openStream(), f.openStream()
	running.createWatch(&pb.WatchCreateRequest{Key: []byte("a")})
	waiting.sendCreate(&pb.WatchCreateRequest{Key: []byte("a")})
	waitUntil(t, pool.HasWaiters)

	running.sendCreate(&pb.WatchCreateRequest{Key: make([]byte, pool.GetLimitBytes())})
	running.requireNext(newRefusal("etcdserver: too many requests"))
	f.Apply(newPut("a", "1"))
	require.Len(t, running.requireResponse().Events, 1)
	require.Zero(t, waiting.getQueuedPieceCount())

	running.sendCancel(0)
	waiting.requireNext(&pb.WatchResponse{Header: newTestHeader(2), Created: true})
}

func TestCloseEndsStreams(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	s := f.openStream()
	s.createWatch(&pb.WatchCreateRequest{Key: []byte("a")})
	f.hub.Close()
	for _, s := range []*testStream{s, f.openStream()} {
		_, err := s.receive()
		require.ErrorIs(t, err, ErrClosed)
	}
}

// emptyStore has no goroutines or files, so it can run on a fake clock.
type emptyStore struct{ Store }

func (emptyStore) GetRevisionGaps() mvcc.RevisionGaps { return nil }
func (emptyStore) IsDraining() bool                   { return false }

func (emptyStore) GetRevisions() (current, compacted mvcc.Revision) { return 1, -1 }
func (emptyStore) AcquirePin(mvcc.Revision) (*mvcc.Pin, error)      { return nil, nil }
func (emptyStore) WaitForRevision(ctx context.Context, _ mvcc.Revision) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestCreateIsRefusedAfterQueueTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hub, err := newTestHub(Options{
			Store: emptyStore{}, Cache: budget.NewFixedCache(1), Scheduler: admission.NewScheduler(1),
			SendPool: budget.NewPool("send", 1<<20), WatcherPool: budget.NewPool("watchers", 2*watcherOverheadBytes),
		})
		require.NoError(t, err)
		defer hub.Close()
		request := &pb.WatchCreateRequest{Key: []byte("a")}
		running, empty := openTestStream(t, hub), openTestStream(t, hub)
		running.createWatch(request)

		startTime := time.Now()
		running.sendCreate(request)
		empty.sendCreate(request)
		running.requireNext(newRefusal("etcdserver: too many requests"))
		require.Equal(t, budget.QueueTimeout, time.Since(startTime))
		_, err = empty.receive()
		require.ErrorIs(t, err, budget.ErrExhausted)

		running.sendProgressRequest()
		running.requireNext(&pb.WatchResponse{Header: newTestHeader(1), WatchId: -1})
	})
}
