package scan

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/fairqueue"
)

// occupySlot acquires a slot as another list of normal priority would.
func occupySlot(t *testing.T, slots listSlots) (release func()) {
	require.NoError(t, slots[fairqueue.Normal].Acquire(t.Context(), fairqueue.Request{Cost: slotCost}))
	return func() { slots[fairqueue.Normal].Release(slotCost) }
}

func waitForUsage(t *testing.T, slots *fairqueue.Semaphore, expectedCost int64, expectedWaiterCount int) {
	t.Helper()
	waitUntil(t, func() bool {
		heldCost, waiterCount := slots.GetUsage()
		return heldCost == expectedCost && waiterCount == expectedWaiterCount
	})
}

func TestResumedListTakesATurnFromAStreamAndNewListWaitsForItsEnd(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{MaxListCount: 1})
	revision, _ := f.Store.GetRevisions()
	resumedList := newListRequest()
	resumedList.Revision = int64(revision)

	var streamWriteCount, countAtNewList, countAtResumedList atomic.Int64
	stream, listsQueued := f.newStream(), make(chan struct{})
	stream.afterWrite = func(writeCount int) {
		streamWriteCount.Store(int64(writeCount))
		<-listsQueued
	}
	waitForStream := f.startRead(stream, newListRequest(), true)
	waitUntil(t, func() bool { return streamWriteCount.Load() > 0 })
	startList := func(request *pb.RangeRequest, observedCount *atomic.Int64) func() (*pb.RangeResponse, error) {
		listStream := f.newStream()
		listStream.afterWrite = func(int) { observedCount.CompareAndSwap(0, streamWriteCount.Load()) }
		return f.startRead(listStream, request, true)
	}
	waitForNewList, waitForResumedList := startList(newListRequest(), &countAtNewList), startList(resumedList, &countAtResumedList)
	waitForUsage(t, f.scanner.longLists[fairqueue.Normal], slotCost, 2)
	close(listsQueued)
	for _, waitForResult := range []func() (*pb.RangeResponse, error){waitForStream, waitForNewList, waitForResumedList} {
		_, err := waitForResult()
		require.NoError(t, err)
	}
	require.Less(t, countAtResumedList.Load(), streamWriteCount.Load()/4)
	require.Equal(t, streamWriteCount.Load(), countAtNewList.Load())
}

func TestLaterPagesWaitForNoSlotAndDelayOnlyFirstPagesOfTheirTenant(t *testing.T) {
	t.Parallel()
	f, _ := newListFixture(t, fixtureOptions{MaxListCount: 1})
	revision, _ := f.Store.GetRevisions()
	firstPage, laterPage := newListRequest(), newListRequest()
	firstPage.Limit, laterPage.Limit, laterPage.Revision = 20, 20, int64(revision)
	slots, closeSlots := f.scanner.pages.openSemaphore(pageSlotsID{isLong: true})
	defer closeSlots()

	var results []func() (*pb.RangeResponse, error)
	mayContinue := make(chan struct{})
	for range 2 {
		stream := f.newStream()
		stream.afterWrite = func(int) { <-mayContinue }
		results = append(results, f.startRead(stream, laterPage, false))
	}
	waitForUsage(t, slots, 2*slotCost, 0)
	results = append(results, f.startRead(f.newStream(), firstPage, false))
	waitForUsage(t, slots, 2*slotCost, 1)

	otherTenant := f.newStream()
	otherTenant.ctx = fairqueue.AttachTenant(otherTenant.ctx, fairqueue.Tenant{Name: "other"})
	_, err := f.readAndVerify(otherTenant, firstPage, false)
	require.NoError(t, err)
	_, err = f.readAndVerify(f.newStream(), newListRequest(), true)
	require.NoError(t, err)

	close(mayContinue)
	for _, waitForResult := range results {
		_, err := waitForResult()
		require.NoError(t, err)
	}
}

func TestShortListQueuesAgainAfterAWaitForItsClient(t *testing.T) {
	t.Parallel()
	f, _ := newListFixture(t, fixtureOptions{MaxListCount: 1})
	stream := f.newBlockedStream()
	waitForResult := f.startRead(stream, &pb.RangeRequest{Key: formatKey(0), RangeEnd: formatKey(30)}, true)
	<-stream.blocked
	releaseSlot := occupySlot(t, f.scanner.shortLists)
	stream.resumeReading()
	waitForUsage(t, f.scanner.shortLists[fairqueue.Normal], slotCost, 1)
	releaseSlot()
	_, err := waitForResult()
	require.NoError(t, err)
}

func TestListWaitsForNoSlotOfAnotherPriority(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{MaxListCount: 1})
	defer occupySlot(t, f.scanner.longLists)()
	for _, priority := range []fairqueue.Priority{fairqueue.Low, fairqueue.High} {
		stream := f.newStream()
		stream.ctx = fairqueue.AttachTenant(stream.ctx, fairqueue.Tenant{Name: "tenant", Priority: priority})
		_, err := f.readAndVerify(stream, newListRequest(), true)
		require.NoError(t, err)
	}
}
