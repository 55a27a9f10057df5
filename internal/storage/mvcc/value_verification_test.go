package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestVerificationReadsASharedValueOnce(t *testing.T) {
	t.Parallel()
	const valueSizeBytes = 10_000
	f, key := mvcctest.New(t, mvcctest.Options{}), []byte("key")
	f.UpgradeFormat()
	first := f.Apply(mvcctest.NewPut(key, generateRandomBytes(valueSizeBytes)))
	for range 5 {
		f.Apply(mvcctest.Operation{Kind: mvcctest.KindPutKeepingValue, Key: key})
	}
	requireOneRead := func() {
		var totalBytes int64
		require.NoError(t, f.Store.VerifyValues(t.Context(), func(readBytes int64) { totalBytes = readBytes }))
		require.EqualValues(t, 1, totalBytes/valueSizeBytes)
	}
	requireOneRead()
	f.CompactPhysically(first + 2)
	requireOneRead()
}
