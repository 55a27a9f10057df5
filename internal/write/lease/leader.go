package lease

import (
	"context"
	"slices"
	"time"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	expiryCheckInterval = 200 * time.Millisecond
	// minPauseDuration is the shortest delay of the member that postpones a check.
	minPauseDuration = 20 * time.Millisecond
	// expiryRetryInterval is the delay before a failed removal is proposed again.
	expiryRetryInterval = time.Second
	// maxExpiryBatchCount limits how long one command of expiries occupies apply.
	maxExpiryBatchCount = 256
	// maxLogSearchDelay limits the time for which a search of the log delays the answers that do not need it.
	maxLogSearchDelay = 50 * time.Millisecond
)

// getLedTerm returns the current term, if this member believes that it is the leader.
func (m *Manager) getLedTerm() (term uint64, isLeader bool) {
	leader, term, _ := m.options.Node.GetLeadership()
	_, self, _ := m.options.Node.GetHeader()
	return term, leader != 0 && leader == self
}

// handleCall answers a batch of queries on the leader.
//
// A renewal is acknowledged only after a majority confirmed this member's term
// later than the renewal's arrival. Any later leader then starts its timers after
// the client sent the renewal, so the lease lasts one TTL from that moment.
func (m *Manager) handleCall(ctx context.Context, request []byte) ([]byte, error) {
	queries, waitsForApply, err := decodeCall(request)
	if err != nil {
		return nil, err
	}
	term, isLeader := m.getLedTerm()
	if !isLeader {
		return nil, consensus.ErrNotLeader
	}
	answers := make([]answer, len(queries))
	m.refuseRevokedPermits(queries, answers)
	if waitsForApply {
		err = m.answerAfterApply(ctx, term, queries, answers)
	} else {
		err = m.answerBeforeApply(ctx, term, queries, answers)
	}
	if err != nil {
		return nil, err
	}
	if m.options.IsNotPrimary != nil && m.options.IsNotPrimary() {
		for index := range answers {
			answers[index].isNotPrimary = true
		}
	}
	return encodeAnswers(answers), nil
}

// refuseRevokedPermits decides for a member that may not have applied a revocation. A change of Auth returns only once the
// leader has applied it, and a later leader changes no timer before it has applied the earlier terms.
func (m *Manager) refuseRevokedPermits(queries []query, answers []answer) {
	for index, query := range queries {
		if query.permit != (auth.Permit{}) && m.options.GetAuthState().IsRevoked(query.permit) {
			answers[index].status = statusPermitRevoked
		}
	}
}

func (m *Manager) answerAfterApply(ctx context.Context, term uint64, queries []query, answers []answer) error {
	// This also confirms the term: a read through a later leader would advance the timers' term.
	if err := m.options.Node.WaitLinearizable(ctx); err != nil {
		return err
	}
	return m.options.Timers.answerQueries(term, queries, answers, func(mvcc.LeaseID) bool { return true })
}

// answerBeforeApply leaves an answer uncertain if its lease is being granted or removed, or if the search of the log fails.
func (m *Manager) answerBeforeApply(ctx context.Context, term uint64, queries []query, answers []answer) error {
	timers := m.options.Timers
	if err := timers.answerQueries(term, queries, answers, func(mvcc.LeaseID) bool { return false }); err != nil {
		return err
	}
	// A revoke needs no confirmation, because its command names the term. The answer to a delay report promises nothing.
	if !slices.ContainsFunc(queries, func(q query) bool { return q.kind == queryRenew || q.kind == queryTimeToLive }) {
		return nil
	}
	if err := m.options.Node.ConfirmLeadership(ctx, term); err != nil {
		return err
	}
	isUpToDate := map[mvcc.LeaseID]bool{}
	for index, query := range queries {
		if answers[index].status == statusUncertain {
			isUpToDate[query.id] = true
		}
	}
	if len(isUpToDate) == 0 {
		return nil
	}
	// Until the timers are those of term, every answer depends on the search.
	searchTimeout := m.options.ElectionTimeout
	if timers.getTerm() == term {
		searchTimeout = maxLogSearchDelay
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	if err := m.options.Proposer.VisitUnappliedLeases(ctx, term, func(id mvcc.LeaseID) { delete(isUpToDate, id) }); err != nil {
		m.options.Logger.Debug("searching the log for lease commands failed", "error", err)
		clear(isUpToDate)
	}
	return timers.answerQueries(term, queries, answers, func(id mvcc.LeaseID) bool { return isUpToDate[id] })
}

func (m *Manager) runExpiry(ctx context.Context) {
	for m.waitForExpiryCheck(ctx) == nil {
		m.removeExpiredLeases(ctx)
	}
}

// waitForExpiryCheck sleeps for expiryCheckInterval. If a sleep ends late, the member was paused or starved, and renewals
// that were sent in time may be unread. It then sleeps for as long as it was late, up to an election timeout in all.
func (m *Manager) waitForExpiryCheck(ctx context.Context) error {
	for delay, remainingDelay := expiryCheckInterval, m.options.ElectionTimeout; delay >= minPauseDuration; remainingDelay -= delay {
		dueTime := time.Now().Add(delay)
		if err := wait.SleepFor(ctx, delay); err != nil {
			return err
		}
		delay = min(time.Since(dueTime), remainingDelay)
	}
	return nil
}

func (m *Manager) removeExpiredLeases(ctx context.Context) {
	for {
		term, isLeader := m.getLedTerm()
		if !isLeader {
			return
		}
		expired := m.options.Timers.markExpired(term, maxExpiryBatchCount, expiryRetryInterval)
		if len(expired) == 0 {
			return
		}
		_, removedCount, err := m.options.Proposer.RemoveLeases(ctx, term, expired)
		m.expiredTotal.Add(float64(removedCount))
		if err != nil {
			if ctx.Err() == nil {
				m.options.Logger.Warn("could not remove expired leases", "lease_count", len(expired), "term", term, "error", err)
			}
			return
		}
	}
}
