// Package lease keeps the deadlines of leases and decides their expiry.
//
// Leases and their keys are replicated state, changed only by log commands.
// Deadlines exist only in the leader's memory, so every member forwards renewals
// to it. Every removal, by expiry or by a revoke, is first marked in the leader's
// timers, and its command takes effect only in that leader's term. Therefore a
// deposed leader removes nothing, and a confirmed leader can renew an unmarked
// lease without waiting for apply. For any other lease, and in a term of which it
// has applied no entry, it first searches its unapplied log. See journal/leases.md.
package lease

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// MaxTTLSeconds is etcd's largest TTL.
	MaxTTLSeconds = 9_000_000_000
	// queryRetryInterval is the pause after a failed or inconclusive leader call.
	queryRetryInterval = 25 * time.Millisecond
)

var (
	// ErrTooManyLeases means that a grant was refused, and not proposed, because the timers are at their memory limit.
	ErrTooManyLeases = errors.New("too many leases")
	// ErrNotPrimary means that the leader knows of another cluster that decides on the leases, although this member may not.
	ErrNotPrimary = errors.New("this cluster follows another one or is fenced, so it does not decide on leases")
	// ErrStaleTerm means that a removal had no effect, because it was committed in a later term than it was decided in.
	ErrStaleTerm = errors.New("lease removal was decided in an earlier term")
)

// Node is the part of consensus.Node that the Manager uses.
type Node interface {
	GetHeader() (clusterID uint64, id consensus.NodeID, term uint64)
	GetLeadership() (leader consensus.NodeID, term uint64, changed <-chan struct{})
	WaitLinearizable(ctx context.Context) error
	ConfirmLeadership(ctx context.Context, term uint64) error
	HandleLeaderCalls(handler func(ctx context.Context, request []byte) ([]byte, error))
	CallLeader(ctx context.Context, request []byte) ([]byte, error)
}

// Proposer commits lease commands, and returns the store's revision after each.
type Proposer interface {
	// GrantLease refuses a TTL above MaxTTLSeconds.
	GrantLease(ctx context.Context, id mvcc.LeaseID, ttlSeconds int64) (mvcc.Revision, error)
	// RemoveLeases removes those of grants that still exist, or fails with ErrStaleTerm.
	RemoveLeases(ctx context.Context, term uint64, grants []Grant) (revision mvcc.Revision, removedCount int, err error)
	// VisitUnappliedLeases visits each lease that a command may grant or remove which the leader of term has committed and not applied.
	VisitUnappliedLeases(ctx context.Context, term uint64, visit func(mvcc.LeaseID)) error
}

// maxFirstLeaseID leaves more positive IDs than a process can grant.
const maxFirstLeaseID = math.MaxInt64 - 1<<48

