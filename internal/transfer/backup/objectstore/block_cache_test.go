package objectstore

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockCacheReturnsTheBytesOfTheObject(t *testing.T) {
	t.Parallel()
	source := rand.NewChaCha8([32]byte{})
	random, object := rand.New(source), make([]byte, (maxCachedBlockCount+2)*cachedBlockBytes+1)
	_, _ = source.Read(object) // It never fails.
	cache := newBlockCache(int64(len(object)), func(block []byte, offset int64) error {
		_, err := bytes.NewReader(object).ReadAt(block, offset)
		return err
	})
	for range 200 {
		offset := random.IntN(len(object))
		actual := make([]byte, min(random.IntN(2*cachedBlockBytes), len(object)-offset))
		_, err := cache.ReadAt(actual, int64(offset))
		require.NoError(t, err)
		require.True(t, bytes.Equal(object[offset:offset+len(actual)], actual))
	}
	require.Len(t, cache.blocks, maxCachedBlockCount)
}
