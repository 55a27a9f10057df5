package regression

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
)

const slowDiskBytesPerSecond = 256 << 10

// https://github.com/etcd-io/etcd/issues/7964: members on a slow volume grew until they were OOM-killed.
func TestSlowFollowerDiskDoesNotSetWriteRate(t *testing.T) {
	s, interceptor := startInterceptedScenario(t, 3)
	members := s.getMembersLeaderFirst()
	removeLimit := interceptor.limitBandwidth(t, slowDiskBytesPerSecond, members[2])
	const valueSizeBytes, writeCount = 256 << 10, 3 * budgetBytes / (256 << 10)
	s.writeBulk(members[0], bulkLoad{writeCount: writeCount, keyCount: 64, valueSizeBytes: valueSizeBytes})

	// The follower would need over 10 minutes for these writes.
	read := s.readRange(members[2], history.ReadRequest{Keys: s.getKeyRange("none"), IsSerializable: true})
	require.Less(t, read.GetHeaderRevision(), int64(writeCount/2), "the writes waited for the slow follower")
	removeLimit()
	s.RequirePromises()
}

// The same report, where the slow disks do delay the writes.
func TestSlowDisksKeepQueuesBounded(t *testing.T) {
	t.Parallel()
	for name, slowCount := range map[string]int{"leader": 1, "all members": 3} {
		t.Run(name, func(t *testing.T) {
			s, interceptor := startInterceptedScenario(t, 3)
			members := s.getMembersLeaderFirst()
			removeLimit := interceptor.limitBandwidth(t, slowDiskBytesPerSecond, members[:slowCount]...)
			// Each writer abandons its put after a short time, so the offered load does not slow down.
			const valueSizeBytes, writerCount, interval = 256 << 10, 48, 250 * time.Millisecond
			stop := s.startLoops(writerCount, func(ctx context.Context, index int) {
				ctx, cancel := context.WithTimeout(ctx, interval)
				defer cancel()
				s.getClient(members[index%len(members)]).WriteActions(ctx, record.NewPut(s.GetKey("%d", index), valueSizeBytes))
				<-ctx.Done()
			})
			s.waitUntil("three budgets were offered", func() (isDone bool) {
				s.UpdateHistory(func(h *history.History) { isDone = len(h.Writes)*valueSizeBytes >= 3*budgetBytes })
				return isDone
			})
			stop()
			removeLimit()
			s.RequirePromises()
		})
	}
}

// https://github.com/etcd-io/etcd/issues/14362: with a large log, every start ended in an OOM kill.
func TestRestartWithLargeLog(t *testing.T) {
	s := startScenario(t, 3, longLogFlag)
	members := s.getMembersLeaderFirst()
	require.NoError(t, s.KillMembers(members[2]))
	// The values compress two times, so the log holds twice the budget.
	s.writeBulk(members[0], bulkLoad{writeCount: 4 * budgetBytes >> 20, keyCount: budgetBytes >> 20, valueSizeBytes: 1 << 20})
	require.Greater(t, s.readMetric(members[0], "levee_log_size_bytes"), float64(2*budgetBytes))
	s.restartMembers(members...)
	s.RequirePromises()
}
