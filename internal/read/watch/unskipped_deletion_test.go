package watch

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tools/expectedfailure"
)

// The dispatcher reads each event of a revision that it cannot skip, before it publishes the next revision.
func TestOtherWatchersSkipALargeDeletionWhoseTxnHasAPut(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the watchers of other keys wait for the events", func(t *testing.T) {
		f := newFixture(t, Options{MonitorInterval: time.Hour})
		f.UpgradeFormat()
		f.putKeys("deleted/"+strings.Repeat("k", 4000), 400, 1)
		f.PauseMaintenance()
		revision := f.Apply(newPut("deleted0", "marker"), newDeleteRange("deleted/", "deleted0"))
		otherKeys := mvcc.NewKeyRange([]byte("other/"), []byte("other0"))
		require.True(t, f.hub.isUnrelatedDeletion(revision, otherKeys), "the watchers of other keys wait for the events")
	})
}
