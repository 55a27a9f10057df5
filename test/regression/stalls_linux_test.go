package regression

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify"
	"levee.example/levee/internal/bench/verify/record"
	"levee.example/levee/internal/tools/localcluster"
)

// Killing a process does not show whether its writes were synced, so this test
// withholds the syncs instead.
func TestWriteWaitsForSyncOnMajority(t *testing.T) {
	s, interceptor := startInterceptedScenario(t, 3)
	for healthyIndex := range 2 {
		require.NoError(t, s.WaitUntilAvailable(s.newContext()))
		members := s.getMembersLeaderFirst()
		healthy := members[healthyIndex]
		resume := interceptor.stallDisks(t, slices.Delete(members, healthyIndex, healthyIndex+1)...)
		ctx, cancel := context.WithTimeout(t.Context(), unavailableDuration)
		write := s.getClient(healthy).WriteActions(ctx, record.NewPut(s.GetKey("key"), 100))
		cancel()
		resume()
		require.NotNil(t, write.Error, "a write was acknowledged although only %s could sync it", healthy.Name)
	}
	s.RequirePromises()
}

// TestDiskStallsUnderRandomWorkload stalls the leader's disk, alone or with
// others, and sometimes kills the members before their syncs complete.
func TestDiskStallsUnderRandomWorkload(t *testing.T) {
	s, interceptor := startInterceptedScenario(t, 3)
	random, workload := rand.New(rand.NewPCG(1, 0)), verify.StartWorkload(t.Context(), s.Session, 1)
	for range 8 {
		stalled := s.getMembersLeaderFirst()[:1+random.IntN(3)]
		resume := interceptor.stallDisks(t, stalled...)
		time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
		var killed []*localcluster.Member
		if random.IntN(2) == 0 {
			killed = stalled
		}
		require.NoError(t, s.KillMembers(killed...))
		resume()
		s.restartMembers(killed...)
		require.NoError(t, workload.WaitForWrite(t.Context()))
	}
	workload.Stop()
	s.RequirePromises()
}
