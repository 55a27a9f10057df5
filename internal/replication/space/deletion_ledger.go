package space

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"levee.example/levee/internal/replication/consensus"
)

const (
	// reportLifetime is how long a voter counts after its last report.
	reportLifetime = 5 * time.Second
	// firstReportTimeout is how long a new leader expects the first report of each voter.
	firstReportTimeout = 2 * time.Second
	// reservationTimeout ends the reservation of a member that has failed. By then its command is in the log, or never will be.
	reservationTimeout = 30 * time.Second
)

// deletionLedger is the leader's account of the space that deletions may take. It is safe for concurrent use.
type deletionLedger struct {
	mutex        sync.Mutex
	reports      map[consensus.NodeID]*capacityReport
	reservations map[reservationID]reservation
	// termStartTime is the first call of reserveBytes in term.
	term          uint64
	termStartTime time.Time
}

type reservationID uint64

type reservation struct {
	sizeBytes int64
	deadline  time.Time
}

// deletionCapacity is the space that tombstones may take on one member. The fields are part of the peer format.
type deletionCapacity struct {
	// SharedBytes are for any key, and LeasedBytes only for those with a lease.
	SharedBytes, LeasedBytes int64
	IsDiskExhausted          bool
}

// deletionRequest describes the tombstones of one command.
type deletionRequest struct {
	// leasedBytes of sizeBytes belong to keys with a lease.
	sizeBytes, leasedBytes int64
	// Up to maxMajorityOnlyBytes, the deletion need not fit on a minority.
	maxMajorityOnlyBytes int64
}

// capacityReport is the result of Disk.getDeletionCapacity on one member.
type capacityReport struct {
	capacity   deletionCapacity
	receivedAt time.Time
	// The measurement does not include the deletions of unappliedBytes, whose entries end at unappliedIndex.
	unappliedBytes int64
	unappliedIndex uint64
}

func newDeletionLedger() *deletionLedger {
	return &deletionLedger{reports: map[consensus.NodeID]*capacityReport{}, reservations: map[reservationID]reservation{}}
}

// addReport records that member had capacity after it had applied appliedIndex.
func (l *deletionLedger) addReport(member consensus.NodeID, appliedIndex uint64, capacity deletionCapacity) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	report := &capacityReport{capacity: capacity, receivedAt: time.Now()}
	if previous := l.reports[member]; previous != nil && previous.unappliedIndex > appliedIndex {
		report.unappliedBytes, report.unappliedIndex = previous.unappliedBytes, previous.unappliedIndex
	}
	l.reports[member] = report
}

// reserveBytes adds the reservation id if request.sizeBytes is positive, and at most the returned UnreservedBytes.
func (l *deletionLedger) reserveBytes(id reservationID, request deletionRequest, members []consensus.Member, leader consensus.Status) capacityResponse {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(l.reports, func(_ consensus.NodeID, report *capacityReport) bool {
		return now.Sub(report.receivedAt) > reportLifetime
	})
	var reservedBytes int64
	for otherID, other := range l.reservations {
		if now.After(other.deadline) {
			l.endReservationLocked(otherID, leader.LastIndex)
		} else {
			reservedBytes += other.sizeBytes
		}
	}
	getCapacityBytes := func(r *capacityReport) int64 {
		return r.capacity.SharedBytes + min(r.capacity.LeasedBytes, request.leasedBytes)
	}
	getUnreservedBytes := func(r *capacityReport) int64 { return getCapacityBytes(r) - r.unappliedBytes - reservedBytes }
	response := capacityResponse{
		CapacityBytes:   l.getLimitBytesLocked(members, request.maxMajorityOnlyBytes, getCapacityBytes),
		UnreservedBytes: l.getLimitBytesLocked(members, request.maxMajorityOnlyBytes, getUnreservedBytes),
	}
	if l.term != leader.Term {
		l.term, l.termStartTime = leader.Term, now
	}
	// The voters that have reported so far may be the ones with full disks, so the deletion waits.
	isReportMissing := slices.ContainsFunc(members, func(m consensus.Member) bool { return m.IsVoter() && l.reports[m.ID] == nil })
	if isReportMissing && now.Sub(l.termStartTime) < firstReportTimeout {
		response.CapacityBytes = math.MaxInt64
	}
	if 0 < request.sizeBytes && request.sizeBytes <= response.UnreservedBytes {
		l.reservations[id] = reservation{sizeBytes: request.sizeBytes, deadline: now.Add(reservationTimeout)}
	}
	return response
}

// getLimitBytesLocked is getMajorityBytesLocked, but exceeds maxMajorityOnlyBytes only as far as on each member that accepts entries.
func (l *deletionLedger) getLimitBytesLocked(members []consensus.Member, maxMajorityOnlyBytes int64, getBytes func(*capacityReport) int64) int64 {
	limitBytes := l.getMajorityBytesLocked(members, getBytes)
	for _, member := range members {
		if report := l.reports[member.ID]; report != nil && !report.capacity.IsDiskExhausted {
			limitBytes = min(limitBytes, max(getBytes(report), maxMajorityOnlyBytes))
		}
	}
	return limitBytes
}

// getMajorityBytesLocked returns what a majority of the voters has at least, or all that report if they are fewer.
func (l *deletionLedger) getMajorityBytesLocked(members []consensus.Member, getBytes func(*capacityReport) int64) int64 {
	var sizes []int64
	voterCount := 0
	for _, member := range members {
		if !member.IsVoter() {
			continue
		}
		voterCount++
		if report := l.reports[member.ID]; report != nil {
			sizes = append(sizes, getBytes(report))
		}
	}
	if len(sizes) == 0 {
		return 0
	}
	slices.Sort(sizes)
	return sizes[max(len(sizes)-(voterCount/2+1), 0)]
}

// endReservation charges the reservation id to each member until that member has applied lastIndex.
func (l *deletionLedger) endReservation(id reservationID, lastIndex uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.endReservationLocked(id, lastIndex)
}

func (l *deletionLedger) endReservationLocked(id reservationID, lastIndex uint64) {
	ended, exists := l.reservations[id]
	if !exists {
		return
	}
	delete(l.reservations, id)
	for _, report := range l.reports {
		report.unappliedBytes, report.unappliedIndex = report.unappliedBytes+ended.sizeBytes, lastIndex
	}
}
