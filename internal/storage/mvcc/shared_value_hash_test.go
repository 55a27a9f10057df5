package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/raftlog"
)

func TestStateHashCoversTheKeptValue(t *testing.T) {
	t.Parallel()
	hashKeptValue := func(checksum uint32) StateHash {
		log, err := raftlog.Open(raftlog.Options{FS: vfs.NewMem(), Directory: "log"})
		require.NoError(t, err)
		store, err := Open(Options{FS: vfs.NewMem(), Directory: "store", Log: log})
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		writer, key := store.BeginWrite(), []byte("key")
		defer writer.Abort()
		require.NoError(t, writer.UpgradeFormat(version.Format3))
		_, _, err = writer.Put(key, ValueReference{Position: raftlog.NewPosition(1, 100), EncodedSizeBytes: 6, SizeBytes: 1, Checksum: checksum}, NoLease)
		require.NoError(t, err)
		// The members agree on the hash, although their rows differ.
		writer.state.stateHash = 1
		_, err = writer.PutKeepingValue(key, NoLease)
		require.NoError(t, err)
		return writer.GetStateHash()
	}
	expected := hashKeptValue(7)
	require.Equal(t, expected, hashKeptValue(7))
	require.NotEqual(t, expected, hashKeptValue(8))
}
