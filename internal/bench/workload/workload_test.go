package workload

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/minio/minlz"
	"github.com/stretchr/testify/require"
)

func newTestTraffic(seed uint64) Traffic {
	traffic := NewDefaultTraffic(seed)
	traffic.ObjectCount = 9001
	return traffic
}

func TestKeyIndexesFollowKeyOrder(t *testing.T) {
	keyspace := newTestTraffic(1).GetKeyspace()
	previousKey := ""
	for keyIndex := range keyspace.GetKeyCount() {
		key := keyspace.FormatKey(keyIndex)
		require.Greater(t, key, previousKey)
		parsedIndex, isValid := keyspace.ParseKey(key)
		require.True(t, isValid && parsedIndex == keyIndex, key)
		previousKey = key
	}
	for _, key := range []string{"", keyspace.Root, previousKey + "0", previousKey[1:], previousKey[:len(previousKey)-1] + "x"} {
		_, isValid := keyspace.ParseKey(key)
		require.False(t, isValid, key)
	}
}

func TestFormatRangeSelectsExactlyTheRange(t *testing.T) {
	traffic := newTestTraffic(2)
	traffic.WatcherCount, traffic.ControllerCount, traffic.MinRangeFraction = 200, 50, 0
	keyspace := traffic.GetKeyspace()
	keys := make([]string, keyspace.GetKeyCount())
	for keyIndex := range keys {
		keys[keyIndex] = keyspace.FormatKey(keyIndex)
	}
	for _, reader := range slices.Concat[[]Reader](traffic.GenerateWatchers(), slices.Concat(traffic.GenerateControllers()...)) {
		key, rangeEnd := keyspace.FormatRange(reader.Range)
		if rangeEnd == "" {
			rangeEnd = key + "\x00"
		}
		first, _ := slices.BinarySearch(keys, key)
		end, _ := slices.BinarySearch(keys, rangeEnd)
		require.Equal(t, reader.Range, KeyRange{first, end})
	}
}

func TestValuesCompressByTheRequestedRatio(t *testing.T) {
	for _, expectedRatio := range []float64{1, 1.5, 2.5, 4, MaxCompressionRatio} {
		generator := NewValueGenerator(3, expectedRatio)
		var sizeBytes, compressedSizeBytes int
		for writeID := range uint64(200) {
			value, checksum := generator.AppendValue(nil, writeID, time.Second, 3000)
			header, isIntact := ParseValue(value)
			require.True(t, isIntact)
			require.Equal(t, ValueHeader{checksum, writeID, time.Second}, header)
			compressed, err := minlz.Encode(nil, value, minlz.LevelFastest)
			require.NoError(t, err)
			sizeBytes, compressedSizeBytes = sizeBytes+len(value), compressedSizeBytes+len(compressed)
		}
		require.InEpsilon(t, expectedRatio, float64(sizeBytes)/float64(compressedSizeBytes), 0.1)
	}
}

func TestLoadWritesEveryKeyOnceInRandomOrder(t *testing.T) {
	traffic := newTestTraffic(4)
	var keyIndexes []int
	objectBytes := 0
	for batch := range traffic.GenerateLoad() {
		for _, write := range batch {
			keyIndexes = append(keyIndexes, write.KeyIndex)
			if write.KeyIndex < traffic.ObjectCount {
				objectBytes += write.SizeBytes
			}
		}
	}
	require.False(t, slices.IsSorted(keyIndexes))
	require.Len(t, keyIndexes, traffic.GetKeyspace().GetKeyCount())
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(keyIndexes))), len(keyIndexes))
	require.InEpsilon(t, traffic.MeanObjectSizeBytes, objectBytes/traffic.ObjectCount, 0.05)
}

