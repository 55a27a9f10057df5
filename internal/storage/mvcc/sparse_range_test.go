package mvcc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestDeletionOverReclaimedLongKeysIsNotRepeated(t *testing.T) {
	t.Parallel()
	const keyCount = 700
	// The rows stay in the memtable, so nothing but a walk can have them compacted.
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: 1 << 30, CopyDelay: time.Hour}})
	puts, keyRange := make([]mvcctest.Operation, keyCount), mvcc.NewKeyRange([]byte("key/"), []byte("key0"))
	for number := range puts {
		puts[number] = mvcctest.NewPut(fmt.Appendf(nil, "key/%-8000d", number), nil)
	}
	f.Apply(puts...)
	f.Apply(mvcctest.NewDeleteRange(keyRange))
	revision := f.Put("other", "value")
	f.Compact(revision)
	require.NoError(t, f.Store.WaitForReclamation(t.Context(), revision))
	require.Nil(t, mvcc.GetEmptyRange(f.Store))

	f.Apply(mvcctest.NewDeleteRange(keyRange))
	require.Equal(t, &keyRange, mvcc.GetEmptyRange(f.Store))
}

func TestWalkOverReclaimedKeysCompactsThem(t *testing.T) {
	t.Parallel()
	for name, walk := range map[string]func(*mvcctest.Fixture, mvcc.Sequence) error{
		"ascending": func(f *mvcctest.Fixture, at mvcc.Sequence) error {
			return compareRange(f.Store, f.Model, mvcc.KeyRange{}, at)
		},
		"descending": func(f *mvcctest.Fixture, at mvcc.Sequence) error {
			_, _, err := f.Store.VisitVersionsDescendingInStep(mvcc.KeyRange{}, at, 10, func(*mvcc.Version) bool { return true })
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireWalkCompactsReclaimedKeys(t, walk)
		})
	}
}

func requireWalkCompactsReclaimedKeys(t *testing.T, walk func(*mvcctest.Fixture, mvcc.Sequence) error) {
	const keyCount = 20_000
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: 256 << 20, CopyDelay: 4 * time.Second}})
	puts := make([]mvcctest.Operation, keyCount)
	for number := range puts {
		puts[number] = mvcctest.NewPut(fmt.Appendf(nil, "key%05d", number), nil)
	}
	f.Apply(puts...)
	f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{Start: []byte("key")}))
	mvcc.ClearEmptyRanges(f.Store)
	revision := f.Put("other", "value")
	f.Compact(revision)
	require.NoError(t, f.Store.WaitForReclamation(t.Context(), revision))
	stepCount, err := mvcc.CountReclaimedRowSteps(f.Store)
	require.NoError(t, err)
	require.Greater(t, stepCount, 3*keyCount)

	require.NoError(t, walk(f, mvcc.AtRevision(revision)))
	require.Eventually(t, func() bool {
		stepCount, err := mvcc.CountReclaimedRowSteps(f.Store)
		return err == nil && stepCount <= 0
	}, time.Minute, 50*time.Millisecond)
}
