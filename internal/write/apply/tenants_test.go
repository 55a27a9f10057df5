package apply_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/lease"
)

func TestReloadedMemberLimitsLeasesLikeTheOthers(t *testing.T) {
	t.Parallel()
	random, running, reloaded := rand.New(rand.NewPCG(1, 1)), applytest.NewMember(t), applytest.NewMember(t)
	drawCommand := func() []byte {
		name, id := fmt.Sprint(random.IntN(2)), mvcc.LeaseID(1+random.IntN(8))
		switch kind := random.IntN(8); {
		case kind < 3:
			command, err := apply.EncodeTenantChangeCommand(tenant.Change{Name: name, IsDeletion: kind == 0, MaxLeaseCount: new(random.Uint32N(3))})
			require.NoError(t, err)
			return command
		case kind < 6:
			return apply.EncodeGrantTenantLeaseCommand(id, 10, name)
		default:
			record, _ := running.Timers.FindRecord(id)
			return apply.EncodeRemoveLeasesCommand(running.Term, []lease.Grant{{ID: id, LogIndex: record.LogIndex}})
		}
	}
	refusalCount := 0
	for range 1000 {
		commands := make([][]byte, 1+random.IntN(8))
		for index := range commands {
			commands[index] = drawCommand()
		}
		var outcomes [2][]string
		for index, member := range []*applytest.Member{running, reloaded} {
			entry := member.AppendEntry(true, commands...)
			require.NoError(t, member.Applier.Apply([]consensus.CommittedEntry{entry}))
			for _, request := range entry.Requests {
				rejection, _ := request.Result.(error)
				if outcomes[index] = append(outcomes[index], fmt.Sprint(rejection)); errors.Is(rejection, tenant.ErrLimitExceeded) {
					refusalCount++
				}
			}
		}
		require.Equal(t, outcomes[0], outcomes[1])
		require.NoError(t, reloaded.Applier.Reload())
		require.Equal(t, running.Applier.GetTenantRegistry().GetTenants(), reloaded.Applier.GetTenantRegistry().GetTenants())
	}
	require.Greater(t, refusalCount, 50)
}
