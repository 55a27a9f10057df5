package mvcc

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/raftlog"
)

// Pebble starts its compactions while the store is still being opened.
func TestVerificationSkipsATableThatACompactionHasDeleted(t *testing.T) {
	t.Parallel()
	memory := vfs.NewMem()
	log, err := raftlog.Open(raftlog.Options{FS: memory, Directory: "log"})
	require.NoError(t, err)
	store, err := Open(Options{FS: memory, Directory: "store", Log: log})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	e := store.engine.Load()
	require.NoError(t, errors.Join(store.BeginWrite().Commit(AppliedState{}), e.index.Flush()))
	levels, err := e.index.SSTables()
	require.NoError(t, err)
	table := &slices.Concat(levels...)[0]

	require.NoError(t, errors.Join(store.BeginWrite().Commit(AppliedState{}), e.index.Compact(t.Context(), []byte{prefixTerminator}, getUpperBound(inlineRowTag), false)))
	require.Eventually(t, func() bool {
		_, err := memory.Stat(fmt.Sprintf("%s/%s.sst", e.indexPath, table.BackingSSTNum))
		return errors.Is(err, fs.ErrNotExist)
	}, time.Minute, time.Millisecond)
	require.NoError(t, e.verifyTableBounds(table))
}
