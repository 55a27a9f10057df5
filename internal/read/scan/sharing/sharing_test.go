package sharing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCohortsDivideListsByAge(t *testing.T) {
	var assigned Cohorts
	now := time.Now()
	first := assigned.AssignCohort(100, now)
	require.Equal(t, first, assigned.AssignCohort(90, now))
	require.Equal(t, first, assigned.AssignCohort(200, now.Add(cohortDuration-1)))

	now = now.Add(cohortDuration)
	require.Equal(t, first, assigned.AssignCohort(150, now), "a page of an old list starts no cohort")
	second := assigned.AssignCohort(300, now)
	require.Greater(t, second, first)
	require.Equal(t, second, assigned.AssignCohort(201, now))
	require.Equal(t, first, assigned.AssignCohort(200, now))

	for revision := range int64(maxCohortCount) {
		now = now.Add(cohortDuration)
		assigned.AssignCohort(1000+revision, now)
	}
	require.Len(t, assigned.firstRevisions, maxCohortCount)
	require.Zero(t, assigned.AssignCohort(300, now))
}
