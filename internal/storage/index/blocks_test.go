package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestKeysOfOneBlockAreLimited(t *testing.T) {
	t.Parallel()
	const totalKeyBytes = 8 * maxBlockKeyBytes
	for _, keyBytes := range []int{2000, 4100, 4300, 8 << 10, 15 << 10} {
		x, rowCount := openTestIndex(t), totalKeyBytes/keyBytes
		for number := range rowCount {
			key := fmt.Appendf(nil, "%s%08d", strings.Repeat("k", keyBytes-8), number)
			require.NoError(t, x.Set(append(key, PrefixTerminator), nil, pebble.NoSync))
		}
		require.NoError(t, x.Flush())

		levels, err := x.SSTables(pebble.WithProperties())
		require.NoError(t, err)
		for _, tables := range levels {
			for _, table := range tables {
				require.LessOrEqual(t, table.Properties.RawKeySize/table.Properties.NumDataBlocks, uint64(maxBlockKeyBytes*3/2), "keys of %d bytes", keyBytes)
			}
		}
		iterator, err := x.NewIter(nil)
		require.NoError(t, err)
		readRowCount := 0
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			readRowCount++
		}
		require.NoError(t, iterator.Close())
		require.Equal(t, rowCount, readRowCount)
	}
}
