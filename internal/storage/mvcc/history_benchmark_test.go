//go:build linux || darwin

package mvcc_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

const (
	// listedKeyCount keys stay live in every case of BenchmarkListBesideHistory.
	listedKeyCount = 500
	historyLease   = 1
	// Lists run for listWarmupTime before they are measured, so that the repairs that they request can end.
	listWarmupTime, listMeasurementTime = 3 * time.Second, time.Second
)

// BenchmarkListBesideHistory lists 500 keys at the current revision: alone, beside their history, and after its compaction.
// It reports the process's CPU time for each list, and the worst share of the rate without history. Run it with -benchtime 1x.
func BenchmarkListBesideHistory(b *testing.B) {
	b.Run("6000-versions", func(b *testing.B) {
		runListsBesideHistory(b, mvcc.NoLease, func(s *storeBenchmark, values []encodedValue) {
			for range 6000 - 1 {
				number := 0
				s.writeBatch(listedKeyCount, func() ([]byte, encodedValue) {
					number++
					return formatObjectKey(number - 1), values[number]
				})
			}
		})
	})
	for _, lease := range []mvcc.LeaseID{mvcc.NoLease, historyLease} {
		b.Run(fmt.Sprint("500000-deleted/lease=", lease), func(b *testing.B) {
			runListsBesideHistory(b, lease, func(s *storeBenchmark, _ []encodedValue) {
				s.changeKeys(listedKeyCount, 500_000, func(writer *mvcc.Writer, key []byte) error {
					_, _, err := writer.Put(key, mvcc.ValueReference{}, lease)
					return err
				})
				s.changeKeys(listedKeyCount, 500_000, func(writer *mvcc.Writer, key []byte) error {
					_, err := writer.DeleteRange(mvcc.NewKeyRange(key, nil))
					return err
				})
			})
		})
	}
}

// changeKeys gives each of keyCount scattered keys a revision of its own.
func (s *storeBenchmark) changeKeys(firstNumber, keyCount int, change func(*mvcc.Writer, []byte) error) {
	const keysPerCommit = 250
	for start := firstNumber; start < firstNumber+keyCount; start += keysPerCommit {
		s.commitChange(func(writer *mvcc.Writer) (err error) {
			for number := start; number < start+keysPerCommit && err == nil; number++ {
				err = change(writer, formatObjectKey(number))
				writer.EndRevision()
			}
			return err
		})
	}
}

// runListsBesideHistory lists the keys of lease, or else all keys in both directions.
func runListsBesideHistory(b *testing.B, lease mvcc.LeaseID, writeHistory func(*storeBenchmark, []encodedValue)) {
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
	s.changeKeys(0, listedKeyCount, func(writer *mvcc.Writer, key []byte) error {
		_, _, err := writer.Put(key, mvcc.ValueReference{}, lease)
		return err
	})
	directions := []string{"ascending", "descending"}
	if lease != mvcc.NoLease {
		directions = []string{"lease"}
	}
	controlTimes, worstShare := map[string]time.Duration{}, 1.0
	measureLists := func(phase string) {
		require.NoError(b, s.store.Flush(b.Context()))
		// Descending lists come first, so that they cannot profit from a repair that only ascending ones request.
		for index := len(directions) - 1; index >= 0; index-- {
			direction := directions[index]
			s.repeatList(direction, listWarmupTime)
			listTime := s.repeatList(direction, listMeasurementTime)
			if phase == "alone" {
				controlTimes[direction] = listTime
			}
			worstShare = min(worstShare, float64(controlTimes[direction])/float64(listTime))
			b.ReportMetric(float64(listTime.Microseconds()), fmt.Sprintf("cpu-us/%s-%s", phase, direction))
		}
	}
	measureLists("alone")
	writeHistory(s, generateValues(s.random, 50))
	measureLists("history")
	current, _ := s.store.GetRevisions()
	s.commitChange(func(writer *mvcc.Writer) error { return writer.Compact(current) })
	require.NoError(b, s.store.WaitForReclamation(b.Context(), current))
	measureLists("compacted")
	b.ReportMetric(worstShare, "worst-share")
	b.ReportMetric(0, "ns/op")
}

// repeatList returns the CPU time for each list.
func (s *storeBenchmark) repeatList(direction string, duration time.Duration) time.Duration {
	const stepKeyCount = 16 << 10
	current, _ := s.store.GetRevisions()
	at, listCount, startCPUTime := mvcc.AtRevision(current), 0, getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	for startTime := time.Now(); time.Since(startTime) < duration; listCount++ {
		var err error
		keyCount := 0
		countKey := func() bool {
			keyCount++
			return true
		}
		countVersion := func(*mvcc.Version) bool { return countKey() }
		switch direction {
		case "ascending":
			err = s.store.VisitVersions(mvcc.KeyRange{}, at, countVersion)
		case "descending":
			for remaining := (mvcc.KeyRange{End: []byte{0xff}}); remaining.End != nil && err == nil; {
				_, remaining.End, err = s.store.VisitVersionsDescendingInStep(remaining, at, stepKeyCount, countVersion)
			}
		default:
			err = s.store.VisitLeaseKeys(historyLease, nil, func([]byte) bool { return countKey() })
		}
		if err != nil || keyCount != listedKeyCount {
			s.b.Fatalf("the %s list has %d keys and error %v, expected %d keys", direction, keyCount, err, listedKeyCount)
		}
	}
	return (getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID) - startCPUTime) / time.Duration(listCount)
}
