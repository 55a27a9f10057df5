package mvcc

import "levee.example/levee/internal/storage/mvcc/keyspace"

// The types of package keyspace are part of the Store's interface.
type (
	Revision = keyspace.Revision
	Sequence = keyspace.Sequence
	KeyRange = keyspace.KeyRange
)

// AtRevision returns the read point that sees all events of revision and no later ones.
func AtRevision(revision Revision) Sequence { return keyspace.AtRevision(revision) }

// NewKeyRange interprets the key and range_end fields of an etcd request; see keyspace.NewKeyRange.
func NewKeyRange(key, rangeEnd []byte) KeyRange { return keyspace.NewKeyRange(key, rangeEnd) }

// GetSuccessorKey returns a new slice that holds the lowest key above key.
func GetSuccessorKey(key []byte) []byte { return keyspace.GetSuccessorKey(key) }

// IsBeforeEnd reports whether key is below the End of a KeyRange.
func IsBeforeEnd(key, end []byte) bool { return keyspace.IsBeforeEnd(key, end) }

// CompareEnds orders the Ends of two KeyRanges. Nil is the highest.
func CompareEnds(a, b []byte) int { return keyspace.CompareEnds(a, b) }

// MergeRanges sorts ranges, and returns their union as disjoint ranges.
func MergeRanges(ranges []KeyRange) []KeyRange { return keyspace.MergeRanges(ranges) }
