package backup

import "levee.example/levee/internal/storage/mvcc"

// packedLease is a recordedLease in 16 bytes instead of 40, so that a member's limit of leases fits in the command's memory.
type packedLease struct {
	ttlSeconds int64
	// state has the flags, and from tenantIndexShift on an index of leaseTable.tenantNames.
	state uint32
}

const (
	// oddListingFlag is the lowest bit of recordedLease.listingCount. That suffices, because it is at most 1 below
	// leaseTable.listingCount: a listing starts only after recordRemovedLeases has removed the leases that the previous one lacks.
	oddListingFlag = 1 << iota
	ownerReadFlag
	outdatedFlag
	tenantIndexShift = iota
)

// getLease returns the zero recordedLease and false if id is not recorded.
func (t *leaseTable) getLease(id mvcc.LeaseID) (_ recordedLease, isRecorded bool) {
	packed, isRecorded := t.recorded[id]
	if !isRecorded {
		return recordedLease{}, false
	}
	return t.unpackLease(packed), true
}

func (t *leaseTable) unpackLease(packed packedLease) recordedLease {
	return recordedLease{
		ttlSeconds: packed.ttlSeconds, tenantName: t.tenantNames[packed.state>>tenantIndexShift],
		listingCount: t.listingCount - (t.listingCount^uint64(packed.state))&oddListingFlag,
		isOwnerRead:  packed.state&ownerReadFlag != 0, isOutdated: packed.state&outdatedFlag != 0,
	}
}

func (t *leaseTable) setLease(id mvcc.LeaseID, lease recordedLease) {
	tenantIndex, exists := t.tenantIndexes[lease.tenantName]
	if !exists {
		tenantIndex = uint32(len(t.tenantNames))
		t.tenantNames, t.tenantIndexes[lease.tenantName] = append(t.tenantNames, lease.tenantName), tenantIndex
	}
	state := tenantIndex<<tenantIndexShift | uint32(lease.listingCount&oddListingFlag)
	if lease.isOwnerRead {
		state |= ownerReadFlag
	}
	if lease.isOutdated {
		state |= outdatedFlag
	}
	t.recorded[id] = packedLease{ttlSeconds: lease.ttlSeconds, state: state}
}
