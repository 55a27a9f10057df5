package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
)

// requireUsableOrCorrupt checks that a log either is refused or serves consecutive entries.
func requireUsableOrCorrupt(t *testing.T, fs vfs.FS) {
	l, err := Open(Options{FS: fs, Directory: testDirectory})
	if err == nil {
		defer func() { require.NoError(t, l.Close()) }()
		var entries []StoredEntry
		entries, err = readAllEntries(l, 100)
		for i, entry := range entries {
			require.Equal(t, l.GetFirstIndex()+uint64(i), entry.GetIndex())
			_, termErr := l.GetTerm(entry.GetIndex())
			require.NoError(t, termErr)
		}
	}
	if err != nil {
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

// createFuzzLog returns a closed log and the path of the segment that would follow it.
func createFuzzLog(f *testing.F) (fs *vfs.MemFS, last *segment, nextPath string) {
	fs = vfs.NewCrashableMem()
	l, _ := writeSyncedLog(f, Options{FS: fs, SegmentSizeBytes: 1000}, 12)
	require.NoError(f, l.Close())
	last = l.catalog.getLastSegment()
	return fs, last, fs.PathJoin(testDirectory, formatSegmentName(last.id+1))
}

// FuzzSegmentBytes replaces the records of the last segment by arbitrary bytes.
func FuzzSegmentBytes(f *testing.F) {
	original, last, _ := createFuzzLog(f)
	contents := readFile(f, original, last.path)
	f.Add(uint16(0), []byte{})
	f.Add(uint16(len(contents)/2), contents)
	f.Fuzz(func(t *testing.T, keptSizeBytes uint16, suffix []byte) {
		fs := original.CrashClone(vfs.CrashCloneCfg{})
		kept := contents[:min(len(contents), preambleSizeBytes+int(keptSizeBytes))]
		require.NoError(t, diskio.ReplaceFile(fs, last.path, append(kept[:len(kept):len(kept)], suffix...)))
		requireUsableOrCorrupt(t, fs)
	})
}

// FuzzRecordPayloads adds a segment whose records have valid checksums and arbitrary contents.
func FuzzRecordPayloads(f *testing.F) {
	original, last, nextPath := createFuzzLog(f)
	previous := EntryID{Index: last.lastIndex, Term: last.termStarts[len(last.termStarts)-1].Term}
	// The salt is random in each fuzzing process, so it is not part of the input.
	f.Add(encodeLink(link{previous: previous, sealed: last.summary}), uint8(recordEntry), appendEntryPrefix(nil, newEntry(previous.Index+1, previous.Term, nil)))
	f.Fuzz(func(t *testing.T, linkPayload []byte, kind uint8, payload []byte) {
		const nextSalt, sealedSaltOffset = salt(7), 16
		if linkPayload = append([]byte(nil), linkPayload...); len(linkPayload) >= sealedSaltOffset+8 {
			byteOrder.PutUint64(linkPayload[sealedSaltOffset:], uint64(last.salt))
		}
		contents := appendPreamble(nil, last.id+1, nextSalt)
		contents = appendRecordHead(contents, nextSalt, int64(len(contents)), recordLink, linkPayload, nil)
		contents = appendRecordHead(contents, nextSalt, int64(len(contents)), recordKind(kind), payload, nil)
		contents = appendRecordHead(contents, nextSalt, int64(len(contents)), recordState, appendStatePayload(nil, nextSalt, 0, State{}), nil)
		fs := original.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, diskio.ReplaceFile(fs, nextPath, contents))
		requireUsableOrCorrupt(t, fs)
	})
}
