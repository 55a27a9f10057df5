package scan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

// planCountingStore counts the walks for several points.
type planCountingStore struct {
	walkCountingStore
	planCount int
}

func (s *planCountingStore) VisitVersionsAtPoints(keyRange mvcc.KeyRange, points []mvcc.Sequence, visit func(*mvcc.Version, int) bool) error {
	s.planCount++
	return s.Store.VisitVersionsAtPoints(keyRange, points, visit)
}

func TestPagesAtDifferentRevisionsShareOneMeasuringWalk(t *testing.T) {
	const firstIndex = listKeyCount - 40
	f, random := newListFixture(t, fixtureOptions{})
	request, store := newListRequest(), &planCountingStore{walkCountingStore: walkCountingStore{Store: f.Store}}
	var points []mvcc.Sequence
	for index := range 5 {
		f.deleteKeys(firstIndex+7*index, firstIndex+7*index+2)
		point := mvcc.AtRevision(f.putKeys(random, firstIndex+5*index, firstIndex+5*index+3, 1000))
		position := listPosition{point: point, remaining: mvcc.NewKeyRange(request.Key, request.RangeEnd), isLong: true}
		f.scanner.cache.hints[hintID{point, string(request.RangeEnd)}] = &hint{position, time.Now().Add(time.Hour)}
		points = append(points, point)
	}
	f.scanner.store = store
	for index, point := range points {
		request.Key, request.Limit, request.Revision = formatKey(firstIndex+index), 100, int64(point.Revision)
		store.planCount = 0
		response := f.scanner.NewResponse(f.newStream(), nil)
		selected, err := response.measureWhole(newRangeQuery(request), point)
		response.Close()
		require.NoError(t, err)
		require.Len(t, f.getExpectedPairs(selected.keyRange, point.Revision), int(selected.pairCount))
		require.Equal(t, index == 0, store.planCount > 0, "list %d built %d plans", index, store.planCount)
	}
	require.Zero(t, store.walkCount.Load())

	f.scanner.store = f.Store
	for _, point := range points {
		request.Limit, request.Revision = 30, int64(point.Revision)
		_, err := f.readAndVerify(f.newStream(), request, false)
		require.NoError(t, err)
	}
}

func TestPlanCacheIsChargedForExactlyItsPlans(t *testing.T) {
	random, plans := rand.New(rand.NewPCG(1, 0)), planCache{limitBytes: 20 * blockOverheadBytes}
	for range 1000 {
		start, point := random.IntN(300), mvcc.AtRevision(mvcc.Revision(1+random.IntN(3)))
		added := &block{keyRange: makeRange(start, start+1+random.IntN(10)), points: []mvcc.Sequence{point}}
		plans.addPlan(added)
		require.Same(t, added, plans.findPlan(formatKey(parseKey(added.keyRange.End)-1), point))
		require.Nil(t, plans.findPlan(added.keyRange.Start, mvcc.AtRevision(point.Revision+1)))
		require.Len(t, plans.byAge, len(plans.byKey))
		var sizeBytes int64
		for _, cached := range plans.byKey {
			sizeBytes += cached.getMemoryBytes()
		}
		require.Equal(t, sizeBytes, plans.usedBytes)
		require.LessOrEqual(t, sizeBytes, plans.limitBytes)
	}
}

func TestPlansGiveExactPagesToInterleavedLists(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{})
	var requests []*pb.RangeRequest
	for range 6 {
		index := random.IntN(listKeyCount - 30)
		f.deleteKeys(index, index+30)
		request := newListRequest()
		request.Revision = int64(f.putKeys(random, index+10, index+20, 3000))
		request.Key, request.RangeEnd = formatKey(random.IntN(20)), formatKey(listKeyCount/2+random.IntN(listKeyCount/2))
		requests = append(requests, request)
	}
	plannedPageCount := 0
	for len(requests) > 0 {
		listIndex, keyIndex := random.IntN(len(requests)), random.IntN(listKeyCount-2)
		f.putKeys(random, keyIndex, keyIndex+2, 1000)
		f.deleteKeys(keyIndex, keyIndex+1)
		request := requests[listIndex]
		request.Limit = 2 + random.Int64N(60)
		response, err := f.readAndVerify(f.newStream(), request, false)
		require.NoError(t, err)

		f.scanner.cache.mutex.Lock()
		if f.scanner.cache.plans.findPlan(request.Key, mvcc.AtRevision(mvcc.Revision(request.Revision))) != nil {
			plannedPageCount++
		}
		f.scanner.cache.mutex.Unlock()
		// The skipped keys stand for pages that other members serve.
		if response.More {
			request.Key = mvcc.GetSuccessorKey(formatKey(parseKey(response.Kvs[len(response.Kvs)-1].Key) + random.IntN(30)))
		} else {
			requests = slices.Delete(requests, listIndex, listIndex+1)
		}
	}
	require.Positive(t, plannedPageCount)
}
