//go:build linux || darwin

package mvcc_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

var (
	benchmarkScale       = flag.Float64("scale", 0.05, "size of BenchmarkControlPlane; 1 is 2 million objects and needs 12 GB of disk")
	benchmarkBudgetBytes = flag.Int64("budget-bytes", 2<<30, "memory budget of the member whose share the store gets")
	profileDirectory     = flag.String("profile-directory", "", "directory for a CPU profile of each phase")
)

const (
	nominalWriteRate = 15_000
	// speedupFactor shortens the benchmark. It divides CopyDelay too, so the work per write is unchanged.
	speedupFactor     = 5
	heartbeatKeyCount = 5000
	listChunkBytes    = 1 << 20
)

type encodedValue struct {
	data      []byte
	sizeBytes int
}

// storeBenchmark drives one store as apply does. It excludes the CPU time of generating and logging entries.
type storeBenchmark struct {
	b                         *testing.B
	options                   mvcc.Options
	store                     *mvcc.Store
	registry                  *prometheus.Registry
	random                    *rand.Rand
	objectValues, smallValues []encodedValue
	excludedTime              time.Duration
	peakLiveHeapBytes         uint64
}

func getCPUTime(clock int32) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(clock, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

func getLiveHeapBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// waitUntilIdle keeps the CPU time of merges and compactions out of the next phase.
func waitUntilIdle() {
	for previous := -time.Hour; getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)-previous > 20*time.Millisecond; {
		previous = getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		time.Sleep(3 * time.Second)
	}
}

// generateValues returns log-normal sizes and text that compresses about 2.2 times.
func generateValues(random *rand.Rand, meanSizeBytes float64) (values []encodedValue) {
	const sigma = 0.6
	for range 2000 {
		sizeBytes := int(meanSizeBytes * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2))
		var value []byte
		for len(value) < sizeBytes {
			value = fmt.Appendf(value, `"spec.containers.field%d":"%016x",`, random.IntN(30), random.Uint64()>>(4*random.IntN(8)))
		}
		values = append(values, encodedValue{data: mvcc.EncodeValue(nil, value[:sizeBytes]), sizeBytes: sizeBytes})
	}
	return values
}

func formatObjectKey(number int) []byte {
	hash := uint64(number+1) * 0x9e3779b97f4a7c15
	return fmt.Appendf(nil, "/registry/kind%d/namespace-%04d/object-%012x", hash>>62, hash>>40%2000, hash>>16)
}

func formatHeartbeatKey(number int) []byte {
	return fmt.Appendf(nil, "/registry/leases/kube-node-lease/node-%06d", number)
}

func (s *storeBenchmark) writeBatch(count int, chooseWrite func() ([]byte, encodedValue)) {
	startTime := getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
	keys, references, data := make([][]byte, count), make([]mvcc.ValueReference, count), make([]byte, 0, count*700)
	for index := range keys {
		var value encodedValue
		keys[index], value = chooseWrite()
		data = append(data, keys[index]...)
		references[index] = mvcc.ValueReference{Position: raftlog.Position(len(data)), EncodedSizeBytes: len(value.data), SizeBytes: value.sizeBytes}
		data = append(data, value.data...)
	}
	log := s.options.Log
	entryIndex := log.GetLastIndex() + 1
	require.NoError(s.b, log.Append([]*raftpb.Entry{{Index: &entryIndex, Term: new(uint64(1)), Data: data}}, raftlog.State{Term: 1}))
	if entryIndex%100 == 0 {
		s.peakLiveHeapBytes = max(s.peakLiveHeapBytes, getLiveHeapBytes())
		require.NoError(s.b, log.Sync())
		require.NoError(s.b, log.DeleteSegmentsBefore(s.store.GetFirstNeededSegment()))
	}
	entries, err := log.ReadEntries(entryIndex, entryIndex+1, math.MaxUint64)
	require.NoError(s.b, err)
	s.excludedTime += getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - startTime

	require.NoError(s.b, s.store.WaitForWriteCapacity(s.b.Context()))
	writer := s.store.BeginWrite()
	defer writer.Abort()
	writer.Prefetch(keys)
	for index, key := range keys {
		references[index].Position += entries[0].DataPosition
		if _, _, err := writer.Put(key, references[index], mvcc.NoLease); err != nil {
			s.b.Fatal(err)
		}
		writer.EndRevision()
	}
	require.NoError(s.b, writer.Commit(mvcc.AppliedState{Index: entryIndex, Term: 1}))
}

