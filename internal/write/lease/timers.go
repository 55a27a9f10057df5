package lease

import (
	"cmp"
	"sync"
	"time"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

// TimerSizeBytes is an upper bound for the memory of one lease in Timers: its timerSlot.
const TimerSizeBytes = 64

// removalState tells whether a removal of the lease may be in the log of the current term.
type removalState byte

const (
	// noRemoval guarantees that the lease exists while this member leads the term.
	noRemoval removalState = iota
	// revoking means that a client asked to revoke the lease. It may never be proposed.
	revoking
	// expiring means that the leader decided to remove the lease. It refuses renewals for the rest of the term.
	expiring
)

type timer struct {
	Record
	// deadlineMilliseconds is relative to Timers.origin. The largest TTL almost overflows a time.Duration.
	deadlineMilliseconds int64
	// nextIndex continues the hash chain of the timerTable.
	nextIndex int32
	// streamID is that of the latest renewal.
	streamID streamID
	// postponedMilliseconds of the deadline are beyond the TTL.
	postponedMilliseconds uint16
	removal               removalState
}

// Timers holds the deadline of every lease. The applier keeps its set of leases
// equal to the store's on every member. Deadlines and removal states mean
// something only on the leader of term, because only it receives renewals.
type Timers struct {
	// CheckSize returns an error if the member has no memory for timers of sizeBytes. It may be replaced before the first use.
	CheckSize func(sizeBytes int64) error
	// origin carries a monotonic clock reading, so changes of the wall clock have no effect.
	origin            time.Time
	graceMilliseconds int64
	isSuspended       func() bool

	mutex sync.Mutex
	// term is the term of the last applied entry.
	term   uint64
	table  *timerTable
	delays delayReports
	// wasSuspended is the last result of isSuspended.
	wasSuspended bool
}

// NewTimers returns an empty set of timers. In a new term each lease gets its
// full TTL plus termGrace, the time that a client needs to reach the new leader.
func NewTimers(termGrace time.Duration) *Timers {
	return &Timers{CheckSize: func(int64) error { return nil }, origin: time.Now(), graceMilliseconds: termGrace.Milliseconds(), table: newTimerTable()}
}

// getNowMilliseconds rounds down. Deadlines are compared strictly, so none passes early.
func (t *Timers) getNowMilliseconds() int64 { return time.Since(t.origin).Milliseconds() }

func (t *timer) restartCountdown(nowMilliseconds int64) {
	t.deadlineMilliseconds, t.postponedMilliseconds = nowMilliseconds+t.TTLSeconds*1000, 0
}

// Load replaces all timers with the leases in store, whose last applied entry has the given term.
func (t *Timers) Load(store *mvcc.Store, term uint64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.term, t.table = term, newTimerTable()
	var sizeBytes int64
	var sizeErr error
	err := VisitRecords(store, func(record Record) {
		sizeBytes += TimerSizeBytes
		if sizeErr = t.CheckSize(sizeBytes); sizeErr == nil {
			t.addLocked(record)
		}
	})
	return cmp.Or(err, sizeErr)
}

// GetSizeBytes returns an upper bound of the timers' memory.
func (t *Timers) GetSizeBytes() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return int64(int(t.table.count)*TimerSizeBytes + len(t.delays)*delayReportSizeBytes)
}

// StartTerm restarts every timer. The applier calls it before the first entry
// of term: no removal decided in an earlier term can take effect after that.
func (t *Timers) StartTerm(term uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.term, t.delays = term, nil
	startMilliseconds := t.getNowMilliseconds() + t.graceMilliseconds
	t.table.updateTimers(func(timer *timer) {
		timer.restartCountdown(startMilliseconds)
		timer.removal = noRemoval
	})
}

// Add starts the timer of a new lease.
func (t *Timers) Add(record Record) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addLocked(record)
}

func (t *Timers) addLocked(record Record) {
	added := timer{Record: record}
	added.restartCountdown(t.getNowMilliseconds())
	t.table.addTimer(added)
}

// Remove deletes the timer of the lease id, which must exist.
func (t *Timers) Remove(id mvcc.LeaseID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.table.removeTimer(id)
}

