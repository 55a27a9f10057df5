package protocol

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
)

// newRestoredCore returns the Verified sole voter a of a restored cluster without writes. Its FoundingTime is 2.
func newRestoredCore(t *testing.T) *Core {
	c := newHandshakeCores(t, "a", "", 2)['a']
	c.Name, c.Logger, c.Random = "a", slog.New(slog.DiscardHandler), rand.New(rand.NewPCG(1, 1))
	c.known.RestoreID, c.known.FoundingTime, c.recovery.isVerified, c.restore.isUnmodified = 9, 2, true, true
	return c
}

func TestPrecedenceBetweenARestoredClusterAndItsPredecessor(t *testing.T) {
	resetFounding := func(c *Core, _ *Credentials) { c.known.ClusterID = c.known.RestoreID }
	clearTimes := func(c *Core, caller *Credentials) { c.known.FoundingTime, caller.History.BranchTime = 0, 0 }
	rebootBesideStoppedVoter := func(c *Core, _ *Credentials) {
		c.known.Members, c.recovery.isVerified, c.restore.isUnmodified = newHandshakeCores(t, "ax", "", 2)['a'].known.Members, false, false
	}
	for name, test := range map[string]struct {
		callers              string
		hasLeader            bool
		configure            func(restored *Core, caller *Credentials)
		expected             Precedence
		isBlocked, isStopped bool
	}{
		"starting majority":        {callers: "bcbc", expected: PrecedenceRestored},
		"one caller with a leader": {callers: "bbb", hasLeader: true, expected: PrecedencePredecessor, isBlocked: true},
		"serving majority":         {callers: "bc", hasLeader: true, expected: PrecedencePredecessor, isBlocked: true, isStopped: true},
		"serving majority after a write": {callers: "bc", hasLeader: true, expected: PrecedenceRestored,
			configure: func(c *Core, _ *Credentials) { c.restore.isUnmodified = false }},
		"unverified directory without writes": {callers: "bc", hasLeader: true, isBlocked: true,
			configure: func(c *Core, _ *Credentials) { c.recovery.isVerified = false }},
		"directory of an abandoned restore": {callers: "b",
			configure: func(c *Core, _ *Credentials) { c.recovery.isVerified, c.HasRecordOfOtherCluster = false, true }},
		"later cluster": {callers: "bc", hasLeader: true,
			configure: func(_ *Core, caller *Credentials) { caller.History.BranchTime = 3 }},
		"source of the backup with a later clock": {callers: "b", expected: PrecedenceRestored,
			configure: func(c *Core, caller *Credentials) {
				c.known.SourceClusterID, caller.History.BranchTime = caller.ClusterID, 3
			}},
		"restore of this cluster with an earlier clock": {callers: "bc", hasLeader: true,
			configure: func(c *Core, caller *Credentials) { caller.History.SourceClusterID = c.known.ClusterID }},
		"recorded cluster with a later clock": {callers: "b", expected: PrecedenceRestored,
			configure: func(c *Core, caller *Credentials) {
				c.restore.previousClusterID, caller.History.BranchTime = caller.ClusterID, 3
			}},
		"recorded cluster that is a restore of this one": {callers: "bc", hasLeader: true,
			configure: func(c *Core, caller *Credentials) {
				c.restore.previousClusterID, caller.History.SourceClusterID = caller.ClusterID, c.known.ClusterID
			}},
		"unknown order and a leader":  {callers: "bcbc", hasLeader: true, isBlocked: true, configure: clearTimes},
		"unknown order and no leader": {callers: "bcbc", configure: clearTimes},
		"later cluster beside a restore of release 0.2.0": {callers: "bc", hasLeader: true,
			configure: func(c *Core, _ *Credentials) { c.known.FoundingTime = 0 }},
		"source of release 0.2.0 dials another ID": {callers: "bc", hasLeader: true, expected: PrecedenceRestored, isBlocked: true,
			configure: func(c *Core, caller *Credentials) {
				c.known.SourceClusterID, caller.History.Voters, caller.TargetID = caller.ClusterID, nil, c.id+1
			}},
		"unrelated cluster of release 0.2.0 dials another ID": {callers: "bc", hasLeader: true,
			configure: func(c *Core, caller *Credentials) { caller.History.Voters, caller.TargetID = nil, c.id+1 }},
		"rebooted member with a leader, and its voter's former process": {callers: "b", expected: PrecedenceRestored,
			configure: func(c *Core, _ *Credentials) {
				leader := newHandshakeCores(t, "abx", "", 2)['x']
				c.known.Members, c.recovery.isVerified, c.leader = leader.known.Members, false, leader.id
			}},
		"another name at the voter's URL": {callers: "b", expected: PrecedenceRestored,
			configure: func(c *Core, caller *Credentials) { c.Name, caller.HasTargetURL = "other", true }},
		"the voter's name with another URL and token": {callers: "bc", hasLeader: true,
			configure: func(c *Core, _ *Credentials) { c.known.Members[0].PeerURLs, c.ClusterToken = nil, "other" }},
		"another name and token at the voter's URL": {callers: "bc", hasLeader: true, expected: PrecedencePredecessor, isBlocked: true,
			configure: func(c *Core, caller *Credentials) {
				c.Name, c.ClusterToken, caller.HasTargetURL = "other", "other", true
			}},
		"image of one of several restored machines": {callers: "bc", hasLeader: true, configure: rebootBesideStoppedVoter},
		"rebooted member and a starting majority":   {callers: "bc", expected: PrecedenceRestored, configure: rebootBesideStoppedVoter},
		"release 0.1.0": {callers: "bc", hasLeader: true, expected: PrecedenceRestored, isBlocked: true,
			configure: func(_ *Core, caller *Credentials) { caller.History = History{} }},
		"another name and URL": {callers: "b",
			configure: func(c *Core, _ *Credentials) { c.Name = "other" }},
		"release 0.2.0": {callers: "bc", hasLeader: true, expected: PrecedenceRestored, isBlocked: true,
			configure: func(c *Core, caller *Credentials) { c.restore.isUnmodified, caller.History.Voters = false, nil }},
		"starting majority before the founding": {callers: "bcbc", isBlocked: true, configure: resetFounding},
		"minority before the founding":          {callers: "bb", configure: resetFounding},
	} {
		restored, former := newRestoredCore(t), newHandshakeCores(t, "abc", "", 1)
		for _, callerName := range test.callers {
			former[callerName].recovery.isVerified = true
			caller := former[callerName].GetCredentials()
			for i := range caller.History.Voters {
				caller.History.Voters[i].TokenHash = membership.HashToken("")
			}
			if caller.TargetID, caller.HasLeader = restored.id, test.hasLeader; test.configure != nil {
				test.configure(restored, &caller)
			}
			caller.HasTargetName = restored.Name == "a"
			restored.now += restored.ElectionTicks
			restored.observePredecessor(caller)
			require.Equal(t, test.expected, restored.GetPrecedence(caller), name)
		}
		require.Equal(t, test.isBlocked, restored.isBlockedByPredecessor(), name)
		require.Equal(t, test.isStopped, len(restored.changes) > 0, name)
		restored.now += rivalCallElectionTimeouts * restored.ElectionTicks
		require.False(t, restored.isBlockedByPredecessor(), name)
	}
}

func TestLeaderRefusesToStopARestoredClusterWithWrites(t *testing.T) {
	leader, stop := newRestoredCore(t), membership.Change{Kind: membership.ChangeStop, RivalClusterID: 1}
	require.NoError(t, leader.checkChange(stop))
	leader.restore.isUnmodified = false
	require.ErrorContains(t, leader.checkChange(stop), "has writes")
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
