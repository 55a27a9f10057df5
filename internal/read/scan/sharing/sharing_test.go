package sharing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueSweepsInCircularOrder(t *testing.T) {
	var queue Queue[string]
	pushReaders := func(names ...string) {
		for _, name := range names {
			queue.PushReader(name, []byte(name[:1]))
		}
	}
	pushReaders("e", "c", "g1", "g2")
	cancelled := queue.PushReader("cancelled", []byte("d"))
	require.Equal(t, "c", queue.PopReader())
	require.True(t, queue.RemoveEntry(cancelled))
	require.False(t, queue.RemoveEntry(cancelled))
	pushReaders("b", "f", "a", "g3")
	for _, expected := range []string{"e", "f", "g1", "g2", "g3", "a", "b"} {
		require.Equal(t, expected, queue.PopReader())
	}
	require.Zero(t, queue.GetLength())
}

func TestArrivalsAheadOfSweepStarveNoReader(t *testing.T) {
	const initialCount = 10
	var queue Queue[bool]
	for range initialCount {
		queue.PushReader(false, []byte("b"))
	}
	queue.PopReader()
	queue.PushReader(true, []byte("a"))
	for popCount := 0; !queue.PopReader(); popCount++ {
		require.Less(t, popCount, 2*initialCount)
		queue.PushReader(false, []byte("b"))
	}
}

func TestGenerationsDivideListsByAge(t *testing.T) {
	var assigned Generations
	now := time.Now()
	first := assigned.AssignGeneration(100, now)
	require.Equal(t, first, assigned.AssignGeneration(90, now))
	require.Equal(t, first, assigned.AssignGeneration(200, now.Add(generationDuration-1)))

	now = now.Add(generationDuration)
	require.Equal(t, first, assigned.AssignGeneration(150, now), "a page of an old list starts no generation")
	second := assigned.AssignGeneration(300, now)
	require.Greater(t, second, first)
	require.Equal(t, second, assigned.AssignGeneration(201, now))
	require.Equal(t, first, assigned.AssignGeneration(200, now))

	for revision := range int64(maxGenerationCount) {
		now = now.Add(generationDuration)
		assigned.AssignGeneration(1000+revision, now)
	}
	require.Len(t, assigned.firstRevisions, maxGenerationCount)
	require.Zero(t, assigned.AssignGeneration(300, now))
}
