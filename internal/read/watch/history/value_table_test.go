package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

// rewriteKeys makes writeCount writes to the keys of drawKey, requires that each previous value found is right, and returns the fraction found.
func rewriteKeys(t *testing.T, table *valueTable, writeCount, maxValueBytes int, drawKey func(writeIndex int) int, afterWrite func()) (hitFraction float64) {
	formatValue := func(sequence mvcc.Sequence) []byte {
		return bytes.Repeat([]byte{byte(sequence.Revision), byte(sequence.SubRevision)}, int(hashSequence(sequence))%(maxValueBytes/2))
	}
	sequences, hitCount := map[int]mvcc.Sequence{}, 0
	for index := range writeCount {
		key := drawKey(index)
		if previous, isRewritten := sequences[key]; isRewritten {
			if value, exists := table.takeValue(previous, nil); exists {
				if !bytes.Equal(formatValue(previous), value) {
					t.Fatalf("sequence %s has the value %x", previous, value)
				}
				hitCount++
			}
		}
		sequences[key] = mvcc.Sequence{Revision: mvcc.Revision(index / 20), SubRevision: uint32(index % 20)}
		table.addValue(sequences[key], formatValue(sequences[key]))
		afterWrite()
	}
	return float64(hitCount) / float64(writeCount-len(sequences))
}

func TestValueTableFollowsItsKeysAndItsLimit(t *testing.T) {
	t.Parallel()
	const keyCount, meanValueBytes = 20_000, 300
	const workingSetBytes = keyCount * (meanValueBytes + slabRecordHeaderBytes + mapSlotBytes)
	for _, isCyclic := range []bool{false, true} {
		for limitBytes, minHitFraction := range map[int64]float64{100 * workingSetBytes: 0.999, workingSetBytes * 6 / 5: 0.97, workingSetBytes / 2: 0.1} {
			pool, random := budget.NewPool("values", 1<<40), rand.New(rand.NewPCG(1, 1))
			table := newValueTable(pool)
			table.setLimit(limitBytes)
			hitFraction := rewriteKeys(t, table, 5*keyCount, 2*meanValueBytes, func(index int) int {
				if isCyclic {
					return index % keyCount
				}
				return random.IntN(keyCount)
			}, func() {})
			name := fmt.Sprintf("isCyclic=%t limitBytes=%d", isCyclic, limitBytes)
			require.GreaterOrEqual(t, hitFraction, minHitFraction, name)
			require.LessOrEqual(t, pool.GetUsedBytes(), min(limitBytes, workingSetBytes*3/2), name)
			require.Equal(t, limitBytes < workingSetBytes, table.hasOverflowed.Load(), name)
			table.setLimit(0)
			require.Zero(t, pool.GetUsedBytes(), name)
			require.False(t, table.hasOverflowed.Load(), name)
		}
	}
}

func TestValueTableStaysWithinAChangingLimit(t *testing.T) {
	t.Parallel()
	for _, maxValueBytes := range []int{2, 100, 2 * maxRetainedValueBytes} {
		pool, random, limitBytes := budget.NewPool("values", 1<<20), rand.New(rand.NewPCG(1, 1)), int64(0)
		table := newValueTable(pool)
		require.Positive(t, rewriteKeys(t, table, 50_000, maxValueBytes, func(int) int { return random.IntN(10_000) }, func() {
			if random.IntN(500) == 0 {
				limitBytes = random.Int64N(2 << 20 >> random.IntN(6))
				table.setLimit(limitBytes)
			}
			if usedBytes, _ := table.getUsage(); usedBytes != pool.GetUsedBytes() || usedBytes > limitBytes {
				t.Fatalf("the table has %d bytes and its pool %d, with a limit of %d", usedBytes, pool.GetUsedBytes(), limitBytes)
			}
		}))
	}
}

func TestValueTableSizeCoversItsHeap(t *testing.T) {
	table := newValueTable(budget.NewPool("values", 1<<30))
	table.setLimit(4 << 20)
	random := rand.New(rand.NewPCG(1, 1))
	rewriteKeys(t, table, 300_000, 20, func(int) int { return random.IntN(100_000) }, func() {})
	usedBytes, _ := table.getUsage()
	heapBytes := measureLiveHeapBytes()
	table.setLimit(0)
	require.LessOrEqual(t, heapBytes-measureLiveHeapBytes(), usedBytes)
}
