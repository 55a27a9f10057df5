package valuestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
)

// The working space of a nearly full disk is two files. See journal/bugs/runs-grow-on-a-nearly-full-disk.md.
func TestRunCountIsBoundedOnANearlyFullDisk(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the run count is above its limit without back-pressure", func(t *testing.T) {
		const maxRunCount = 2 * MinPressureRunCount
		s := openTestStore(t, vfs.NewMem())
		defer s.Close()
		s.conditions = Conditions{WorkingSpaceBytes: 2 * testFileSizeBytes, IsDiskNearlyFull: true}
		for range 2 * maxRunCount {
			s.appendRun(100, 500, nil)
			require.NoError(t, s.MergeDueRuns(s.prepareMerge(isAlwaysLive)))
		}
		requireLiveRecords(t, s.Store, s.records, isAlwaysLive)
		require.False(t, s.CanReduceRunCount(s.conditions))
		require.LessOrEqual(t, s.GetUsage().RunCount, maxRunCount, "the run count is above its limit without back-pressure")
	})
}
