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

func TestFleetDataSetHasItsStatedSizes(t *testing.T) {
	traffic := NewDefaultTraffic(1)
	traffic.SetDataSet(DataSetFleet)
	traffic.ObjectCount, traffic.ObjectPrefixCount = 5000, 10
	source := traffic.NewValueSource()
	values := make([][]byte, traffic.GetKeyspace().GetKeyCount())
	for batch := range traffic.GenerateLoad() {
		for _, write := range batch {
			values[write.KeyIndex], _ = source.GenerateValue(write, uint64(write.KeyIndex), 0)
		}
	}
	pods := values[:traffic.ObjectCount/10]
	require.InEpsilon(t, 15_000, len(slices.Concat(pods...))/len(pods), 0.1)
	require.InEpsilon(t, 3200, len(slices.Concat(values[:traffic.ObjectCount]...))/traffic.ObjectCount, 0.05)
	// An update decodes the stored Pod.
	updated, _ := source.GenerateValue(Write{KeyIndex: 11}, 1, 0)
	require.InDelta(t, len(pods[11]), len(updated), 300)
}
