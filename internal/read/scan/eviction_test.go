package scan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
)

func formatKey(index int) []byte { return fmt.Appendf(nil, "key/%05d", index) }

func makeRange(start, end int) mvcc.KeyRange {
	return mvcc.KeyRange{Start: formatKey(start), End: formatKey(end)}
}

func TestDistancesEqualDefinition(t *testing.T) {
	getOffset := func(key []byte) (offset int64) {
		_, err := fmt.Sscanf(string(key), "key/%d", &offset)
		require.NoError(t, err)
		return offset
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var ranges []mvcc.KeyRange
		for start := random.IntN(10); start < 100; start += 3 + random.IntN(10) {
			ranges = append(ranges, makeRange(start, start+1+random.IntN(3)))
		}
		lists := make([]*listPosition, random.IntN(8))
		for index := range lists {
			start := random.IntN(100)
			if lists[index] = (&listPosition{remaining: makeRange(start, start+1+random.IntN(50))}); random.IntN(5) == 0 {
				lists[index].remaining.End = nil
			}
		}
		expected := make([]int64, len(ranges))
		for index, keyRange := range ranges {
			expected[index] = math.MaxInt64
			for _, list := range lists {
				if mvcc.IsBeforeEnd(list.remaining.Start, keyRange.End) && mvcc.IsBeforeEnd(keyRange.Start, list.remaining.End) {
					expected[index] = min(expected[index], max(getOffset(keyRange.Start)-getOffset(list.remaining.Start), 0))
				}
			}
		}
		require.Equal(t, expected, computeDistances(ranges, lists, getOffset), "seed=%d", seed)
	}
}

func TestSizeMapStaysWithinLimit(t *testing.T) {
	sizes := sizeMap{limitBytes: 4 << 10}
	for index := range 1000 {
		sizes.recordRange(makeRange(index, index+1), 100)
		require.LessOrEqual(t, getSamplesSizeBytes(sizes.samples), sizes.limitBytes)
	}
	getOffset := sizes.newOffsetFunction()
	require.EqualValues(t, 100_000, getOffset(formatKey(1000)))
	for _, index := range []int{100, 500, 900} {
		require.InDelta(t, 100*index, getOffset(formatKey(index)), 10_000, "index=%d", index)
	}
}
