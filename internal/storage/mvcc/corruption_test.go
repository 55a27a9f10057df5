package mvcc_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"path"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

// damageFiles replaces the contents of the files that match pattern. A nil damage deletes them.
func damageFiles(t *testing.T, fs vfs.FS, pattern string, damage func([]byte) []byte) {
	names, err := fs.List(path.Dir(pattern))
	require.NoError(t, err)
	slices.Sort(names)
	matchCount := 0
	for _, name := range names {
		filePath := path.Join(path.Dir(pattern), name)
		if isMatch, _ := path.Match(pattern, filePath); !isMatch {
			continue
		}
		if matchCount++; damage == nil {
			require.NoError(t, fs.RemoveAll(filePath))
			continue
		}
		file, err := fs.Open(filePath)
		require.NoError(t, err)
		contents, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		require.NoError(t, diskio.ReplaceFile(fs, filePath, damage(contents)))
	}
	require.Positive(t, matchCount)
}

// readDamagedStore returns the error of opening a damaged store and comparing it with the model.
func readDamagedStore(t *testing.T, pattern string, damage func([]byte) []byte) error {
	fs := vfs.NewMem()
	f := newSmallSegmentFixture(t, mvcc.Options{FS: fs})
	f.Apply(mvcctest.NewPut([]byte("a"), generateRandomBytes(9000)))
	revision := f.Put("b", "value")
	f.Flush()
	require.NoError(t, f.Store.Close())
	damageFiles(t, fs, path.Join(mvcctest.StoreDirectory, pattern), damage)

	var hasFatalError atomic.Bool
	store, err := mvcc.Open(mvcc.Options{FS: fs, Directory: mvcctest.StoreDirectory, Log: f.Log, OnFatalError: func(error) { hasFatalError.Store(true) }})
	if err != nil {
		return err
	}
	err = compareRange(store, f.Model, mvcc.KeyRange{}, mvcc.AtRevision(revision))
	require.Equal(t, err != nil, hasFatalError.Load())
	require.NoError(t, store.Close())
	return err
}

func TestDamageIsReportedAsCorruption(t *testing.T) {
	damages := map[string]func([]byte) []byte{
		"deleted":     nil,
		"truncated":   func(contents []byte) []byte { return contents[:len(contents)/2] },
		"overwritten": func(contents []byte) []byte { return bytes.Repeat([]byte{0x5a}, len(contents)) },
		"flipped bit": func(contents []byte) []byte {
			contents[20] ^= 2
			return contents
		},
	}
	for _, pattern := range []string{"index/MANIFEST*", "index/*.sst", "values/MANIFEST", "values/*.run"} {
		for name, damage := range damages {
			require.ErrorIs(t, readDamagedStore(t, pattern, damage), mvcc.ErrCorrupt, "%s %s", pattern, name)
		}
	}
	for _, pattern := range []string{"index", "values", "index/marker.manifest*", "index/marker.format-version*"} {
		require.ErrorIs(t, readDamagedStore(t, pattern, nil), mvcc.ErrCorrupt, "%s deleted", pattern)
	}
	// Pebble's options file holds no data, so the store may also open and answer correctly.
	for name, damage := range damages {
		if err := readDamagedStore(t, "index/OPTIONS*", damage); err != nil {
			require.ErrorIs(t, err, mvcc.ErrCorrupt, name)
		}
	}
}

// TestDamagedVersionFieldIsCorruption has the same files beside an index of a supported version.
func TestUnknownFormatVersionIsRefused(t *testing.T) {
	for _, pattern := range []string{"values/MANIFEST", "values/*.run"} {
		fs := vfs.NewMem()
		f := newSmallSegmentFixture(t, mvcc.Options{FS: fs})
		f.Put("key", "value")
		f.Flush()
		mvcc.SetIndexFormatVersion(t, f.Store, "99")
		require.NoError(t, f.Store.Close())
		damageFiles(t, fs, path.Join(mvcctest.StoreDirectory, pattern), func(contents []byte) []byte {
			contents[4] = 99
			return contents
		})
		_, err := mvcc.Open(mvcc.Options{FS: fs, Directory: mvcctest.StoreDirectory, Log: f.Log})
		require.ErrorContains(t, err, "format version 99", pattern)
		require.NotErrorIs(t, err, mvcc.ErrCorrupt, pattern)
	}
}

func TestUnknownIndexVersionIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	f := newSmallSegmentFixture(t, mvcc.Options{FS: fs})
	f.Put("key", "value")
	mvcc.SetIndexFormatVersion(t, f.Store, "99")
	require.NoError(t, f.Store.Close())
	_, err := mvcc.Open(mvcc.Options{FS: fs, Directory: mvcctest.StoreDirectory, Log: f.Log})
	require.ErrorContains(t, err, `format version "99"`)
	require.NotErrorIs(t, err, mvcc.ErrCorrupt)
}

func TestStoreOlderThanItsLogIsCorruption(t *testing.T) {
	f := newSmallSegmentFixture(t, mvcc.Options{})
	f.Apply(mvcctest.NewPut([]byte("a"), generateRandomBytes(5000)))
	f.Put("b", "value")
	f.Flush()
	_, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Directory: mvcctest.StoreDirectory, Log: f.Log})
	require.ErrorIs(t, err, mvcc.ErrCorrupt)
}

// Every member stores the same encoded value, so reporting it as corrupt would make all of them discard their data.
func TestUndecodableValueWithValidChecksumFailsOnlyItsRead(t *testing.T) {
	for name, payload := range map[string]string{"wrong size": "\x00abc", "invalid block": "\x01\xff\xff\xff", "unknown codec": "\x09abc"} {
		t.Run(name, func(t *testing.T) {
			f := newSmallSegmentFixture(t, mvcc.Options{})
			encoded := append(binary.LittleEndian.AppendUint32(nil, crc32.Checksum([]byte(payload), crc32.MakeTable(crc32.Castagnoli))), payload...)
			require.NoError(t, f.Log.Append([]*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: encoded}}, raftlog.State{Term: 1}))
			entries, err := f.Log.ReadEntries(1, 2, 1)
			require.NoError(t, err)
			writer := f.Store.BeginWrite()
			reference := mvcc.ValueReference{Position: entries[0].DataPosition, EncodedSizeBytes: len(encoded), SizeBytes: 200}
			_, _, err = writer.Put([]byte("undecodable"), reference, mvcc.NoLease)
			require.NoError(t, errors.Join(err, writer.Commit(mvcc.AppliedState{Index: 1, Term: 1})))
			// The first read is from the log, and the second from the value store.
			for range 2 {
				at := mvcc.AtRevision(f.Apply(mvcctest.NewPut([]byte("other"), generateRandomBytes(9000))))
				_, err = readRange(f.Store, mvcc.KeyRange{}, at)
				require.ErrorIs(t, err, mvcc.ErrUndecodable)
				require.NotErrorIs(t, err, mvcc.ErrCorrupt)
				_, err = readRange(f.Store, mvcc.NewKeyRange([]byte("other"), nil), at)
				require.NoError(t, err)
				f.Flush()
			}
		})
	}
}
