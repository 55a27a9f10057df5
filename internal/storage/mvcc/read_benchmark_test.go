//go:build linux || darwin

package mvcc_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

// BenchmarkSmallKeys measures uniform Gets among 6 million keys times -scale, their deletion in one
// revision, and a walk over their tombstones.
func BenchmarkSmallKeys(b *testing.B) {
	plan, err := budget.NewPlan(*benchmarkBudgetBytes, 1<<20)
	require.NoError(b, err)
	log, err := raftlog.Open(raftlog.Options{Directory: b.TempDir()})
	require.NoError(b, err)
	s := &storeBenchmark{b: b, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), options: mvcc.Options{
		Directory: b.TempDir(), Log: log, IndexBytes: plan.IndexBytes, ValueStoreBytes: plan.ValueStoreBytes,
	}}
	s.openStore()
	defer func() { require.NoError(b, errors.Join(s.store.Close(), log.Close())) }()
	s.commitChange(func(writer *mvcc.Writer) error { return writer.UpgradeFormat(version.MaxFormat) })
	values, keyCount := generateValues(s.random, 100), int(*benchmarkScale*6e6)/1000*1000
	for number := 0; number < keyCount; {
		s.writeBatch(1000, func() ([]byte, encodedValue) {
			number++
			return formatObjectKey(number - 1), values[number%len(values)]
		})
	}
	require.NoError(b, s.store.Flush(b.Context()))
	require.NoError(b, log.DeleteSegmentsBefore(s.store.GetFirstNeededSegment()))
	mvcc.CompleteMaintenance(b, s.store)
	loaded, _ := s.store.GetRevisions()

	reportPhase := func(name string, operationCount int, run func()) {
		cpuSeconds, _ := s.measurePhase(name, run)
		b.ReportMetric(cpuSeconds*1e9/float64(operationCount), fmt.Sprint("cpu-ns/", name))
	}
	const getCount = 300_000
	reportPhase("get", getCount, func() {
		for range getCount {
			found, _, err := s.store.GetVersion(formatObjectKey(s.random.IntN(keyCount)), mvcc.AtRevision(loaded))
			if err := errors.Join(err, s.store.ReadValues([]mvcc.Version{found}, func(int, []byte) {})); err != nil {
				b.Fatal(err)
			}
		}
	})
	reportPhase("delete", keyCount, func() {
		s.commitChange(func(writer *mvcc.Writer) error {
			_, err := writer.DeleteRange(mvcc.KeyRange{})
			return err
		})
	})
	require.NoError(b, s.store.Flush(b.Context()))
	reportPhase("tombstone", 5*keyCount, func() {
		for range 5 {
			require.NoError(b, s.store.VisitVersions(mvcc.KeyRange{}, mvcc.AtRevision(loaded+1), func(*mvcc.Version) bool { return false }))
		}
	})
	b.ReportMetric(0, "ns/op")
}
