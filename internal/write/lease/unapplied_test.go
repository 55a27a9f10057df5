package lease

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

// winElection makes m the leader of term, without applying an entry of it.
func (m *fakeMember) winElection(term uint64) {
	m.runLocked(func() { m.believedTerm, m.clusterTerm = term, term })
}

func TestNewLeaderRenewsBeforeItsFirstEntryIsApplied(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		const renewedID, removedID, grantedID, unknownID = 1, 2, 3, 4
		m.grantLease(t, renewedID, 2)
		m.grantLease(t, removedID, 100)
		resumeApply := m.blockApply()
		m.addUnappliedCommand(removedID)
		m.addUnappliedCommand(grantedID)
		m.winElection(2)
		for range 10 {
			time.Sleep(time.Second)
			startTime := time.Now()
			renewals, undecidedIDs, err := m.Renew(t.Context(), []mvcc.LeaseID{removedID, renewedID, grantedID, unknownID}, false)
			require.NoError(t, err)
			require.Equal(t, []Renewal{{ID: renewedID, TTLSeconds: 2}, {ID: unknownID}}, renewals)
			require.Equal(t, []mvcc.LeaseID{removedID, grantedID}, undecidedIDs)
			require.Equal(t, roundTripTime, time.Since(startTime))
		}
		m.startTerm(2)
		resumeApply()
		time.Sleep(2 * time.Second)
		require.True(t, m.hasLease(renewedID))
	})
}

// The start of the term would clear an earlier mark, and the lease would be renewed after its removal was committed.
func TestRevokeIsMarkedOnlyAfterTheStartOfItsTerm(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		m.grantLease(t, 1, 100)
		m.winElection(2)
		response, err := m.handleCall(t.Context(), encodeCall([]query{{kind: queryRenew, id: 1}, {kind: queryPrepareRevoke, id: 1}}, false))
		require.NoError(t, err)
		answers, err := decodeAnswers(response, 2)
		require.NoError(t, err)
		require.Equal(t, []answerStatus{statusFound, statusUncertain}, []answerStatus{answers[0].status, answers[1].status})
	})
}

func TestAbandonedRevokeDoesNotDelayRenewals(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		m.grantLease(t, 1, 2)
		_, err := m.queryLease(t.Context(), queryPrepareRevoke, 1)
		require.NoError(t, err)
		defer m.blockApply()()
		for range 5 {
			time.Sleep(time.Second)
			m.assertRenewal(t, 1, 2)
		}
	})
}

func TestFailedSearchOfTheLogDecidesNothing(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		m.grantLease(t, 1, 100)
		m.runLocked(func() { m.logErr = consensus.ErrTimeout })
		resumeApply := m.blockApply()
		go func() {
			_, err := m.Revoke(t.Context(), 1)
			assert.NoError(t, err)
		}()
		synctest.Wait()
		m.requireUndecided(t, 1)
		resumeApply()
		m.assertRenewal(t, 1, 0)
	})
}

func TestRenewalWithoutLeaderFailsAfterThreeElectionTimeouts(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		m.grantLease(t, 1, 10)
		m.runLocked(func() { m.clusterTerm = 2 })
		startTime := time.Now()
		_, _, err := m.Renew(t.Context(), []mvcc.LeaseID{1}, false)
		require.ErrorIs(t, err, consensus.ErrTimeout)
		require.Equal(t, 3*electionTimeout, time.Since(startTime))
	})
}

// A cutover relies on this wait, because the leader's renewals do not wait for its apply.
func TestWaitForLeaderApplyOutlastsABlockedApply(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		resumeApply := m.blockApply()
		require.ErrorIs(t, m.WaitForLeaderApply(t.Context()), consensus.ErrTimeout)
		resumeApply()
		require.NoError(t, m.WaitForLeaderApply(t.Context()))
	})
}