// runSteadyState writes 80% heartbeats and 20% Zipf-distributed objects, and compacts five times per history length.
func (s *storeBenchmark) runSteadyState(writeCount, objectCount int, historyLength mvcc.Revision) {
	const batchSize = 50
	startTime := time.Now()
	for writtenCount := 0; writtenCount < writeCount; writtenCount += batchSize {
		s.writeBatch(batchSize, func() ([]byte, encodedValue) {
			if s.random.IntN(5) > 0 {
				return formatHeartbeatKey(s.random.IntN(heartbeatKeyCount)), s.smallValues[s.random.IntN(len(s.smallValues))]
			}
			rank := int(math.Pow(float64(objectCount), s.random.Float64())) - 1
			return formatObjectKey(rank), s.objectValues[s.random.IntN(len(s.objectValues))]
		})
		if current, compacted := s.store.GetRevisions(); current-historyLength >= max(compacted, mvcc.Revision(objectCount)-historyLength/5)+historyLength/5 {
			s.commitChange(func(writer *mvcc.Writer) error { return writer.Compact(current - historyLength) })
		}
		if lead := time.Duration(writtenCount)*time.Second/(nominalWriteRate*speedupFactor) - time.Since(startTime); lead > 5*time.Millisecond {
			time.Sleep(lead)
		}
	}
}

// listObjects reads all objects in chunks, as a list does, and returns the size of their values.
func (s *storeBenchmark) listObjects(revision mvcc.Revision, objectCount int, shouldReadValues bool) (listedBytes int) {
	keyRange := mvcc.KeyRange{Start: []byte("/registry/kind"), End: []byte("/registry/kine")}
	var versions []mvcc.Version
	var keys []byte
	for listedCount := 0; ; listedCount += len(versions) {
		versions, keys = versions[:0], keys[:0]
		endBytes := listedBytes + listChunkBytes
		require.NoError(s.b, s.store.VisitVersions(keyRange, mvcc.AtRevision(revision), func(version *mvcc.Version) bool {
			keys, versions = append(keys, version.Key...), append(versions, *version)
			versions[len(versions)-1].Key = keys[len(keys)-len(version.Key):]
			listedBytes += version.ValueSizeBytes
			return listedBytes < endBytes
		}))
		if len(versions) == 0 {
			require.Equal(s.b, objectCount, listedCount)
			return listedBytes
		}
		if shouldReadValues {
			require.NoError(s.b, s.store.ReadValues(versions, func(int, []byte) {}))
		}
		keyRange.Start = append(append(keyRange.Start[:0], versions[len(versions)-1].Key...), 0)
	}
}

// measurePhase returns the CPU time and the elapsed time of run, and prints the store's metrics.
func (s *storeBenchmark) measurePhase(name string, run func()) (cpuSeconds, elapsedSeconds float64) {
	if *profileDirectory != "" {
		file, err := os.Create(filepath.Join(*profileDirectory, name+".pprof"))
		require.NoError(s.b, err)
		require.NoError(s.b, pprof.StartCPUProfile(file))
		defer func() {
			pprof.StopCPUProfile()
			require.NoError(s.b, file.Close())
		}()
	}
	startTime, startCPUTime := time.Now(), getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)-s.excludedTime
	run()
	cpuSeconds, elapsedSeconds = (getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID) - s.excludedTime - startCPUTime).Seconds(), time.Since(startTime).Seconds()
	families, err := s.registry.Gather()
	require.NoError(s.b, err)
	var usage unix.Rusage
	require.NoError(s.b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	line := fmt.Sprintf("%s: cpu_s=%.2f elapsed_s=%.2f max_rss=%d log_size_bytes=%.3g", name, cpuSeconds, elapsedSeconds, usage.Maxrss, float64(s.options.Log.GetSizeBytes()))
	for _, family := range families {
		if metricName, isOwn := strings.CutPrefix(family.GetName(), "levee_mvcc_"); isOwn {
			line += fmt.Sprintf(" %s=%.3g", metricName, family.Metric[0].GetGauge().GetValue()+family.Metric[0].GetCounter().GetValue())
		}
	}
	fmt.Println(line)
	return cpuSeconds, elapsedSeconds
}

func (s *storeBenchmark) openStore() {
	s.registry = prometheus.NewRegistry()
	s.options.Registerer = s.registry
	var err error
	s.store, err = mvcc.Open(s.options)
	require.NoError(s.b, err)
}

