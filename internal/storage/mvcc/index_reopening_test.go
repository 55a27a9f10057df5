package mvcc_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestOversizedIndexOpensAfterTheDeletionOfItsKeys(t *testing.T) {
	t.Parallel()
	const keyCount, keyBytes = 12, 130_000
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: smallIndexBytes}})
	random, key := rand.NewChaCha8([32]byte{6}), make([]byte, keyBytes)
	for range keyCount {
		_, _ = random.Read(key) // It cannot fail.
		f.Put(string(key), "")
	}
	require.NoError(t, f.Store.CollectGarbage(t.Context()))
	f.Restart()
	t.Log("the index opens before the deletion")
	f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{}))
	f.Flush()
	f.Restart()
}