// FindRecord returns the record of the lease id, if it exists. Unlike a read of the store, it never waits for the disk.
func (t *Timers) FindRecord(id mvcc.LeaseID) (_ Record, exists bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.table.findTimer(id); found != nil {
		return found.Record, true
	}
	return Record{}, false
}

// GetCount returns the number of leases.
func (t *Timers) GetCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return int(t.table.count)
}

// listIDs returns the ID of every lease, in no particular order.
func (t *Timers) listIDs() []mvcc.LeaseID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.table.listIDs()
}

func (t *Timers) getTerm() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.term
}

// markExpired marks up to maxCount leases whose deadlines have passed, and
// returns them. A lease that still exists after retryInterval is returned again.
func (t *Timers) markExpired(term uint64, maxCount int, retryInterval time.Duration) []Grant {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.updateSuspensionLocked() {
		return nil
	}
	var expired []Grant
	nowMilliseconds := t.getNowMilliseconds()
	t.removeOldDelaysLocked(nowMilliseconds)
	for t.term == term && len(expired) < maxCount {
		first := t.table.findOverdueTimer(nowMilliseconds)
		if first == nil {
			break
		}
		if !t.tryPostponeLocked(first, nowMilliseconds) {
			first.removal = expiring
			first.deadlineMilliseconds = nowMilliseconds + retryInterval.Milliseconds()
			expired = append(expired, first.Grant)
		}
	}
	return expired
}

// answerQueries replaces the uncertain ones of answers, for the leader of term. isUpToDate reports whether
// this member has applied every grant and removal of a lease that was committed when the queries arrived.
func (t *Timers) answerQueries(term uint64, queries []query, answers []answer, isUpToDate func(mvcc.LeaseID) bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.term > term {
		return consensus.ErrLeaderChanged
	}
	nowMilliseconds := t.getNowMilliseconds()
	for index, query := range queries {
		switch {
		case answers[index].status != statusUncertain:
		case query.kind == queryReportDelay:
			t.recordDelayLocked(query.streamID, nowMilliseconds)
			answers[index] = answer{status: statusNotFound}
		case t.term == term:
			answers[index] = t.answerQueryLocked(query, isUpToDate(query.id), nowMilliseconds)
		case isUpToDate(query.id):
			answers[index] = t.answerBeforeTermLocked(query, term)
		}
	}
	return nil
}

// answerBeforeTermLocked answers before StartTerm(term). A renewal has nothing to change,
// because that call restarts the timer. A revoke must wait, because that call would clear its mark.
func (t *Timers) answerBeforeTermLocked(query query, term uint64) answer {
	switch timer := t.table.findTimer(query.id); {
	case timer == nil:
		return answer{status: statusNotFound}
	case query.kind == queryPrepareRevoke:
		return answer{status: statusUncertain}
	default:
		return answer{status: statusFound, term: term, grantLogIndex: timer.LogIndex, ttlSeconds: timer.TTLSeconds, remainingSeconds: timer.TTLSeconds}
	}
}

func (t *Timers) answerQueryLocked(query query, isUpToDate bool, nowMilliseconds int64) answer {
	timer := t.table.findTimer(query.id)
	switch {
	case !isUpToDate && (timer == nil || timer.removal != noRemoval):
		return answer{status: statusUncertain}
	case timer == nil:
		return answer{status: statusNotFound}
	case query.kind == queryRenew && timer.removal == expiring:
		// "Not found" could be wrong too: the removal has no effect if the term ends first.
		return answer{status: statusUncertain}
	case query.kind == queryRenew:
		timer.streamID = query.streamID
		timer.restartCountdown(nowMilliseconds)
		t.table.recordDeadline(timer)
	case query.kind == queryPrepareRevoke:
		timer.removal = max(timer.removal, revoking)
	}
	found := answer{status: statusFound, term: t.term, grantLogIndex: timer.LogIndex, ttlSeconds: timer.TTLSeconds}
	if timer.removal != expiring {
		// The current millisecond has partly elapsed, so it is not counted.
		found.remainingSeconds = max(timer.deadlineMilliseconds-nowMilliseconds-1, 0) / 1000
	}
	return found
}