// Options configures a Manager. Only AdmitTimers, GetMaxClusterCount, GetAuthState, IsNotPrimary, Logger and Registerer are optional.
type Options struct {
	Node     Node
	Proposer Proposer
	// Timers is the object that the applier updates.
	Timers *Timers
	// MemoryBytes limits the number of leases, at TimerSizeBytes each.
	MemoryBytes int64
	// AdmitTimers returns an error if timers of sizeBytes do not fit in the memory that is free now.
	AdmitTimers func(sizeBytes int64) error
	// GetMaxClusterCount returns the number of leases for which all other members have memory.
	GetMaxClusterCount func() int64
	// GetAuthState returns the users and roles that this member has applied. It is required if a Stream passes permits.
	GetAuthState func() *auth.State
	// IsNotPrimary reports whether the cluster follows another or is fenced.
	IsNotPrimary func() bool
	// ElectionTimeout determines the minimum TTL and the timeouts, as in etcd.
	ElectionTimeout time.Duration
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

// Manager serves lease requests on any member, and expires leases on the leader.
type Manager struct {
	options        Options
	minTTLSeconds  int64
	requestTimeout time.Duration
	// renewalTimeout is shorter, so that a client leaves a member that cannot reach the leader before its leases expire.
	renewalTimeout time.Duration
	// Queries go through immediateCalls first, so that a renewal never waits behind a query that waits for apply.
	immediateCalls, appliedCalls *batcher
	pendingGrantCount            atomic.Int64
	// lastLeaseID starts at a random number below maxFirstLeaseID. Consecutive IDs
	// are neighbors in the index, which makes their lookups and insertions cheap.
	lastLeaseID atomic.Int64

	openStreams streamSet

	renewedTotal, expiredTotal, delayedSecondsTotal prometheus.Counter

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start registers the Manager for leader calls and starts its goroutines. Stop ends them.
func Start(options Options) *Manager {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(context.Background())
	requestTimeout := 5*time.Second + 2*options.ElectionTimeout
	// A call that was lost is repeated after callTimeout, which is below the minimum TTL.
	callTimeout := max(options.ElectionTimeout, 750*time.Millisecond)
	// A slow call stays open meanwhile. It takes up to three round trips, and a leader stays while one is below the election timeout.
	immediateTiming := callTiming{overlapDelay: callTimeout / 4, repeatInterval: callTimeout, timeout: 3 * callTimeout}
	appliedTiming := callTiming{overlapDelay: 2 * callTimeout, repeatInterval: 2 * callTimeout, timeout: 2 * callTimeout}
	metrics := promauto.With(options.Registerer)
	m := &Manager{
		options:        options,
		minTTLSeconds:  int64(math.Ceil(1.5 * options.ElectionTimeout.Seconds())),
		requestTimeout: requestTimeout,
		renewalTimeout: immediateTiming.timeout,
		immediateCalls: newBatcher(options.Node, false, immediateTiming),
		appliedCalls:   newBatcher(options.Node, true, appliedTiming),
		renewedTotal:   metrics.NewCounter(prometheus.CounterOpts{Name: "levee_lease_renewed_total", Help: "Lease renewals acknowledged by this member."}),
		expiredTotal:   metrics.NewCounter(prometheus.CounterOpts{Name: "levee_lease_expired_total", Help: "Leases that this member expired as the leader."}),
		delayedSecondsTotal: metrics.NewCounter(prometheus.CounterOpts{
			Name: "levee_lease_stream_delayed_seconds_total", Help: "Time for which this member delayed the input of renewal streams, summed over the streams.",
		}),
		openStreams: streamSet{streams: map[*Stream]struct{}{}},
		cancel:      cancel,
	}
	m.lastLeaseID.Store(rand.Int64N(maxFirstLeaseID))
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "levee_leases", Help: "Leases that exist."},
		func() float64 { return float64(options.Timers.GetCount()) })
	options.Node.HandleLeaderCalls(m.handleCall)
	m.goroutines.Go(func() { m.immediateCalls.sendBatches(ctx) })
	m.goroutines.Go(func() { m.appliedCalls.sendBatches(ctx) })
	m.goroutines.Go(func() { m.runExpiry(ctx) })
	m.goroutines.Go(func() { m.reportDelayedStreams(ctx) })
	return m
}

// Stop ends the Manager's goroutines and waits for them.
func (m *Manager) Stop() {
	m.cancel()
	m.goroutines.Wait()
}

// GrantResult describes a new lease.
type GrantResult struct {
	ID         mvcc.LeaseID
	TTLSeconds int64
	Revision   mvcc.Revision
}

