//go:build linux || darwin

package mvcc_test

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

// fileTraffic counts the accesses to the files of one directory.
type fileTraffic struct{ readBytes, readCount, writtenBytes atomic.Int64 }

// countingFS skips syncs, so that the counts do not depend on the speed of the disk.
type countingFS struct {
	vfs.FS
	trafficByDirectory map[string]*fileTraffic
}

func (f countingFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return countingFile{file, f.trafficByDirectory[filepath.Base(filepath.Dir(path))]}, nil
}

func (f countingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return f.wrapFile(path, file, err)
}

func (f countingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return f.wrapFile(path, file, err)
}

func (f countingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(path, file, err)
}

func (f countingFS) resetCounts() {
	for _, traffic := range f.trafficByDirectory {
		traffic.readBytes.Store(0)
		traffic.readCount.Store(0)
		traffic.writtenBytes.Store(0)
	}
}

type countingFile struct {
	vfs.File
	traffic *fileTraffic
}

func (countingFile) Sync() error     { return nil }
func (countingFile) SyncData() error { return nil }

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.traffic.readBytes.Add(int64(len(buffer)))
	f.traffic.readCount.Add(1)
	return f.File.ReadAt(buffer, offset)
}

func (f countingFile) Write(data []byte) (int, error) {
	f.traffic.writtenBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

// WriteAt counts whole pages, because the log syncs after each call.
func (f countingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.traffic.writtenBytes.Add(diskio.AlignUp(offset+int64(len(data))) - diskio.AlignDown(offset))
	return f.File.WriteAt(data, offset)
}

// measureDirectoryBytes skips the files that are deleted meanwhile.
func measureDirectoryBytes(directory string) (sizeBytes int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			sizeBytes += info.Size()
		}
		return nil
	})
	return sizeBytes
}

// BenchmarkDiskTraffic counts the bytes that the log, the index and the value store read, write and hold under the
// storm's writes, with a compaction every five minutes to the revision of five minutes earlier. -scale multiplies
// every size and duration, so the rates are those of a full-size member, and the sizes are reported at full size.
// Run it with -benchtime 1x.
func BenchmarkDiskTraffic(b *testing.B) {
	objectCount := int(*benchmarkScale*2e6) / 100 * 100
	b.Run("uniform", func(b *testing.B) {
		random := rand.New(rand.NewPCG(rand.Uint64(), 0))
		measureDiskTraffic(b, objectCount, func() int { return random.IntN(objectCount) })
	})
	b.Run("skewed", func(b *testing.B) {
		zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 10, uint64(objectCount-1))
		measureDiskTraffic(b, objectCount, func() int { return int(zipf.Uint64()) })
	})
}

func measureDiskTraffic(b *testing.B, objectCount int, chooseObject func() int) {
	const warmUpCycleCount, measuredCycleCount, writesPerSync, objectsPerHeartbeatKey = 3, 6, 75, 20
	scaleSize := func(fullSize int64) int64 { return int64(float64(fullSize) * *benchmarkScale) }
	plan, err := budget.NewPlan(*benchmarkBudgetBytes, 1<<20)
	require.NoError(b, err)
	directory, counter := b.TempDir(), countingFS{vfs.Default, map[string]*fileTraffic{"log": {}, "index": {}, "values": {}}}
	log, err := raftlog.Open(raftlog.Options{FS: counter, Directory: filepath.Join(directory, "log"), SegmentSizeBytes: scaleSize(raftlog.DefaultSegmentSizeBytes)})
	require.NoError(b, err)
	s := &storeBenchmark{b: b, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), options: mvcc.Options{
		FS: counter, Directory: directory, Log: log, IndexBytes: scaleSize(plan.IndexBytes), ValueStoreBytes: scaleSize(plan.ValueStoreBytes),
		CopyDelay: time.Duration(scaleSize(int64(mvcc.DefaultCopyDelay))), Disk: &testDisk{maxStepBytes: scaleSize(64 << 20)},
	}}
	s.objectValues, s.smallValues = generateValues(s.random, 3000), generateValues(s.random, 300)
	s.openStore()
	defer func() { require.NoError(b, errors.Join(s.store.Close(), log.Close())) }()
	s.commitChange(func(writer *mvcc.Writer) error { return writer.UpgradeFormat(version.MaxFormat) })
	for number := 0; number < objectCount; {
		s.writeBatch(100, func() ([]byte, encodedValue) {
			number++
			return formatObjectKey(number - 1), s.objectValues[s.random.IntN(len(s.objectValues))]
		})
	}

	cycleWriteCount, peakBytes := int(scaleSize(300*nominalWriteRate)), map[string]int64{}
	var runCountSum, sampleCount int
	for cycle := range warmUpCycleCount + measuredCycleCount {
		if cycle == warmUpCycleCount {
			counter.resetCounts()
		}
		startTime := time.Now()
		startRevision, _ := s.store.GetRevisions()
		for batchIndex := range cycleWriteCount / writesPerSync {
			s.writeBatch(writesPerSync, func() ([]byte, encodedValue) {
				if s.random.IntN(5) == 0 {
					return formatObjectKey(chooseObject()), s.objectValues[s.random.IntN(len(s.objectValues))]
				}
				return formatHeartbeatKey(s.random.IntN(objectCount / objectsPerHeartbeatKey)), s.smallValues[s.random.IntN(len(s.smallValues))]
			})
			require.NoError(b, log.Sync())
			if cycle >= warmUpCycleCount && batchIndex%10 == 0 {
				for _, name := range []string{"", "log", "index", "values"} {
					peakBytes[name] = max(peakBytes[name], measureDirectoryBytes(filepath.Join(directory, name)))
				}
				peakBytes["data"] = max(peakBytes["data"], s.store.GetDataSizeBytes())
				runCountSum, sampleCount = runCountSum+mvcc.GetRunCount(s.store), sampleCount+1
			}
			time.Sleep(time.Duration(batchIndex*writesPerSync)*time.Second/nominalWriteRate - time.Since(startTime))
		}
		s.commitChange(func(writer *mvcc.Writer) error { return writer.Compact(startRevision) })
	}

	seconds, totalBytes := float64(measuredCycleCount*cycleWriteCount)/nominalWriteRate, int64(0)
	for name, traffic := range counter.trafficByDirectory {
		b.ReportMetric(float64(traffic.readBytes.Load())/1e6/seconds, "read-MB/s-"+name)
		b.ReportMetric(float64(traffic.writtenBytes.Load())/1e6/seconds, "written-MB/s-"+name)
		totalBytes += traffic.writtenBytes.Load()
	}
	b.ReportMetric(float64(totalBytes)/1e6/seconds, "written-MB/s")
	for name, sizeBytes := range peakBytes {
		b.ReportMetric(float64(sizeBytes)/1e9 / *benchmarkScale, filepath.Join("peak-GB", name))
	}
	b.ReportMetric(float64(runCountSum)/float64(sampleCount), "mean-runs")
	b.ReportMetric(0, "ns/op")

	mvcc.CompleteMaintenance(b, s.store)
	counter.resetCounts()
	current, _ := s.store.GetRevisions()
	listedBytes := s.listObjects(current, objectCount, true)
	b.ReportMetric(float64(counter.trafficByDirectory["values"].readCount.Load())*1e6/float64(listedBytes), "reads/listed-MB")
}

func (s *storeBenchmark) commitChange(change func(*mvcc.Writer) error) {
	applied, writer := s.store.GetAppliedState(), s.store.BeginWrite()
	require.NoError(s.b, errors.Join(change(writer), writer.Commit(applied)))
}
