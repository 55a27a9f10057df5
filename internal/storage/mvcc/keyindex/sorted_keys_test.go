package keyindex

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// fillTable returns a table with one Update of each of keys.
func fillTable(t testing.TB, keys [][]byte) *recentTable {
	newChange := func(index int) change {
		return change{Version{keyspace.Sequence{Revision: keyspace.Revision(index + 2)}, make([]byte, 23)}, Update}
	}
	table := newRecentTable(len(keys)*tableBytesPerKey, func(Version) Attributes { return Attributes{} }, keys[0], newChange(0))
	for index := 1; index < len(keys); index++ {
		require.True(t, table.addChange(keys[index], newChange(index)))
	}
	return table
}

func TestSortedKeysAreUniqueAndInByteOrder(t *testing.T) {
	t.Parallel()
	random, keys, uniqueKeys := rand.New(rand.NewPCG(1, 1)), [][]byte{{}}, map[string]bool{"": true}
	// Keys extend each other by zero bytes, and differ at every offset.
	for range 5000 {
		prefix := keys[random.IntN(len(keys))]
		key := append(slices.Clone(prefix[:min(len(prefix), 40)]), "\x00\x00\x00\x00\x00\x00\x00\x00\x01\xff"[random.IntN(10):][:1]...)
		key = append(key, make([]byte, random.IntN(2)*random.IntN(9))...)
		keys, uniqueKeys[string(key)] = append(keys, key), true
	}
	table := fillTable(t, keys)
	var actual []string
	for _, entry := range table.getSortedKeys() {
		actual = append(actual, string(table.getKey(entry.record)))
	}
	require.Equal(t, slices.Sorted(maps.Keys(uniqueKeys)), actual)
}

// BenchmarkSortKeys sorts a full table of a budget of 2 GiB, with 90% heartbeats.
func BenchmarkSortKeys(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	var keys [][]byte
	for _, number := range random.Perm(380_000) {
		if number%10 > 0 {
			keys = append(keys, fmt.Appendf(nil, "/registry/leases/kube-node-lease/node-%06d", number))
		} else {
			keys = append(keys, fmt.Appendf(nil, "/registry/pods/namespace-%04d/pod-%012x", number%2000, random.Uint64()>>16))
		}
	}
	table := fillTable(b, keys)
	for b.Loop() {
		table.getSortedKeys()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(keys)), "ns/key")
}