// Grant creates a lease. It picks a positive ID if id is mvcc.NoLease, and raises a TTL below the minimum.
func (m *Manager) Grant(ctx context.Context, id mvcc.LeaseID, ttlSeconds int64) (GrantResult, error) {
	// Grants in progress on other members can exceed the limit by their number.
	pendingCount := m.pendingGrantCount.Add(1)
	defer m.pendingGrantCount.Add(-1)
	maxCount := m.options.MemoryBytes / TimerSizeBytes
	if m.options.GetMaxClusterCount != nil {
		maxCount = min(maxCount, m.options.GetMaxClusterCount())
	}
	count := int64(m.options.Timers.GetCount()) + pendingCount
	if count > maxCount {
		return GrantResult{}, fmt.Errorf("%w: the memory budget allows %d; revoke leases or raise --memory-budget on all members", ErrTooManyLeases, maxCount)
	}
	if m.options.AdmitTimers != nil {
		if err := m.options.AdmitTimers(count * TimerSizeBytes); err != nil {
			return GrantResult{}, err
		}
	}
	if id == mvcc.NoLease {
		id = mvcc.LeaseID(m.lastLeaseID.Add(1))
	}
	ttlSeconds = max(ttlSeconds, m.minTTLSeconds)
	revision, err := m.options.Proposer.GrantLease(ctx, id, ttlSeconds)
	return GrantResult{ID: id, TTLSeconds: ttlSeconds, Revision: revision}, err
}

// Revoke removes a lease and deletes its keys. It returns the store's revision afterwards.
func (m *Manager) Revoke(ctx context.Context, id mvcc.LeaseID) (mvcc.Revision, error) {
	for {
		prepared, err := m.queryLease(ctx, queryPrepareRevoke, id)
		if prepared.isNotPrimary {
			return 0, ErrNotPrimary
		} else if err != nil {
			return 0, err
		}
		revision, removedCount, err := m.options.Proposer.RemoveLeases(ctx, prepared.term, []Grant{{ID: id, LogIndex: prepared.grantLogIndex}})
		if err == nil && removedCount == 0 {
			return 0, rpctypes.ErrGRPCLeaseNotFound
		}
		if !errors.Is(err, ErrStaleTerm) {
			return revision, err
		}
	}
}

// Renewal is the outcome of one renewal. TTLSeconds is 0 if the lease does not exist.
type Renewal struct {
	ID         mvcc.LeaseID
	TTLSeconds int64
}

// Renew restarts the timers of at most MaxRenewalCount leases, and divides ids between its results, in order.
// The caller repeats undecidedIDs, whose leases are being granted or removed. With waitsForApply,
// Renew waits for a limited time for the leader to apply that, if it can decide no other lease.
func (m *Manager) Renew(ctx context.Context, ids []mvcc.LeaseID, waitsForApply bool) (renewals []Renewal, undecidedIDs []mvcc.LeaseID, err error) {
	return m.renewLeases(ctx, query{kind: queryRenew}, ids, waitsForApply)
}

func (m *Manager) renewLeases(ctx context.Context, template query, ids []mvcc.LeaseID, waitsForApply bool) (renewals []Renewal, undecidedIDs []mvcc.LeaseID, err error) {
	answers := make([]answer, len(ids))
	err = m.repeatCall(ctx, m.renewalTimeout, func(deadline time.Time) (bool, error) {
		_, err := m.resolveUncertainAnswers(ctx, deadline, m.immediateCalls, template, ids, answers)
		return err == nil, err
	})
	if err != nil {
		return nil, nil, err
	}
	if waitsForApply && !slices.ContainsFunc(answers, func(a answer) bool { return a.status != statusUncertain }) {
		// After a failure the answers are still uncertain.
		_, _ = m.resolveUncertainAnswers(ctx, time.Now().Add(m.requestTimeout), m.appliedCalls, template, ids, answers)
	}
	if slices.ContainsFunc(answers, func(a answer) bool { return a.isNotPrimary }) {
		return nil, nil, ErrNotPrimary
	}
	if slices.ContainsFunc(answers, func(a answer) bool { return a.status == statusPermitRevoked }) {
		return nil, nil, auth.ErrPermitRevoked
	}
	renewals = make([]Renewal, 0, len(ids))
	for index, answer := range answers {
		if answer.status == statusUncertain {
			undecidedIDs = append(undecidedIDs, ids[index])
			continue
		}
		if answer.status == statusFound {
			m.renewedTotal.Inc()
		}
		renewals = append(renewals, Renewal{ID: ids[index], TTLSeconds: answer.ttlSeconds})
	}
	return renewals, undecidedIDs, nil
}

