package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/diskio"
)

func getDataOfIndex(index uint64) []byte { return bytes.Repeat([]byte{byte(index)}, 100) }

func appendNumberedEntries(l *Log, count int) error {
	for range count {
		index := l.GetLastIndex() + 1
		if err := l.Append([]*raftpb.Entry{newEntry(index, 1, getDataOfIndex(index))}, State{Term: 1, Commit: index}); err != nil {
			return err
		}
	}
	return nil
}

func TestReadEntriesRespectsBoundsAndSizeLimit(t *testing.T) {
	for _, cacheSizeBytes := range []int64{1, 1 << 20} {
		l := openLog(t, Options{FS: vfs.NewMem(), CacheSizeBytes: cacheSizeBytes})
		require.NoError(t, appendNumberedEntries(l, 50))
		for maxSizeBytes, expectedCount := range map[uint64]int{0: 1, 263: 1, 264: 2, 1000: 7, math.MaxUint64: 30} {
			entries, err := l.ReadEntries(10, 40, maxSizeBytes)
			require.NoError(t, err)
			require.Len(t, entries, expectedCount, "maxSizeBytes=%d", maxSizeBytes)
		}
		_, err := l.ReadEntries(0, 2, 0)
		require.Equal(t, raft.ErrCompacted, err)
		_, err = l.ReadEntries(50, 52, 0)
		require.Equal(t, raft.ErrUnavailable, err)
		require.ErrorIs(t, l.ReadAt(make([]byte, 1), NewPosition(2, 0)), ErrCorrupt)
	}
	largest := &raftpb.Entry{Index: new(uint64(math.MaxUint64)), Term: new(uint64(math.MaxUint64)), Type: raftpb.EntryConfChangeV2.Enum(), Data: make([]byte, 1<<22)}
	require.LessOrEqual(t, proto.Size(largest), len(largest.Data)+maxEntryEncodingOverheadBytes)
}

func TestAppendRefusesGapsAndSkipsKnownEntries(t *testing.T) {
	l := openLog(t, Options{FS: vfs.NewMem()})
	require.NoError(t, appendNumberedEntries(l, 3))
	require.ErrorContains(t, l.Append([]*raftpb.Entry{newEntry(5, 1, nil)}, State{}), "expected an index from 1 to 4")
	require.ErrorContains(t, l.Append([]*raftpb.Entry{newEntry(4, 1, nil), newEntry(6, 1, nil)}, State{}), "expected index 5")
	require.NoError(t, l.Append([]*raftpb.Entry{newEntry(2, 1, getDataOfIndex(2))}, State{}))
	require.Equal(t, uint64(3), l.GetLastIndex())
	require.Equal(t, SegmentID(1), l.GetSegmentID(3))
}

func TestSequentialDiskReadsSkipNothing(t *testing.T) {
	l := openLog(t, Options{FS: vfs.NewMem(), SegmentSizeBytes: 200_000, CacheSizeBytes: 1})
	require.NoError(t, appendNumberedEntries(l, 3000))
	entries, err := readAllEntries(l, 300)
	require.NoError(t, err)
	require.Len(t, entries, 3000)
	require.LessOrEqual(t, testutil.ToFloat64(l.metrics.diskReadBytes), float64(l.GetSizeBytes()))

	require.Equal(t, l.GetSizeBytes(), l.GetSegmentsSizeBytes(1, 2)+l.GetSegmentsSizeBytes(2, 100))
}

func TestEntryLargerThanWriteBuffer(t *testing.T) {
	options := Options{FS: vfs.NewMem(), CacheSizeBytes: 1}
	l := openLog(t, options)
	var expected model
	random := rand.New(rand.NewPCG(1, 0))
	for range 6 {
		var entries []*raftpb.Entry
		entries, expected = expected.generateAppend(random, 2*writeBufferSizeBytes)
		require.NoError(t, l.Append(entries, expected.state))
	}
	require.NoError(t, l.Close())
	requireLogEquals(t, expected, openLog(t, options))
}

func TestReadersDoNotWaitForSync(t *testing.T) {
	var isBlocking atomic.Bool
	syncStarted, syncAllowed := make(chan struct{}), make(chan struct{})
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && isBlocking.CompareAndSwap(true, false) {
			close(syncStarted)
			<-syncAllowed
		}
		return nil
	}))
	l := openLog(t, Options{FS: fs, SegmentSizeBytes: 1000, CacheSizeBytes: 1000})
	require.NoError(t, appendNumberedEntries(l, 20))
	isBlocking.Store(true)
	var group errgroup.Group
	group.Go(func() error { return errors.Join(appendNumberedEntries(l, 1), l.Sync()) })
	<-syncStarted
	entries, err := readAllEntries(l, 500)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(entries), 20)
	require.NoError(t, l.ReadAt(make([]byte, 100), entries[0].DataPosition))
	require.NoError(t, l.DeleteSegmentsBefore(2))
	close(syncAllowed)
	require.NoError(t, group.Wait())
}

