package mvcc_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/wait/waittest"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

const (
	longKeyBytes = 8 << 10
	// indexWorkTimeout is far above the time that the background work of these tests needs.
	indexWorkTimeout = 2 * time.Minute
)

func newLongKey(number int) []byte {
	return fmt.Appendf(bytes.Repeat([]byte("p"), longKeyBytes-8), "%08d", number)
}

func newRandomKeyPuts(random *rand.ChaCha8, putCount int) (puts []mvcctest.Operation) {
	for range putCount {
		key := make([]byte, longKeyBytes)
		_, _ = random.Read(key)
		puts = append(puts, mvcctest.NewPut(key, nil))
	}
	return puts
}

func countIndexTables(store *mvcc.Store) int64 {
	return mvcc.GetIndexMetrics(store).Total().TablesCount
}

func TestLongKeysWithCommonPrefixNeedFewTables(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: 8 << 20}})
	for transaction := range 40 {
		var puts []mvcctest.Operation
		for number := range 25 {
			puts = append(puts, mvcctest.NewPut(newLongKey(25*transaction+number), nil))
		}
		f.Apply(puts...)
	}
	require.NoError(t, f.Store.CollectGarbage(t.Context()))
	// One index entry for each key would fill 12 tables.
	require.LessOrEqual(t, countIndexTables(f.Store), int64(9))
}

func TestSmallTablesOfSlowWritesAreMerged(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: 1 << 20, CopyDelay: 20 * time.Millisecond}})
	const putCount = 170
	for number := range putCount {
		f.Put(fmt.Sprintf("%04d", number), "value")
		// Each event row reaches the last level in a table of its own.
		require.NoError(t, f.Store.CollectGarbage(t.Context()))
	}
	require.Eventually(t, func() bool { return countIndexTables(f.Store) <= 135 }, indexWorkTimeout, time.Millisecond)
	require.NoError(t, f.Store.CheckIndexCapacity())
	requireEqualToModel(t, f.Store, f.Model)
	f.Restart()
	requireEqualToModel(t, f.Store, f.Model)
}

func TestTableMetadataIsChargedAndLimited(t *testing.T) {
	t.Parallel()
	const indexBytes = 1 << 20
	ledger := budget.NewLedger(indexBytes, 0)
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: indexBytes, IndexTables: ledger.AddCache("tables", 0, 0, 1)}})
	go ledger.ResizeCaches(t.Context())
	f.Apply(newRandomKeyPuts(rand.NewChaCha8([32]byte{1}), 300)...)
	require.NoError(t, f.Store.CollectGarbage(t.Context()))
	require.Eventually(t, func() bool {
		return f.Store.CheckKeyCapacity(longKeyBytes) != nil && ledger.GetStatus().UsedBytes > indexBytes/2
	}, indexWorkTimeout, time.Millisecond)

	require.NoError(t, f.Store.CheckKeyCapacity(100))
	f.Compact(f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{})))
	require.Eventually(t, func() bool {
		return f.Store.CheckKeyCapacity(longKeyBytes) == nil && ledger.GetStatus().UsedBytes < indexBytes/2
	}, indexWorkTimeout, time.Millisecond)
}

func TestOpenStatesTheBudgetThatTheIndexNeeds(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: fs, IndexBytes: 1 << 20}})
	// The log and the model would only add copies of the keys.
	for number := range byte(3) {
		writer := f.Store.BeginWrite()
		_, _, err := writer.Put(bytes.Repeat([]byte{number}, 1<<20), mvcc.ValueReference{}, mvcc.NoLease)
		require.NoError(t, err)
		require.NoError(t, writer.Commit(mvcc.AppliedState{}))
	}
	f.Flush()
	require.NoError(t, f.Store.Close())

	options := mvcc.Options{FS: fs, Directory: mvcctest.StoreDirectory, Log: f.Log, IndexBytes: 1 << 20}
	_, err := mvcc.Open(options)
	require.ErrorIs(t, err, mvcc.ErrIndexTooLarge)
	require.NotErrorIs(t, err, mvcc.ErrCorrupt)
	budgetMiB, err := strconv.ParseInt(regexp.MustCompile(`at least (\d+)MiB`).FindStringSubmatch(err.Error())[1], 10, 64)
	require.NoError(t, err)
	// A plan is proportional to its budget, and this one is below the minimum.
	plan, err := budget.NewPlan(budgetMiB<<30, 0)
	require.NoError(t, err)
	options.IndexBytes = plan.IndexBytes >> 10
	store, err := mvcc.Open(options)
	require.NoError(t, err)
	require.NoError(t, store.Close())
}

func TestReadsWaitForTheMemoryOfTheirIterators(t *testing.T) {
	t.Parallel()
	const indexBytes, readerCount = 2 << 20, 64
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: indexBytes}})
	revision := f.Apply(newRandomKeyPuts(rand.NewChaCha8([32]byte{2}), 20)...)
	f.Flush()
	var openCount atomic.Int64
	var readers sync.WaitGroup
	resumed := make(chan struct{})
	for range readerCount {
		readers.Go(func() {
			assert.NoError(t, f.Store.VisitVersions(mvcc.KeyRange{}, mvcc.AtRevision(revision), func(*mvcc.Version) bool {
				openCount.Add(1)
				<-resumed
				return false
			}))
		})
	}
	assert.Eventually(t, func() bool { return openCount.Load() == readerCount || !mvcc.CanAdmitIterator(f.Store) }, indexWorkTimeout, time.Millisecond)
	// Each iterator pins at least one block, which has two keys.
	assert.LessOrEqual(t, openCount.Load()*2*longKeyBytes, int64(indexBytes/6))
	f.Put("the Writer needs no admission", "")
	close(resumed)
	readers.Wait()
	require.EqualValues(t, readerCount, openCount.Load())
}

// pausedCompactionFS blocks the compactions of the index until resumed is closed.
type pausedCompactionFS struct {
	vfs.FS
	resumed chan struct{}
}

func (fs pausedCompactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		<-fs.resumed
	}
	return fs.FS.Create(name, category)
}

func TestLongKeysStallWritesBeforeLevel0IsDeep(t *testing.T) {
	t.Parallel()
	fs := pausedCompactionFS{vfs.NewMem(), make(chan struct{})}
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: fs, IndexBytes: 2 << 20}})
	var isComplete atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		defer isComplete.Store(true)
		// These fill about 35 memtables, and Pebble itself stalls at 64.
		f.Apply(newRandomKeyPuts(rand.NewChaCha8([32]byte{3}), 400)...)
	})
	assert.Eventually(t, func() bool {
		return isComplete.Load() || mvcc.AreWritesStalled(f.Store)
	}, indexWorkTimeout, time.Millisecond)
	assert.False(t, waittest.PollCondition(isComplete.Load, time.Second, 10*time.Millisecond))
	flushContext, cancelFlush := context.WithTimeout(t.Context(), indexWorkTimeout)
	defer cancelFlush()
	assert.NoError(t, f.Store.FlushIndex(flushContext), "the stall must not block a flush")
	assert.Less(t, int(mvcc.GetIndexMetrics(f.Store).Levels[0].Sublevels), 20)
	close(fs.resumed)
	writer.Wait()
	requireEqualToModel(t, f.Store, f.Model)
}
