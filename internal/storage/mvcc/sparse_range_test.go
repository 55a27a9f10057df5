package mvcc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestDeletionOverReclaimedLongKeysIsNotRepeated(t *testing.T) {
	t.Parallel()
	const keyCount = 700
	// The rows stay in the memtable, so nothing but a walk can have them compacted.
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: 1 << 30, CopyDelay: time.Hour}})
	puts, keyRange := make([]mvcctest.Operation, keyCount), mvcc.NewKeyRange([]byte("key/"), []byte("key0"))
	for number := range puts {
		puts[number] = mvcctest.NewPut(fmt.Appendf(nil, "key/%-8000d", number), nil)
	}
	f.Apply(puts...)
	f.Apply(mvcctest.NewDeleteRange(keyRange))
	revision := f.Put("other", "value")
	f.Compact(revision)
	require.NoError(t, f.Store.WaitForReclamation(t.Context(), revision))
	require.Nil(t, mvcc.GetEmptyRange(f.Store))

	f.Apply(mvcctest.NewDeleteRange(keyRange))
	require.Equal(t, &keyRange, mvcc.GetEmptyRange(f.Store))
}
