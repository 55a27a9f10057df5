package sealed

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

const (
	segmentBytes = 32 << 10
	// One call of putKeys fills about ten segments.
	putCount, firstRevision = 1000, 2
)

// fixture requires at its end that the Cache has left no file and no reservation.
type fixture struct {
	*Cache
	store      *mvcctest.Fixture
	t          *testing.T
	random     *rand.Rand
	spareBytes atomic.Int64
}

func newFixture(t *testing.T, options Options) *fixture {
	t.Parallel()
	f := &fixture{store: mvcctest.New(t, mvcctest.Options{}), t: t, random: rand.New(rand.NewPCG(1, 1))}
	f.spareBytes.Store(1 << 30)
	options.Store, options.FS, options.Directory, options.GetSpareDiskBytes = f.store.Store, cmp.Or[vfs.FS](options.FS, vfs.NewMem()), "segments", f.spareBytes.Load
	options.Pool, options.SegmentBytes, options.Interval, options.Logger = cmp.Or(options.Pool, budget.NewPool("segments", 64<<20)), segmentBytes, time.Millisecond, slog.New(slog.DiscardHandler)
	if options.RunStep == nil {
		options.RunStep = func(_ context.Context, step func() error) error { return step() }
	}
	f.Cache = NewCache(options)
	t.Cleanup(func() {
		f.Close()
		assert.Zero(t, options.Pool.GetUsedBytes())
		assert.Empty(t, f.listFiles())
	})
	return f
}

func (f *fixture) listFiles() []string {
	names, _ := f.options.FS.List(f.options.Directory) // The directory may not exist.
	return names
}

func (f *fixture) drawKey() []byte {
	return fmt.Appendf(nil, "%d/%s%d", f.random.IntN(10), strings.Repeat("k", f.random.IntN(2)*maxBoundBytes), f.random.IntN(20))
}

// putKeys returns the last revision.
func (f *fixture) putKeys() (revision mvcc.Revision) {
	for range putCount / 50 {
		transactions := make([][]mvcctest.Operation, 50)
		for index := range transactions {
			transactions[index] = []mvcctest.Operation{mvcctest.NewPut(f.drawKey(), bytes.Repeat(fmt.Append(nil, f.random.Uint64()), f.random.IntN(15)))}
		}
		revision = f.store.ApplyBatch(transactions...)
	}
	return revision
}

func (f *fixture) waitUntil(isTrue func() bool) {
	f.t.Helper()
	require.Eventually(f.t, isTrue, time.Minute, time.Millisecond)
}

// requestUntilSealed requests the segments from first on, until one has revision.
func (f *fixture) requestUntilSealed(first, revision mvcc.Revision) {
	f.t.Helper()
	f.waitUntil(func() bool {
		f.RequestSegments(first)
		return f.FindSegment(revision) != nil
	})
}

func TestExtentHasEveryEventOfItsRange(t *testing.T) {
	f := newFixture(t, Options{})
	last := f.putKeys() - putCount/4
	f.requestUntilSealed(firstRevision, last)
	for range 300 {
		s, keys := f.FindSegment(firstRevision+mvcc.Revision(f.random.Int64N(int64(last-firstRevision)))), mvcc.NewKeyRange(f.drawKey(), [][]byte{nil, {0}, f.drawKey()}[f.random.IntN(3)])
		if keys.IsEmpty() {
			continue
		}
		first := s.First + mvcc.Revision(f.random.IntN(10))
		var expected, actual []mvcctest.KeyValue
		for _, event := range f.store.Model.GetEvents(keys, first, s.End-2) {
			expected = append(expected, event.KeyValue)
		}
		extent := s.FindExtent(&keys)
		require.NoError(t, f.VisitRecords(s, extent, first, s.End-1, func(record *Record) bool {
			if keys.Contains(record.Event.Version.Key) {
				actual = append(actual, mvcctest.NewKeyValue(&record.Event.Version, record.Value))
			}
			return true
		}))
		slices.SortFunc(actual, func(a, b mvcctest.KeyValue) int { return a.Sequence.Compare(b.Sequence) })
		require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual))
		if keys.IsSingleKey() {
			require.Less(t, extent.BlockCount, s.Total.BlockCount/4)
		}
	}
}

