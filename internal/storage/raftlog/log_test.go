package raftlog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	testDirectory     = "log"
	testReadSizeBytes = 1000
)

// model is the expected content of a log. entries[i] has index i+1.
type model struct {
	entries []*raftpb.Entry
	state   State
}

func newEntry(index, term uint64, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryNormal.Enum(), Data: data}
}

func generateData(random *rand.Rand, maxSizeBytes int) []byte {
	data := make([]byte, random.IntN(maxSizeBytes+1))
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

// generateAppend returns a batch, which sometimes replaces uncommitted entries, and the model after it.
func (m model) generateAppend(random *rand.Rand, maxDataSizeBytes int) ([]*raftpb.Entry, model) {
	next := model{entries: slices.Clone(m.entries), state: m.state}
	next.state.SyncCounter++
	next.state.Token[random.IntN(len(next.state.Token))]++
	entryCount := random.IntN(5)
	if m.state.Term == 0 || random.IntN(8) == 0 {
		next.state.Term++
		next.state.Vote = random.Uint64()
		next.entries = next.entries[:int(m.state.Commit)+random.IntN(len(m.entries)-int(m.state.Commit)+1)]
		entryCount++
	}
	keptCount := len(next.entries)
	for range entryCount {
		next.entries = append(next.entries, newEntry(uint64(len(next.entries)+1), next.state.Term, generateData(random, maxDataSizeBytes)))
	}
	if random.IntN(4) == 0 {
		next.state.Commit += random.Uint64N(uint64(len(next.entries)) - next.state.Commit + 1)
	}
	return next.entries[keptCount:], next
}

func openLog(t testing.TB, options Options) *Log {
	t.Helper()
	if options.Directory == "" {
		options.Directory = testDirectory
	}
	l, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() }) // Tests of Close check its error themselves.
	return l
}

func readAllEntries(l *Log, maxSizeBytes uint64) ([]StoredEntry, error) {
	var all []StoredEntry
	for index, end := l.GetFirstIndex(), l.GetLastIndex()+1; index < end; {
		entries, err := l.ReadEntries(index, end, maxSizeBytes)
		if err != nil {
			return nil, err
		}
		all = append(all, entries...)
		index += uint64(len(entries))
	}
	return all, nil
}

func requireLogEquals(t testing.TB, expected model, l *Log) {
	t.Helper()
	require.Equal(t, expected.state, l.GetState())
	require.Equal(t, uint64(len(expected.entries)), l.GetLastIndex())
	firstIndex := l.GetFirstIndex()
	if firstIndex > 1 {
		term, err := l.GetTerm(firstIndex - 1)
		require.NoError(t, err)
		require.Equal(t, expected.entries[firstIndex-2].GetTerm(), term)
		_, err = l.GetTerm(firstIndex - 2)
		require.Equal(t, raft.ErrCompacted, err)
	}
	entries, err := readAllEntries(l, testReadSizeBytes)
	require.NoError(t, err)
	require.Len(t, entries, len(expected.entries)-int(firstIndex-1))
	for i, entry := range entries {
		expectedEntry := expected.entries[int(firstIndex-1)+i]
		term, termErr := l.GetTerm(entry.GetIndex())
		data := make([]byte, len(entry.Data))
		readErr := l.ReadAt(data, entry.DataPosition)
		// One comparison for each entry keeps the crash tests quick.
		if termErr != nil || readErr != nil || entry.GetIndex() != expectedEntry.GetIndex() ||
			entry.GetTerm() != expectedEntry.GetTerm() || term != expectedEntry.GetTerm() ||
			string(entry.Data) != string(expectedEntry.Data) || string(data) != string(expectedEntry.Data) ||
			l.GetSegmentID(entry.GetIndex()) != entry.DataPosition.GetSegmentID() {
			t.Fatalf("entry %v at %s (GetTerm: %d, %v; ReadAt: %q, %v), expected %v", entry.Entry, entry.DataPosition, term, termErr, data, readErr, expectedEntry)
		}
	}
}

func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			options := Options{
				FS:               vfs.NewMem(),
				SegmentSizeBytes: []int64{1, 2000, 20_000}[seed%3],
				CacheSizeBytes:   []int64{1, 3000, math.MaxInt64, 10_000}[seed%4],
				MaxOpenFileCount: 2,
			}
			l := openLog(t, options)
			var expected model
			for range 200 {
				switch random.IntN(20) {
				case 0:
					require.NoError(t, l.Close())
					l = openLog(t, options)
				case 1:
					keptIndex := random.Uint64N(expected.state.Commit+1) + 1
					firstIndex := l.GetFirstIndex()
					require.NoError(t, l.DeleteSegmentsBefore(l.GetSegmentID(keptIndex)))
					require.LessOrEqual(t, l.GetFirstIndex(), max(firstIndex, keptIndex))
				case 2, 3:
					requireLogEquals(t, expected, l)
				default:
					var entries []*raftpb.Entry
					entries, expected = expected.generateAppend(random, 300)
					require.NoError(t, l.Append(entries, expected.state))
				}
				require.LessOrEqual(t, l.cache.sizeBytes, options.CacheSizeBytes)
				require.LessOrEqual(t, l.files.GetOpenFileCount(), options.MaxOpenFileCount)
			}
			requireLogEquals(t, expected, l)
		})
	}
}
