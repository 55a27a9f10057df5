package sharing

import (
	"slices"
	"time"
)

const (
	// cohortDuration limits the difference in age between a reader and its followers.
	// Without it, a steady arrival of readers would delay the oldest until its revision is compacted.
	cohortDuration = 30 * time.Second
	maxCohortCount = 32
)

// Cohorts groups lists by age. It uses their revisions, because the pages of a list have no other common state.
type Cohorts struct {
	// firstRevisions is ascending. Its last element belongs to the current cohort, which started at startTime.
	firstRevisions []int64
	startTime      time.Time
	// newestRevision is the highest revision of any list so far.
	newestRevision int64
}

// AssignCohort returns the first revision of the cohort of a list, or zero for a very old list.
func (g *Cohorts) AssignCohort(listRevision int64, now time.Time) int64 {
	if listRevision > g.newestRevision {
		if now.Sub(g.startTime) >= cohortDuration {
			g.firstRevisions, g.startTime = append(g.firstRevisions, g.newestRevision+1), now
			g.firstRevisions = g.firstRevisions[max(len(g.firstRevisions)-maxCohortCount, 0):]
		}
		g.newestRevision = listRevision
	}
	if nextIndex, _ := slices.BinarySearch(g.firstRevisions, listRevision+1); nextIndex > 0 {
		return g.firstRevisions[nextIndex-1]
	}
	return 0
}
