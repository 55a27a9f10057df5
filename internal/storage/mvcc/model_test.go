package mvcc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

const leaseCount = 3

// workload generates transactions over keys that are awkward to encode.
type workload struct {
	random *rand.Rand
	keys   [][]byte
}

func newWorkload(seed uint64) *workload {
	w := &workload{random: rand.New(rand.NewPCG(seed, 1))}
	// 13 is the last byte of every key row key.
	alphabet := []byte{0x00, 0x01, 13, 'a', 0xff}
	for range 150 {
		key := make([]byte, 1+w.random.IntN(4))
		for index := range key {
			key[index] = alphabet[w.random.IntN(len(alphabet))]
		}
		w.keys = append(w.keys, key)
	}
	for _, sizeBytes := range []int{12, 13, 14, 300, 9000, 9001, 20_000} {
		w.keys = append(w.keys, bytes.Repeat([]byte{0xff}, sizeBytes), bytes.Repeat([]byte{0}, sizeBytes))
	}
	return w
}

func (w *workload) chooseKey() []byte {
	if w.random.IntN(3) == 0 {
		return w.keys[w.random.IntN(4)]
	}
	return w.keys[w.random.IntN(len(w.keys))]
}

func (w *workload) chooseRange() mvcc.KeyRange {
	switch w.random.IntN(5) {
	case 0:
		return mvcc.KeyRange{}
	case 1:
		return mvcc.KeyRange{Start: w.chooseKey()}
	case 2:
		return mvcc.NewKeyRange(w.chooseKey(), nil)
	default:
		return mvcc.KeyRange{Start: w.chooseKey(), End: w.chooseKey()}
	}
}

func (w *workload) generateValue() []byte {
	sizeLimits := []int{1, 20, 20, 300, 300, 300, 3000, 3000, 20_000}
	value := make([]byte, w.random.IntN(sizeLimits[w.random.IntN(len(sizeLimits))]))
	runLength := 1 + 15*w.random.IntN(2)
	for index := 0; index < len(value); index += runLength {
		value[index] = byte(w.random.Uint32())
	}
	return value
}

func (w *workload) generateOperation() mvcctest.Operation {
	key, lease := w.chooseKey(), mvcc.LeaseID(-max(0, w.random.IntN(3*leaseCount)-2*leaseCount+1))
	switch choice := w.random.IntN(200); {
	case choice < 1:
		return mvcctest.NewDeleteRange(w.chooseRange())
	case choice < 3:
		return mvcctest.Operation{Kind: mvcctest.KindDeleteLeaseKeys, Lease: mvcc.LeaseID(-1 - w.random.IntN(leaseCount))}
	case choice < 25:
		return mvcctest.NewDelete(key)
	case choice < 40:
		return mvcctest.Operation{Kind: mvcctest.KindPutKeepingValue, Key: key, Lease: lease}
	default:
		return mvcctest.Operation{Kind: mvcctest.KindPut, Key: key, Value: w.generateValue(), Lease: lease}
	}
}

func (w *workload) generateBatch() [][]mvcctest.Operation {
	transactions := make([][]mvcctest.Operation, 1+w.random.IntN(5))
	for index := range transactions {
		for range 1 + w.random.IntN(2)*w.random.IntN(8) {
			transactions[index] = append(transactions[index], w.generateOperation())
		}
	}
	return transactions
}

// chooseRevision returns a revision that is not logically compacted.
func (w *workload) chooseRevision(store *mvcc.Store) mvcc.Revision {
	current, compacted := store.GetRevisions()
	first := max(compacted, 1)
	return first + mvcc.Revision(w.random.Int64N(int64(current-first)+1))
}

func (w *workload) compactRandomly(f *mvcctest.Fixture) {
	if _, compacted := f.Store.GetRevisions(); w.random.IntN(10) == 0 {
		if revision := w.chooseRevision(f.Store); revision > compacted {
			f.Compact(revision)
		}
	}
}

func readKeyValues(store *mvcc.Store, versions []mvcc.Version) (result []mvcctest.KeyValue, err error) {
	err = store.ReadValues(versions, func(index int, value []byte) {
		result = append(result, mvcctest.NewKeyValue(&versions[index], value))
	})
	return result, err
}

func listVersions(store *mvcc.Store, r mvcc.KeyRange, at mvcc.Sequence) (versions []mvcc.Version, err error) {
	err = store.VisitVersions(r, at, func(version *mvcc.Version) bool {
		versions = append(versions, version.Clone())
		return true
	})
	return versions, err
}

func readRange(store *mvcc.Store, r mvcc.KeyRange, at mvcc.Sequence) ([]mvcctest.KeyValue, error) {
	versions, err := listVersions(store, r, at)
	if err != nil {
		return nil, err
	}
	return readKeyValues(store, versions)
}

