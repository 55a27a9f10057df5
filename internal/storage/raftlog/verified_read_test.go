package raftlog

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestVerifiedReadReturnsAnyRangeAndDetectsItsDamage(t *testing.T) {
	t.Parallel()
	const entryCount = 30
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 0))
	l := openLog(t, Options{FS: fs, CacheSizeBytes: 1, SegmentSizeBytes: 8 << 20})
	for index := uint64(1); index <= entryCount; index++ {
		falseHead := appendRecordHead(nil, 0, 0, recordEntry, appendEntryPrefix(nil, newEntry(index, 1, nil)), nil)
		data := slices.Concat(generateData(random, 100<<(index%11)), falseHead, generateData(random, 20_000))
		require.NoError(t, l.Append([]*raftpb.Entry{newEntry(index, 1, data)}, State{Term: 1}))
	}
	entries, err := l.ReadEntries(1, entryCount+1, math.MaxUint64)
	require.NoError(t, err)
	file, err := fs.OpenReadWrite(l.getLastSegment().path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for range 200 {
		entry := entries[random.IntN(entryCount)]
		position := entry.DataPosition.Add(random.IntN(len(entry.Data)))
		expected := make([]byte, 1+random.Int64N(min(l.GetSizeBytes()-position.GetOffset(), 10<<random.IntN(15))))
		actual := slices.Clone(expected)
		require.NoError(t, l.ReadAt(expected, position))
		require.NoError(t, l.ReadVerifiedAt(actual, position))
		require.Equal(t, expected, actual)

		damagedIndex := random.IntN(len(expected))
		writeByte := func(value byte) {
			_, err := file.WriteAt([]byte{value}, position.Add(damagedIndex).GetOffset())
			require.NoError(t, err)
		}
		writeByte(^expected[damagedIndex])
		require.ErrorIs(t, l.ReadVerifiedAt(actual, position), ErrCorrupt)
		writeByte(expected[damagedIndex])
	}
	require.NoError(t, file.Close())
}
