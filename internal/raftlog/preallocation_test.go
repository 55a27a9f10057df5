package raftlog

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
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
