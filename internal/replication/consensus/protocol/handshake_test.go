package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

func TestForgottenRemovalIsNoHistoryConflict(t *testing.T) {
	_, err := simulate(*firstSeed, 1, ruleNone, func(s *simulation) {
		m := s.machines[0]
		s.startWithLeader(m)
		core := m.getCore()
		known, stale := core.known, core.GetCredentials().History
		stale.MemberIDs = append(stale.MemberIDs, 1<<40)
		for id := range NodeID(4096) {
			require.Contains(t, core.findHistoryConflict(stale), "has never had")
			core.known.RemovedIDs = append(core.known.RemovedIDs, 1<<41+id)
		}
		require.Empty(t, core.findHistoryConflict(stale))
		core.known = known
	})
	require.NoError(t, err)
}

// newHandshakeCores returns the founders of a cluster by name, which is one letter of names. A lower clusterID is an older cluster.
func newHandshakeCores(t *testing.T, names, token string, clusterID uint64) map[rune]*Core {
	peerURLsByName := map[string][]string{}
	for _, name := range names {
		peerURLsByName[string(name)] = []string{"http://" + string(name) + ".invalid:1"}
	}
	state, err := membership.NewInitialState(peerURLsByName, token)
	require.NoError(t, err)
	state.ClusterID, state.BranchTime, state.Format = clusterID, int64(clusterID), version.Format3
	cores := map[rune]*Core{}
	for _, member := range state.Members {
		config := &Config{ClusterToken: token, ElectionTicks: 1}
		cores[rune(member.Name[0])] = &Core{Config: config, id: member.ID, known: state, secondCluster: newSecondClusterState(config)}
	}
	return cores
}

func TestOnlyARunningMajorityWithTheSameTokenConfirmsASecondCluster(t *testing.T) {
	for name, test := range map[string]struct {
		callers, token         string
		intervalTicks          int64
		hasLeader, isConfirmed bool
	}{
		"one voter with a leader":        {callers: "d", hasLeader: true, isConfirmed: true},
		"majority":                       {callers: "cde", isConfirmed: true},
		"minority":                       {callers: "dede"},
		"majority at different times":    {callers: "cde", intervalTicks: handshakeLifetimeElectionTimeouts},
		"own voter completes a majority": {callers: "bde"},
		"another token without a hash":   {callers: "cde", token: "other", hasLeader: true},
	} {
		older, called := newHandshakeCores(t, "abcde", test.token, 1), newHandshakeCores(t, "abf", "", 2)['a']
		isConfirmed := slices.ContainsFunc([]rune(test.callers), func(caller rune) bool {
			if test.hasLeader {
				older[caller].leader = older['e'].id
			}
			called.now += test.intervalTicks
			return called.confirmSecondCluster(older[caller].GetCredentials())
		})
		require.Equal(t, test.isConfirmed, isConfirmed, name)
	}
}
