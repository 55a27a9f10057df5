package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/capacity"
)

func TestBatchThatASuspendedLeaderDropsTakesNoDiskCredit(t *testing.T) {
	const leaderID, creditBytes = 1, 100
	credits := capacity.NewLedger(leaderID, 0, electionTicks)
	requireFullCredit := func(creditIndex uint64) {
		credit := capacity.Credit{CreditIndex: creditIndex, CreditBytes: &capacity.Amounts{capacity.UnleasedDeletion: creditBytes}}
		credits.AddReport(leaderID, capacity.Report{Credit: credit}, 0)
		require.EqualValues(t, creditBytes, credits.GetLimits([]NodeID{leaderID}, 0).AvailableBytes[capacity.UnleasedDeletion], "creditIndex=%d", creditIndex)
	}
	credits.ChargeBatch(capacity.Amounts{capacity.UnleasedDeletion: 60}, 1)
	leader := &Core{Config: &Config{}, leading: &leaderState{credits: credits}, suspension: suspensionState{reason: "suspended"}}
	leader.failSuspendedRequests()
	requireFullCredit(0)

	credits.ChargeBatch(capacity.Amounts{capacity.UnleasedDeletion: 30}, 1)
	credits.RecordAppend(1, 1)
	requireFullCredit(1)
}
