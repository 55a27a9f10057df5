package capacity

import (
	"math"
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
)

const (
	// stallElectionTimeouts without progress make a voter stalled. A shorter time would raise the alarm for one slow fsync.
	stallElectionTimeouts = 3
	// ReportElectionTimeouts is the lifetime of a report. It covers a restart, so that one beside a full disk does not stop the writes.
	ReportElectionTimeouts = 30
	// typicalVoterCount sizes the slices that need no heap allocation.
	typicalVoterCount = 9
)

// chargePoint says that the charges of the entries through index add up to chargedBytes.
type chargePoint struct {
	index        uint64
	chargedBytes int64
}

// Report is what the leader knows of a member when its status arrives.
type Report struct {
	Space DiskSpace
	Credit
	// MatchIndex is the last entry that the member has stored, and IsBehind means that a later one is committed.
	MatchIndex uint64
	IsBehind   bool
}

type account struct {
	Report
	hasReported bool
	// progressAt is the tick of the last report that was not behind, or had a new MatchIndex.
	reportedAt, progressAt int64
	// The Credit includes the first settledBytes of Ledger.chargedBytes. reportedBytes is that sum at reportedAt.
	// progressBytes is the sum at the report before progressAt, because later charges may not have reached the member.
	settledBytes, reportedBytes, progressBytes int64
	// nextSettlement becomes settledBytes once CreditIndex reaches it.
	nextSettlement chargePoint
}

// Ledger is one leader's account of the members' credits. Times are in ticks. It is not safe for concurrent use.
type Ledger struct {
	leader                   membership.NodeID
	electedAt, electionTicks int64
	accounts                 map[membership.NodeID]*account
	// chargedBytes is the sum of all charges of the term, and queuedSums has that sum for each batch that awaits its append.
	chargedBytes int64
	queuedSums   []int64
	appended     chargePoint
}

// NewLedger returns the Ledger of a term that starts at now.
func NewLedger(leader membership.NodeID, now, electionTicks int64) *Ledger {
	return &Ledger{leader: leader, electedAt: now, electionTicks: electionTicks, accounts: map[membership.NodeID]*account{}}
}

func (l *Ledger) getAccount(id membership.NodeID) *account {
	a := l.accounts[id]
	if a == nil {
		a = &account{reportedAt: l.electedAt, progressAt: l.electedAt}
		l.accounts[id] = a
	}
	return a
}

// AddReport replaces the credit of the member id.
func (l *Ledger) AddReport(id membership.NodeID, report Report, now int64) {
	a := l.getAccount(id)
	if !report.IsBehind || report.MatchIndex != a.MatchIndex {
		a.progressAt, a.progressBytes = now, a.reportedBytes
	}
	a.Report, a.hasReported, a.reportedAt, a.reportedBytes = report, true, now, l.chargedBytes
	if report.CreditIndex >= l.appended.index || report.CreditBytes == nil {
		a.settledBytes, a.nextSettlement = l.appended.chargedBytes, l.appended
	} else if report.CreditIndex >= a.nextSettlement.index {
		a.settledBytes, a.nextSettlement = a.nextSettlement.chargedBytes, l.appended
	}
}

// ChargeBatch charges every member for a batch that the leader has queued. It takes at least encodedBytes, in the log.
func (l *Ledger) ChargeBatch(charge Amounts, encodedBytes int) {
	l.chargedBytes += max(charge.GetTotalBytes(), int64(encodedBytes))
	l.queuedSums = append(l.queuedSums, l.chargedBytes)
}

// RecordAppend reports that the entry at index has the oldest batchCount queued batches.
func (l *Ledger) RecordAppend(index uint64, batchCount int) {
	l.appended = chargePoint{index: index, chargedBytes: l.queuedSums[batchCount-1]}
	l.queuedSums = slices.Delete(l.queuedSums, 0, batchCount)
}

// DropQueuedBatches reports that no queued batch will be appended. Their charges settle together with the last appended entry.
func (l *Ledger) DropQueuedBatches() {
	l.appended.chargedBytes, l.queuedSums = l.chargedBytes, nil
}

