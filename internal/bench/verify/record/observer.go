package record

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/bench/verify/history"
)

const (
	// observerIdleTimeout ends the watch of a member that may be paused or cut off.
	observerIdleTimeout = time.Second
	// observerWindowBytes is large, because the observer must keep up with all writers.
	observerWindowBytes = 8 << 20
	pollInterval        = 10 * time.Millisecond
)

// Observer records the reference history. It watches all keys on one member, and
// resumes on the next one after an error or a silence.
type Observer struct {
	recorder *Recorder
	// revision is the last one in the reference history.
	revision atomic.Int64
	// compactRevision is set if a member had compacted revisions that are needed.
	compactRevision atomic.Int64
	cancel          context.CancelFunc
	stopped         chan struct{}
}

// StartObserver records the revisions after the history's initial revision.
// getClients returns the clients of the current members.
func (r *Recorder) StartObserver(getClients func() []*Client) *Observer {
	ctx, cancel := context.WithCancel(context.Background())
	o := &Observer{recorder: r, cancel: cancel, stopped: make(chan struct{})}
	r.UpdateHistory(func(h *history.History) { o.revision.Store(h.InitialRevision) })
	r.observeRevision(o.GetRevision())
	go func() {
		defer close(o.stopped)
		ownClients := map[string]*Client{}
		for attempt := 0; ctx.Err() == nil; attempt++ {
			clients := getClients()
			endpoint := clients[attempt%len(clients)].endpoint
			if ownClients[endpoint] == nil {
				ownClients[endpoint], _ = r.connectWithWindow(endpoint, observerWindowBytes) // Connect has accepted this endpoint.
				defer ownClients[endpoint].Close()
			}
			o.followMember(ctx, ownClients[endpoint])
			time.Sleep(pollInterval)
		}
	}()
	return o
}

func (o *Observer) followMember(ctx context.Context, client *Client) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(observerIdleTimeout, cancel)
	defer idleTimer.Stop()
	stream, err := pb.NewWatchClient(client.connection).Watch(ctx)
	if err != nil {
		return
	}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: o.GetRevision() + 1,
	}}})
	for {
		response, err := stream.Recv()
		if err != nil || response.Canceled {
			o.compactRevision.Store(max(o.compactRevision.Load(), response.GetCompactRevision()))
			return
		}
		if len(response.Events) > 0 {
			o.recordEvents(response)
		}
		// A member with a backlog may need longer to prepare a response.
		if response.GetHeader().GetRevision() > o.GetRevision() {
			idleTimer.Reset(5 * observerIdleTimeout)
		} else if len(response.Events) > 0 {
			idleTimer.Reset(observerIdleTimeout)
		}
	}
}

func (o *Observer) recordEvents(response *pb.WatchResponse) {
	receiveTime := o.recorder.GetTime()
	var revisions []history.Revision
	for _, event := range response.Events {
		if number := event.Kv.GetModRevision(); len(revisions) == 0 || revisions[len(revisions)-1].Number != number {
			revisions = append(revisions, history.Revision{Number: number, ReceiveTime: receiveTime})
		}
		last := &revisions[len(revisions)-1]
		last.Events = append(last.Events, convertEvent(event))
	}
	o.recorder.UpdateHistory(func(h *history.History) { h.Revisions = append(h.Revisions, revisions...) })
	o.revision.Store(revisions[len(revisions)-1].Number)
	o.recorder.observeRevision(o.GetRevision())
}

// GetRevision returns the last revision of the reference history.
func (o *Observer) GetRevision() int64 { return o.revision.Load() }

// WaitForRevision waits until the reference history includes revision.
func (o *Observer) WaitForRevision(ctx context.Context, revision int64) error {
	for o.GetRevision() < revision {
		select {
		case <-ctx.Done():
			return fmt.Errorf("the watch of all keys is at revision %d, not %d (highest compact_revision received: %d): %w",
				o.GetRevision(), revision, o.compactRevision.Load(), ctx.Err())
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// Stop ends the observation.
func (o *Observer) Stop() {
	o.cancel()
	<-o.stopped
}
