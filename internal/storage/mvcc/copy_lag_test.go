package mvcc_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

const heartbeatPeriodTicks, heartbeatsPerTick, heartbeatSizeBytes = 5, 80, 200

// heartbeatLoad overwrites each heartbeat key every heartbeatPeriodTicks, and creates one object in each tick.
type heartbeatLoad struct {
	*mvcctest.Fixture
	t         *testing.T
	tickCount int
}

func newHeartbeatLoad(t *testing.T, options mvcc.Options) *heartbeatLoad {
	options.CopyDelay = time.Hour
	return &heartbeatLoad{t: t, Fixture: mvcctest.New(t, mvcctest.Options{Store: mvcc.UseManualCopyLag(options), Log: raftlog.Options{SegmentSizeBytes: 16 << 10}})}
}

// runTicks runs a pass of the copier after each tick, and returns what waits for the lag after the last one.
func (l *heartbeatLoad) runTicks(count int) (waitingBytes int64) {
	for range count {
		transactions := [][]mvcctest.Operation{{mvcctest.NewPut(fmt.Append(nil, "object", l.tickCount), generateRandomBytes(heartbeatSizeBytes))}}
		for index := range heartbeatsPerTick {
			key := fmt.Append(nil, "heartbeat", l.tickCount%heartbeatPeriodTicks*heartbeatsPerTick+index)
			transactions = append(transactions, []mvcctest.Operation{mvcctest.NewPut(key, generateRandomBytes(heartbeatSizeBytes))})
		}
		l.ApplyBatch(transactions...)
		l.tickCount++
		waitingBytes = mvcc.AdvanceCopyLag(l.Store)
		mvcc.CopyDueValues(l.t, l.Store)
		l.DeleteFreeSegments()
	}
	return waitingBytes
}

func startLaggingLoad(t *testing.T, options mvcc.Options) *heartbeatLoad {
	l := newHeartbeatLoad(t, options)
	l.UpgradeFormat()
	require.Positive(t, l.runTicks(3*heartbeatPeriodTicks))
	return l
}

func TestCopierSkipsHeartbeatsThatOutliveAPass(t *testing.T) {
	l := startLaggingLoad(t, mvcc.Options{})
	defer mvcc.PauseMerges(t, l.Store)()
	earlierBytes := mvcc.GetWrittenValueBytes(l.Store)
	l.runTicks(10)
	require.EqualValues(t, 10*4096, mvcc.GetWrittenValueBytes(l.Store)-earlierBytes, "each run must be one page with one object")
	requireEqualToModel(t, l.Store, l.Model)
}

func TestLagEndsWithTheWrites(t *testing.T) {
	l := startLaggingLoad(t, mvcc.Options{})
	for range heartbeatPeriodTicks {
		mvcc.AdvanceCopyLag(l.Store)
	}
	require.Zero(t, mvcc.CopyDueValues(t, l.Store))
}

func TestListOfWaitingValuesSuspendsTheLag(t *testing.T) {
	l := startLaggingLoad(t, mvcc.Options{})
	current, _ := l.Store.GetRevisions()
	require.NoError(t, compareRange(l.Store, l.Model, mvcc.KeyRange{}, mvcc.AtRevision(current)))
	require.Zero(t, l.runTicks(1))
	require.Zero(t, l.runTicks(20))
	require.Positive(t, l.runTicks(20))
}

func TestLagDelaysNoCompaction(t *testing.T) {
	l := startLaggingLoad(t, mvcc.Options{})
	current, _ := l.Store.GetRevisions()
	l.Compact(current)
	require.Zero(t, mvcc.AdvanceCopyLag(l.Store))
}

func TestNearlyFullDiskEndsTheLag(t *testing.T) {
	disk := &testDisk{maxStepBytes: 64 << 20}
	l := startLaggingLoad(t, mvcc.Options{Disk: disk})
	disk.isNearlyFull.Store(true)
	require.Zero(t, l.runTicks(1))
	requireEqualToModel(t, l.Store, l.Model)
}

func TestCopierDoesNotLagBeforeFormat6(t *testing.T) {
	require.Zero(t, newHeartbeatLoad(t, mvcc.Options{}).runTicks(3*heartbeatPeriodTicks))
}

// A skipped value is needed until its successor is compacted, which is after the end of its window.
func TestCrashesAndCompactionsLoseNoSkippedValue(t *testing.T) {
	t.Parallel()
	recorder, random := newCrashRecorder(1, 2), rand.New(rand.NewPCG(1, 1))
	l := startLaggingLoad(t, mvcc.Options{FS: recorder.getFS()})
	recorder.discardImages()
	for range 12 {
		require.Positive(t, l.runTicks(1))
		current, _ := l.Store.GetRevisions()
		l.Compact(current - (heartbeatPeriodTicks+2)*(heartbeatsPerTick+1) - mvcc.Revision(random.IntN(heartbeatsPerTick)))
		recorder.acknowledgeWrites(l.Store)
		mvcc.CompleteMaintenance(t, l.Store)
		l.DeleteFreeSegments()
		_, compacted := l.Store.GetRevisions()
		require.NoError(t, compareEvents(l.Store, l.Model, compacted, current))
	}
	l.Close()
	recorder.checkImages(t, l.Model, func(*testing.T, *mvcctest.Fixture, crashImage) {})
}
