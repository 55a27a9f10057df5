package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/history"
	verifyhistory "levee.example/levee/internal/bench/verify/history"
)

const (
	// smallWindowBytes is the smallest HTTP/2 window that grpc-go accepts.
	smallWindowBytes = 64 << 10
	// maxUnreadBytes is above what a stalled stream has buffered before its status.
	maxUnreadBytes = 4 * windowBytes
	// resumedEventCount is how many events an evicted watcher verifies after the load has stopped.
	resumedEventCount = 100
)

// errWatchDone ends a watcher that has nothing more to verify.
var errWatchDone = errors.New("the watcher is done")

// watcher follows a key range over any number of streams, and resumes after each error.
type watcher struct {
	*runner
	record history.Watch
	// waitBeforeEvent, if not nil, delays the watcher after it has received an event.
	waitBeforeEvent func(sendTime time.Duration)
	markCreated     func()
	// drains makes the watcher continue after the load has stopped, until it has
	// verified its resumption or knows that it was not evicted.
	drains bool

	isEvicted bool
	// resumedCount counts the events since the last eviction, and drainedBytes their bytes since the load stopped.
	resumedCount, drainedBytes int
}

// runWatchers starts Count watchers after afterRevision, or after the current revision if that is zero.
func (r *runner) runWatchers(afterRevision int64, configure func(index int, w *watcher) (receive func(context.Context) error)) {
	if afterRevision == 0 && !r.retryRequest(r.active, func() error {
		response, err := pb.NewKVClient(r.dial(r.getEndpoint(0), 0)).Range(r.active, &pb.RangeRequest{Key: []byte(KeyRoot)})
		afterRevision = response.GetHeader().GetRevision()
		return err
	}) {
		return
	}
	var pending sync.WaitGroup
	pending.Add(r.Count)
	go func() { pending.Wait(); r.markReady() }()
	runConcurrently(r.Count, func(index int) {
		w := &watcher{runner: r, markCreated: sync.OnceFunc(pending.Done), record: history.Watch{
			Client: fmt.Sprintf("%s %d", r.Kind, index), Range: r.getAllKeys(), AfterRevision: afterRevision, ThroughRevision: afterRevision,
		}}
		defer w.markCreated()
		w.followRange(configure(index, w))
		r.addCount("events", w.record.Summary.Count)
		r.updateResult(func(result *Result) { result.Records.Watches = append(result.Records.Watches, w.record) })
	})
}

func (w *watcher) followRange(receive func(context.Context) error) {
	ctx := w.active
	if w.drains {
		ctx = w.ctx
	}
	for ctx.Err() == nil {
		streamContext, cancel := context.WithCancel(ctx)
		err := receive(streamContext)
		cancel()
		w.markCreated()
		if errors.Is(err, errWatchDone) {
			return
		}
		if errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted) {
			w.addCount("compacted", 1)
			return
		}
		revision, isEviction := verifyhistory.ParseLastDeliveredRevision(err.Error())
		if !isEviction {
			w.backOff(ctx, err)
			continue
		}
		w.checkEvictionRevision(revision)
		w.addCount(EvictedCounter, 1)
		w.isEvicted, w.resumedCount = true, 0
	}
}

// addEvents returns errWatchDone after a wrong answer, and when draining is complete.
func (w *watcher) addEvents(events []*mvccpb.Event) error {
	for _, event := range events {
		sendTime, err := w.record.AddEvent(event)
		if err != nil {
			w.addViolation(err)
			return errWatchDone
		}
		if w.resumedCount++; w.isEvicted && w.resumedCount == 1 {
			w.addCount(ResumedCounter, 1)
		}
		if w.active.Err() == nil {
			if w.waitBeforeEvent != nil && sendTime != 0 {
				w.waitBeforeEvent(sendTime)
			}
			continue
		}
		w.drainedBytes += len(event.Kv.Value)
		if isCurrent := sendTime > w.clock.GetTime()-time.Second; isCurrent ||
			w.isEvicted && w.resumedCount >= resumedEventCount || !w.isEvicted && w.drainedBytes > maxUnreadBytes {
			return errWatchDone
		}
	}
	return nil
}

func newCreateRequest(request *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
}

// receiveRaw returns the error that ended one gRPC stream. After an eviction the
// watcher resumes after the revision that the error names, so a revision that is
// too high shows as a gap in its record.
func (w *watcher) receiveRaw(ctx context.Context, connection *grpc.ClientConn, afterCreated func()) error {
	stream, err := pb.NewWatchClient(connection).Watch(ctx)
	if err != nil {
		return err
	}
	key, rangeEnd := w.keyspace.FormatRange(w.record.Range)
	// Recv returns the error of a failed Send.
	_ = stream.Send(newCreateRequest(&pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd), StartRevision: w.record.ThroughRevision + 1}))
	for {
		response, err := stream.Recv()
		switch {
		case err != nil:
			if revision, isEviction := verifyhistory.ParseLastDeliveredRevision(err.Error()); isEviction {
				w.record.AddProgress(revision)
			}
			return err
		case response.CompactRevision != 0:
			return rpctypes.ErrCompacted
		case response.Canceled:
			return fmt.Errorf("canceled: %s", response.CancelReason)
		case response.Created:
			w.markCreated()
			afterCreated()
		}
		if err := w.addEvents(response.Events); err != nil {
			w.cancelWatch(stream, response)
			return err
		}
	}
}

