package watch

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestInterleavedSpillBuffersKeepTheirContentsUntilTheirSpaceIsUsed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{CreateSpillFile: openDataDirectory(t).CreateUnlinkedFile, GetSpareDiskBytes: func() int64 { return spillShareDivisor * 4 << 20 }})
	random := rand.New(rand.NewPCG(1, 0))
	buffers, expected := []*SpillBuffer{f.hub.NewSpillBuffer(), f.hub.NewSpillBuffer()}, make([]bytes.Buffer, 2)
	for {
		index, data := random.IntN(len(buffers)), []byte(drawValue(random, random.IntN(100<<10)))
		if err := buffers[index].Append(data); err != nil {
			require.ErrorIs(t, err, errNoSpillSpace)
			break
		}
		expected[index].Write(data)
	}
	for index, buffer := range buffers {
		var actual bytes.Buffer
		require.NoError(t, buffer.CopyTo(&actual, make([]byte, 1000)))
		require.True(t, bytes.Equal(expected[index].Bytes(), actual.Bytes()))
		buffer.Release()
	}
	require.Zero(t, f.hub.spillExtents.files.getSizeBytes())
}

func TestCorruptSpillBufferFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{CreateSpillFile: func() (vfs.File, error) {
		file, err := vfs.NewMem().Create("spill", "")
		return corruptingFile{file}, err
	}})
	buffer := f.hub.NewSpillBuffer()
	defer buffer.Release()
	require.NoError(t, buffer.Append([]byte("data")))
	require.ErrorIs(t, buffer.CopyTo(io.Discard, make([]byte, 1000)), errSpillChecksum)
}
