package snapshot_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
)

func TestImportRefusesKeysThatExceedTheBudget(t *testing.T) {
	t.Parallel()
	for _, keyBytes := range []int{128 << 10, 300 << 10} {
		requireImportOnlyInLargerIndex(t, keyBytes)
	}
}

func requireImportOnlyInLargerIndex(t *testing.T, keyBytes int) {
	options := newRestoreOptions(t, removeHash(readTestData(t, "etcd-empty.db")))
	database, err := bbolt.Open(options.SnapshotPath, 0o600, &bbolt.Options{NoSync: true})
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		encoded, err := proto.Marshal(&mvccpb.KeyValue{Key: bytes.Repeat([]byte("k"), keyBytes), CreateRevision: 2, ModRevision: 2, Version: 1})
		require.NoError(t, err)
		return transaction.Bucket([]byte("key")).Put(etcdfile.EncodeEventKey(mvcc.Sequence{Revision: 2}, false), encoded)
	}))
	require.NoError(t, database.Close())

	options.SkipHashCheck, options.IndexBytes = true, 1<<20
	_, err = snapshot.Restore(t.Context(), options)
	require.ErrorIs(t, err, mvcc.ErrIndexTooLarge)
	options.IndexBytes = 4 << 20
	_, err = snapshot.Restore(t.Context(), options)
	require.NoError(t, err)
}
