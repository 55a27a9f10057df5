package keyspace

import (
	"bytes"
	"slices"
)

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

// ContainsRange reports whether r contains the Start of inner, and all its other keys.
func (r KeyRange) ContainsRange(inner KeyRange) bool {
	return r.Contains(inner.Start) && CompareEnds(inner.End, r.End) <= 0
}

// Clone returns a copy of r that owns its keys.
func (r KeyRange) Clone() KeyRange {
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
