package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/capacity"
)

func TestFollowerChargesItsPendingDeletionsBeforeTheUpgrade(t *testing.T) {
	follower := &Core{Config: &Config{Limits: Limits{UnsentBytes: 1 << 20}}}
	follower.known.Format = version.Format3
	follower.SetDiskCredit(capacity.Credit{CreditBytes: &capacity.Amounts{capacity.UnleasedDeletion: 100_000}})
	proposeDeletion := func(sizeBytes int64) error {
		return follower.Propose(&Proposal{Charge: capacity.Amounts{capacity.UnleasedDeletion: sizeBytes}})
	}
	require.NoError(t, proposeDeletion(60_000))
	var refusal *capacity.Refusal
	require.ErrorAs(t, proposeDeletion(60_000), &refusal, "beside an unsent deletion")
	require.True(t, refusal.IsTemporary())

	follower.proposals.inFlight = append(follower.proposals.inFlight, follower.takeBatch())
	require.ErrorAs(t, proposeDeletion(60_000), &refusal, "beside a deletion in flight")
	require.NoError(t, proposeDeletion(40_000))
}
