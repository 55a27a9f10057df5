package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newRestoredHandshakeCores returns the founded cluster of member a alone, and a voter of its predecessor.
func newRestoredHandshakeCores(t *testing.T) (restored, former *Core) {
	restored = newHandshakeCores(t, "a", "", 2)['a']
	restored.Name, restored.leader, restored.known.RestoreID, restored.known.FoundingTime = "a", restored.id, 3, 2
	return restored, newHandshakeCores(t, "abc", "", 1)['b']
}

func TestRestoredMemberRecognizesItsPredecessorBeforeItPublishesItsName(t *testing.T) {
	restored, former := newRestoredHandshakeCores(t)
	restored.known.ClusterID, restored.known.Members[0].Name, former.leader = restored.known.RestoreID, "default", former.id
	restored.observePredecessor(former.GetCredentials())
	require.True(t, restored.isBlockedByPredecessor())
}

func TestRestoredClusterStopsNoPredecessorThatHasRunBesideIt(t *testing.T) {
	restored, former := newRestoredHandshakeCores(t)
	starting := former.GetCredentials()
	require.True(t, restored.HasReplacedCluster(starting))
	former.now = rivalCallElectionTimeouts
	require.False(t, restored.HasReplacedCluster(former.GetCredentials()))
	former.leader = former.id
	restored.observePredecessor(former.GetCredentials())
	restored.now += 100 * rivalCallElectionTimeouts
	require.False(t, restored.HasReplacedCluster(starting))
}
