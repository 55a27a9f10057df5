package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// observeCalls makes each of callerNames dial restored as the voter a of the cluster a to e, whose ID is 1. It returns the last caller.
func observeCalls(t *testing.T, restored *Core, callerNames string, hasLeader bool) (caller Credentials) {
	former := newHandshakeCores(t, "abcde", "", 1)
	for _, name := range callerNames {
		caller = former[name].GetCredentials()
		caller.TargetID, caller.HasTargetURL, caller.HasLeader = former['a'].id, true, hasLeader
		restored.observePredecessor(caller)
	}
	return caller
}

// tickPastStop reports whether a member that has applied a ChangeStop exits, once any block has expired.
func tickPastStop(restored *Core) (hasExited bool) {
	restored.now += rivalCallElectionTimeouts * restored.ElectionTicks
	for range secondClusterStopTicks + 1 {
		restored.tickSecondClusterStop()
	}
	restored.updateSuspension()
	return restored.GetError() != nil
}

func TestStoppedRestoreYieldsUntilEveryFormerMemberHasCalledWithALeader(t *testing.T) {
	restored := newRestoredCore(t)
	// The restored member suspends e after an earlier block has expired.
	observeCalls(t, restored, "e", true)
	restored.now += rivalCallElectionTimeouts * restored.ElectionTicks
	require.Equal(t, PrecedenceRestored, restored.GetPrecedence(observeCalls(t, restored, "e", false)))
	observeCalls(t, restored, "bcd", true)
	restored.known.RivalClusterID = 1
	require.False(t, tickPastStop(restored))
	require.Contains(t, restored.GetSuspensionReason(), newHandshakeCores(t, "abcde", "", 1)['e'].id.String())

	require.Equal(t, PrecedencePredecessor, restored.GetPrecedence(observeCalls(t, restored, "e", false)))
	require.False(t, tickPastStop(restored), "the caller may not have received the answer")
	require.Equal(t, PrecedencePredecessor, restored.GetPrecedence(observeCalls(t, restored, "e", true)))
	require.NotEmpty(t, restored.GetSuspensionReason())
	require.True(t, tickPastStop(restored))
}

func TestStoppedRestoreExitsWithoutTheCallOfAFormerMember(t *testing.T) {
	for name, configure := range map[string]func(*Core){
		"that member is restored too": func(c *Core) {
			c.known.Members = newHandshakeCores(t, "ae", "", 2)['a'].known.Members
			observeCalls(t, c, "d", true)
		},
		"write after the stop":    func(c *Core) { c.restore.isUnmodified = false },
		"stop for another branch": func(c *Core) { c.known.RivalClusterID = c.known.ClusterID },
	} {
		restored := newRestoredCore(t)
		observeCalls(t, restored, "bcd", true)
		restored.known.RivalClusterID = 1
		configure(restored)
		require.True(t, tickPastStop(restored), name)
	}
}

func TestCallerWithoutAMemberListEndsOnlyItsOwnPendingCall(t *testing.T) {
	restored, former := newRestoredCore(t), newHandshakeCores(t, "abcde", "", 1)
	caller := observeCalls(t, restored, "bcd", true)
	restored.known.RivalClusterID = 1
	caller.History = Credentials{}.History
	restored.observePredecessor(caller)
	require.False(t, tickPastStop(restored))
	caller.NodeID = former['e'].id
	restored.observePredecessor(caller)
	require.True(t, tickPastStop(restored))
}

func TestEmptyMemberTreatsAMemberOfAStoppedClusterAsSilent(t *testing.T) {
	cores := newHandshakeCores(t, "ab", "", 2)
	stopped := cores['b'].known
	stopped.Index, stopped.RivalClusterID = 100, 1
	bootstrap := Bootstrap{Initial: cores['a'].known, PeerURLs: []string{"http://a.invalid:1"}, IsNew: true}
	identity, reason, err := bootstrap.ChooseIdentity(map[NodeID]Description{cores['b'].id: {Known: stopped, IsLeader: true}}, true)
	require.NoError(t, err)
	require.Nil(t, identity)
	require.Contains(t, reason, "every member of --initial-cluster must start")
}
