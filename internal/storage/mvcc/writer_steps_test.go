package mvcc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestWriterStepCountRisesWithinOneWrite(t *testing.T) {
	store := mvcctest.New(t, mvcctest.Options{}).Store
	writer := store.BeginWrite()
	defer func() { require.NoError(t, writer.Commit(store.GetAppliedState())) }()
	for index := range 10_000 {
		_, _, err := writer.Put(fmt.Appendf(nil, "key/%06d", index), mvcc.ValueReference{}, mvcc.NoLease)
		require.NoError(t, err)
	}
	initialCount := store.GetWriterStepCount()
	_, err := writer.DeleteRange(mvcc.NewKeyRange([]byte("key/"), []byte("key0")))
	require.NoError(t, err)
	// Two steps are the start and the end of the deletion.
	require.Greater(t, store.GetWriterStepCount(), initialCount+2)
}
