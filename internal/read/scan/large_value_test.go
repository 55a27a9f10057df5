package scan

import (
	"math/rand/v2"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/read/compress"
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
