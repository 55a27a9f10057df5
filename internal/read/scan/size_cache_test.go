package scan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
)

func TestOverlappingRangesShareTheirSizesUntilThoseExpire(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{})
	store := &walkCountingStore{Store: f.Store}
	f.scanner.store, f.scanner.sizes.expiryTime = store, time.Now().Add(time.Hour)
	requireClass := func(start, end int, expectsLong bool, maxKeyCount int64) {
		t.Helper()
		response := f.scanner.NewResponse(f.newStream(), nil)
		defer response.Close()
		revision, _ := f.Store.GetRevisions()
		isLong, err := response.isLongRange(makeRange(start, end), mvcc.AtRevision(revision))
		require.NoError(t, err)
		require.Equal(t, expectsLong, isLong)
		require.LessOrEqual(t, store.keyCount.Swap(0), maxKeyCount)
	}
	requireClass(0, 50, false, 70)
	requireClass(10, 40, false, 0)
	requireClass(10, 60, false, 15)
	requireClass(0, listKeyCount, true, 40)
	requireClass(0, listKeyCount, true, 0)

	f.deleteKeys(10, listKeyCount)
	f.scanner.sizes.expiryTime = time.Time{}
	requireClass(0, listKeyCount, false, 2*listKeyCount)
	require.Zero(t, f.scanner.sizes.setLimit(1))
}

func TestShortStreamGetsItsRevisionAfterAdmission(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{MaxListCount: 1})
	releaseSlot := occupySlot(t, f.scanner.shortLists)
	waitForResult := f.startRead(f.newStream(), &pb.RangeRequest{Key: formatKey(0), RangeEnd: formatKey(30)}, true)
	waitForUsage(t, f.scanner.shortLists[fairqueue.Normal], slotCost, 1)
	f.deleteKeys(3, 6)
	revision := f.putKeys(random, 10, 12, 1000)
	releaseSlot()
	response, err := waitForResult()
	require.NoError(t, err)
	require.EqualValues(t, revision, response.Header.Revision)
}
