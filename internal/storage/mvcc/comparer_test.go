package mvcc

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/index"
)

// User keys are not escaped, so these contain the terminator, the size of a suffix, and each other.
func TestComparerMeetsPebblesContract(t *testing.T) {
	var prefixes, suffixes, rowKeys [][]byte
	sequences := []Sequence{{Revision: 1}, {Revision: 1, SubRevision: 1}, AtRevision(1), {Revision: 1 << 40}}
	for _, key := range []string{"", "\x00", "\x00\x00", "a", "a\x00", "a\x00b", "a\x0d", "a\xff", "a\xff\xff", "b", "c/long", "\xff"} {
		prefix := appendKeyRowPrefix(nil, []byte(key))
		prefixes, rowKeys, suffixes = append(prefixes, prefix), append(rowKeys, prefix), nil
		for _, sequence := range slices.Backward(sequences) {
			rowKey := appendKeyRowKey(nil, []byte(key), sequence)
			rowKeys, suffixes = append(rowKeys, rowKey), append(suffixes, rowKey[len(prefix):])
		}
	}
	comparer := index.NewComparer().EnsureDefaults()
	require.NoError(t, pebble.CheckComparer(comparer, prefixes, suffixes))

	for index, low := range rowKeys {
		for _, high := range rowKeys[index+1:] {
			require.Negative(t, comparer.Compare(low, high), "%q and %q", low, high)
			require.LessOrEqual(t, comparer.AbbreviatedKey(low), comparer.AbbreviatedKey(high), "%q and %q", low, high)
			separator := comparer.Separator(nil, low, high)
			require.True(t, comparer.Compare(low, separator) <= 0 && comparer.Compare(separator, high) < 0, "%q is not in [%q, %q)", separator, low, high)
		}
	}
}
