package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/raftlog"
)

var (
	// ErrCompacted means that compaction has removed the requested revision.
	ErrCompacted = errors.New("revision is compacted")
	// ErrFutureRevision means that the requested revision is above the current revision.
	ErrFutureRevision = errors.New("revision is in the future")
	// ErrCorrupt means that stored data failed a checksum or contradicts other stored data.
	ErrCorrupt = index.ErrCorrupt
	// ErrUndecodable means that stored data has a valid checksum and invalid contents. That is a software
	// defect, and the other members probably hold the same bytes, so it is no reason to discard any data.
	ErrUndecodable = errors.New("stored data has a valid checksum but cannot be decoded")
	// ErrClosed means that the Store is closed.
	ErrClosed = errors.New("store is closed")
)

// Revision numbers the transactions that changed at least one key. An empty store is at
// revision 1, so the first change has revision 2.
type Revision int64

// LeaseID identifies a lease. NoLease marks a key without one.
type LeaseID int64

// NoLease is the LeaseID of a key that is not attached to a lease.
const NoLease LeaseID = 0

// Sequence identifies one event. The events of a revision count their sub-revisions from 0.
// As a read point, a Sequence sees the events at or before it. It must not lie between the events of one deletion.
type Sequence struct {
	Revision    Revision
	SubRevision uint32
}

// AtRevision returns the read point that sees all events of revision and no later ones.
func AtRevision(revision Revision) Sequence {
	return Sequence{Revision: revision, SubRevision: math.MaxUint32}
}

// Compare returns -1, 0 or +1 if s is before, equal to or after other.
func (s Sequence) Compare(other Sequence) int {
	if s.Revision != other.Revision {
		return cmp.Compare(s.Revision, other.Revision)
	}
	return cmp.Compare(s.SubRevision, other.SubRevision)
}

// GetSuccessor returns the lowest Sequence after s.
func (s Sequence) GetSuccessor() Sequence {
	if s.SubRevision == math.MaxUint32 {
		return Sequence{Revision: s.Revision + 1}
	}
	return Sequence{Revision: s.Revision, SubRevision: s.SubRevision + 1}
}

// GetPredecessor returns the highest Sequence before s.
func (s Sequence) GetPredecessor() Sequence {
	if s.SubRevision == 0 {
		return AtRevision(s.Revision - 1)
	}
	return Sequence{Revision: s.Revision, SubRevision: s.SubRevision - 1}
}

func (s Sequence) String() string { return fmt.Sprintf("%d.%d", s.Revision, s.SubRevision) }

// KeyRange is the half-open interval [Start, End). A nil End is unbounded.
type KeyRange struct{ Start, End []byte }

// NewKeyRange interprets the key and range_end fields of an etcd request: an empty rangeEnd
// selects key alone, and "\x00" selects every key from key on. The result may alias its arguments.
func NewKeyRange(key, rangeEnd []byte) KeyRange {
	switch {
	case len(rangeEnd) == 0:
		return KeyRange{Start: key, End: GetSuccessorKey(key)}
	case len(rangeEnd) == 1 && rangeEnd[0] == 0:
		return KeyRange{Start: key}
	default:
		return KeyRange{Start: key, End: rangeEnd}
	}
}

// GetSuccessorKey returns a new slice that holds the lowest key above key.
func GetSuccessorKey(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// IsBeforeEnd reports whether key is below the End of a KeyRange.
func IsBeforeEnd(key, end []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }

// CompareEnds orders the Ends of two KeyRanges. Nil is the highest.
func CompareEnds(a, b []byte) int {
	switch {
	case a == nil && b == nil:
		return 0
	case a == nil:
		return 1
	case b == nil:
		return -1
	}
	return bytes.Compare(a, b)
}

// Contains reports whether key is in r.
func (r KeyRange) Contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && IsBeforeEnd(key, r.End)
}

// Overlaps reports whether two ranges that are not empty share a key.
func (r KeyRange) Overlaps(other KeyRange) bool {
	return IsBeforeEnd(r.Start, other.End) && IsBeforeEnd(other.Start, r.End)
}