func TestWritesFollowTheRateAndTheMix(t *testing.T) {
	traffic := newTestTraffic(5)
	var writeCount, heartbeatCount, conditionalCount, deleteCount float64
	writesByObject := make([]int, traffic.ObjectCount)
	for scheduledTime, write := range traffic.GenerateWrites() {
		if scheduledTime >= 10*time.Second {
			break
		}
		writeCount++
		if write.KeyIndex >= traffic.ObjectCount {
			heartbeatCount++
			continue
		}
		writesByObject[write.KeyIndex]++
		if write.IsConditional {
			conditionalCount++
		}
		if write.IsDelete {
			deleteCount++
		}
	}
	objectWriteCount := writeCount - heartbeatCount
	require.InEpsilon(t, 10*traffic.WritesPerSecond, writeCount, 0.01)
	require.InEpsilon(t, traffic.HeartbeatFraction, heartbeatCount/writeCount, 0.01)
	require.InEpsilon(t, traffic.CompareFraction, conditionalCount/objectWriteCount, 0.01)
	require.InEpsilon(t, traffic.ChurnFraction/2, deleteCount/objectWriteCount, 0.15)
	require.Greater(t, float64(slices.Max(writesByObject)), 50*objectWriteCount/float64(traffic.ObjectCount))
}

func TestZipfExponentZeroGivesUniformKeys(t *testing.T) {
	traffic := newTestTraffic(5)
	traffic.HeartbeatFraction, traffic.ZipfExponent = 0, 0
	require.NoError(t, traffic.Validate())
	writesByObject, writeCount := make([]int, traffic.ObjectCount), 0
	for _, write := range traffic.GenerateWrites() {
		writesByObject[write.KeyIndex]++
		if writeCount++; writeCount == 10*traffic.ObjectCount {
			break
		}
	}
	require.Less(t, slices.Max(writesByObject), 40)
}

func TestEveryKeyLiesInItsPrefix(t *testing.T) {
	for _, prefixCount := range []int{1, 7, 103} {
		keyspace := Keyspace{Root: "/test/", ObjectCount: 103, ObjectPrefixCount: prefixCount}
		var keys []string
		for prefixIndex := range keyspace.GetPrefixCount() {
			prefixRange := keyspace.GetPrefixRange(prefixIndex)
			prefix, _ := keyspace.FormatRange(prefixRange)
			for keyIndex := prefixRange.First; keyIndex < prefixRange.End; keyIndex++ {
				keys = append(keys, keyspace.FormatKey(keyIndex))
				require.Regexp(t, "^"+prefix+"namespace-000000/", keys[keyIndex])
			}
		}
		require.Len(t, keys, keyspace.GetKeyCount())
		require.IsIncreasing(t, keys)
	}
}

func TestPrefixWatchersCoverEveryPrefix(t *testing.T) {
	traffic := newTestTraffic(6)
	watcherCounts := map[KeyRange]int{}
	for _, watcher := range traffic.GenerateWatchers() {
		if watcher.UsesPreviousValues {
			watcherCounts[watcher.Range]++
		}
	}
	for prefixIndex := range traffic.GetKeyspace().GetPrefixCount() {
		require.Equal(t, 2, watcherCounts[traffic.GetKeyspace().GetPrefixRange(prefixIndex)])
	}
}

func TestCompactionKeepsTheStormForTheRetention(t *testing.T) {
	traffic := Traffic{WarmUp: 20 * time.Second, Retention: 5 * time.Minute}
	require.Positive(t, traffic.GetCompactionTime(15*time.Second))
	require.Less(t, traffic.GetCompactionTime(319*time.Second), traffic.WarmUp)
	require.Equal(t, 5*time.Minute, traffic.GetCompactionTime(10*time.Minute))
	traffic.WarmUp = traffic.Retention
	require.Zero(t, traffic.GetCompactionTime(traffic.WarmUp))
	traffic.Retention = 0
	require.Equal(t, time.Second, traffic.GetCompactionTime(time.Second))
}

func TestValidateNamesEveryInvalidOption(t *testing.T) {
	traffic := newTestTraffic(7)
	require.NoError(t, traffic.Validate())
	traffic.ObjectCount, traffic.HeartbeatFraction = 0, math.NaN()
	require.ErrorContains(t, traffic.Validate(), "objects (0)")
	require.ErrorContains(t, traffic.Validate(), "heartbeat-fraction (NaN)")
}
