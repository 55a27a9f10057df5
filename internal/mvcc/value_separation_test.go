//go:build linux || darwin

package mvcc_test

import (
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/budget"
)

var (
	blobReferenceDepth = flag.Int("blob-reference-depth", 10, "MaxBlobReferenceDepth of BenchmarkValueSeparation")
	level0Threshold    = flag.Int("level0-threshold", 14, "L0CompactionThreshold of BenchmarkValueSeparation")
)

// BenchmarkValueSeparation is BenchmarkDiskTraffic/uniform for a value store that is a Pebble database with
// blob files. It gets the versions that the copier would copy, and deletes them when they are compacted.
func BenchmarkValueSeparation(b *testing.B) {
	const warmUpCycleCount, measuredCycleCount, windowsPerCycle = 3, 6, 30
	scaleSize := func(fullSize int64) int64 { return int64(float64(fullSize) * *benchmarkScale) }
	plan, err := budget.NewPlan(*benchmarkBudgetBytes, 1<<20)
	require.NoError(b, err)
	traffic, directory := new(fileTraffic), filepath.Join(b.TempDir(), "values")
	counter := countingFS{vfs.Default, map[string]*fileTraffic{"values": traffic}}
	options := &pebble.Options{
		FS: counter, DisableWAL: true, FormatMajorVersion: pebble.FormatValueSeparation, L0CompactionThreshold: *level0Threshold, L0StopWritesThreshold: 64,
		MemTableSize: uint64(scaleSize(plan.ValueStoreBytes / 2)), CacheSize: scaleSize(2 * plan.ValueStoreBytes), LBaseMaxBytes: scaleSize(1 << 30),
	}
	options.TargetFileSizes[0] = scaleSize(32 << 20)
	options.Levels[0] = pebble.LevelOptions{BlockSize: 8 << 10, Compression: func() *sstable.CompressionProfile { return sstable.NoCompression }}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: *blobReferenceDepth, RewriteMinimumAge: time.Second, TargetGarbageRatio: 0.2}
	}
	database, err := pebble.Open(directory, options)
	require.NoError(b, err)

	random, objectCount := rand.New(rand.NewPCG(rand.Uint64(), 0)), int(scaleSize(2e6))
	objectValues, smallValues := generateValues(random, 3000), generateValues(random, 300)
	var revision uint64
	var superseded, compactable [][]byte
	rowKeys := map[string][]byte{}
	putVersion := func(key string, value encodedValue) {
		if previous := rowKeys[key]; previous != nil {
			superseded = append(superseded, previous)
		}
		revision++
		rowKeys[key] = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(key), ^revision), uint32(len(value.data)))
		require.NoError(b, database.Set(rowKeys[key], value.data, pebble.NoSync))
	}
	for number := range objectCount {
		putVersion(string(formatObjectKey(number)), objectValues[random.IntN(len(objectValues))])
	}
	var peakBytes int64
	windowDuration := time.Duration(scaleSize(int64(10 * time.Second)))
	for cycle := range warmUpCycleCount + measuredCycleCount {
		if cycle == warmUpCycleCount {
			counter.resetCounts()
			peakBytes = 0
		}
		for range windowsPerCycle {
			startTime, window := time.Now(), map[string]encodedValue{}
			for range scaleSize(10 * nominalWriteRate) {
				if random.IntN(5) == 0 {
					window[string(formatObjectKey(random.IntN(objectCount)))] = objectValues[random.IntN(len(objectValues))]
				} else {
					window[string(formatHeartbeatKey(random.IntN(objectCount/20)))] = smallValues[random.IntN(len(smallValues))]
				}
			}
			for key, value := range window {
				putVersion(key, value)
			}
			peakBytes = max(peakBytes, measureDirectoryBytes(directory))
			time.Sleep(windowDuration - time.Since(startTime))
		}
		for _, rowKey := range compactable {
			require.NoError(b, database.DeleteSized(rowKey, binary.BigEndian.Uint32(rowKey[len(rowKey)-4:]), pebble.NoSync))
		}
		compactable, superseded = superseded, nil
	}
	seconds := measuredCycleCount * windowsPerCycle * windowDuration.Seconds()
	b.ReportMetric(float64(traffic.readBytes.Load())/1e6/seconds, "read-MB/s-values")
	b.ReportMetric(float64(traffic.writtenBytes.Load())/1e6/seconds, "written-MB/s-values")
	b.ReportMetric(float64(peakBytes)/1e9 / *benchmarkScale, "peak-GB/values")
	for database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(windowDuration)
	}
	require.NoError(b, errors.Join(database.Flush(), database.Close()))
}
