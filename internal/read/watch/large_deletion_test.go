package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestOtherWatchersDoNotReadTheEventsOfALargeDeletion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Hour})
	f.UpgradeFormat()
	f.putKeys("deleted/"+strings.Repeat("k", 4000), 400, 1)
	// The deletion stays pending.
	f.PauseMaintenance()
	f.waitForPublication()
	other := f.startWatch(newPrefixRequest("other/", 0))
	deletionRevision := f.getRevision() + 2
	f.ApplyBatch([]mvcctest.Operation{newPut("other/a", "1")}, []mvcctest.Operation{newDeleteRange("deleted/", "deleted0")}, []mvcctest.Operation{newPut("other/b", "2")})
	require.NoError(t, other.receiveAll())
	require.Zero(t, f.getCounter("levee_watch_loaded_events_total"))

	affected := f.startWatch(newPrefixRequest("deleted/", deletionRevision))
	require.NoError(t, affected.receiveAll())
	require.Positive(t, f.getCounter("levee_watch_loaded_events_total"), "the dispatcher must not have read the events")
	f.putKeys("deleted/"+strings.Repeat("k", 4000), 200, 1)
	require.NoError(t, affected.receiveAll())
	f.Apply(newDeleteRange("deleted/", "deleted0"))
	require.NoError(t, affected.receiveAll())
	for _, operations := range [][]mvcctest.Operation{
		{newPut("other/c", "3"), newDeleteRange("deleted/", "deleted0")}, {newDeleteRange("deleted/", "deleted0"), newPut("other/d", "4")},
	} {
		f.putKeys("deleted/"+strings.Repeat("k", 4000), 150, 1)
		f.Apply(operations...)
		require.NoError(t, other.receiveAll())
		require.NoError(t, affected.receiveAll())
	}
}

func TestWatchersOfSingleKeysShareOneReadOfALargeDeletion(t *testing.T) {
	t.Parallel()
	const keyCount, watcherCount = 4000, 40
	for name, isPending := range map[string]bool{"pending": true, "expanding": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, prefix := newFixture(t, Options{MonitorInterval: time.Hour, Cache: budget.NewFixedCache(1 << 20)}), "deleted/"+strings.Repeat("k", 500)
			f.UpgradeFormat()
			f.putKeys(prefix, keyCount, 1)
			if isPending {
				f.PauseMaintenance()
			}
			f.waitForPublication()
			checker := f.startWatch(newPrefixRequest(prefix+"002", 0))
			for index := range watcherCount {
				checker.createWatch(&pb.WatchCreateRequest{Key: fmt.Appendf(nil, "%s%06d", prefix, index*keyCount/watcherCount), PrevKv: index%2 == 0})
			}
			require.NoError(t, checker.receiveAll())
			f.Apply(newDeleteRange("deleted/", "deleted0"))
			require.NoError(t, checker.receiveAll())
			require.Less(t, f.getCounter("levee_watch_loaded_events_total"), float64(6*keyCount))
		})
	}
}
