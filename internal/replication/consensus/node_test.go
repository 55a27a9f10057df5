package consensus

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBootstrapWriteAndRestart(t *testing.T) {
	for _, memberCount := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(memberCount)
			stop := c.startWriters(100, c.members...)
			c.waitForMoreWrites(c.members[0], 200)
			count := stop()
			c.requireConverged(count)
			clusterID, _, _ := c.members[0].GetHeader()
			require.NotZero(t, clusterID)

			c.killMembers(c.members...)
			c.startMembers(c.members...)
			c.requireConverged(count)

			c.rebootMachines(c.members...)
			c.startMembers(c.members...)
			c.proposeRequests(c.members[0], 1, 1<<20)
			c.requireConverged(count + 1)
			for _, m := range c.members {
				actualID, _, _ := m.GetHeader()
				require.Equal(t, clusterID, actualID)
				for _, member := range m.GetMembers() {
					require.Equal(t, []string{"http://" + member.Name + ".invalid:2379"}, member.ClientURLs)
				}
			}
		})
	}
}

func TestWritesSurviveLeaderFailuresExactlyOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(5)
	var count uint64
	for range 3 {
		leader, followers := c.getRoles()
		stop := c.startWriters(100, followers...)
		c.waitForMoreWrites(followers[0], 100)
		c.killMembers(leader)
		c.waitForMoreWrites(followers[0], 100)
		c.startMembers(leader)
		count += stop()
		c.requireConverged(count)
	}
}

func TestBareMajorityResumesAfterProcessRestart(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(5)
	c.proposeRequests(c.members[0], 5, 10)
	c.killMembers(c.members[:3]...)
	c.waitForReason(c.members[3], `"m0"`, `"m1"`, `"m2"`, "2 of 5 voters")

	// A proposal that was never sent is withdrawn when its context ends.
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := c.members[3].Propose(ctx, []byte("withdrawn"))
	require.ErrorIs(t, err, ErrNoLeader)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	c.startMembers(c.members[0])
	c.proposeRequests(c.members[3], 1, 10)
	c.requireConverged(6)
}

func TestLeadershipMovesOnRequestAndOnStop(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	// Only a hand-over can then change the leader, and it need not be fast.
	c.configure = func(o *Options) { o.ElectionTimeout = testTimeout }
	c.startFounders(3)
	_, followers := c.getRoles()
	stop := c.startWriters(100, followers[1])
	require.ErrorIs(t, followers[1].MoveLeader(c.newContext(), 42), ErrBadTransferee)
	target := followers[0]
	require.NoError(t, followers[1].MoveLeader(c.newContext(), target.GetStatus().ID))
	status := target.GetStatus()
	require.True(t, status.IsLeader)
	require.NoError(t, target.ConfirmLeadership(c.newContext(), status.Term))
	require.ErrorIs(t, followers[1].ConfirmLeadership(c.newContext(), status.Term), ErrLeaderChanged)

	c.waitForMoreWrites(target, 100)
	require.NoError(t, target.Stop(c.newContext()))
	successor, _, _ := target.GetLeadership()
	require.NotContains(t, []NodeID{0, status.ID}, successor)
	require.NoError(t, target.GetError())
	_, err := target.Propose(t.Context(), nil)
	require.ErrorIs(t, err, ErrStopped)
	c.killMembers(target)
	c.requireConverged(stop())
}

func TestLeaderCallsRunOnTheLeader(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.configure = func(o *Options) { o.ElectionTimeout = testTimeout }
	c.startFounders(3)
	for _, m := range c.members {
		m.HandleLeaderCalls(func(_ context.Context, request []byte) ([]byte, error) {
			if len(request) == 0 {
				return nil, errors.Join(errors.New("detail"), ErrOverloaded)
			}
			return append(request, m.name...), nil
		})
	}
	leader, _ := c.getRoles()
	for _, m := range c.members {
		response, err := m.CallLeader(c.newContext(), []byte("from "))
		require.NoError(t, err)
		require.Equal(t, "from "+leader.name, string(response))
		_, err = m.CallLeader(c.newContext(), nil)
		require.ErrorIs(t, err, ErrOverloaded)
		require.ErrorContains(t, err, "detail")
	}
}
