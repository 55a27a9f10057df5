package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyMemberIgnoresAnotherClusterAtAnInitialMembersURL(t *testing.T) {
	own, foreign := newHandshakeCores(t, "abc", "", 1), newHandshakeCores(t, "c", "staging", 2)['c'].known
	own['b'].known.Index, foreign.Index = 1, 100
	for _, names := range []string{"bc", "cb"} {
		bootstrap := Bootstrap{Initial: own['a'].known, PeerURLs: []string{"http://a.invalid:1"}, IsNew: true}
		identity, reason, err := bootstrap.ChooseIdentity(map[NodeID]Description{
			own[rune(names[0])].id: {Known: own['b'].known}, own[rune(names[1])].id: {Known: foreign, IsLeader: true},
		}, true)
		require.NoError(t, err)
		require.NotNil(t, identity, reason)
		require.Equal(t, own['a'].id, identity.NodeID)
	}
}

func TestEmptyMemberPrefersTheRestoredClusterToItsSuspendedPredecessor(t *testing.T) {
	restored, former := newHandshakeCores(t, "axy", "", 2)['x'], newHandshakeCores(t, "abc", "", 1)['b']
	self, _ := restored.known.GetMemberByPeerURL([]string{"http://a.invalid:1"})
	bootstrap := Bootstrap{Initial: restored.known, PeerURLs: self.PeerURLs}
	restored.known.Index, former.known.Index = 1, 2
	descriptions := map[NodeID]Description{former.id: {Known: former.known, IsLeader: true, IsSuspended: true}}
	chooseClusterID := func(isFinal bool) uint64 {
		identity, _, err := bootstrap.ChooseIdentity(descriptions, isFinal)
		require.NoError(t, err)
		if identity == nil {
			return 0
		}
		return identity.Known.ClusterID
	}
	require.Zero(t, chooseClusterID(false))
	require.Equal(t, former.known.ClusterID, chooseClusterID(true))
	descriptions[restored.id] = Description{Known: restored.known}
	require.Equal(t, restored.known.ClusterID, chooseClusterID(true))
}

func TestEmptyMemberTreatsAMemberOfAStoppedClusterAsSilent(t *testing.T) {
	cores := newHandshakeCores(t, "ab", "", 2)
	stopped := cores['b'].known
	stopped.Index, stopped.OlderClusterID = 100, 1
	bootstrap := Bootstrap{Initial: cores['a'].known, PeerURLs: []string{"http://a.invalid:1"}, IsNew: true}
	identity, reason, err := bootstrap.ChooseIdentity(map[NodeID]Description{cores['b'].id: {Known: stopped, IsLeader: true}}, true)
	require.NoError(t, err)
	require.Nil(t, identity)
	require.Contains(t, reason, "every member of --initial-cluster must start")
}
