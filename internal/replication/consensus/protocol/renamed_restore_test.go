package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/tools/expectedfailure"
)

// requireBlockOutlastsOutage returns a renamed restored member that a serving majority has called. configure runs before each call.
func requireBlockOutlastsOutage(t *testing.T, restoredToken string, configure ...func(restored *Core, caller *Credentials)) *Core {
	restored, former := newRestoredCore(t), newHandshakeCores(t, "abc", "", 1)
	restored.Name, restored.ClusterToken = "other", restoredToken
	for _, callerName := range "bc" {
		caller := former[callerName].GetCredentials()
		for i := range caller.History.Voters {
			caller.History.Voters[i].TokenHash = membership.HashToken("")
		}
		caller.TargetID, caller.HasTargetURL, caller.HasLeader, caller.History.CanVote = restored.id, true, true, true
		for _, apply := range configure {
			apply(restored, &caller)
		}
		restored.now += restored.ElectionTicks
		restored.observePredecessor(caller)
	}
	restored.now += rivalCallElectionTimeouts * restored.ElectionTicks
	require.True(t, restored.isBlockedByPredecessor(), "the backup serves during the outage")
	return restored
}

func TestRenamedRestoreKeepsYielding(t *testing.T) {
	require.Empty(t, requireBlockOutlastsOutage(t, "").changes, "the member requests a stop for an unrelated cluster")
}

func TestRenamedRestoreRequestsAStopForARelatedCluster(t *testing.T) {
	for name, configure := range map[string]func(*Core, *Credentials){
		"source of the backup": func(c *Core, caller *Credentials) { c.known.SourceClusterID = caller.ClusterID },
		"same source":          func(c *Core, caller *Credentials) { c.known.SourceClusterID, caller.History.SourceClusterID = 77, 77 },
		"cluster record":       func(c *Core, caller *Credentials) { c.restore.previousClusterID = caller.ClusterID },
	} {
		t.Run(name, func(t *testing.T) {
			for _, restoredToken := range []string{"", "other"} {
				changes := requireBlockOutlastsOutage(t, restoredToken, configure).changes
				require.Len(t, changes, 1)
				require.Equal(t, membership.ChangeStop, changes[0].change.Kind)
			}
		})
	}
}

// Neither the backup nor a cluster record relates the two clusters here.
func TestRenamedRestoreWithAnotherTokenKeepsYielding(t *testing.T) {
	expectedfailure.Run(t, "the backup serves during the outage", func(t *testing.T) { requireBlockOutlastsOutage(t, "other") })
}
