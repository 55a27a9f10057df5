package consensus

import (
	"testing"
	"time"

	"levee.example/levee/internal/tools/expectedfailure"
)

// The founders resume without --replaces-cluster-id, so they have no record that the restore was abandoned.
func TestImageOfTheOnlyVoterOfAnAbandonedRestoreSuspendsNoMajority(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "the abandoned restore has suspended a voter", func(t *testing.T) {
		c := revertToAbandonedRestore(t, false, func(*testCluster) []*testMember { return nil })
		founders := c.members[1:]
		c.launchMembers(founders[1])
		requireNever(t, func() bool { return founders[0].CheckServable() != nil || founders[1].CheckServable() != nil },
			10*time.Second, 10*time.Millisecond, "the abandoned restore has suspended a voter")
	})
}