func TestOnlyTheDemandedHistoryIsSealed(t *testing.T) {
	f := newFixture(t, Options{})
	unwatchedEnd := f.putKeys() + 1
	f.waitUntil(func() bool {
		f.RecordWatchers()
		return f.FindSegment(f.putKeys()-putCount*3/2) != nil
	})
	require.Nil(t, f.FindSegment(unwatchedEnd-1))

	f.requestUntilSealed(putCount/2, putCount*3/4)
	require.Nil(t, f.FindSegment(putCount/2-1))
	f.requestUntilSealed(firstRevision, putCount/4)
	current, _ := f.store.Store.GetRevisions()
	require.Less(t, testutil.ToFloat64(f.sealedEvents), float64(current), "an event was sealed twice")
}

func TestLargeRevisionIsLeftToTheStore(t *testing.T) {
	f := newFixture(t, Options{})
	f.putKeys()
	var puts []mvcctest.Operation
	for index := range segmentBytes / 100 {
		puts = append(puts, mvcctest.NewPut(fmt.Append(nil, index), make([]byte, 100)))
	}
	large := f.store.Apply(puts...)
	f.putKeys()
	f.requestUntilSealed(firstRevision, large+1)
	require.Nil(t, f.FindSegment(large))
	require.NotNil(t, f.FindSegment(large-putCount/10))
}

func TestCompactionRemovesSegments(t *testing.T) {
	f := newFixture(t, Options{})
	last := f.putKeys()
	f.requestUntilSealed(firstRevision, last-putCount/4)
	f.store.CompactPhysically(last / 2)
	f.waitUntil(func() bool { return f.FindSegment(last/4) == nil })
	require.NotNil(t, f.FindSegment(last/2+1))
	f.store.CompactPhysically(last)
	f.waitUntil(func() bool { return len(f.listFiles()) == 0 })
	f.putKeys()
	f.requestUntilSealed(firstRevision, last+putCount/2)
}

func TestSegmentsYieldTheDiskOldestFirst(t *testing.T) {
	f := newFixture(t, Options{})
	last := f.putKeys() - putCount/4
	f.requestUntilSealed(firstRevision, last)
	spareBytes := f.getFileBytes() * diskShareDivisor / 2
	f.spareBytes.Store(spareBytes)
	f.waitUntil(func() bool { return f.getFileBytes() <= spareBytes/(diskShareDivisor-1) })
	require.Nil(t, f.FindSegment(firstRevision))
	require.NotNil(t, f.FindSegment(last))

	f.spareBytes.Store(0)
	f.waitUntil(func() bool { return len(f.listFiles()) == 0 })
	f.spareBytes.Store(1 << 30)
	f.requestUntilSealed(firstRevision, f.putKeys()-putCount/2)
	require.Nil(t, f.FindSegment(firstRevision), "dropped revisions were sealed again")
}

func TestSegmentsYieldTheirMemory(t *testing.T) {
	ledger := budget.NewLedger(16<<20, 0)
	f := newFixture(t, Options{Pool: ledger.AddPool("segments", budget.Resident, 0, 0)})
	f.requestUntilSealed(firstRevision, f.putKeys()-putCount/4)
	ledger.SetWithheldBytes(16 << 20)
	f.waitUntil(func() bool { return f.options.Pool.GetUsedBytes() == 0 && len(f.listFiles()) == 0 })
}

func TestFailedWriteIsRepeatedLater(t *testing.T) {
	var operationCount atomic.Int64
	const failureCount = 4
	f := newFixture(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Attempt N fails at its Nth operation: the directory, the creation, the write and the sync.
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpRemove && operation.Kind != errorfs.OpFileClose &&
			slices.Contains([]int64{1, 3, 6, 10}, operationCount.Add(1)) {
			return syscall.ENOSPC
		}
		return nil
	}))})
	f.requestUntilSealed(firstRevision, f.putKeys()-putCount/4)
	require.EqualValues(t, failureCount, testutil.ToFloat64(f.failures))
	require.NotNil(t, f.FindSegment(firstRevision))
	require.NotContains(t, f.listFiles(), "3.segment")
}

func TestLaggingSealerSkipsItsBacklog(t *testing.T) {
	isStepAllowed := make(chan struct{})
	f := newFixture(t, Options{RunStep: func(_ context.Context, step func() error) error {
		<-isStepAllowed
		return step()
	}})
	last := f.putKeys()
	f.RequestSegments(firstRevision)
	isStepAllowed <- struct{}{}
	time.Sleep((lagIntervalCount + 1) * f.options.Interval)
	close(isStepAllowed)
	// Nothing requests the backlog again.
	f.waitUntil(func() bool {
		f.RecordWatchers()
		return f.FindSegment(f.putKeys()-putCount*3/2) != nil
	})
	require.Nil(t, f.FindSegment(last-putCount/10))
}