func TestReadersRaceWithAppendAndDeletion(t *testing.T) {
	l := openLog(t, Options{FS: vfs.NewMem(), SegmentSizeBytes: 1000, CacheSizeBytes: 2000, MaxOpenFileCount: 2})
	require.NoError(t, appendNumberedEntries(l, 50))
	var isDone atomic.Bool
	var group errgroup.Group
	for range 4 {
		group.Go(func() error {
			for !isDone.Load() {
				index := l.GetLastIndex() - rand.Uint64N(50)
				entries, err := l.ReadEntries(index, index+1, 0)
				data := make([]byte, 100)
				if err == nil {
					err = l.ReadAt(data, entries[0].DataPosition)
				}
				if errors.Is(err, raft.ErrCompacted) || errors.Is(err, ErrSegmentDeleted) {
					continue
				} else if err != nil {
					return err
				}
				if !bytes.Equal(data, getDataOfIndex(index)) || !bytes.Equal(data, entries[0].Data) {
					return fmt.Errorf("entry %d has data %q, and ReadAt returned %q", index, entries[0].Data, data)
				}
			}
			return nil
		})
	}
	for range 500 {
		require.NoError(t, appendNumberedEntries(l, 5))
		require.NoError(t, l.DeleteSegmentsBefore(l.GetSegmentID(l.GetLastIndex()-30)))
	}
	isDone.Store(true)
	require.NoError(t, group.Wait())
}

func TestExportedLogKeepsPositionsAndTakesNewState(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := vfs.NewMem()
		source := openLog(t, Options{FS: fs, SegmentSizeBytes: 500})
		var expected model
		for range 40 {
			var entries []*raftpb.Entry
			entries, expected = expected.generateAppend(random, 50)
			require.NoError(t, source.Append(entries, expected.state))
		}
		lastIndex := expected.state.Commit
		first := source.GetSegmentID(lastIndex + 1 - random.Uint64N(min(lastIndex, 3)+1))
		require.NoError(t, source.DeleteSegmentsBefore(first-SegmentID(random.IntN(2))))
		lastTerm, err := source.GetTerm(lastIndex)
		require.NoError(t, err)
		exported, err := source.Export("export", first, lastIndex)
		require.NoError(t, err)
		require.NoError(t, fs.MkdirAll("copy", 0o700))
		for _, s := range exported {
			require.NoError(t, diskio.ReplaceFile(fs, "copy/"+s.Name, readFile(t, fs, "export/"+s.Name)[:s.SizeBytes]))
		}

		expected = model{entries: expected.entries[:lastIndex], state: State{Term: 99, Vote: 7}}
		copied := openLog(t, Options{FS: fs, Directory: "copy"})
		require.Error(t, copied.TruncateAfter(EntryID{Index: lastIndex, Term: lastTerm + 1}, expected.state))
		require.NoError(t, copied.TruncateAfter(EntryID{Index: lastIndex, Term: lastTerm}, expected.state), "seed=%d", seed)
		require.NoError(t, copied.Close())
		sourceEntries, err := readAllEntries(source, 1000)
		require.NoError(t, err)
		require.NoError(t, source.Reopen("copy"))
		requireLogEquals(t, expected, source)
		for _, entry := range sourceEntries {
			if entry.GetIndex() <= lastIndex && entry.DataPosition.GetSegmentID() >= first {
				data := make([]byte, len(entry.Data))
				require.NoError(t, source.ReadAt(data, entry.DataPosition))
				require.Equal(t, string(entry.Data), string(data))
			}
		}
	}
}

func TestSkipToCompactsEntriesAndKeepsTheirBytes(t *testing.T) {
	l := openLog(t, Options{FS: vfs.NewMem(), SegmentSizeBytes: 1000})
	require.NoError(t, appendNumberedEntries(l, 20))
	skipped, err := l.ReadEntries(20, 21, 0)
	require.NoError(t, err)
	require.Error(t, l.SkipTo(EntryID{Index: 20, Term: 1}, State{}))
	require.NoError(t, l.SkipTo(EntryID{Index: 21, Term: 1}, State{}))
	require.NoError(t, appendNumberedEntries(l, 1))
	for _, change := range []func() error{
		func() error { return nil },
		func() error { return l.DeleteSegmentsBefore(2) },
		func() error { return l.Reopen(testDirectory) },
	} {
		require.NoError(t, change())
		_, err = l.GetTerm(20)
		require.Equal(t, raft.ErrCompacted, err)
		entries, err := readAllEntries(l, 0)
		require.NoError(t, err)
		require.Len(t, entries, 1)
		require.Equal(t, getDataOfIndex(22), entries[0].Data)
		data := make([]byte, 100)
		require.NoError(t, l.ReadAt(data, skipped[0].DataPosition))
		require.Equal(t, getDataOfIndex(20), data)
	}
}
