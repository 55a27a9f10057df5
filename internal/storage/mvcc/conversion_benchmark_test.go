//go:build linux || darwin

package mvcc_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

// BenchmarkConversion upgrades a store of format 5 with 2 million objects and 2 million heartbeats, times -scale, while it applies
// heartbeats. It then fills the recent tables, and measures the replay of a start. Run it with -benchtime 1x.
func BenchmarkConversion(b *testing.B) {
	plan, err := budget.NewPlan(*benchmarkBudgetBytes, 1<<20)
	require.NoError(b, err)
	log, err := raftlog.Open(raftlog.Options{Directory: b.TempDir()})
	require.NoError(b, err)
	s := &storeBenchmark{b: b, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), options: mvcc.Options{
		Directory: b.TempDir(), Log: log, IndexBytes: plan.IndexBytes, ValueStoreBytes: plan.ValueStoreBytes,
	}}
	s.openStore()
	defer func() { require.NoError(b, errors.Join(s.store.Close(), log.Close())) }()
	keyCount := int(*benchmarkScale*2e6) / 1000 * 1000
	writeHeartbeats := func(count int) {
		s.writeBatch(count, func() ([]byte, encodedValue) { return formatHeartbeatKey(s.random.IntN(keyCount / 20)), encodedValue{} })
	}
	s.commitChange(func(writer *mvcc.Writer) error { return writer.UpgradeFormat(version.Format5) })
	s.changeKeys(0, keyCount, func(writer *mvcc.Writer, key []byte) error {
		_, _, err := writer.Put(key, mvcc.ValueReference{}, mvcc.NoLease)
		return err
	})
	for range keyCount / 1000 {
		writeHeartbeats(1000)
	}
	require.NoError(b, s.store.Flush(b.Context()))

	var longestWrite time.Duration
	cpuSeconds, elapsedSeconds := s.measurePhase("conversion", func() {
		s.commitChange(func(writer *mvcc.Writer) error { return writer.UpgradeFormat(version.Format6) })
		for ; !mvcc.IsConverted(s.store); time.Sleep(time.Millisecond) {
			startTime := time.Now()
			writeHeartbeats(15)
			longestWrite = max(longestWrite, time.Since(startTime))
		}
	})
	b.ReportMetric(cpuSeconds, "conversion-cpu-s")
	b.ReportMetric(elapsedSeconds, "conversion-s")
	b.ReportMetric(float64(longestWrite.Milliseconds()), "longest-write-ms")

	for range keyCount / 1000 {
		writeHeartbeats(1000)
	}
	replayedCount := mvcc.CountRecentRevisions(s.store)
	require.NoError(b, s.store.Close())
	_, elapsedSeconds = s.measurePhase("open", s.openStore)
	b.ReportMetric(elapsedSeconds*1e3, "open-ms")
	b.ReportMetric(float64(replayedCount), "replayed-events")
	b.ReportMetric(0, "ns/op")
}
