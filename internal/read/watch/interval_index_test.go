package watch

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/storage/mvcc"
)

func TestIntervalIndexEqualsLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func() []byte {
		key := make([]byte, 1+random.IntN(3))
		for i := range key {
			key[i] = []byte{0, 1, 'a', 'b', 0xff}[random.IntN(5)]
		}
		return key
	}
	var index watcherIndex
	var m matcher
	var watchers []*watcher
	removeWatcher := func() {
		i := random.IntN(len(watchers))
		index.remove(watchers[i])
		watchers = slices.Delete(watchers, i, i+1)
	}
	keyRanges := map[*watcher]mvcc.KeyRange{}
	for id := range int64(4000) {
		if keyRange := mvcc.NewKeyRange(drawKey(), [][]byte{nil, {0}, drawKey(), drawKey()}[random.IntN(4)]); !keyRange.IsEmpty() {
			w := &watcher{id: id, filter: history.Filter{OmitsPuts: random.IntN(3) == 0, OmitsDeletes: random.IntN(3) == 0, IncludesPrevious: random.IntN(8) == 0}}
			index.add(w, keyRange)
			watchers, keyRanges[w] = append(watchers, w), keyRange
		}
		if len(watchers) > 0 && random.IntN(3) > 0 {
			removeWatcher()
		}

		events, expectedSpans, expectedIndexes := make([]mvcc.Event, random.IntN(8)), map[int64]eventSpan{}, []int(nil)
		var expectedPreviousIndexes []int
		for i := range events {
			events[i].Version.Key, events[i].IsDelete = drawKey(), random.IntN(2) == 0
			for _, w := range watchers {
				if isOmitted := w.filter.OmitsPuts && !events[i].IsDelete || w.filter.OmitsDeletes && events[i].IsDelete; !isOmitted && keyRanges[w].Contains(events[i].Version.Key) {
					span, isMatched := expectedSpans[w.id]
					if !isMatched {
						span.firstIndex = uint16(i)
					}
					expectedSpans[w.id] = eventSpan{eventCount: span.eventCount + 1, firstIndex: span.firstIndex, lastIndex: uint16(i)}
					expectedIndexes = append(expectedIndexes, i)
					if w.filter.IncludesPrevious {
						expectedPreviousIndexes = append(expectedPreviousIndexes, i)
					}
				}
			}
		}
		actualSpans, visitCount := map[int64]eventSpan{}, 0
		m.matchGroups(&index, events, func(group *watcherGroup, span eventSpan) {
			for _, w := range group.watchers {
				actualSpans[w.id] = span
				visitCount++
			}
		})
		require.True(t, maps.Equal(expectedSpans, actualSpans), "expected %v, got %v", expectedSpans, actualSpans)
		require.Len(t, expectedSpans, visitCount)
		require.Equal(t, slices.Compact(expectedIndexes), append([]int(nil), m.matched.getIndexes()...))
		require.Equal(t, slices.Compact(expectedPreviousIndexes), append([]int(nil), m.previousMatched.getIndexes()...))

		watcherCount := 0
		index.visitAll(func(group *watcherGroup) { watcherCount += len(group.watchers) })
		require.Len(t, watchers, watcherCount)
	}
	for len(watchers) > 0 {
		removeWatcher()
	}
	require.True(t, index.isEmpty())
}
