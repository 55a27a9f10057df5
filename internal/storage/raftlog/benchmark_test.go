package raftlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// benchmarkEntrySizeBytes is one millisecond of 15,000 writes/s of 600 bytes.
const benchmarkEntrySizeBytes = 9000

func BenchmarkAppendAndSync(b *testing.B) {
	l := openLog(b, Options{Directory: b.TempDir()})
	data := make([]byte, benchmarkEntrySizeBytes)
	var latencies []time.Duration
	for b.Loop() {
		start := time.Now()
		require.NoError(b, l.Append([]*raftpb.Entry{newEntry(l.GetLastIndex()+1, 1, data)}, State{Term: 1}))
		require.NoError(b, l.Sync())
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	for _, permille := range []int{500, 990, 999} {
		b.ReportMetric(float64(latencies[len(latencies)*permille/1000].Microseconds()), fmt.Sprintf("p%g-µs", float64(permille)/10))
	}
}

// BenchmarkLargeLog uses a log of 1 GB, which the page cache may hold.
func BenchmarkLargeLog(b *testing.B) {
	const entryCount = 1_000_000_000 / benchmarkEntrySizeBytes
	l := openLog(b, Options{Directory: b.TempDir()})
	data := make([]byte, benchmarkEntrySizeBytes)
	for index := uint64(1); index <= entryCount; index++ {
		require.NoError(b, l.Append([]*raftpb.Entry{newEntry(index, 1, data)}, State{Term: 1}))
	}
	lastIndex := l.GetLastIndex()
	b.Run("Reopen", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, l.Reopen(l.options.Directory))
		}
	})
	b.Run("SequentialRead", func(b *testing.B) {
		b.SetBytes(l.GetSizeBytes())
		for b.Loop() {
			for index := uint64(1); index <= lastIndex; {
				entries, err := l.ReadEntries(index, lastIndex+1, 1<<20)
				require.NoError(b, err)
				index += uint64(len(entries))
			}
		}
	})
	b.Run("RandomEntry", func(b *testing.B) {
		for b.Loop() {
			index := rand.Uint64N(lastIndex) + 1
			_, err := l.ReadEntries(index, index+1, 0)
			require.NoError(b, err)
		}
	})
	b.Run("RandomValue", func(b *testing.B) {
		for b.Loop() {
			if err := l.ReadAt(data[:1400], NewPosition(SegmentID(1+rand.IntN(10)), rand.Uint32N(60<<20))); err != nil {
				b.Fatal(err)
			}
		}
	})
}