func (r KeyRange) containsRange(inner KeyRange) bool {
	return r.Contains(inner.Start) && CompareEnds(inner.End, r.End) <= 0
}

func (r KeyRange) clone() KeyRange {
	return KeyRange{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End)}
}

// IsSingleKey reports whether r contains Start and no other key.
func (r KeyRange) IsSingleKey() bool {
	return len(r.End) == len(r.Start)+1 && r.End[len(r.Start)] == 0 && bytes.HasPrefix(r.End, r.Start)
}

// IsEmpty reports whether r contains no key.
func (r KeyRange) IsEmpty() bool { return r.End != nil && bytes.Compare(r.Start, r.End) >= 0 }

// MergeRanges sorts ranges, and returns their union as disjoint ranges.
func MergeRanges(ranges []KeyRange) (merged []KeyRange) {
	slices.SortFunc(ranges, func(a, b KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	for _, next := range ranges {
		if last := len(merged) - 1; last < 0 || !merged[last].Contains(next.Start) {
			merged = append(merged, next)
		} else if CompareEnds(next.End, merged[last].End) > 0 {
			merged[last].End = next.End
		}
	}
	return merged
}

// Version is the immutable result of one Put, without its value. A copy stays usable for
// Store.ReadValues as long as its Key does; Key is its only reference.
type Version struct {
	Key []byte
	// Sequence identifies the Put. Its Revision is etcd's mod_revision.
	Sequence       Sequence
	CreateRevision Revision
	// VersionNumber counts the Puts since the key's creation, starting at 1.
	VersionNumber int64
	Lease         LeaseID
	// ValueSizeBytes is the size of the decoded value.
	ValueSizeBytes int

	address valueAddress
}

// Clone returns a copy of v that owns its Key.
func (v *Version) Clone() Version {
	clone := *v
	clone.Key = bytes.Clone(v.Key)
	return clone
}

// Event is one Put or the deletion of one key.
type Event struct {
	// Version has only Key and Sequence if IsDelete.
	Version  Version
	IsDelete bool
	// Previous is the key's version at Version.Sequence.Revision-1, if HasPrevious. Its value
	// stays readable after a compaction at the event's revision, until Store.Defragment. Its Key
	// aliases Version.Key.
	Previous    Version
	HasPrevious bool
}

// AppliedState is the position in the Raft log that the store reflects.
type AppliedState struct {
	Index, Term uint64
	// ClusterState is opaque to the store and must not be modified. Nil in Writer.Commit means unchanged.
	ClusterState []byte
}

// Table is a namespace of records: small, unversioned, replicated rows.
type Table byte

// The values are part of the on-disk format.
const (
	TableLeases Table = 1
	TableAlarms Table = 2

	TableAuthSettings Table = 3
	TableUsers        Table = 4
	TableRoles        Table = 5
)

// ValueReference locates the result of EncodeValue in a committed log entry.
type ValueReference struct {
	Position         raftlog.Position
	EncodedSizeBytes int
	// SizeBytes is the size of the decoded value.
	SizeBytes int
	// Checksum is GetEncodedValueChecksum of the value, or 0 if the caller does not know it.
	Checksum uint32
}

// valueAddress tells where the encoded value of a version was first written. It is meaningless
// for an empty value, which is never stored.
type valueAddress struct {
	// position is 0 for an inline value, which has its own row in the index.
	position         raftlog.Position
	encodedSizeBytes uint32
	// generation identifies the log that position refers to. It is not persistent.
	generation uint32
	// origin is the Put that stored the value, if the version shares it with its predecessor. Otherwise it is zero.
	origin Sequence
	// checksum is that of the encoded value. It is 0 if the row has none, as before version.Format3.
	checksum uint32
}

func (v *Version) hasSharedValue() bool { return v.address.origin.Revision != 0 }

// getValueSequence returns the sequence that identifies the value in the value store and in its inline row.
func (v *Version) getValueSequence() Sequence { return cmp.Or(v.address.origin, v.Sequence) }

func (v *Version) hasInlineValue() bool { return v.ValueSizeBytes > 0 && v.address.position == 0 }
func (v *Version) hasLoggedValue() bool { return v.ValueSizeBytes > 0 && v.address.position != 0 }