// GetLimits returns what a majority of voters can store. Puts are limited only by whether any credit remains, because one batch fits in the margin.
func (l *Ledger) GetLimits(voters []membership.NodeID, now int64) (limits Limits) {
	var hasPutCredit bool
	if hasPutCredit, limits.FullVoter = l.checkPutCredit(voters, now); hasPutCredit {
		limits.AvailableBytes[Put] = math.MaxInt64
	}
	if limits.FullVoter == 0 {
		limits.MaxBytes[Put] = math.MaxInt64
	}
	for class := Put + 1; class < classCount; class++ {
		limits.AvailableBytes[class], limits.MaxBytes[class] = l.getMajorityCredit(class, voters, now)
	}
	return limits
}

// FindVoterUsingReserve returns a voter whose reserve the commits consume, because no majority has
// credit for Puts. It returns zero if there is none, or if nothing can commit.
func (l *Ledger) FindVoterUsingReserve(voters []membership.NodeID, now int64) membership.NodeID {
	_, fullVoter := l.checkPutCredit(voters, now)
	return fullVoter
}

func (l *Ledger) isStalled(a *account, now int64) bool {
	return now-a.progressAt >= stallElectionTimeouts*l.electionTicks
}

func (l *Ledger) getUnsettledBytes(a *account) int64 { return l.chargedBytes - a.settledBytes }

func (a *account) getCreditBytes(class Class) int64 {
	if a.CreditBytes == nil {
		return math.MaxInt64
	}
	return a.CreditBytes[class]
}

// checkPutCredit limits the credit of a voter that stores nothing by the smallest remaining reserve of the voters that store
// the entries in its place. That reserve shrinks by what is charged, so half of it remains for the alarm and the deletions.
func (l *Ledger) checkPutCredit(voters []membership.NodeID, now int64) (hasCredit bool, fullVoter membership.NodeID) {
	var creditCount, delayedCount, lowCount int
	reserveBytes := int64(math.MaxInt64)
	for _, id := range voters {
		// An exhausted leader still appends.
		if a := l.getAccount(id); !l.isStalled(a, now) && (a.Space == DiskSpaceLow || a.Space == DiskSpaceExhausted && id == l.leader) {
			lowCount, fullVoter = lowCount+1, id
			if a.ReserveBytes > 0 {
				reserveBytes = min(reserveBytes, max(a.ReserveBytes-l.getUnsettledBytes(a), 0))
			}
		}
	}
	for _, id := range voters {
		switch a := l.getAccount(id); {
		case a.Space != DiskSpaceAvailable || now-a.reportedAt >= ReportElectionTimeouts*l.electionTicks:
		case l.getUnsettledBytes(a) <= a.getCreditBytes(Put) && l.chargedBytes-a.progressBytes <= reserveBytes:
			creditCount++
		case !l.isStalled(a, now):
			delayedCount++
		}
	}
	if membership.IsMajority(creditCount+delayedCount, len(voters)) || !membership.IsMajority(creditCount+delayedCount+lowCount, len(voters)) {
		fullVoter = 0
	}
	// A follower protects its remaining reserve by refusing entries. The leader stores each one, so Puts wait for its successor.
	return membership.IsMajority(creditCount, len(voters)) && l.getAccount(l.leader).Space != DiskSpaceExhausted, fullVoter
}

// getMajorityCredit leaves out the stalled voters, unless the others are no majority. Until a majority has reported, a deletion waits.
func (l *Ledger) getMajorityCredit(class Class, voters []membership.NodeID, now int64) (availableBytes, maxBytes int64) {
	for _, includesStalled := range []bool{false, true} {
		available, credits := make([]int64, 0, typicalVoterCount), make([]int64, 0, typicalVoterCount)
		for _, id := range voters {
			switch a := l.getAccount(id); {
			case l.isStalled(a, now) && !includesStalled:
			case a.hasReported:
				available, credits = append(available, a.getCreditBytes(class)-l.getUnsettledBytes(a)), append(credits, a.getCreditBytes(class))
			default:
				available, credits = append(available, 0), append(credits, math.MaxInt64)
			}
		}
		if majorityIndex := len(credits) - (len(voters)/2 + 1); majorityIndex >= 0 {
			slices.Sort(available)
			slices.Sort(credits)
			return available[majorityIndex], credits[majorityIndex]
		}
	}
	return 0, 0 // There are no voters.
}
