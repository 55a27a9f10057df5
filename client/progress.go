package client

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// unansweredIntervalCount intervals pass before an unanswered request is repeated. A watch that catches up gets no answer.
const unansweredIntervalCount = 8

// A progressRequester keeps the position of an idle watch ahead of compaction.
type progressRequester struct {
	startRevision int64
	// isUnordered means that an answer could precede earlier events, so only probes are sent. It belongs to the caller of sendRequests.
	isUnordered bool
	// hasResponse and hasEvents cover the time since the last interval ended.
	hasResponse, hasEvents atomic.Bool
	// hasStarted means that the server has reached startRevision. Until then it drops progress requests.
	hasStarted atomic.Bool
}

// recordResponse takes a revision that the server has reached.
func (p *progressRequester) recordResponse(revision int64, hasEvents bool) {
	if revision >= p.startRevision {
		p.hasStarted.Store(true)
	}
	if hasEvents {
		p.hasEvents.Store(true)
	}
	p.hasResponse.Store(true)
}

// sendRequests sends at most one request in each interval without events, until ctx or the stream ends.
// The watches of a connection have the same origin, so their requests and responses share socket writes.
func (p *progressRequester) sendRequests(ctx context.Context, stream pb.Watch_WatchClient, origin time.Time, interval time.Duration) {
	progress := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	// The refusal of an empty range has the server's revision too.
	probe := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte{1}, RangeEnd: []byte{1}}}}
	// The first request without an answer is the one that creates the watch.
	for remainingCount := unansweredIntervalCount; sleepFor(ctx, interval-time.Since(origin)%interval); {
		if remainingCount--; p.hasResponse.Swap(false) {
			remainingCount = 0
		}
		if p.hasEvents.Swap(false) || remainingCount > 0 {
			continue
		}
		request := probe
		if p.hasStarted.Load() && !p.isUnordered {
			request = progress
		}
		if remainingCount = unansweredIntervalCount; stream.Send(request) != nil {
			return
		}
	}
}
