package lease

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	electionTimeout = time.Second
	roundTripTime   = time.Millisecond
	maxLeaseCount   = 2000
)

// fakeMember is a Node and a Proposer. It believes that it leads believedTerm,
// while the rest of the cluster is in clusterTerm.
type fakeMember struct {
	*Manager
	timers  *Timers
	handler func(context.Context, []byte) ([]byte, error)

	mutex                     sync.Mutex
	believedTerm, clusterTerm uint64
	logIndex                  uint64
	leases                    map[mvcc.LeaseID]Grant
	callCount                 int
	// unappliedCounts has the number of commands of each lease that wait for apply.
	unappliedCounts map[mvcc.LeaseID]int
	// logErr fails the searches of the log.
	logErr error
	// applyResumed is closed unless apply is blocked.
	applyResumed chan struct{}
}

func startFakeMember(t *testing.T) *fakeMember {
	m := &fakeMember{timers: NewTimers(electionTimeout), leases: map[mvcc.LeaseID]Grant{}, unappliedCounts: map[mvcc.LeaseID]int{}, applyResumed: make(chan struct{})}
	close(m.applyResumed)
	m.startTerm(1)
	m.Manager = Start(Options{Node: m, Proposer: m, Timers: m.timers, MemoryBytes: maxLeaseCount * TimerSizeBytes, ElectionTimeout: electionTimeout})
	t.Cleanup(m.Stop)
	return m
}

func (m *fakeMember) runLocked(action func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	action()
}

func (m *fakeMember) startTerm(term uint64) {
	m.runLocked(func() {
		m.believedTerm, m.clusterTerm = term, term
		m.timers.StartTerm(term)
	})
}

func (m *fakeMember) blockApply() (resume func()) {
	resumed := make(chan struct{})
	m.runLocked(func() { m.applyResumed = resumed })
	return func() { close(resumed) }
}

func (m *fakeMember) waitForApply(ctx context.Context) error {
	var resumed chan struct{}
	m.runLocked(func() { resumed = m.applyResumed })
	select {
	case <-resumed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *fakeMember) hasLease(id mvcc.LeaseID) (exists bool) {
	m.runLocked(func() { _, exists = m.leases[id] })
	return exists
}

func (m *fakeMember) GetHeader() (uint64, consensus.NodeID, uint64) { return 1, 1, 0 }

func (m *fakeMember) GetLeadership() (leader consensus.NodeID, term uint64, changed <-chan struct{}) {
	m.runLocked(func() { term = m.believedTerm })
	return 1, term, nil
}

func (m *fakeMember) ConfirmLeadership(_ context.Context, term uint64) (err error) {
	time.Sleep(roundTripTime)
	m.runLocked(func() {
		if term != m.clusterTerm {
			err = consensus.ErrTimeout
		}
	})
	return err
}

func (m *fakeMember) WaitLinearizable(ctx context.Context) error {
	_, term, _ := m.GetLeadership()
	if err := m.ConfirmLeadership(ctx, term); err != nil {
		return err
	}
	return m.waitForApply(ctx)
}

func (m *fakeMember) HandleLeaderCalls(handler func(context.Context, []byte) ([]byte, error)) {
	m.handler = handler
}

func (m *fakeMember) CallLeader(ctx context.Context, request []byte) ([]byte, error) {
	m.runLocked(func() { m.callCount++ })
	return m.handler(ctx, request)
}

func (m *fakeMember) addUnappliedCommand(id mvcc.LeaseID) (remove func()) {
	m.runLocked(func() { m.unappliedCounts[id]++ })
	return func() { m.runLocked(func() { m.unappliedCounts[id]-- }) }
}

func (m *fakeMember) VisitUnappliedLeases(_ context.Context, _ uint64, visit func(mvcc.LeaseID)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, count := range m.unappliedCounts {
		if count > 0 && m.logErr == nil {
			visit(id)
		}
	}
	return m.logErr
}

func (m *fakeMember) GrantLease(ctx context.Context, id mvcc.LeaseID, ttlSeconds int64) (mvcc.Revision, error) {
	defer m.addUnappliedCommand(id)()
	if err := m.waitForApply(ctx); err != nil {
		return 0, err
	}
	m.runLocked(func() {
		m.logIndex++
		m.leases[id] = Grant{ID: id, LogIndex: m.logIndex}
		m.timers.Add(Record{Grant: m.leases[id], TTLSeconds: ttlSeconds})
	})
	return 1, nil
}

func (m *fakeMember) RemoveLeases(ctx context.Context, term uint64, grants []Grant) (_ mvcc.Revision, removedCount int, err error) {
	for _, grant := range grants {
		defer m.addUnappliedCommand(grant.ID)()
	}
	if err := m.waitForApply(ctx); err != nil {
		return 0, 0, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if term != m.clusterTerm {
		return 0, 0, ErrStaleTerm
	}
	for _, grant := range grants {
		if m.leases[grant.ID] == grant {
			delete(m.leases, grant.ID)
			m.timers.Remove(grant.ID)
			removedCount++
		}
	}
	return 1, removedCount, nil
}

func (m *fakeMember) grantLease(t *testing.T, id mvcc.LeaseID, ttlSeconds int64) {
	_, err := m.Grant(t.Context(), id, ttlSeconds)
	require.NoError(t, err)
}

func (m *fakeMember) assertRenewal(t *testing.T, id mvcc.LeaseID, expectedTTLSeconds int64) {
	renewals, _, err := m.Renew(t.Context(), []mvcc.LeaseID{id}, true)
	assert.NoError(t, err)
	assert.Equal(t, []Renewal{{ID: id, TTLSeconds: expectedTTLSeconds}}, renewals)
}

func (m *fakeMember) requireUndecided(t *testing.T, id mvcc.LeaseID) {
	renewals, undecidedIDs, err := m.Renew(t.Context(), []mvcc.LeaseID{id}, true)
	require.NoError(t, err)
	require.Empty(t, renewals)
	require.Equal(t, []mvcc.LeaseID{id}, undecidedIDs)
}

func testWithFakeMember(t *testing.T, test func(*testing.T, *fakeMember)) {
	synctest.Test(t, func(t *testing.T) { test(t, startFakeMember(t)) })
}

func TestLeaseExpiresOneTTLAfterRenewal(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		m.grantLease(t, 1, 10)
		m.grantLease(t, 2, MaxTTLSeconds)
		time.Sleep(7500 * time.Millisecond)
		remainingSeconds, grantedSeconds, err := m.GetTimeToLive(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, []int64{2, 10}, []int64{remainingSeconds, grantedSeconds})
		m.assertRenewal(t, 1, 10)
		time.Sleep(10*time.Second - roundTripTime)
		require.True(t, m.hasLease(1))
		time.Sleep(2 * expiryCheckInterval)
		require.True(t, m.hasLease(2))
		require.Equal(t, []mvcc.LeaseID{2}, m.ListIDs())
		m.assertRenewal(t, 1, 0)
		_, _, err = m.GetTimeToLive(t.Context(), 1)
		require.ErrorIs(t, err, rpctypes.ErrGRPCLeaseNotFound)
	})
}

