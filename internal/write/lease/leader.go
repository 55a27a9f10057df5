package lease

import (
	"context"
	"slices"
	"time"

	"levee.example/levee/internal/replication/consensus"
)

const (
	expiryCheckInterval = 200 * time.Millisecond
	// expiryRetryInterval is the delay before a failed removal is proposed again.
	expiryRetryInterval = time.Second
	// maxExpiryBatchCount limits how long one command of expiries occupies apply.
	maxExpiryBatchCount = 256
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
	if waitsForApply = waitsForApply || m.options.Timers.getTerm() != term; waitsForApply {
		// This also confirms the term: a read through a later leader would advance the timers' term.
		if err := m.options.Node.WaitLinearizable(ctx); err != nil {
			return nil, err
		}
	}
	answers, isSameTerm := m.options.Timers.answerQueries(term, queries, waitsForApply)
	if !isSameTerm {
		return nil, consensus.ErrLeaderChanged
	}
	// A revoke needs no confirmation, because its command names the term.
	if !waitsForApply && slices.ContainsFunc(queries, func(q query) bool { return q.kind != queryPrepareRevoke }) {
		if err := m.options.Node.ConfirmLeadership(ctx, term); err != nil {
			return nil, err
		}
	}
	return encodeAnswers(answers), nil
}

func (m *Manager) runExpiry(ctx context.Context) {
	ticker := time.NewTicker(expiryCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			m.removeExpiredLeases(ctx)
		case <-ctx.Done():
			return
		}
	}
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
		if err != nil {
			if ctx.Err() == nil {
				m.options.Logger.Warn("could not remove expired leases", "lease_count", len(expired), "term", term, "error", err)
			}
			return
		}
		m.expiredTotal.Add(float64(removedCount))
	}
}
