package scan

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
)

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

func (f *fixture) addRunningLoads(delta int) {
	cache := f.scanner.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.runningLoadCount += delta
	cache.startLoadsLocked()
}

func TestOnlyLongListsOfOneCohortWaitForFollowers(t *testing.T) {
	newRequester := func(isLong bool, cohort int64) *cursor {
		return &cursor{position: listPosition{isLong: isLong, cohort: cohort}}
	}
	requestTime, peer := time.Now(), newRequester(true, 5)
	computeDelay := func(elapsed time.Duration, others ...*cursor) int64 {
		pending := &load{requesters: append([]*cursor{peer}, others...), peerCount: 3, requestTime: requestTime}
		return pending.computeDeadline(requestTime.Add(elapsed))
	}
	require.Positive(t, computeDelay(0, peer))
	require.Equal(t, 4*computeDelay(0, peer), computeDelay(0), "twice the followers and half the sharers")
	require.Zero(t, computeDelay(0, peer, peer), "no follower")
	require.Zero(t, computeDelay(0, newRequester(false, noCohort)), "a short list")
	require.Zero(t, computeDelay(0, newRequester(true, 1)), "an older list")
	require.Zero(t, computeDelay(maxLoadDelay))
}

func TestYoungerThrottledListsDeferNoLoad(t *testing.T) {
	cache := newFixture(t, fixtureOptions{}).scanner.cache
	pending := &load{requesters: []*cursor{{position: listPosition{isLong: true, cohort: 5}}}}
	for cohort, canStart := range map[int64]bool{4: false, 5: false, 6: true, noCohort: true} {
		cache.addThrottledCount(cohort, 1)
		require.Equal(t, canStart, cache.canStartEarlyLocked(pending), "cohort %d", cohort)
		cache.addThrottledCount(cohort, -1)
	}
}

func TestShortListWaitsForNoLongOrBlockedList(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{MaxListCount: 1})
	releaseSlot := occupySlot(t, f.scanner.longLists)
	defer releaseSlot()
	request, blockedStream := &pb.RangeRequest{Key: formatKey(0), RangeEnd: formatKey(30)}, f.newBlockedStream()
	waitForResult := f.startRead(blockedStream, request, true)
	<-blockedStream.blocked
	_, err := f.readAndVerify(f.newStream(), request, true)
	require.NoError(t, err)
	blockedStream.resumeReading()
	_, err = waitForResult()
	require.NoError(t, err)
}

// classRecorder records the classes of bulk work, and grants every send after a call of WaitToSend.
type classRecorder struct {
	Scheduler
	stepClasses, sendClasses sync.Map
}

func (r *classRecorder) RunStep(ctx context.Context, class admission.Class, client budget.ClientID, step func() error) error {
	r.stepClasses.Store(class, nil)
	return r.Scheduler.RunStep(ctx, class, client, step)
}

func (*classRecorder) TrySend(admission.Class, int) bool { return false }

func (r *classRecorder) WaitToSend(_ context.Context, class admission.Class, _ budget.ClientID, _ int) error {
	r.sendClasses.Store(class, nil)
	return nil
}

func TestShortAndLongListsShareNoSchedulerQueue(t *testing.T) {
	for keyCount, expectedClass := range map[int]admission.Class{30: admission.ShortList, listKeyCount: admission.List} {
		recorder := &classRecorder{Scheduler: admission.NewScheduler(2)}
		f, _ := newListFixture(t, fixtureOptions{Scheduler: recorder})
		_, err := f.readAndVerify(f.newStream(), &pb.RangeRequest{Key: formatKey(0), RangeEnd: formatKey(keyCount)}, false)
		require.NoError(t, err)
		for _, class := range []admission.Class{admission.ShortList, admission.List} {
			_, hasStep := recorder.stepClasses.Load(class)
			_, hasSend := recorder.sendClasses.Load(class)
			require.Equal(t, class == expectedClass, hasStep, "steps of class %s for %d keys", class, keyCount)
			require.Equal(t, class == expectedClass, hasSend, "sends of class %s for %d keys", class, keyCount)
		}
	}
}

func TestShortListThatRestartsAsLongReleasesItsSlot(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{})
	growRange := sync.OnceFunc(func() { f.Compact(f.putKeys(random, 0, 30, 10_000)) })
	f.beforeReadValues = func() error {
		growRange()
		return nil
	}
	_, err := f.readAndVerify(f.newStream(), &pb.RangeRequest{Key: formatKey(0), RangeEnd: formatKey(30)}, true)
	require.NoError(t, err)
	require.Zero(t, testutil.ToFloat64(f.scanner.metrics.admittedLists))
}

func TestLoadAbsorbsQueuedLoadsOfItsKeys(t *testing.T) {
	f, random := newFixture(t, fixtureOptions{BlockSizeBytes: 1 << 20, Scheduler: admission.NewScheduler(4)}), rand.New(rand.NewPCG(1, 0))
	f.putKeys(random, 0, listKeyCount, 100)
	f.addRunningLoads(4)
	var pages []func() (*pb.RangeResponse, error)
	for index := range 8 {
		// Each page has its own revision.
		f.putKeys(random, 10*index, 10*index+20, 100)
		pages = append(pages, f.startRead(f.newStream(), f.newPageRequest(10*index, listKeyCount), false))
		f.waitForQueuedLoads(t, index+1)
	}
	f.addRunningLoads(-4)
	for _, waitForPage := range pages {
		_, err := waitForPage()
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, testutil.ToFloat64(f.scanner.metrics.blockLoads))
}
