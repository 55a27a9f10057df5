package scan

import (
	"math/rand/v2"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/admission"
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
