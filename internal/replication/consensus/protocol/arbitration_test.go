package protocol

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/identity"
)

func TestRebootedRestoredMemberSuspendsItsPredecessorOnlyWithACurrentDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		voterNames                         string
		hasLeader, hasRecordOfOtherCluster bool
		expected                           identity.Verdict
	}{
		"sole voter":                         {voterNames: "a", expected: identity.VerdictSuspendCaller},
		"sole voter of an abandoned restore": {voterNames: "a", hasRecordOfOtherCluster: true, expected: identity.VerdictCallerContinues},
		"voter with a leader":                {voterNames: "axy", hasLeader: true, expected: identity.VerdictSuspendCaller},
		"voter without a leader":             {voterNames: "axy", expected: identity.VerdictCallerContinues},
	} {
		cores, former := newHandshakeCores(t, test.voterNames, "", 2), newHandshakeCores(t, "abc", "", 1)['b']
		restored, caller := cores['a'], former.GetCredentials()
		restored.Logger, restored.HasRecordOfOtherCluster = slog.New(slog.DiscardHandler), test.hasRecordOfOtherCluster
		restored.known.RestoreID, restored.known.SourceClusterID = 9, caller.ClusterID
		restored.ReplacesClusterID = caller.ClusterID
		restored.suspension = newSuspensionState(restored.Config, Identity{NodeID: restored.id})
		if test.hasLeader {
			restored.leader = cores['x'].id
		}
		caller.HasLeader, caller.MaxFormat = true, version.MinPeerFormat
		require.Equal(t, test.expected, restored.ArbitrateCaller(caller, true), name)
		require.Equal(t, test.expected == identity.VerdictCallerContinues, restored.GetSuspensionReason() != "", name)
	}
}
