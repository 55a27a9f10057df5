package scan

import (
	"math/rand/v2"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestValuesAboveTheCacheSizeBypassTheCache(t *testing.T) {
	const cacheBytes, valueBytes, keyCount = 64 << 10, 256 << 10, 60
	f := newFixture(t, fixtureOptions{CacheSizeBytes: cacheBytes, ChunkSizeBytes: 4 << 10})
	f.putKeys(rand.New(rand.NewPCG(1, 1)), 0, keyCount, 2<<10)
	for _, index := range []int{20, 21, 40} {
		f.Apply(mvcctest.NewPut(formatKey(index), make([]byte, valueBytes)))
	}
	f.beforeReadValues = func() error {
		assert.Less(t, testutil.ToFloat64(f.scanner.metrics.cacheBytes), float64(valueBytes))
		return nil
	}
	for _, request := range []*pb.RangeRequest{
		{Key: formatKey(0), RangeEnd: formatKey(keyCount)},
		{Key: formatKey(0), RangeEnd: formatKey(20)},
		{Key: formatKey(0), RangeEnd: formatKey(keyCount), Limit: 21},
		{Key: formatKey(18), RangeEnd: formatKey(keyCount), Limit: 30},
		{Key: formatKey(20), RangeEnd: formatKey(41)},
	} {
		for _, encoding := range []compress.Encoding{compress.Identity, compress.Gzip} {
			for _, isStreamed := range []bool{false, true} {
				_, err := f.readAndVerify(f.newEncodedStream(encoding), request, isStreamed)
				require.NoError(t, err)
			}
		}
	}
}

// limitedStore refuses values above 21 KiB.
type limitedStore struct{ Store }

func (limitedStore) CheckValueSize(version *mvcc.Version) error {
	return budget.DataLimit(256 << 10).CheckReadSize(version.ValueSizeBytes)
}

func TestListChecksTheDataLimitBeforeItReservesMemory(t *testing.T) {
	f := newFixture(t, fixtureOptions{CacheSizeBytes: 64 << 10, ResponsePoolBytes: 128 << 10, ChunkSizeBytes: 4 << 10})
	f.scanner.store = limitedStore{f.scanner.store}
	f.Apply(mvcctest.NewPut(formatKey(0), nil), mvcctest.NewPut(formatKey(1), make([]byte, 256<<10)))
	request := &pb.RangeRequest{Key: formatKey(0), RangeEnd: formatKey(2)}
	_, err := f.readAndVerify(f.newStream(), request, true)
	require.ErrorIs(t, err, budget.ErrDataTooLarge)
	request.KeysOnly = true
	_, err = f.readAndVerify(f.newStream(), request, true)
	require.NoError(t, err)
}
