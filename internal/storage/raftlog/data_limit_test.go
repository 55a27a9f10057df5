package raftlog

import (
	"errors"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestEntryAboveTheDataLimitIsVerifiedButNotLoaded(t *testing.T) {
	const entryBytes = 16 << 20
	options := Options{FS: vfs.NewMem(), Directory: "log", SegmentSizeBytes: 1 << 20}
	l := openLog(t, options)
	require.NoError(t, l.Append([]*raftpb.Entry{newEntry(1, 1, make([]byte, entryBytes))}, State{Term: 1}))
	require.NoError(t, l.Sync())
	path := l.catalog.findSegment(1).path
	require.NoError(t, l.Close())

	errTooLarge := errors.New("too large")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	options.CheckEntrySize, options.IsReadOnly = func(int) error { return errTooLarge }, true
	l = openLog(t, options)
	_, err := l.ReadEntries(1, 2, 0)
	require.ErrorIs(t, err, errTooLarge)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(entryBytes))

	flipBit(t, options.FS, path, entryBytes/2)
	_, err = l.ReadEntries(1, 2, 0)
	require.ErrorIs(t, err, ErrCorrupt)
}
