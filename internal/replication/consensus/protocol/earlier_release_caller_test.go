package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
)

// requireOneClusterYieldsAfterTokenChange restores another cluster's backup at the URL of a former voter, whose ID is from another token.
// A release before 0.3.0 sends neither its History nor the URL of its target.
func requireOneClusterYieldsAfterTokenChange(t *testing.T, isEarlierRelease bool) {
	restored, former := newRestoredCore(t), newHandshakeCores(t, "abc", "former", 1)
	restored.restore.isUnmodified = false
	caller := former['b'].GetCredentials()
	caller.TargetID, caller.HasLeader, caller.HasTargetURL = former['a'].id, true, !isEarlierRelease
	if isEarlierRelease {
		caller.History = History{}
	}
	restored.observePredecessor(caller)
	isCallerSuspended := !isEarlierRelease && restored.GetPrecedence(caller) == PrecedenceRestored
	require.True(t, isCallerSuspended || restored.isBlockedByPredecessor(), "both clusters serve")
}

func TestRestoreWithAnotherTokenRecognizesItsPredecessor(t *testing.T) {
	requireOneClusterYieldsAfterTokenChange(t, false)
}

func TestRestoreWithAnotherTokenRecognizesAnEarlierRelease(t *testing.T) {
	expectedfailure.Run(t, "both clusters serve", func(t *testing.T) { requireOneClusterYieldsAfterTokenChange(t, true) })
}

// requireRestoreServesAtLearnerURL restores a backup with other names and URLs. The backup's cluster dials it as one of its learners.
func requireRestoreServesAtLearnerURL(t *testing.T, isEarlierRelease bool) {
	const learnerID = 7
	restored, caller := newRestoredCore(t), newHandshakeCores(t, "xyz", "", 1)['x'].GetCredentials()
	restored.restore.isUnmodified, restored.known.SourceClusterID = false, caller.ClusterID
	caller.TargetID, caller.HasLeader, caller.HasTargetURL = learnerID, true, !isEarlierRelease
	if isEarlierRelease {
		caller.History = History{}
	}
	restored.observePredecessor(caller)
	require.False(t, restored.isBlockedByPredecessor(), "a call for a learner has suspended the restored cluster")
}

func TestCallForALearnerSuspendsNoRestore(t *testing.T) { requireRestoreServesAtLearnerURL(t, false) }

func TestEarlierReleasesCallForALearnerSuspendsNoRestore(t *testing.T) {
	expectedfailure.Run(t, "a call for a learner has suspended the restored cluster", func(t *testing.T) { requireRestoreServesAtLearnerURL(t, true) })
}
