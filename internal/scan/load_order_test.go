package scan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/admission"
	"levee.example/levee/internal/mvcc"
)

// addFollower registers a large list at the current revision that stays at the first key.
func (f *fixture) addFollower(t *testing.T) {
	revision, _ := f.Store.GetRevisions()
	cache := f.scanner.cache
	follower := cache.openCursor(t.Context(), &selection{query: newRangeQuery(newListRequest()), point: mvcc.AtRevision(revision)})
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	follower.position, cache.cursors[follower] = formatKey(0), struct{}{}
	t.Cleanup(follower.suspendReading)
}

// newPageRequest returns a request for a later page of a list that ends at endIndex.
func (f *fixture) newPageRequest(startIndex, endIndex int) *pb.RangeRequest {
	revision, _ := f.Store.GetRevisions()
	return &pb.RangeRequest{Key: formatKey(startIndex), RangeEnd: formatKey(endIndex), Limit: 2, Revision: int64(revision)}
}

func (f *fixture) waitForQueuedLoads(t *testing.T, loadCount int) {
	waitUntil(t, func() bool {
		f.scanner.cache.mutex.Lock()
		defer f.scanner.cache.mutex.Unlock()
		return f.scanner.cache.queuedLoadCount == loadCount
	})
}

func TestFollowersPostponeLoadDeadline(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{Scheduler: busyScheduler{admission.NewScheduler(1)}})
	f.addFollower(t)
	for index, testCase := range []struct {
		name                 string
		startIndex, endIndex int
		expectedDelay        time.Duration
	}{
		{"one follower", 100, 250, delayPerFollower},
		{"two followers", 200, 400, 2 * delayPerFollower},
		{"small list", 210, 220, 0},
		{"one range has ended", 260, 400, 2 * delayPerFollower},
	} {
		waitForPage := f.startRead(f.newStream(), f.newPageRequest(testCase.startIndex, testCase.endIndex), false)
		t.Cleanup(func() {
			_, err := waitForPage()
			require.ErrorIs(t, err, mvcc.ErrClosed)
		})
		f.waitForQueuedLoads(t, index+1)
		queued := f.scanner.cache.slots[index].load
		require.Equal(t, testCase.expectedDelay, queued.deadline.Sub(queued.requestTime), testCase.name)
	}
	f.scanner.Close()
}

func TestRequestersAdvanceLoadDeadline(t *testing.T) {
	queued := &load{followerCount: 100}
	addRequester := func(requester *cursor) time.Duration {
		queued.addRequester(requester)
		return queued.deadline.Sub(queued.requestTime)
	}
	require.Equal(t, maxLoadDelay, addRequester(&cursor{isLarge: true, generation: 5}))
	queued.followerCount = 3
	require.Equal(t, delayPerFollower, addRequester(&cursor{isLarge: true, generation: 5}))
	require.Zero(t, addRequester(&cursor{isLarge: true, generation: 1}))
}

func TestDeferredLoadStartsAtDeadlineWhileListsAreThrottled(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{})
	f.addFollower(t)
	f.scanner.cache.addThrottledCount(1)
	startTime := time.Now()
	_, err := f.readAndVerify(f.newStream(), f.newPageRequest(100, listKeyCount), false)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), delayPerFollower)
}

func TestLoadsStartInDeadlineOrderWhenThrottlingEnds(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{Scheduler: admission.NewScheduler(1)})
	cache := f.scanner.cache
	revision, _ := f.Store.GetRevisions()
	var loadedKeys []int
	f.beforeReadValues = func() error {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		for _, cached := range cache.slots {
			if cached.isPlanned && cached.block == nil {
				loadedKeys = append(loadedKeys, parseKey(cached.keyRange.Start))
			}
		}
		return nil
	}
	cache.addThrottledCount(1)
	cache.mutex.Lock()
	for _, keyIndex := range []int{300, 100, 200} {
		queued := &slot{keyRange: mvcc.KeyRange{Start: formatKey(keyIndex)}, load: &load{
			point: mvcc.AtRevision(revision), deadline: time.Now().Add(time.Duration(keyIndex) * time.Hour), done: make(chan struct{}),
		}}
		_, nextIndex := cache.findSlotLocked(queued.keyRange.Start)
		cache.slots = slices.Insert(cache.slots, nextIndex, queued)
		cache.queuedLoadCount++
	}
	cache.startLoadsLocked()
	require.Zero(t, cache.runningLoadCount)
	cache.mutex.Unlock()

	cache.addThrottledCount(-1)
	cache.loads.Wait()
	require.Equal(t, []int{100, 200, 300}, loadedKeys)
}

func TestLoadAbsorbsQueuedLoadsOfItsKeys(t *testing.T) {
	f, random := newFixture(t, fixtureOptions{BlockSizeBytes: 1 << 20, Scheduler: admission.NewScheduler(4)}), rand.New(rand.NewPCG(1, 0))
	f.putKeys(random, 0, listKeyCount, 100)
	cache := f.scanner.cache
	addRunningLoads := func(delta int) {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.runningLoadCount += delta
		cache.startLoadsLocked()
	}
	addRunningLoads(4)
	var pages []func() (*pb.RangeResponse, error)
	for index := range 8 {
		// Each page has its own revision.
		f.putKeys(random, 10*index, 10*index+20, 100)
		pages = append(pages, f.startRead(f.newStream(), f.newPageRequest(10*index, listKeyCount), false))
		f.waitForQueuedLoads(t, index+1)
	}
	addRunningLoads(-4)
	for _, waitForPage := range pages {
		_, err := waitForPage()
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, testutil.ToFloat64(f.scanner.metrics.blockLoads))
}

func TestGenerationsDivideListsByAge(t *testing.T) {
	var assigned generations
	now := time.Now()
	first := assigned.assignGeneration(100, now)
	require.Equal(t, first, assigned.assignGeneration(90, now))
	require.Equal(t, first, assigned.assignGeneration(200, now.Add(generationDuration-1)))

	now = now.Add(generationDuration)
	require.Equal(t, first, assigned.assignGeneration(150, now), "a page of an old list starts no generation")
	second := assigned.assignGeneration(300, now)
	require.Greater(t, second, first)
	require.Equal(t, second, assigned.assignGeneration(201, now))
	require.Equal(t, first, assigned.assignGeneration(200, now))

	for revision := range mvcc.Revision(maxGenerationCount) {
		now = now.Add(generationDuration)
		assigned.assignGeneration(1000+revision, now)
	}
	require.Len(t, assigned.firstRevisions, maxGenerationCount)
	require.Zero(t, assigned.assignGeneration(300, now))
}
