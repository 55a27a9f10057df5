package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredMemberRecognizesItsPredecessorBeforeItPublishesItsName(t *testing.T) {
	restored, former := newHandshakeCores(t, "a", "", 2)['a'], newHandshakeCores(t, "abc", "", 1)['b']
	restored.Name, restored.known.Members[0].Name = "a", "default"
	restored.known.RestoreID, former.leader = restored.known.ClusterID, former.id
	restored.observePredecessor(former.GetCredentials())
	require.True(t, restored.isBlockedByPredecessor())
}
