package watch

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// The dispatcher reads each event of a revision that it cannot skip, before it publishes the next revision.
func TestOtherWatchersSkipALargeDeletionWhoseTxnHasAPut(t *testing.T) {
	t.Parallel()
	const keyCount = 2000
	f := newFixture(t, Options{MonitorInterval: time.Hour, Cache: budget.NewFixedCache(1 << 20)})
	f.UpgradeFormat()
	f.putKeys("deleted/"+strings.Repeat("k", 500), keyCount, 1)
	f.PauseMaintenance()
	f.waitForPublication()
	checker := f.startWatch(newPrefixRequest("other/", 0))
	checker.createWatch(newPrefixRequest("z/", 0))
	require.NoError(t, checker.receiveAll())
	revision := f.Apply(newPut("deleted0", "marker"), newDeleteRange("deleted/", "deleted0"), newPut("z/marker", "marker"))
	otherKeys := mvcc.NewKeyRange([]byte("other/"), []byte("other0"))
	require.True(t, f.hub.isUnrelatedDeletion(revision, otherKeys), "the watchers of other keys wait for the events")
	require.NoError(t, checker.receiveAll())
	require.Less(t, f.getCounter("levee_watch_loaded_events_total"), float64(keyCount/2), "the watcher of the later Put has read the deletion")
}

func TestWatchersOfTxnsWithLargeDeletionsEqualModel(t *testing.T) {
	t.Parallel()
	const keyCount = 200
	random, padding, prefixes := rand.New(rand.NewPCG(1, 1)), strings.Repeat("k", 4000), []string{"b/", "d/"}
	drawKey := func() string { return fmt.Sprintf("%c/%s%06d", 'a'+random.IntN(5), padding, random.IntN(keyCount)) }
	f := newFixture(t, Options{MonitorInterval: time.Hour, Cache: budget.NewFixedCache(1 << 20)})
	f.UpgradeFormat()
	var requests []*pb.WatchCreateRequest
	for index := range 12 {
		request := &pb.WatchCreateRequest{Key: []byte(drawKey()), PrevKv: index%2 == 0, StartRevision: f.getRevision() + 1}
		if end := drawKey(); index%3 > 0 && end != string(request.Key) {
			request.Key, request.RangeEnd = []byte(min(end, string(request.Key))), []byte(max(end, string(request.Key)))
		}
		requests = append(requests, request)
	}
	startWatches := func() *historyChecker {
		checker := f.startWatch(newPrefixRequest("e/", requests[0].StartRevision))
		for _, request := range requests {
			checker.createWatch(request)
		}
		return checker
	}
	live := startWatches()
	for range 4 {
		var operations []mvcctest.Operation
		for _, prefix := range prefixes {
			f.putKeys(prefix+padding, keyCount, 1)
			operations = append(operations, newDeleteRange(prefix, prefix[:1]+"0"), newPut(drawKey(), "marker"), newPut(string(requests[random.IntN(len(requests))].Key), "marker"))
		}
		random.Shuffle(len(operations), func(a, b int) { operations[a], operations[b] = operations[b], operations[a] })
		require.NoError(t, live.receiveAll())
		_, isKnown := f.Store.FindDeletedRange(f.Apply(operations...))
		require.True(t, isKnown)
		require.NoError(t, live.receiveAll())
	}
	require.NoError(t, startWatches().receiveAll())
}

func TestWatchersBetweenTheKeysOfALargeLeaseSkipItsRevoke(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the watchers of other keys wait for the events", func(t *testing.T) {
		const lease = 1
		f := newFixture(t, Options{MonitorInterval: time.Hour})
		f.UpgradeFormat()
		var puts []mvcctest.Operation
		for number := range 400 {
			puts = append(puts, mvcctest.Operation{Key: fmt.Appendf(nil, "%c/%04000d", "az"[number%2], number), Lease: lease})
		}
		f.Apply(puts...)
		f.PauseMaintenance()
		revision := f.Apply(mvcctest.Operation{Kind: mvcctest.KindDeleteLeaseKeys, Lease: lease})
		otherKeys := mvcc.NewKeyRange([]byte("other/"), []byte("other0"))
		require.True(t, f.hub.isUnrelatedDeletion(revision, otherKeys), "the watchers of other keys wait for the events")
	})
}
