package mvcc_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// drawKey favors a few keys, and varies their length.
func drawKey(random *rand.Rand) []byte {
	keyIndex := random.IntN(1 + random.IntN(1+random.IntN(200)))
	return fmt.Appendf(nil, "%d%s", keyIndex, strings.Repeat("-", keyIndex%5*50))
}

func applyRandomWrite(f *mvcctest.Fixture, random *rand.Rand) {
	switch key := drawKey(random); random.IntN(8) {
	case 0:
		f.Apply(mvcctest.NewDelete(key))
	case 1:
		f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{Start: key, End: append(key[:len(key):len(key)], '5')}))
	default:
		f.Apply(mvcctest.NewPut(key, []byte("first")), mvcctest.NewPut(drawKey(random), []byte("second")))
	}
}

// compareRandomRead compares GetVersion at a recent revision with a walk of the index, which has no cache.
func compareRandomRead(store *mvcc.Store, random *rand.Rand) error {
	current, compacted := store.GetRevisions()
	key, at := drawKey(random), mvcc.AtRevision(max(1, compacted, current-mvcc.Revision(random.IntN(2)*random.IntN(20))))
	actual, isLive, err := store.GetVersion(key, at)
	if err != nil {
		return err
	}
	var expected mvcc.Version
	err = store.VisitVersionsAtPoints(mvcc.NewKeyRange(key, nil), []mvcc.Sequence{at}, func(version *mvcc.Version, _ int) bool {
		expected = version.Clone()
		return true
	})
	if err == nil && (isLive != (expected.Key != nil) || fmt.Sprint(actual) != fmt.Sprint(expected)) {
		return fmt.Errorf("key %q at %s is %+v, expected %+v", key, at, actual, expected)
	}
	return err
}

func TestCachedReadsEqualTheIndexAcrossRestarts(t *testing.T) {
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.ShrinkLatestTable(mvcc.Options{IndexBytes: 1 << 20})})
	random := rand.New(rand.NewPCG(1, 1))
	for step := range 600 {
		applyRandomWrite(f, random)
		if step%20 == 19 {
			f.Restart()
		}
		for range 50 {
			require.NoError(t, compareRandomRead(f.Store, random), "step %d", step)
		}
	}
}

func TestCachedReadsEqualTheIndexDuringWrites(t *testing.T) {
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.ShrinkLatestTable(mvcc.Options{IndexBytes: 1 << 20})})
	var isDone atomic.Bool
	var readers errgroup.Group
	for seed := range uint64(3) {
		readers.Go(func() (err error) {
			for random := rand.New(rand.NewPCG(seed, 2)); err == nil && !isDone.Load(); {
				err = compareRandomRead(f.Store, random)
			}
			return err
		})
	}
	random := rand.New(rand.NewPCG(1, 3))
	for range 3000 {
		applyRandomWrite(f, random)
	}
	isDone.Store(true)
	require.NoError(t, readers.Wait())
}

func TestCachedKeyIsCompactedAndReplaced(t *testing.T) {
	f, source := mvcctest.New(t, mvcctest.Options{}), mvcctest.New(t, mvcctest.Options{})
	key, revision := []byte("a"), f.Put("a", "old")
	_, isLive, err := f.Store.GetVersion(key, mvcc.AtRevision(revision))
	require.NoError(t, err)
	require.True(t, isLive)
	f.Put("b", "")
	f.CompactPhysically(f.Put("b", ""))
	_, _, err = f.Store.GetVersion(key, mvcc.AtRevision(revision))
	require.ErrorIs(t, err, mvcc.ErrCompacted)

	source.Put("a", "old")
	for range 3 {
		source.Put("b", "")
	}
	revision = source.Delete("a")
	f.InstallSnapshot(source)
	_, isLive, err = f.Store.GetVersion(key, mvcc.AtRevision(revision))
	require.NoError(t, err)
	require.False(t, isLive)
}
