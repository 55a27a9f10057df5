package sharing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
