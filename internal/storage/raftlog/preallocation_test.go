package raftlog

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/diskio/crashtest"
)

func TestPreallocationNeedsManySmallSyncs(t *testing.T) {
	require.True(t, shouldPreallocate(32<<20, 4000, 64<<20))
	require.False(t, shouldPreallocate(31<<20, 4000, 64<<20), "the segment is less than half full")
	require.False(t, shouldPreallocate(32<<20, 100, 64<<20), "the syncs are large")
	require.False(t, shouldPreallocate(1000, 0, 1000), "nothing was synced")
}

func TestPreallocatedSegmentIsUsedAndTrimmed(t *testing.T) {
	options := Options{Directory: t.TempDir(), SegmentSizeBytes: 32 << 10}
	l := openLog(t, options)
	for l.writer.spare == nil {
		require.NoError(t, appendNumberedEntries(l, 1))
		require.NoError(t, l.Sync())
		require.Len(t, l.catalog.segments, 1)
	}
	<-l.writer.spare.done
	for len(l.catalog.segments) == 1 {
		require.NoError(t, appendNumberedEntries(l, 1))
	}
	getFileSize := func() int64 {
		info, err := os.Stat(l.getLastSegment().path)
		require.NoError(t, err)
		return info.Size()
	}
	require.Equal(t, options.SegmentSizeBytes, getFileSize())

	lastIndex := l.GetLastIndex()
	require.NoError(t, l.Reopen(options.Directory))
	entries, err := readAllEntries(l, testReadSizeBytes)
	require.NoError(t, err)
	require.Len(t, entries, int(lastIndex))
	require.Less(t, getFileSize(), int64(1000))
}

func TestCrashWhileOverwritingADeletedSegmentRevivesNoEntry(t *testing.T) {
	t.Parallel()
	random, models := rand.New(rand.NewPCG(1, 0)), history{{}}
	fs := crashtest.NewFS(rand.New(rand.NewPCG(1, 1)), func(crashed vfs.FS, operation string) {
		recovered, _ := models.requireRecovers(t, Options{FS: crashed}, operation)
		require.NoError(t, recovered.Close())
	})
	l, recycledCount := openLog(t, Options{FS: fs, SegmentSizeBytes: 20_000}), 0
	for recycledCount < 8 {
		entries, next := models.getLatest().generateAppend(random, 3000)
		models = append(models, next)
		require.NoError(t, l.Append(entries, next.state))
		require.NoError(t, l.Sync())
		models = history{next}
		if recycleSegments(t, l, next.state.Commit) {
			recycledCount++
		}
	}
}

func TestOnlyUnusedFilesAreRecycledWhileTheDiskHasRoom(t *testing.T) {
	fs, isDiskNearlyFull := vfs.NewMem(), false
	l, _ := writeSyncedLog(t, Options{FS: fs, SegmentSizeBytes: 300, IsDiskNearlyFull: func() bool { return isDiskNearlyFull }}, 30)
	_, err := l.Export("export", 1, 0)
	require.NoError(t, err)
	file, err := l.acquireFile(l.catalog.getSegment(2))
	require.NoError(t, err)
	defer l.files.ReleaseFile(file)
	freePath := l.catalog.getSegment(3).path + freeSuffix
	l.isPreallocating.Store(true)
	require.NoError(t, l.DeleteSegmentsBefore(4))
	require.Equal(t, []string{freePath}, l.freePaths)

	isDiskNearlyFull = true
	require.NoError(t, l.DeleteSegmentsBefore(4))
	_, err = fs.Stat(freePath)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestRecyclingPreservesHardLinkedCopyOfStoppedLog(t *testing.T) {
	t.Parallel()
	options, copyDirectory := Options{FS: vfs.Default, Directory: t.TempDir(), SegmentSizeBytes: 300}, t.TempDir()
	l, expected := writeSyncedLog(t, options, 10)
	require.NoError(t, l.Close())
	for _, s := range l.catalog.segments {
		require.NoError(t, os.Link(s.path, filepath.Join(copyDirectory, filepath.Base(s.path))))
	}

	l = openLog(t, options)
	random, current := rand.New(rand.NewPCG(1, 0)), expected
	for recycledCount := 0; recycledCount < 3; {
		var entries []*raftpb.Entry
		entries, current = current.generateAppend(random, 20)
		require.NoError(t, l.Append(entries, current.state))
		require.Less(t, l.getLastSegment().id, SegmentID(100), "files without a second link must be recycled")
		if recycleSegments(t, l, current.state.Commit) {
			recycledCount++
		}
	}
	requireLogEquals(t, expected, openLog(t, Options{FS: vfs.Default, Directory: copyDirectory}))
}

// recycleSegments deletes the segments before keptIndex, and reports whether a free file became the spare.
func recycleSegments(t *testing.T, l *Log, keptIndex uint64) bool {
	l.isPreallocating.Store(true)
	require.NoError(t, l.DeleteSegmentsBefore(l.GetSegmentID(keptIndex)))
	if l.writer.spare != nil || len(l.freePaths) == 0 {
		return false
	}
	l.writer.spare = l.prepareSpareFile()
	return true
}