func TestMembersGrantDisjointRunsOfIDs(t *testing.T) {
	isGranted := map[mvcc.LeaseID]bool{}
	for range 3 {
		testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
			first, err := m.Grant(t.Context(), mvcc.NoLease, 10)
			require.NoError(t, err)
			second, err := m.Grant(t.Context(), mvcc.NoLease, 10)
			require.NoError(t, err)
			require.Equal(t, first.ID+1, second.ID)
			require.False(t, isGranted[first.ID] || isGranted[second.ID])
			isGranted[first.ID], isGranted[second.ID] = true, true
		})
	}
}

func TestGrantAppliesDefaultsAndLimit(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		for range maxLeaseCount {
			granted, err := m.Grant(t.Context(), mvcc.NoLease, -1)
			require.NoError(t, err)
			require.Positive(t, granted.ID)
			require.EqualValues(t, 2, granted.TTLSeconds)
		}
		_, err := m.Grant(t.Context(), mvcc.NoLease, 10)
		require.ErrorIs(t, err, ErrTooManyLeases)
		require.Equal(t, maxLeaseCount, m.GetCount())
		time.Sleep(2*time.Second + 2*expiryCheckInterval)
		require.Zero(t, m.GetCount(), "all leases expire in one check")
		m.grantLease(t, 1, 10)
	})
}

func TestDeposedLeaderAcknowledgesAndRemovesNothing(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		m.grantLease(t, 1, 10)
		m.runLocked(func() { m.clusterTerm = 2 })
		_, _, err := m.Renew(t.Context(), []mvcc.LeaseID{1}, true)
		require.ErrorIs(t, err, consensus.ErrTimeout)
		time.Sleep(time.Minute)
		require.True(t, m.hasLease(1))

		m.startTerm(3)
		time.Sleep(10*time.Second + electionTimeout - expiryCheckInterval)
		m.assertRenewal(t, 1, 10)
	})
}

