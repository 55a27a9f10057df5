package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/minio/minlz"
	"github.com/stretchr/testify/require"
)

func measureCompressionRatio(t *testing.T, blocks [][]byte) float64 {
	var sizeBytes, compressedSizeBytes int
	for _, block := range blocks {
		compressed, err := minlz.Encode(nil, block, minlz.LevelFastest)
		require.NoError(t, err)
		sizeBytes, compressedSizeBytes = sizeBytes+len(block), compressedSizeBytes+len(compressed)
	}
	return float64(sizeBytes) / float64(compressedSizeBytes)
}

func TestKubernetesDataSetsHaveTheirStatedSizesAndCompressionRatios(t *testing.T) {
	for dataSet, blockRatio := range map[DataSet]float64{DataSetPods: 9.8, DataSetMix: 3.8} {
		t.Run(string(dataSet), func(t *testing.T) {
			t.Parallel()
			traffic := NewDefaultTraffic(1)
			traffic.SetDataSet(dataSet)
			require.InEpsilon(t, 6e9, traffic.ObjectCount*traffic.MeanObjectSizeBytes, 0.001)
			require.InEpsilon(t, 9e6, traffic.GetObjectWriteBytesPerSecond(), 0.001)

			traffic.ObjectCount, traffic.ObjectPrefixCount = 4000, 2
			source := traffic.NewValueSource()
			values := make([][]byte, traffic.ObjectCount)
			var list []byte
			random := traffic.newRandom(loadStream)
			for keyIndex := range values {
				value, _ := source.GenerateValue(Write{KeyIndex: keyIndex, IsLoad: true}, random.Uint64N(1e6), time.Duration(random.Int64N(int64(time.Minute))))
				values[keyIndex] = value
				_, isIntact := ParseValue(value)
				require.True(t, isIntact)
				list = append(append(list, traffic.GetKeyspace().FormatKey(keyIndex)...), value...)
			}
			require.InEpsilon(t, traffic.MeanObjectSizeBytes, len(slices.Concat(values...))/len(values), 0.1)
			require.InEpsilon(t, traffic.CompressionRatio, measureCompressionRatio(t, values), 0.1)
			// The ratio varies by 6% with the seed.
			require.InEpsilon(t, blockRatio, measureCompressionRatio(t, slices.Collect(slices.Chunk(list, 256<<10))), 0.06)
		})
	}
}
