package index

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// PrefixTerminator ends the prefix of a row key, which starts with a tag. An optional suffix follows, whose
// last byte is its size. The last byte of any row key therefore gives the size of the suffix.
const PrefixTerminator = 0

// Span is an interval of tags whose rows have tables of their own. It counts the elements of SpanEndTags below those tags.
type Span int

// SpanEndTags holds the highest tag of each Span but the last, in ascending order.
type SpanEndTags []byte

func (t SpanEndTags) getSpan(rowKey []byte) Span {
	index, _ := slices.BinarySearch(t, rowKey[0])
	return Span(index)
}

func (t SpanEndTags) getSpanPolicy(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	if span := t.getSpan(startKey); int(span) < len(t) {
		endKey = []byte{t[span] + 1, PrefixTerminator}
	}
	return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, endKey, nil
}

func getPrefixSize(rowKey []byte) int {
	if len(rowKey) == 0 {
		return 0
	}
	return len(rowKey) - int(rowKey[len(rowKey)-1])
}

// CompareRowKeys orders row keys bytewise by prefix, then by suffix.
func CompareRowKeys(a, b []byte) int {
	aSize, bSize := getPrefixSize(a), getPrefixSize(b)
	if aSize == bSize {
		return bytes.Compare(a, b)
	}
	// Prefixes of different sizes are not equal.
	return bytes.Compare(a[:aSize], b[:bSize])
}

// appendSeparator appends a short row key in [a, b).
func appendSeparator(buffer, a, b []byte) []byte {
	aPrefix, bPrefix := a[:getPrefixSize(a)], b[:getPrefixSize(b)]
	shortened := append(pebble.DefaultComparer.Separator(buffer, aPrefix, bPrefix), PrefixTerminator)
	if separator := shortened[len(buffer):]; len(separator) < len(a) &&
		bytes.Compare(aPrefix, separator) < 0 && bytes.Compare(separator, bPrefix) < 0 {
		return shortened
	}
	return append(buffer, a...)
}

// NewComparer returns the order of CompareRowKeys for Pebble.
func NewComparer() *pebble.Comparer {
	return &pebble.Comparer{
		Name:                 "levee.index.v1",
		Split:                getPrefixSize,
		Compare:              CompareRowKeys,
		Equal:                bytes.Equal,
		ComparePointSuffixes: bytes.Compare,
		CompareRangeSuffixes: bytes.Compare,
		AbbreviatedKey: func(rowKey []byte) uint64 {
			return pebble.DefaultComparer.AbbreviatedKey(rowKey[:getPrefixSize(rowKey)])
		},
		Separator: appendSeparator,
		Successor: func(buffer, rowKey []byte) []byte {
			if len(rowKey) == 0 {
				return append(buffer, PrefixTerminator)
			}
			return append(buffer, rowKey...)
		},
		ImmediateSuccessor: func(buffer, prefix []byte) []byte { return append(append(buffer, prefix...), PrefixTerminator) },
	}
}
