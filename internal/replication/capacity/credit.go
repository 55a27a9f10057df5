// Package capacity decides whether a majority of the voters has the disk space for a command. Each member reports a Credit,
// and the leader charges each command to it before the append. It has no clock and does no I/O. journal/disk-credit.md has the reasons.
package capacity

import (
	"fmt"

	"levee.example/levee/internal/replication/consensus/membership"
)

// DiskSpace says whether a member can store more entries. The values are part of the peer format.
type DiskSpace uint8

const (
	// DiskSpaceAvailable is also assumed of a member that reports nothing.
	DiskSpaceAvailable DiskSpace = iota
	// DiskSpaceLow means that the member stores entries in its reserve.
	DiskSpaceLow
	// DiskSpaceExhausted means that the member, unless it leads, accepts no entries or snapshots. It still votes.
	DiskSpaceExhausted
)

// Class says how much of a member's space a command may use. The values are part of the peer format.
type Class uint8

const (
	// Put may use only the space beside the reserve.
	Put Class = iota
	// UnmeasuredDeletion may use what the deletion of all keys would leave, so its own keys need not be counted.
	UnmeasuredDeletion
	// UnleasedDeletion may use the reserve, except for the space of the leased keys.
	UnleasedDeletion
	// LeasedDeletion may use that space too.
	LeasedDeletion
	classCount
)

// Amounts has a number of bytes for each Class.
type Amounts [classCount]int64

// AddAmounts adds other to a.
func (a *Amounts) AddAmounts(other Amounts) {
	for class, sizeBytes := range other {
		a[class] += sizeBytes
	}
}

// GetTotalBytes returns the sum over all classes.
func (a Amounts) GetTotalBytes() (totalBytes int64) {
	for _, sizeBytes := range a {
		totalBytes += sizeBytes
	}
	return totalBytes
}

// Credit is one measurement of a member's disk. The fields are part of the peer format.
type Credit struct {
	// CreditIndex is the last entry that the member had applied before the measurement.
	CreditIndex uint64 `json:",omitempty"`
	// CreditBytes is the space for later entries. It is nil, which sets no limit, before the first measurement.
	CreditBytes *Amounts `json:",omitempty"`
	// ReserveBytes is what a member with DiskSpaceLow can store until it has DiskSpaceExhausted. Otherwise it is zero.
	ReserveBytes int64 `json:",omitempty"`
}

// Limits is the credit of a majority. The fields are part of the peer format.
type Limits struct {
	// AvailableBytes can be charged now, and MaxBytes once the members have reported again.
	AvailableBytes, MaxBytes Amounts
	// FullVoter is the result of Ledger.FindVoterUsingReserve.
	FullVoter membership.NodeID `json:",omitempty"`
}

// DeductCharge subtracts charge from AvailableBytes, or returns a *Refusal.
func (l *Limits) DeductCharge(charge Amounts) error {
	for class, sizeBytes := range charge {
		if sizeBytes > max(l.AvailableBytes[class], 0) {
			return &Refusal{Class: Class(class), SizeBytes: sizeBytes, MaxBytes: l.MaxBytes[class], FullVoter: l.FullVoter}
		}
	}
	for class, sizeBytes := range charge {
		l.AvailableBytes[class] -= sizeBytes
	}
	return nil
}

// Refusal is the error of a command that was not appended, and never will be, because its charge of Class exceeds the Limits.
type Refusal struct {
	Class               Class
	SizeBytes, MaxBytes int64
	FullVoter           membership.NodeID
}

// IsTemporary reports whether the command may fit after the next reports.
func (r *Refusal) IsTemporary() bool { return r.SizeBytes <= r.MaxBytes }

func (r *Refusal) Error() string {
	return fmt.Sprintf("the command needs up to %d bytes of disk space, and a majority of the voters has %d", r.SizeBytes, r.MaxBytes)
}
