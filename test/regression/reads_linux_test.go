package regression

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/testbed"
)

// https://github.com/etcd-io/etcd/issues/20418: a member answered with stale data after a pause.
func TestReadAfterLeaderPause(t *testing.T) {
	s := startScenario(t, 3)
	const name = check.RegisterDirectory + "0"
	request, clients := history.ReadRequest{Keys: s.getKeyRange(name)}, s.GetClients()
	stopReads := s.startLoops(2*len(clients), func(ctx context.Context, index int) {
		clients[index%len(clients)].ReadRange(ctx, request)
		time.Sleep(20 * time.Millisecond)
	})
	for range 8 {
		members := s.getMembersLeaderFirst()
		// The pause finds confirmations of the old leadership in flight.
		const delay = 400 * time.Millisecond
		s.Network.SetConditionBetween(testbed.GetIndexes(members[0]), testbed.GetIndexes(members[1:]...), peerproxy.Condition{Delay: delay})
		time.Sleep(3 * delay)
		require.NoError(t, members[0].Pause())
		s.Network.Isolate(members[0].Index)
		s.waitUntil("another member leads", func() bool {
			return s.readMetric(members[1], "etcd_server_is_leader")+s.readMetric(members[2], "etcd_server_is_leader") > 0
		})
		revision := s.putKey(members[1], name)

		reads := make(chan history.Read, 1)
		ctx := s.newContext()
		go func() { reads <- s.getClient(members[0]).ReadRange(ctx, request) }()
		time.Sleep(50 * time.Millisecond) // The read usually is in the member's socket by then; the assertion holds either way.
		s.Network.Heal()
		require.NoError(t, members[0].Resume())
		if read := <-reads; read.Error == nil {
			require.Len(t, read.KeyValues, 1)
			require.GreaterOrEqual(t, read.KeyValues[0].ModRevision, revision)
		}
		require.NoError(t, s.WaitUntilReady(ctx))
	}
	stopReads()
	s.RequirePromises()
}