// FinalEvictionCounter counts the evictions that watchers learned of when they needed no further event.
const FinalEvictionCounter = "evicted at the end"

// cancelWatch reads until the member confirms it. On a saturated machine, the status of another eviction may come first.
// The record gets every event before that status, beginning with the rest of lastResponse, so a revision that is too high shows as a gap.
func (w *watcher) cancelWatch(stream pb.Watch_WatchClient, lastResponse *pb.WatchResponse) {
	// Recv returns the error of a failed Send.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: lastResponse.WatchId}}})
	events := lastResponse.Events
	for len(events) > 0 && events[0].GetKv().GetModRevision() <= w.record.ThroughRevision {
		events = events[1:]
	}
	for {
		for _, event := range events {
			if _, err := w.record.AddEvent(event); err != nil {
				w.addViolation(err)
				return
			}
		}
		response, err := stream.Recv()
		if response.GetCanceled() {
			err = waitForStatus(stream)
		}
		if revision, isEviction := verifyhistory.ParseLastDeliveredRevision(fmt.Sprint(err)); isEviction {
			w.checkEvictionRevision(revision)
			w.record.AddProgress(revision)
			w.addCount(FinalEvictionCounter, 1)
		}
		if err != nil || response.Canceled {
			return
		}
		events = response.Events
	}
}

// waitForStatus returns the error with which a stream without watches ends within pendingEvictionTimeout, or nil.
func waitForStatus(stream pb.Watch_WatchClient) error {
	// A member still confirms a cancellation during the second by which it delays the status of an eviction.
	const pendingEvictionTimeout = 3 * time.Second
	result := make(chan error, 1)
	go func() {
		_, err := stream.Recv()
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(pendingEvictionTimeout):
		return nil
	}
}

func (w *watcher) checkEvictionRevision(revision int64) {
	if revision < w.record.ThroughRevision {
		w.addViolation(fmt.Errorf("an eviction names revision %d, but revision %d was delivered", revision, w.record.ThroughRevision))
	}
}

// receiveWithClient resumes after the last event that it processed, because
// clientv3 discards its queued events when a stream fails.
func (w *watcher) receiveWithClient(ctx context.Context, memberIndex int) error {
	var streamErr atomic.Pointer[error]
	client, err := w.Config.DialOneMember(memberIndex, append(clients.NewWindowOptions(windowBytes), grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			return open(ctx, description, connection, method, append(options, grpc.OnFinish(func(err error) { streamErr.Store(&err) }))...)
		}))...)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	key, rangeEnd := w.keyspace.FormatRange(w.record.Range)
	for response := range client.Watch(ctx, key, clientv3.WithRange(rangeEnd), clientv3.WithRev(w.record.ThroughRevision+1), clientv3.WithCreatedNotify()) {
		w.markCreated()
		if err := response.Err(); err != nil {
			return err
		}
		if err := w.addEvents(response.Events); err != nil {
			return err
		}
	}
	// clientv3 drops the stream's error if its caller does not take it within 250 ms.
	if err := streamErr.Load(); err != nil && *err != nil && ctx.Err() == nil {
		w.addCount("errors that clientv3 received and dropped", 1)
		return *err
	}
	return errors.New("the watch channel was closed")
}

// runStalledWatchers watches every key on streams that do not read until the load stops.
func (r *runner) runStalledWatchers() {
	r.runWatchers(0, func(index int, w *watcher) func(context.Context) error {
		w.drains = true
		connection := r.dial(r.getEndpoint(index), smallWindowBytes)
		return func(ctx context.Context) error { return w.receiveRaw(ctx, connection, func() { <-r.active.Done() }) }
	})
}

func (r *runner) runStoppedWatchers() {
	r.runWatchers(0, func(index int, w *watcher) func(context.Context) error {
		w.drains = true
		return func(ctx context.Context) error { return w.receiveWithClient(ctx, index) }
	})
}

// runPastWatchers starts at PastRevision. One in 100 watchers follows a prefix, and the others a namespace.
func (r *runner) runPastWatchers() {
	const streamsPerConnection = 10
	connections := r.dialMembers(1 + r.Count/streamsPerConnection)
	r.markReady()
	r.runWatchers(r.PastRevision, func(index int, w *watcher) func(context.Context) error {
		w.record.Range = r.keyspace.GetNamespaceRange(rand.IntN(r.keyspace.GetKeyCount()))
		if index%100 == 0 {
			w.record.Range = r.keyspace.GetPrefixRange(index / 100 % r.keyspace.GetPrefixCount())
		}
		return func(ctx context.Context) error {
			return w.receiveRaw(ctx, connections[index/streamsPerConnection], func() {})
		}
	})
}

// runSlowWatchers watches every key, and reads at 95% down to 20% of the write rate.
func (r *runner) runSlowWatchers() {
	startTime := r.clock.GetTime()
	r.runWatchers(0, func(index int, w *watcher) func(context.Context) error {
		speed := 0.95 - 0.75*float64(index)/float64(r.Count)
		w.drains = true
		w.waitBeforeEvent = func(sendTime time.Duration) {
			// The next event checks whether the load has stopped.
			_ = r.clock.SleepUntil(r.active, startTime+time.Duration(float64(sendTime-startTime)/speed))
		}
		connection := r.dial(r.getEndpoint(index), smallWindowBytes)
		return func(ctx context.Context) error { return w.receiveRaw(ctx, connection, func() {}) }
	})
}