func readEvents(store *mvcc.Store, from, through mvcc.Revision) (events []mvcctest.Event, err error) {
	var versions []mvcc.Version
	err = store.VisitEvents(mvcc.Sequence{Revision: from}, through, func(event *mvcc.Event) bool {
		events, versions = append(events, mvcctest.Event{IsDelete: event.IsDelete}), append(versions, event.Version.Clone())
		if event.HasPrevious {
			events[len(events)-1].Previous, versions = &mvcctest.KeyValue{}, append(versions, event.Previous.Clone())
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	keyValues, err := readKeyValues(store, versions)
	if err != nil {
		return nil, err
	}
	for index := range events {
		events[index].KeyValue, keyValues = keyValues[0], keyValues[1:]
		if events[index].Previous != nil {
			*events[index].Previous, keyValues = keyValues[0], keyValues[1:]
		}
	}
	return events, nil
}

func compareResults[T any](description string, expected, actual []T) error {
	for index := range min(len(expected), len(actual)) {
		if !assert.ObjectsAreEqual(expected[index], actual[index]) {
			return fmt.Errorf("%s: element %d is %.40v, expected %.40v", description, index, actual[index], expected[index])
		}
	}
	if len(expected) != len(actual) {
		return fmt.Errorf("%s: %d elements, expected %d", description, len(actual), len(expected))
	}
	return nil
}

func compareRange(store *mvcc.Store, model *mvcctest.Model, r mvcc.KeyRange, at mvcc.Sequence) error {
	actual, err := readRange(store, r, at)
	if err != nil {
		return err
	}
	return compareResults(fmt.Sprintf("range %.20q at %s", r, at), model.GetRange(r, at), actual)
}

func compareEvents(store *mvcc.Store, model *mvcctest.Model, from, through mvcc.Revision) error {
	actual, err := readEvents(store, from, through)
	if err != nil {
		return err
	}
	return compareResults(fmt.Sprintf("events %d to %d", from, through), model.GetEvents(mvcc.KeyRange{}, from, through), actual)
}

// comparePoints checks that one walk for several read points equals the union of separate reads.
func comparePoints(store *mvcc.Store, model *mvcctest.Model, r mvcc.KeyRange, points []mvcc.Sequence) error {
	type visit struct {
		key            string
		sequence       mvcc.Sequence
		lastPointIndex int
	}
	var expected, actual []visit
	err := store.VisitVersionsAtPoints(r, points, func(version *mvcc.Version, lastPointIndex int) bool {
		actual = append(actual, visit{string(version.Key), version.Sequence, lastPointIndex})
		return true
	})
	if err != nil {
		return err
	}
	isSeen := map[mvcc.Sequence]bool{}
	for index, point := range slices.Backward(points) {
		for _, live := range model.GetRange(r, point) {
			if !isSeen[live.Sequence] {
				expected, isSeen[live.Sequence] = append(expected, visit{string(live.Key), live.Sequence, index}), true
			}
		}
	}
	slices.SortStableFunc(expected, func(a, b visit) int { return bytes.Compare([]byte(a.key), []byte(b.key)) })
	return compareResults(fmt.Sprintf("points %v", points), expected, actual)
}

// requireEqualToModel checks the contents and the sizes of an idle store. It leaves no deletion pending.
func requireEqualToModel(t *testing.T, store *mvcc.Store, model *mvcctest.Model) {
	t.Helper()
	requireEqualHistory(t, store, model)
	requireDataSize(t, store, model)
	require.NoError(t, store.VerifyRows())
}

// requireEqualHistory checks the retained history and the lease attachments of an idle store.
func requireEqualHistory(t *testing.T, store *mvcc.Store, model *mvcctest.Model) {
	t.Helper()
	current, compacted := store.GetRevisions()
	require.NoError(t, compareRange(store, model, mvcc.KeyRange{}, mvcc.AtRevision(current)))
	require.NoError(t, compareRange(store, model, mvcc.KeyRange{}, mvcc.AtRevision(max(compacted, 1))))
	require.NoError(t, compareEvents(store, model, max(compacted, 1), current))
	liveKeyValues := model.GetRange(mvcc.KeyRange{}, mvcc.AtRevision(current))
	for lease := mvcc.LeaseID(-leaseCount); lease < 0; lease++ {
		var expected, actual []string
		for _, live := range liveKeyValues {
			if live.Lease == lease {
				expected = append(expected, string(live.Key))
			}
		}
		require.NoError(t, store.VisitLeaseKeys(lease, nil, func(key []byte) bool {
			actual = append(actual, string(key))
			return true
		}))
		require.NoError(t, compareResults(fmt.Sprintf("keys of lease %d", lease), expected, actual))
	}
}

// checkRandomRead accepts ErrCompacted only if the read's events or state are logically compacted.
func checkRandomRead(f *mvcctest.Fixture, w *workload) error {
	revision := w.chooseRevision(f.Store)
	current, _ := f.Store.GetRevisions()
	point := f.Model.GetReadPoint(mvcc.Sequence{Revision: revision, SubRevision: w.random.Uint32N(4)})
	// A point inside a revision shows versions of the preceding state, which a full index lets the store purge.
	oldestRevision := revision - 1
	var err error
	switch w.random.IntN(4) {
	case 0:
		oldestRevision, err = revision, compareEvents(f.Store, f.Model, revision, min(current, revision+20))
	case 1:
		points := []mvcc.Sequence{point, mvcc.AtRevision(revision), mvcc.AtRevision((revision + current) / 2), mvcc.AtRevision(current)}
		err = comparePoints(f.Store, f.Model, w.chooseRange(), slices.Compact(points))
	default:
		err = compareRange(f.Store, f.Model, w.chooseRange(), point)
	}
	if _, compacted := f.Store.GetRevisions(); errors.Is(err, mvcc.ErrCompacted) && oldestRevision < compacted {
		// The state at the end of the compaction revision must remain.
		err = compareRange(f.Store, f.Model, mvcc.KeyRange{}, mvcc.AtRevision(revision))
	}
	if _, compacted := f.Store.GetRevisions(); errors.Is(err, mvcc.ErrCompacted) && revision < compacted {
		return nil
	}
	return err
}

// testDisk has room for one step while isNearlyFull, and otherwise no limit.
type testDisk struct {
	maxStepBytes int64
	isNearlyFull atomic.Bool
}

func (d *testDisk) GetMaxStepBytes() int64 { return d.maxStepBytes }
func (d *testDisk) IsUsingReserve() bool   { return false }
func (d *testDisk) IsNearlyFull() bool     { return d.isNearlyFull.Load() }

func (d *testDisk) GetWorkingSpaceBytes() int64 {
	if d.IsNearlyFull() {
		return d.maxStepBytes
	}
	return math.MaxInt64
}

func getTuningOptions() map[string]mvcctest.Options {
	return map[string]mvcctest.Options{
		"tiny": {
			Store: mvcc.UseSmallSteps(mvcc.ShrinkLatestTable(mvcc.DeferSmallDeletions(
				mvcc.Options{IndexBytes: 1 << 20, ValueStoreBytes: 64 << 10, CopyDelay: time.Millisecond, Disk: &testDisk{maxStepBytes: 32 << 10}}))),
			Log: raftlog.Options{SegmentSizeBytes: 16 << 10, CacheSizeBytes: 4 << 10},
		},
		"small": {
			Store: mvcc.DeferSmallDeletions(mvcc.Options{IndexBytes: 4 << 20, ValueStoreBytes: 1 << 20, CopyDelay: 30 * time.Millisecond, Disk: &testDisk{maxStepBytes: 128 << 10}}),
			Log:   raftlog.Options{SegmentSizeBytes: 64 << 10},
		},
		"full windows only": {
			Store: mvcc.Options{IndexBytes: 2 << 20, ValueStoreBytes: 256 << 10, CopyDelay: time.Hour, Disk: &testDisk{maxStepBytes: 64 << 10}},
			Log:   raftlog.Options{SegmentSizeBytes: 32 << 10},
		},
		"default": {},
	}
}

func TestStoreEqualsModelUnderConcurrentReadsAndCompaction(t *testing.T) {
	t.Parallel()
	for name, options := range getTuningOptions() {
		for seed := range uint64(2) {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				f, w := mvcctest.New(t, options), newWorkload(seed)
				for range 3 {
					runWithReaders(t, f, seed, func() {
						for range 60 {
							revision := f.ApplyBatch(w.generateBatch()...)
							require.Equal(t, f.Model.GetRevision(), revision)
							w.compactRandomly(f)
							f.DeleteFreeSegments()
						}
					})
					requireEqualToModel(t, f.Store, f.Model)
					f.Restart()
					requireEqualToModel(t, f.Store, f.Model)
					f.UpgradeFormat()
				}
				f.CompactPhysically(f.Put("last", "value"))
				requireEqualToModel(t, f.Store, f.Model)
			})
		}
	}
}

func runWithReaders(t *testing.T, f *mvcctest.Fixture, seed uint64, write func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var readers errgroup.Group
	for readerIndex := range uint64(2) {
		w := newWorkload(seed)
		w.random = rand.New(rand.NewPCG(seed, 2+readerIndex))
		readers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = checkRandomRead(f, w)
			}
			return err
		})
	}
	defer func() {
		cancel()
		require.NoError(t, readers.Wait())
	}()
	write()
}
