package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

type requestCounter struct {
	pb.Watch_WatchClient
	probeCount, progressCount atomic.Int64
}

func (c *requestCounter) Send(request *pb.WatchRequest) error {
	if request.GetProgressRequest() != nil {
		c.progressCount.Add(1)
	} else {
		c.probeCount.Add(1)
	}
	return nil
}

func TestProgressIsRequestedOnlyAfterAnAnswerAndWithoutEvents(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		requester, stream := &progressRequester{startRevision: 10}, new(requestCounter)
		go requester.sendRequests(t.Context(), stream, time.Now(), time.Second)
		requireRequests := func(intervalCount time.Duration, probeCount, progressCount int64) {
			t.Helper()
			time.Sleep(intervalCount * time.Second)
			synctest.Wait()
			require.Equal(t, []int64{probeCount, progressCount}, []int64{stream.probeCount.Swap(0), stream.progressCount.Swap(0)})
		}
		requireRequests(2, 0, 0)
		requester.recordResponse(9, false)
		requireRequests(2, 1, 0)
		requester.recordResponse(10, false)
		requireRequests(unansweredIntervalCount, 0, 1)
		requireRequests(1, 0, 1)
		requester.recordResponse(11, true)
		requireRequests(1, 0, 0)
		requireRequests(1, 0, 1)
	})
}
