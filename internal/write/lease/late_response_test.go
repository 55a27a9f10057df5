package lease

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"levee.example/levee/internal/storage/mvcc"
)

// delayedNode delays the response to each leader call by the result of getDelay.
type delayedNode struct {
	*fakeMember
	getDelay func() time.Duration
}

func (delayedNode) HandleLeaderCalls(func(context.Context, []byte) ([]byte, error)) {}

func (n delayedNode) CallLeader(ctx context.Context, request []byte) ([]byte, error) {
	response, err := n.fakeMember.CallLeader(ctx, request)
	select {
	case <-time.After(n.getDelay()):
		return response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func startDelayedFollower(t *testing.T, leader *fakeMember, getDelay func() time.Duration) *Manager {
	follower := Start(Options{Node: delayedNode{leader, getDelay}, Proposer: leader, Timers: NewTimers(electionTimeout), ElectionTimeout: electionTimeout})
	t.Cleanup(follower.Stop)
	return follower
}

func TestResponsesAfterAnElectionTimeoutAreAccepted(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, leader *fakeMember) {
		follower := startDelayedFollower(t, leader, func() time.Duration { return electionTimeout * 18 / 10 })
		var clients sync.WaitGroup
		for id := mvcc.LeaseID(1); id <= 10; id++ {
			ttlSeconds := 100 + int64(id)
			leader.grantLease(t, id, ttlSeconds)
			clients.Go(func() {
				renewals, _, err := follower.Renew(t.Context(), []mvcc.LeaseID{id}, false)
				assert.NoError(t, err)
				assert.Equal(t, []Renewal{{ID: id, TTLSeconds: ttlSeconds}}, renewals)
				_, grantedSeconds, err := follower.GetTimeToLive(t.Context(), id)
				assert.NoError(t, err)
				assert.Equal(t, ttlSeconds, grantedSeconds)
				_, err = follower.Revoke(t.Context(), id)
				assert.NoError(t, err)
			})
			time.Sleep(electionTimeout / 3)
		}
		clients.Wait()
	})
}