func TestRenewalsContinueWhileApplyIsBlocked(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		m.grantLease(t, 1, 2)
		resumeApply := m.blockApply()
		// A query about an unknown lease must not delay the others.
		var unknownQuery sync.WaitGroup
		unknownQuery.Go(func() { m.assertRenewal(t, 2, 0) })
		for range 5 {
			time.Sleep(time.Second)
			startTime := time.Now()
			m.assertRenewal(t, 1, 2)
			require.LessOrEqual(t, time.Since(startTime), 2*roundTripTime)
		}
		resumeApply()
		unknownQuery.Wait()
		require.True(t, m.hasLease(1))
	})
}

// The removal may already be committed and visible on other members.
func TestRenewalWaitsForPendingRemoval(t *testing.T) {
	for name, startRemoval := range map[string]func(*testing.T, *fakeMember){
		"expiry": func(*testing.T, *fakeMember) { time.Sleep(101 * time.Second) },
		"revoke": func(t *testing.T, m *fakeMember) {
			go func() {
				_, err := m.Revoke(t.Context(), 1)
				assert.NoError(t, err)
			}()
			time.Sleep(10 * roundTripTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
				m.grantLease(t, 1, 100) // The TTL outlasts the revoke, which would otherwise race with the expiry.
				defer m.blockApply()()
				startRemoval(t, m)
				m.requireUndecided(t, 1)
				t.Cleanup(synctest.Wait)
			})
		})
	}
}

func TestRevokeIsRepeatedInNewTerm(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		m.grantLease(t, 1, 100)
		resumeApply := m.blockApply()
		time.AfterFunc(time.Second, func() {
			m.startTerm(2)
			resumeApply()
		})
		_, err := m.Revoke(t.Context(), 1)
		require.NoError(t, err)
		require.False(t, m.hasLease(1))
		_, err = m.Revoke(t.Context(), 1)
		require.ErrorIs(t, err, rpctypes.ErrGRPCLeaseNotFound)
	})
}

func TestConcurrentRenewalsShareCalls(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		for id := range mvcc.LeaseID(maxLeaseCount) {
			m.grantLease(t, id+1, int64(id)+10)
		}
		var renewals sync.WaitGroup
		for id := range mvcc.LeaseID(maxLeaseCount) {
			renewals.Go(func() { m.assertRenewal(t, id+1, int64(id)+10) })
		}
		renewals.Wait()
		m.runLocked(func() { require.LessOrEqual(t, m.callCount, 3) })
	})
}

func TestTimerSizeBoundsMemory(t *testing.T) {
	measureHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	initialBytes, timers := measureHeapBytes(), NewTimers(0)
	for count := int64(1); count <= 200_000; count++ {
		timers.Add(Record{Grant: Grant{ID: mvcc.LeaseID(count)}, TTLSeconds: 10})
		timers.recordDelayLocked(streamID(count), 0)
		if count%20_000 == 0 {
			require.LessOrEqual(t, measureHeapBytes()-initialBytes, timers.GetSizeBytes())
			require.Equal(t, count*(TimerSizeBytes+delayReportSizeBytes), timers.GetSizeBytes())
		}
	}
	runtime.KeepAlive(timers)
}

func FuzzLeaderCall(f *testing.F) {
	f.Add(encodeCall([]query{{kind: queryRenew, id: -7}, {kind: queryPrepareRevoke, id: 1}}, true))
	f.Add(encodeCall([]query{{kind: queryRenew, id: 1}, {kind: queryReportDelay, streamID: 9}}, false))
	f.Add(encodeAnswers([]answer{{status: statusFound, term: 1, grantLogIndex: 2, ttlSeconds: 3, remainingSeconds: 4}}))
	f.Add([]byte{streamCallFormatVersion + 1, 0})
	withPermit := query{kind: queryRenew, streamID: 1, id: 2, permit: auth.Permit{Name: "alice", Revision: 3}}
	f.Add(encodeCall([]query{withPermit, withPermit, {kind: queryTimeToLive, id: 4}}, false))
	f.Fuzz(func(t *testing.T, data []byte) {
		if queries, waitsForApply, err := decodeCall(data); err == nil {
			require.Equal(t, data, encodeCall(queries, waitsForApply))
		}
		if answers, err := decodeAnswers(data, len(data)/answerSizeBytes); err == nil {
			require.Equal(t, string(data), string(encodeAnswers(answers)))
		}
	})
}

func TestUnknownFormatVersionsAreRefused(t *testing.T) {
	_, _, err := decodeCall([]byte{streamCallFormatVersion + 1, 0})
	require.ErrorContains(t, err, "lease call that starts with 0300 and has 2 bytes is not in format version 1")
	value := make([]byte, recordSizeBytes)
	value[0] = recordFormatVersion + 1
	_, err = decodeRecord(encodeRecordKey(1), value)
	require.ErrorContains(t, err, "is not in format version 1")
}
