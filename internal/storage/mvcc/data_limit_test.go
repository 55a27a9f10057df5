package mvcc_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestStoreFailsWhenAppliedKeysExceedTheDataLimit(t *testing.T) {
	t.Parallel()
	failure, fail := context.WithCancelCause(t.Context())
	defer fail(nil)
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{
		IndexBytes: smallIndexBytes, DataLimit: budget.DataLimit(budget.GetTotalBytesForIndex(smallIndexBytes)), OnFatalError: fail,
	}})
	random := rand.NewChaCha8([32]byte{5})
	for batchCount := 0; batchCount < 100 && failure.Err() == nil; batchCount++ {
		f.Apply(newRandomKeyPuts(random, 24)...)
	}
	require.Eventually(t, func() bool { return failure.Err() != nil }, indexWorkTimeout, time.Millisecond)
	require.ErrorIs(t, context.Cause(failure), budget.ErrDataTooLarge)
}
