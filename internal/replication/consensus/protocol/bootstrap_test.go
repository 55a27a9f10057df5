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
