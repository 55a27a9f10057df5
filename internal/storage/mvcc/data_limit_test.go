package mvcc_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestStoreFailsWhenAppliedKeysExceedTheDataLimit(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: smallIndexBytes, DataLimit: budget.DataLimit(budget.GetTotalBytesForIndex(smallIndexBytes))}})
	random := rand.NewChaCha8([32]byte{5})
	var err error
	for batchCount := 0; err == nil; batchCount++ {
		require.Less(t, batchCount, 100, "no key was refused")
		previousRevision, _ := f.Store.GetRevisions()
		writer := f.Store.BeginWrite()
		for _, put := range newRandomKeyPuts(random, 24) {
			_, _, putErr := writer.Put(put.Key, mvcc.ValueReference{}, mvcc.NoLease)
			err = errors.Join(err, putErr)
		}
		if writer.EndRevision(); err != nil {
			require.ErrorIs(t, writer.Commit(mvcc.AppliedState{}), budget.ErrDataTooLarge)
			revision, _ := f.Store.GetRevisions()
			require.Equal(t, previousRevision, revision)
		} else {
			require.NoError(t, writer.Commit(mvcc.AppliedState{}))
		}
	}
	require.ErrorIs(t, err, budget.ErrDataTooLarge)
}

func TestValueThatTheSmallestBudgetCanSendIsReadable(t *testing.T) {
	t.Parallel()
	options := mvcctest.Options{Store: mvcc.Options{FS: vfs.NewMem()}}
	f := mvcctest.New(t, options)
	expected := bytes.Repeat([]byte("value"), 2_300_000)
	revision := f.Apply(mvcctest.NewPut([]byte("key"), expected))
	f.Flush()
	f.Close()

	options.Store.DataLimit = budget.MinimumBytes
	f = mvcctest.New(t, options)
	require.NoError(t, f.Store.Defragment(t.Context()))
	version, _, err := f.Store.GetVersion([]byte("key"), mvcc.AtRevision(revision))
	require.NoError(t, err)
	actual, err := f.Store.ReadValue(&version)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestKeysOfAnIndexAboveTheDataLimitCanBeDeleted(t *testing.T) {
	t.Parallel()
	options := mvcctest.Options{Store: mvcc.Options{FS: vfs.NewMem(), IndexBytes: smallIndexBytes}}
	f := mvcctest.New(t, options)
	f.Apply(newRandomKeyPuts(rand.NewChaCha8([32]byte{5}), 24)...)
	f.Flush()
	f.Close()

	options.Store.DataLimit = longKeyBytes
	f = mvcctest.New(t, options)
	f.CompactPhysically(f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{})))
	require.NoError(t, f.Store.CollectGarbage(t.Context()))
}
