package scan

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// walkCountingStore counts the walks of the index and the keys that they examine.
type walkCountingStore struct {
	Store
	walkCount, keyCount atomic.Int64
}

func (s *walkCountingStore) VisitVersionsInStep(keyRange mvcc.KeyRange, at mvcc.Sequence, maxKeyCount int, visit func(*mvcc.Version) bool) (int, []byte, error) {
	keyCount, nextKey, err := s.Store.VisitVersionsInStep(keyRange, at, maxKeyCount, visit)
	s.walkCount.Add(1)
	s.keyCount.Add(int64(keyCount))
	return keyCount, nextKey, err
}

func (s *walkCountingStore) VisitVersionsDescendingInStep(keyRange mvcc.KeyRange, at mvcc.Sequence, maxKeyCount int, visit func(*mvcc.Version) bool) (int, []byte, error) {
	keyCount, nextEnd, err := s.Store.VisitVersionsDescendingInStep(keyRange, at, maxKeyCount, visit)
	s.keyCount.Add(int64(keyCount))
	return keyCount, nextEnd, err
}

// countWalks runs and verifies request.
func (f *fixture) countWalks(t *testing.T, request *pb.RangeRequest) *walkCountingStore {
	f.scanner.cache.loads.Wait()
	store := &walkCountingStore{Store: f.Store}
	f.scanner.store = store
	_, err := f.readAndVerify(f.newStream(), request, false)
	require.NoError(t, err)
	return store
}

func (f *fixture) putLongKeys(keyCount int) mvcc.Revision {
	var operations []mvcctest.Operation
	for index := range keyCount {
		operations = append(operations, mvcctest.NewPut(append(formatKey(index), bytes.Repeat([]byte("x"), 8000)...), nil))
	}
	return f.Apply(operations...)
}

func TestSmallListWalksOnceWhileMemoryIsFree(t *testing.T) {
	for poolBytes, expectedWalkCount := range map[int64]int64{8 << 20: 1, 1 << 10: 2} {
		f := newFixture(t, fixtureOptions{StatePoolBytes: poolBytes})
		f.putKeys(rand.New(rand.NewPCG(1, 0)), 0, 500, 20)
		require.Equal(t, expectedWalkCount, f.countWalks(t, newListRequest()).walkCount.Load(), "poolBytes=%d", poolBytes)
	}
}

func TestPositionAtLongKeyIsChargedBeforeFirstByte(t *testing.T) {
	f := newFixture(t, fixtureOptions{StatePoolBytes: 8 << 10})
	f.putLongKeys(50)
	stream := f.newStream()
	_, err := f.readAndVerify(stream, newListRequest(), false)
	require.ErrorIs(t, err, budget.ErrExhausted)
	require.Empty(t, stream.messages)
}

func TestResponseOfManyRangesHoldsOnlyChargedMemory(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	point, request := mvcc.AtRevision(f.putLongKeys(2)), newListRequest()
	request.Limit = 1
	getHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	initialBytes, response := getHeapBytes(), f.scanner.NewResponse(f.newStream(), nil)
	defer response.Close()
	for range 5000 {
		require.NoError(t, response.AppendRange(request, point))
	}
	assert.Less(t, getHeapBytes()-initialBytes, 2*(response.GetRequestBytes()+f.scanner.statePool.GetUsedBytes()))
}

// Without workers nothing may reach the store, whose methods would panic.
func TestEveryReadWaitsForWorker(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{Scheduler: admission.NewScheduler(0)})
	f.scanner.store = revisionsOnlyStore{revisions: f.Store}
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		stream, request := f.newStream(), generateRequest(random, listKeyCount, 2, 1)
		time.AfterFunc(100*time.Microsecond, stream.cancel)
		if _, err := f.readAndVerify(stream, request, random.IntN(2) == 0); !mvcc.NewKeyRange(request.Key, request.RangeEnd).IsEmpty() {
			require.ErrorIs(t, err, context.Canceled)
		}
	}
}

type revisionsOnlyStore struct {
	Store
	revisions Store
}

func (revisionsOnlyStore) GetRevisionGaps() mvcc.RevisionGaps { return nil }

func (s revisionsOnlyStore) GetRevisions() (current, compacted mvcc.Revision) {
	return s.revisions.GetRevisions()
}

func TestCountOfLongKeysWalksOneInterval(t *testing.T) {
	const keyCount = 2 * maxUncachedKeyCount
	for _, format := range []string{"key/%08000d", "key/%05d%8000[1]d"} {
		f := newFixture(t, fixtureOptions{})
		for first := 0; first < keyCount; first += 64 {
			var operations []mvcctest.Operation
			for index := range 64 {
				operations = append(operations, mvcctest.NewPut(fmt.Appendf(nil, format, first+index), nil))
			}
			f.Apply(operations...)
		}
		request := &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), CountOnly: true}
		f.countWalks(t, request)
		for _, first := range []int{1, minBoundarySpacing, 1000} {
			request.Key = fmt.Appendf(nil, format, first)
			require.LessOrEqual(t, f.countWalks(t, request).keyCount.Load(), int64(minBoundarySpacing/2), "format %s, first key %d", format, first)
		}
	}
}

func TestDescendingListWalksBackward(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{CacheSizeBytes: 64 << 10})
	// Three keys get more versions than a walk steps over, with deletions among them.
	var revisions []mvcc.Revision
	for range 150 {
		index := pickOne(random, 0, 200, listKeyCount)
		if revisions = append(revisions, f.putKeys(random, index, index+1, 100)); random.IntN(4) == 0 {
			revisions = append(revisions, f.deleteKeys(index, index+1))
		}
	}
	request := newListRequest()
	request.SortOrder = pb.RangeRequest_DESCEND
	for index := 0; index < len(revisions); index += 5 {
		request.Revision = int64(revisions[index])
		require.Less(t, f.countWalks(t, request).keyCount.Load(), int64(3*listKeyCount), "one walk measures, and one sends")
	}
}
