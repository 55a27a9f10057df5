package regression

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/verify"
	"levee.example/levee/internal/bench/verify/record"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/localcluster"
)

// The leader's heartbeats are late but regular, so no follower starts an election.
func TestLeaderWithSlowLinksHandsOver(t *testing.T) {
	s := startScenario(t, 3)
	members := s.getMembersLeaderFirst()
	stop := s.startLoops(len(members), func(ctx context.Context, index int) {
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		s.getClient(members[index]).WriteActions(ctx, record.NewPut(s.GetKey("load/%d", index), 100))
		<-ctx.Done()
	})
	// One step to the full delay would be a gap of an election timeout.
	for delay := 125 * time.Millisecond; delay <= time.Second; delay += 125 * time.Millisecond {
		s.Network.SetConditionBetween(testbed.GetIndexes(members[0]), testbed.GetIndexes(members[1:]...), peerproxy.Condition{Delay: delay})
		time.Sleep(300 * time.Millisecond)
	}
	s.waitUntil("another member leads", func() bool { return s.getMembersLeaderFirst()[0] != members[0] })
	revision := s.putKey(members[1], "key")
	require.NotSame(t, members[0], s.getMembersLeaderFirst()[0])
	stop()
	s.Network.Heal()
	s.requireKeyEverywhere(revision)
}

// hasLaterLeader reports whether observer knows a leader in a term after term.
func (s *scenario) hasLaterLeader(observer *localcluster.Member, term uint64) bool {
	status, err := observer.GetStatus(s.newContext())
	return err == nil && status.Leader != 0 && status.RaftTerm > term
}

func (s *scenario) getTerm(member *localcluster.Member) uint64 {
	status, err := member.GetStatus(s.newContext())
	require.NoError(s.t, err)
	return status.RaftTerm
}

// Each pause is too short for the followers to find the leader silent.
func TestLeaderThatRarelyRunsIsReplaced(t *testing.T) {
	s := startScenario(t, 3)
	members := s.getMembersLeaderFirst()
	term := s.getTerm(members[0])
	s.waitUntil("another member leads", func() bool {
		require.NoError(t, members[0].Pause())
		time.Sleep(180 * time.Millisecond)
		require.NoError(t, members[0].Resume())
		return s.hasLaterLeader(members[1], term)
	})
	s.requireKeyEverywhere(s.putKey(members[1], "key"))
}

// Each former leader returns before its own election timeout, and so still believes that it leads.
func TestPromisesHoldAfterEarlyElections(t *testing.T) {
	s := startScenario(t, 3)
	workload := verify.StartWorkload(t.Context(), s.Session, 1)
	for range 6 {
		members := s.getMembersLeaderFirst()
		require.NoError(t, members[0].Pause())
		s.putKey(members[1], "key")
		require.NoError(t, members[0].Resume())
		s.putKey(members[0], "key")
		require.NoError(t, workload.WaitForWrite(t.Context()))
	}
	workload.Stop()
	s.RequirePromises()
}
