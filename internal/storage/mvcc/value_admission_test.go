package mvcc_test

import (
	"errors"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestReadsOfLargeValuesWaitForEachOther(t *testing.T) {
	t.Parallel()
	const valueBytes = 1 << 20
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{ValueStoreBytes: 2 * valueBytes}})
	putVersion := func(key string, sizeBytes int) []mvcc.Version {
		version, _, err := f.Store.GetVersion([]byte(key), mvcc.AtRevision(f.Put(key, strings.Repeat("v", sizeBytes))))
		require.NoError(t, err)
		return []mvcc.Version{version}
	}
	large, small := putVersion("large", valueBytes), putVersion("small", 1)
	var readers errgroup.Group
	var readerCount, overlapCount atomic.Int64
	for range 32 {
		readers.Go(func() error {
			var smallErr error
			err := f.Store.ReadValues(large, func(int, []byte) {
				overlapCount.Add(readerCount.Add(1) - 1)
				defer readerCount.Add(-1)
				for range 1000 {
					runtime.Gosched()
				}
				// A small read does not wait.
				smallErr = f.Store.ReadValues(small, func(int, []byte) {})
			})
			return errors.Join(err, smallErr)
		})
	}
	require.NoError(t, readers.Wait())
	require.Zero(t, overlapCount.Load())
}
