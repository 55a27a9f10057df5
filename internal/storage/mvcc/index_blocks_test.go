package mvcc

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/raftlog"
)

func TestKeysOfOneBlockAreLimited(t *testing.T) {
	t.Parallel()
	const totalKeyBytes = 8 * maxBlockKeyBytes
	for _, keyBytes := range []int{2000, 4100, 4300, 8 << 10, 15 << 10} {
		fileSystem := vfs.NewMem()
		log, err := raftlog.Open(raftlog.Options{FS: fileSystem, Directory: "log"})
		require.NoError(t, err)
		store, err := Open(Options{FS: fileSystem, Directory: "store", Log: log})
		require.NoError(t, err)
		e, rowCount := store.engine.Load(), totalKeyBytes/keyBytes
		for number := range rowCount {
			key := fmt.Appendf(nil, "%s%08d", strings.Repeat("k", keyBytes-8), number)
			require.NoError(t, e.index.Set(appendLeaseRowKey(nil, 1, key), nil, pebble.NoSync))
		}
		require.NoError(t, e.index.Flush())

		levels, err := e.index.SSTables(pebble.WithProperties())
		require.NoError(t, err)
		for _, tables := range levels {
			for _, table := range tables {
				require.LessOrEqual(t, table.Properties.RawKeySize/table.Properties.NumDataBlocks, uint64(maxBlockKeyBytes*3/2), "keys of %d bytes", keyBytes)
			}
		}
		require.Equal(t, map[byte]int{leaseRowTag: rowCount}, CountDataRows(t, store))
		require.NoError(t, store.Close())
		require.NoError(t, log.Close())
	}
}
