package watch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
	var index intervalIndex
	var watchers []*watcher
	removeWatcher := func() {
		i := random.IntN(len(watchers))
		index.remove(watchers[i])
		watchers = slices.Delete(watchers, i, i+1)
	}
	keyRanges := map[*watcher]mvcc.KeyRange{}
	for id := range int64(4000) {
		if keyRange := mvcc.NewKeyRange(drawKey(), [][]byte{nil, {0}, drawKey(), drawKey()}[random.IntN(4)]); !keyRange.IsEmpty() {
			w := &watcher{id: id}
			index.add(w, keyRange)
			watchers, keyRanges[w] = append(watchers, w), keyRange
		}
		if len(watchers) > 0 && random.IntN(3) > 0 {
			removeWatcher()
		}

		key := drawKey()
		var expectedIDs, actualIDs []int64
		for _, w := range watchers {
			if keyRanges[w].Contains(key) {
				expectedIDs = append(expectedIDs, w.id)
			}
		}
		index.visitMatches(key, func(group *watcherGroup) {
			for _, w := range group.watchers {
				actualIDs = append(actualIDs, w.id)
			}
		})
		slices.Sort(actualIDs)
		require.Equal(t, expectedIDs, actualIDs, "key=%q", key)

		watcherCount := 0
		index.visitAll(func(group *watcherGroup) { watcherCount += len(group.watchers) })
		require.Len(t, watchers, watcherCount)
	}
	for len(watchers) > 0 {
		removeWatcher()
	}
	require.True(t, index.isEmpty())
}
