package space

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	capacityCallFormatVersion = 1
	capacityReportInterval    = 200 * time.Millisecond
	capacityReportTimeout     = time.Second
	// capacityWaitTimeout is how long a deletion waits for the reservations of others.
	capacityWaitTimeout = 5 * time.Second
	// Between two reports, a member may take this fraction of the unreserved capacity without a call.
	balanceDivisor = 32
	// A member may take this fraction of the margin between two compactions, even without any capacity.
	allowanceDivisor = 64
)

// DeletionNode is the part of consensus.Node that a DeletionLimit uses.
type DeletionNode interface {
	GetStatus() consensus.Status
	GetMembers() []consensus.Member
	HandleLeaderCalls(consensus.LeaderCallHandler)
	CallLeader(ctx context.Context, request []byte) ([]byte, error)
}

// DeletionStore is the part of mvcc.Store that a DeletionLimit uses.
type DeletionStore interface {
	GetFormat() version.Format
	GetRevisions() (current, compacted mvcc.Revision)
	MeasureDeletionSizes(context.Context) (mvcc.DeletionSizes, error)
}

// DeletionLimit admits a deletion only if a majority of the voters has the disk space to apply it, and to compact
// afterwards. A large one must also fit on each member that accepts entries.
// Members report their capacity to the leader, which keeps the reservations. It is safe for concurrent use.
type DeletionLimit struct {
	node   DeletionNode
	store  DeletionStore
	disk   *Disk
	ledger *deletionLedger
	// sizes is nil until the first measurement.
	sizes atomic.Pointer[mvcc.DeletionSizes]
	// isUnlimited, areRangesUnlimited and balanceBytes derive from the response to the last report.
	isUnlimited, areRangesUnlimited atomic.Bool
	balanceBytes                    atomic.Int64

	// allowanceMutex protects the fields below. allowanceBytes remain while the compaction revision is allowanceRevision.
	allowanceMutex    sync.Mutex
	allowanceBytes    int64
	allowanceRevision mvcc.Revision
}

// capacityCall reports a member's capacity. If SizeBytes is positive it requests Reservation, and otherwise it ends it.
// The fields are part of the peer format.
type capacityCall struct {
	FormatVersion uint8
	Member        consensus.NodeID
	AppliedIndex  uint64
	Capacity      deletionCapacity
	Reservation   reservationID
	// LeasedBytes of SizeBytes belong to keys with a lease.
	SizeBytes, LeasedBytes int64
}

// capacityResponse has the limits of the requested deletion, before its reservation. The fields are part of the peer format.
type capacityResponse struct {
	CapacityBytes, UnreservedBytes int64
	// IsUnlimited means that the deletion of all keys would fit on a majority, and AreRangesUnlimited that it would on each member that accepts entries.
	IsUnlimited, AreRangesUnlimited bool
}

// NewDeletionLimit returns a DeletionLimit. The caller calls Run for as long as it is in use.
func NewDeletionLimit(node DeletionNode, store DeletionStore, disk *Disk) *DeletionLimit {
	l := &DeletionLimit{node: node, store: store, disk: disk, ledger: newDeletionLedger()}
	node.HandleLeaderCalls(l.handleCall)
	return l
}

// Run sizes the disk's space for deletions, and reports to the leader, until ctx ends.
func (l *DeletionLimit) Run(ctx context.Context) {
	// A measurement takes seconds after a large write, and the reports must continue meanwhile.
	var measurements sync.WaitGroup
	defer measurements.Wait()
	measurements.Go(func() {
		for interval := time.Duration(0); wait.SleepFor(ctx, interval) == nil; interval = checkInterval {
			l.disk.measureDeletionSizes(func() (mvcc.DeletionSizes, error) {
				sizes, err := l.store.MeasureDeletionSizes(ctx)
				if err == nil {
					l.sizes.Store(&sizes)
				}
				return sizes, err
			})
		}
	})
	for interval := time.Duration(0); wait.SleepFor(ctx, interval) == nil; interval = capacityReportInterval {
		if response, err := l.sendReport(ctx, 0); err == nil {
			l.isUnlimited.Store(response.IsUnlimited)
			l.areRangesUnlimited.Store(response.AreRangesUnlimited)
			l.balanceBytes.Store(response.UnreservedBytes / balanceDivisor)
		}
	}
}