// GetTimeToLive returns the remaining and the granted TTL of a lease, or rpctypes.ErrGRPCLeaseNotFound.
func (m *Manager) GetTimeToLive(ctx context.Context, id mvcc.LeaseID) (remainingSeconds, grantedSeconds int64, err error) {
	found, err := m.queryLease(ctx, queryTimeToLive, id)
	if found.isNotPrimary {
		return 0, 0, ErrNotPrimary
	}
	return found.remainingSeconds, found.ttlSeconds, err
}

// GetTimeToLiveForCopy is GetTimeToLive without ErrNotPrimary.
func (m *Manager) GetTimeToLiveForCopy(ctx context.Context, id mvcc.LeaseID) (remainingSeconds, grantedSeconds int64, err error) {
	found, err := m.queryLease(ctx, queryTimeToLive, id)
	return found.remainingSeconds, found.ttlSeconds, err
}

// WaitForLeaderApply returns nil once the leader has applied every entry that was committed before the call.
func (m *Manager) WaitForLeaderApply(ctx context.Context) error {
	return m.repeatCall(ctx, m.requestTimeout, func(deadline time.Time) (bool, error) {
		_, err := m.appliedCalls.submitQueries(ctx, time.Until(deadline), []query{{kind: queryTimeToLive}})
		return err == nil, err
	})
}

// GetCount returns the number of leases that this member has applied.
func (m *Manager) GetCount() int { return m.options.Timers.GetCount() }

// ListIDs returns the leases that this member has applied, in no particular order.
func (m *Manager) ListIDs() []mvcc.LeaseID { return m.options.Timers.listIDs() }

// queryLease repeats a query until a leader answers it with certainty.
func (m *Manager) queryLease(ctx context.Context, kind queryKind, id mvcc.LeaseID) (answer, error) {
	ids, answers := []mvcc.LeaseID{id}, make([]answer, 1)
	err := m.repeatCall(ctx, m.requestTimeout, func(deadline time.Time) (bool, error) {
		if isComplete, err := m.resolveUncertainAnswers(ctx, deadline, m.immediateCalls, query{kind: kind}, ids, answers); isComplete || err != nil {
			return isComplete, err
		}
		return m.resolveUncertainAnswers(ctx, deadline, m.appliedCalls, query{kind: kind}, ids, answers)
	})
	if answers[0].status == statusNotFound {
		return answers[0], rpctypes.ErrGRPCLeaseNotFound
	}
	return answers[0], err
}

// repeatCall repeats callLeader until it reports completion, or for timeout. Every query is idempotent.
func (m *Manager) repeatCall(ctx context.Context, timeout time.Duration, callLeader func(deadline time.Time) (isComplete bool, err error)) error {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		switch isComplete, err := callLeader(deadline); {
		case isComplete:
			return nil
		case errors.Is(err, consensus.ErrStopped):
			return err
		case err != nil:
			m.options.Logger.Debug("lease call to the leader failed", "error", err)
		}
		select {
		case <-time.After(min(queryRetryInterval, time.Until(deadline))):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return consensus.ErrTimeout
}

// resolveUncertainAnswers sends template for each ids[i] whose answers[i] is uncertain, and reports whether none remains.
func (m *Manager) resolveUncertainAnswers(ctx context.Context, deadline time.Time, calls *batcher, template query, ids []mvcc.LeaseID, answers []answer) (bool, error) {
	queries := make([]query, 0, len(ids))
	for index, id := range ids {
		if answers[index].status == statusUncertain {
			template.id = id
			queries = append(queries, template)
		}
	}
	received, err := calls.submitQueries(ctx, time.Until(deadline), queries)
	if err != nil {
		return false, err
	}
	isComplete := true
	for index := range answers {
		if answers[index].status == statusUncertain {
			answers[index], received = received[0], received[1:]
			isComplete = isComplete && answers[index].status != statusUncertain
		}
	}
	return isComplete, nil
}
