package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/tools/expectedfailure"
)

func requireBlockOutlastsOutage(t *testing.T, restoredToken string) {
	restored, former := newRestoredCore(t), newHandshakeCores(t, "abc", "", 1)
	restored.Name, restored.ClusterToken = "other", restoredToken
	for _, callerName := range "bc" {
		caller := former[callerName].GetCredentials()
		for i := range caller.History.Voters {
			caller.History.Voters[i].TokenHash = membership.HashToken("")
		}
		caller.TargetID, caller.HasTargetURL, caller.HasLeader, caller.History.CanVote = restored.id, true, true, true
		restored.now += restored.ElectionTicks
		restored.observePredecessor(caller)
	}
	restored.now += rivalCallElectionTimeouts * restored.ElectionTicks
	require.True(t, restored.isBlockedByPredecessor(), "the backup serves during the outage")
}

func TestRenamedRestoreKeepsYielding(t *testing.T) { requireBlockOutlastsOutage(t, "") }

func TestRenamedRestoreWithAnotherTokenKeepsYielding(t *testing.T) {
	expectedfailure.Run(t, "the backup serves during the outage", func(t *testing.T) { requireBlockOutlastsOutage(t, "other") })
}