// AdmitDeletion calls measureSizes for the keys of the deletion, unless any deletion fits.
// hasRange is false for single keys and for leases, which a minority never limits.
// After a nil error, the caller proposes the command, and calls release once the proposal has ended.
func (l *DeletionLimit) AdmitDeletion(ctx context.Context, hasRange bool, measureSizes func() (mvcc.DeletionSizes, error)) (release func(), err error) {
	if l.isUnlimited.Load() && (!hasRange || l.areRangesUnlimited.Load()) {
		return func() {}, nil
	}
	sizes, err := measureSizes()
	sizeBytes := sizes.LeasedBytes + sizes.UnleasedBytes
	if err != nil || sizeBytes == 0 || l.balanceBytes.Add(-sizeBytes) >= 0 {
		return func() {}, err
	}
	id := reservationID(rand.Uint64() | 1)
	for deadline := time.Now().Add(capacityWaitTimeout); time.Now().Before(deadline); {
		// Nothing is proposed yet, so a call that fails, as when the leader changes, is repeated.
		response, err := l.sendCall(ctx, id, sizeBytes, sizes.LeasedBytes)
		switch {
		case errors.Is(err, consensus.ErrNoLeader) || errors.Is(err, consensus.ErrStopped):
			return nil, err
		case err != nil:
		case sizeBytes <= response.UnreservedBytes:
			// After a failure, the reservation times out.
			return func() { _, _ = l.sendReport(context.WithoutCancel(ctx), id) }, nil
		case sizeBytes <= response.CapacityBytes:
		case l.takeAllowance(sizeBytes):
			return func() {}, nil
		default:
			return nil, fmt.Errorf("%w: the deletion needs up to %d bytes, and %d are available", mvcc.ErrDeletionTooLarge, sizeBytes, response.CapacityBytes)
		}
		if err := wait.SleepFor(ctx, checkInterval); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: waited %s for the leader to reserve disk space for a deletion", budget.ErrExhausted, capacityWaitTimeout)
}

// takeAllowance lets deleting and compacting in small steps free a disk that has no capacity, such as one that another program has filled.
func (l *DeletionLimit) takeAllowance(sizeBytes int64) bool {
	l.allowanceMutex.Lock()
	defer l.allowanceMutex.Unlock()
	if current, compacted := l.store.GetRevisions(); compacted != l.allowanceRevision || compacted == current {
		l.allowanceBytes, l.allowanceRevision = l.disk.limits.marginBytes/allowanceDivisor, compacted
	}
	if sizeBytes > l.allowanceBytes {
		return false
	}
	l.allowanceBytes -= sizeBytes
	return true
}

func (l *DeletionLimit) sendReport(ctx context.Context, ended reservationID) (capacityResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, capacityReportTimeout)
	defer cancel()
	return l.sendCall(ctx, ended, 0, 0)
}

func (l *DeletionLimit) sendCall(ctx context.Context, id reservationID, sizeBytes, leasedBytes int64) (response capacityResponse, _ error) {
	status := l.node.GetStatus()
	call := capacityCall{
		FormatVersion: capacityCallFormatVersion, Member: status.ID, AppliedIndex: status.AppliedIndex,
		Capacity: l.disk.getDeletionCapacity(), Reservation: id, SizeBytes: sizeBytes, LeasedBytes: leasedBytes,
	}
	// The leader may be of an older release, so this member's disk stands for all.
	if l.store.GetFormat() < version.Format3 {
		return l.executeCall(call, []consensus.Member{{ID: status.ID}}), nil
	}
	request, err := binary.Append(nil, binary.BigEndian, call)
	if err != nil {
		return response, err
	}
	encoded, err := l.node.CallLeader(ctx, request)
	if err == nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &response)
	}
	return response, err
}

func (l *DeletionLimit) handleCall(_ context.Context, request []byte) ([]byte, error) {
	var call capacityCall
	if sizeBytes, err := binary.Decode(request, binary.BigEndian, &call); err != nil || sizeBytes != len(request) || call.FormatVersion != capacityCallFormatVersion {
		return nil, fmt.Errorf("capacity call that starts with %.1x and has %d bytes is not in format version %d", request, len(request), capacityCallFormatVersion)
	}
	return binary.Append(nil, binary.BigEndian, l.executeCall(call, l.node.GetMembers()))
}

func (l *DeletionLimit) executeCall(call capacityCall, members []consensus.Member) capacityResponse {
	status := l.node.GetStatus()
	// A repeated request replaces its reservation.
	l.ledger.endReservation(call.Reservation, status.LastIndex)
	l.ledger.addReport(call.Member, call.AppliedIndex, call.Capacity)
	l.ledger.addReport(status.ID, status.AppliedIndex, l.disk.getDeletionCapacity())
	// One nearly full disk must prevent neither an expiry nor a step of the documented recovery.
	request := deletionRequest{sizeBytes: call.SizeBytes, leasedBytes: call.LeasedBytes, maxMajorityOnlyBytes: call.LeasedBytes + l.disk.limits.logBytes}
	sizes := l.sizes.Load()
	if sizes != nil {
		request.maxMajorityOnlyBytes += sizes.UnleasedBytes / deletableKeyDivisor
	}
	response := l.ledger.reserveBytes(call.Reservation, request, members, status)
	if sizes != nil {
		// The margin covers the keys that are created until the next report.
		allKeysBytes := sizes.LeasedBytes + sizes.UnleasedBytes + l.disk.limits.marginBytes
		majority := l.ledger.reserveBytes(0, deletionRequest{maxMajorityOnlyBytes: allKeysBytes}, members, status)
		response.IsUnlimited, response.AreRangesUnlimited = majority.UnreservedBytes >= allKeysBytes, response.UnreservedBytes >= allKeysBytes
	}
	return response
}
