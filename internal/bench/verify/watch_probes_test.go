package verify_test

import (
	"testing"
	"time"

	"levee.example/levee/internal/bench/verify"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/bench/verify/verifytest"
)

func TestNoWatchIsSilentDuringAOneWayPartition(t *testing.T) {
	t.Parallel()
	requirePass(t, verify.Options{
		Cluster: testbed.Options{Command: verifytest.GetServerCommand(t), MemberCount: 3, MemoryBudgetBytes: verifytest.BudgetBytes},
		Seed:    2, Faults: []string{"one-way-partition"}, RequiresEveryFault: true, ProbesWatches: true,
		Duration: 10 * time.Second, RoundDuration: 10 * time.Second, RecoveryTimeout: verifytest.Timeout, Progress: t.Output(),
	})
}
