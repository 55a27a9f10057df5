// Package check decides whether a recorded history keeps Levee's promises. It is
// written from the documented behavior and shares no code with the server.
//
// The checker first replays the writes, in the order of the reference history,
// on a model of the store. It then compares every response with that model.
package check

import (
	"fmt"

	"levee.example/levee/internal/bench/verify/history"
)

// Promise names a property of docs/guarantees.md.
type Promise string

// The promises.
const (
	Durability       Promise = "durability"
	Linearizability  Promise = "linearizability"
	RangeConsistency Promise = "range-consistency"
	WatchDelivery    Promise = "watch-delivery"
	WatchEviction    Promise = "watch-eviction"
	MemoryBudget     Promise = "memory-budget"
	RetryableErrors  Promise = "retryable-errors"
	LeaseLifetime    Promise = "lease-lifetime"
	Recovery         Promise = "recovery"
	Convergence      Promise = "convergence"
	BackupFreshness  Promise = "backup-freshness"
	UniqueRevisions  Promise = "unique-revisions"
)

// maxViolationsPerPromise limits the report: one defect usually causes many violations.
const maxViolationsPerPromise = 5

// Violation is evidence that a promise was broken.
type Violation struct {
	Promise     Promise
	Description string
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s", v.Promise, v.Description) }

// Options selects the contract.
type Options struct {
	// IsEtcd accepts what etcd does and Levee must not: it omits prev_kv after a
	// compaction, returns errors of any code, names no last delivered revision, and
	// after a snapshot cancels an idle watch as compacted despite its later progress.
	IsEtcd bool
}

// Result is the outcome of CheckHistory.
type Result struct {
	Violations []Violation
	Counts     Counts
	// Next is the beginning of the next round's history: the final state, and the
	// requests that may still take effect.
	Next *history.History
}

type checker struct {
	options Options
	history *history.History
	model   *model
	// floor is the newest revision that any client had seen at a given time.
	floor *timeline
	// requestedCompaction bounds the compaction revision from above, and
	// acknowledgedCompaction bounds it from below.
	requestedCompaction, acknowledgedCompaction *timeline
	// appliedWrites holds the revision of each write that changed something.
	appliedWrites map[*history.Write]*history.Revision
	// leaseDeletions holds the revision that deleted each lease's keys.
	leaseDeletions map[int64]*history.Revision

	violationCounts map[Promise]int
	result          Result
}

// CheckHistory checks every promise. It does not modify recorded.
func CheckHistory(recorded *history.History, options Options) Result {
	c := &checker{
		options:         options,
		history:         recorded,
		model:           newModel(recorded),
		appliedWrites:   map[*history.Write]*history.Revision{},
		leaseDeletions:  map[int64]*history.Revision{},
		violationCounts: map[Promise]int{},
		result:          Result{Counts: Counts{}},
	}
	c.buildTimelines()
	c.replayWrites()
	c.checkRealTimeOrder()
	c.checkRegisters()
	c.checkReads()
	c.checkHashes()
	c.checkWatchStreams()
	c.checkLeases()
	c.checkErrors()
	c.checkIncidents()
	c.checkBackups()
	c.result.Next = c.beginNextHistory()
	if recorded.Recovery != nil {
		c.checkRecovery(recorded.Recovery)
	}
	return c.result
}

func (c *checker) reportViolation(promise Promise, format string, arguments ...any) {
	if c.violationCounts[promise]++; c.violationCounts[promise] <= maxViolationsPerPromise {
		c.result.Violations = append(c.result.Violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) checkIncidents() {
	promises := map[history.IncidentKind]Promise{
		history.IncidentOutOfMemory:   MemoryBudget,
		history.IncidentExit:          Recovery,
		history.IncidentUnavailable:   Recovery,
		history.IncidentWatchStuck:    WatchDelivery,
		history.IncidentDivergence:    Convergence,
		history.IncidentDiscardedData: Recovery,
	}
	for _, incident := range c.history.Incidents {
		c.reportViolation(promises[incident.Kind], "%s at %v: %s", incident.Kind, incident.Time, incident.Description)
	}
}

// beginNextHistory carries a write with an unknown outcome over for one round,
// which bounds the history's size. Every member answered a later write between
// the rounds, so one that is applied later still is reported as unexplained.
func (c *checker) beginNextHistory() *history.History {
	next := &history.History{
		KeyPrefix:       c.history.KeyPrefix,
		InitialRevision: c.model.revision,
		InitialState:    c.model.readRange(history.NewPrefixRange(c.history.KeyPrefix), c.model.revision),
	}
	for i := range c.history.Writes {
		write := &c.history.Writes[i]
		isFromThisRound := len(c.history.Revisions) == 0 || write.EndTime > c.history.Revisions[0].ReceiveTime
		if isOutcomeUnknown(write) && c.appliedWrites[write] == nil && isFromThisRound {
			next.Writes = append(next.Writes, *write)
		}
	}
	var requested, acknowledged history.Compaction
	for _, compaction := range c.history.Compactions {
		if compaction.Error == nil && compaction.Revision > acknowledged.Revision {
			acknowledged = compaction
		} else if compaction.Error != nil && compaction.Revision > requested.Revision {
			requested = compaction
		}
	}
	next.Compactions = []history.Compaction{requested, acknowledged}
	return next
}
