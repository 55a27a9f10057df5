package regression

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/verify/record"
	"levee.example/levee/internal/bench/verify/testbed"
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
