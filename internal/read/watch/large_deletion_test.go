package watch

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