// BenchmarkControlPlane loads objects, builds five minutes of history, and then measures writes with
// compaction, lists, event replay, reopening and one deletion of all keys.
// Run it with -benchtime 1x.
func BenchmarkControlPlane(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	plan, err := budget.NewPlan(*benchmarkBudgetBytes, 1<<20)
	require.NoError(b, err)
	// The store's own share of the Go heap, the log cache, and the benchmark's data.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(plan.IndexBytes - budget.GetIndexCacheBytes(plan.IndexBytes) + plan.ValueStoreBytes + plan.LogCacheBytes + 48<<20))
	log, err := raftlog.Open(raftlog.Options{Directory: b.TempDir(), CacheSizeBytes: plan.LogCacheBytes})
	require.NoError(b, err)
	s := &storeBenchmark{b: b, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), options: mvcc.Options{
		Directory: b.TempDir(), Log: log, IndexBytes: plan.IndexBytes, ValueStoreBytes: plan.ValueStoreBytes, CopyDelay: mvcc.DefaultCopyDelay / speedupFactor,
	}}
	s.objectValues, s.smallValues = generateValues(s.random, 3000), generateValues(s.random, 300)
	runtime.GC()
	baselineHeapBytes := getLiveHeapBytes() + uint64(plan.LogCacheBytes)
	s.openStore()
	const loadBatchSize = 200
	objectCount := int(*benchmarkScale*2e6) / loadBatchSize * loadBatchSize
	historyLength := int(*benchmarkScale * 300 * nominalWriteRate)

	cpuSeconds, elapsedSeconds := s.measurePhase("load", func() {
		for number := 0; number < objectCount; {
			s.writeBatch(loadBatchSize, func() ([]byte, encodedValue) {
				number++
				return formatObjectKey(number - 1), s.objectValues[s.random.IntN(len(s.objectValues))]
			})
		}
		require.NoError(b, s.store.Flush(b.Context()))
	})
	b.ReportMetric(float64(objectCount)/elapsedSeconds, "loads/s")
	b.ReportMetric(cpuSeconds*1e6/float64(objectCount), "cpu-us/load")

	s.measurePhase("history", func() { s.runSteadyState(historyLength*6/5, objectCount, mvcc.Revision(historyLength)) })
	cpuSeconds, _ = s.measurePhase("steady", func() { s.runSteadyState(historyLength*3/5, objectCount, mvcc.Revision(historyLength)) })
	b.ReportMetric(cpuSeconds*1e6/float64(historyLength*3/5), "cpu-us/write")
	b.ReportMetric((float64(s.peakLiveHeapBytes)-float64(baselineHeapBytes))/(1<<20), "peak-heap-MiB")
	current, compacted := s.store.GetRevisions()
	require.NoError(b, s.store.WaitForReclamation(b.Context(), compacted))
	require.NoError(b, s.store.Flush(b.Context()))

	waitUntilIdle()
	listRevision, listedBytes := current-mvcc.Revision(historyLength/10), 0
	for _, phase := range []string{"cold-walk", "walk", "list"} {
		cpuSeconds, elapsedSeconds = s.measurePhase(phase, func() { listedBytes = s.listObjects(listRevision, objectCount, phase == "list") })
		b.ReportMetric(cpuSeconds*1e9/float64(listedBytes), phase+"-cpu-s/GB")
	}
	b.ReportMetric(float64(listedBytes)/1e6/elapsedSeconds, "list-MB/s")
	cpuSeconds, _ = s.measurePhase("events", func() {
		require.NoError(b, s.store.VisitEvents(mvcc.Sequence{Revision: listRevision + 1}, current, func(*mvcc.Event) bool { return true }))
	})
	b.ReportMetric(cpuSeconds*1e9/float64(current-listRevision), "cpu-ns/event")

	require.NoError(b, s.store.Close())
	_, elapsedSeconds = s.measurePhase("open", s.openStore)
	b.ReportMetric(elapsedSeconds*1e3, "open-ms")

	_, elapsedSeconds = s.measurePhase("delete", func() {
		applied, writer := s.store.GetAppliedState(), s.store.BeginWrite()
		_, err := writer.DeleteRange(mvcc.KeyRange{})
		require.NoError(b, errors.Join(err, writer.Commit(applied)))
	})
	b.ReportMetric(elapsedSeconds, "delete-all-s")
	b.ReportMetric(0, "ns/op")
	require.NoError(b, s.store.Close())
	require.NoError(b, log.Close())
}
