package capacity

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
)

const testElectionTicks = 10

// testLeader leads three voters, and appends each admitted command as an entry.
type testLeader struct {
	*Ledger
	now       int64
	lastIndex uint64
}

var testVoters = []membership.NodeID{1, 2, 3}

func newTestLeader() *testLeader { return &testLeader{Ledger: NewLedger(1, 0, testElectionTicks)} }

// reportCredits reports for the first voters that they have stored all entries, and applied appliedIndex.
func (l *testLeader) reportCredits(class Class, appliedIndex uint64, creditsBytes ...int64) {
	for index, creditBytes := range creditsBytes {
		var amounts Amounts
		amounts[class] = creditBytes
		l.AddReport(testVoters[index], Report{Credit: Credit{CreditIndex: appliedIndex, CreditBytes: &amounts}, MatchIndex: l.lastIndex}, l.now)
	}
}

// proposeCommand returns "admitted", "delayed" or "refused".
func (l *testLeader) proposeCommand(class Class, sizeBytes int64) string {
	var charge Amounts
	charge[class] = sizeBytes
	limits := l.GetLimits(testVoters, l.now)
	if refusal, isRefusal := errors.AsType[*Refusal](limits.DeductCharge(charge)); isRefusal {
		return map[bool]string{true: "delayed", false: "refused"}[refusal.IsTemporary()]
	}
	l.lastIndex++
	l.ChargeBatch(charge, 1)
	l.RecordAppend(l.lastIndex, 1)
	return "admitted"
}

func TestDeletionsOfAllMembersShareTheCreditOfAMajority(t *testing.T) {
	l := newTestLeader()
	l.reportCredits(UnleasedDeletion, 0, 200, 100, 10)
	require.Equal(t, "refused", l.proposeCommand(UnleasedDeletion, 101))
	require.Equal(t, "admitted", l.proposeCommand(UnleasedDeletion, 60))
	require.Equal(t, "delayed", l.proposeCommand(UnleasedDeletion, 60))
	l.reportCredits(UnleasedDeletion, 0, 200, 100, 10)
	require.Equal(t, "delayed", l.proposeCommand(UnleasedDeletion, 60), "the first deletion is not applied")
	l.reportCredits(UnleasedDeletion, 1, 200, 100, 10)
	require.Equal(t, "admitted", l.proposeCommand(UnleasedDeletion, 60))
}

func TestQueuedChargeStaysUnsettled(t *testing.T) {
	l := newTestLeader()
	l.ChargeBatch(Amounts{UnleasedDeletion: 60}, 1)
	l.reportCredits(UnleasedDeletion, 5, 100, 100, 100)
	require.Equal(t, "delayed", l.proposeCommand(UnleasedDeletion, 60))
}

func TestDeletionWaitsForTheReportsOfAMajority(t *testing.T) {
	l := newTestLeader()
	l.reportCredits(LeasedDeletion, 0, 100, 10)
	require.Equal(t, "delayed", l.proposeCommand(LeasedDeletion, 60))
	l.reportCredits(LeasedDeletion, 0, 100, 10, 100)
	require.Equal(t, "admitted", l.proposeCommand(LeasedDeletion, 60))
}

func TestSilentVoterGivesNoCreditForDeletions(t *testing.T) {
	l := newTestLeader()
	l.reportCredits(LeasedDeletion, 0, 100, 10, 100)
	l.now += stallElectionTimeouts * testElectionTicks
	l.reportCredits(LeasedDeletion, 0, 100, 10)
	require.Equal(t, "refused", l.proposeCommand(LeasedDeletion, 60))
	require.Equal(t, "admitted", l.proposeCommand(LeasedDeletion, 10))
}

func TestPutsEndAtTheCreditUnlessReportsRenewIt(t *testing.T) {
	l := newTestLeader()
	// The members never catch up with the last entry.
	for range 1000 {
		l.reportCredits(Put, max(l.lastIndex, 2)-2, 100, 100, 100)
		require.Equal(t, "admitted", l.proposeCommand(Put, 10))
	}
	require.Equal(t, "admitted", l.proposeCommand(Put, 100))
	require.Equal(t, "delayed", l.proposeCommand(Put, 1))
	require.Zero(t, l.FindVoterUsingReserve(testVoters, l.now))
	for _, id := range testVoters[1:] {
		l.AddReport(id, Report{Space: DiskSpaceLow}, l.now)
	}
	require.Equal(t, "refused", l.proposeCommand(Put, 1))
}

func BenchmarkChargeBatch(b *testing.B) {
	l := newTestLeader()
	l.reportCredits(Put, 0, 1<<60, 1<<60, 1<<60)
	for b.Loop() {
		l.proposeCommand(Put, 1)
	}
}

func TestExhaustedLeaderDelaysPutsDespiteTheCreditOfAMajority(t *testing.T) {
	l := newTestLeader()
	l.reportCredits(Put, 0, 100, 100, 100)
	l.AddReport(1, Report{Space: DiskSpaceExhausted}, l.now)
	require.Equal(t, "delayed", l.proposeCommand(Put, 1))
	require.Zero(t, l.FindVoterUsingReserve(testVoters, l.now), "a successor can store the Puts")
	l.AddReport(1, Report{Space: DiskSpaceLow, Credit: Credit{ReserveBytes: 100}}, l.now)
	require.Equal(t, "admitted", l.proposeCommand(Put, 1))
}
