package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

// ErrHistoryCompacted means that the copy needs a new snapshot.
var ErrHistoryCompacted = errors.New("the source has compacted revisions that have not been copied")

// intervalWatch writes the source's events in an interval of revisions to a spool, each once.
type intervalWatch struct {
	source *source
	spool  *spool
	// writeResponse calls spool.writeResponse, unless the owner consumes the responses without delay.
	writeResponse func(*pb.WatchResponse) error
	// responseBudget is set for an etcd source. See etcdWatch.
	responseBudget *responseBudget
	// hasStarted means that an earlier attempt has created a watch. It belongs to the goroutine of receiveEvents.
	hasStarted bool

	mutex sync.Mutex
	// next is the first revision that is not whole in spool, and last is the interval's last.
	next, last mvcc.Revision
	// Of the events of next, writtenCount are in spool, and the current stream has delivered receivedCount.
	writtenCount, receivedCount int
}

func (w *intervalWatch) isComplete() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.next > w.last
}

// limitBacklog ends the interval after etcd's next response, if more than two would be needed to reach sourceRevision.
func (w *intervalWatch) limitBacklog(sourceRevision mvcc.Revision) (last mvcc.Revision, isLimited bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isLimited = sourceRevision-w.next > 2*etcdCatchUpRevisionCount; isLimited {
		w.last = w.next + etcdCatchUpRevisionCount - 1
	}
	return w.last, isLimited
}

// restartStream returns the revision at which a new stream must start.
func (w *intervalWatch) restartStream() mvcc.Revision {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.receivedCount = 0
	return w.next
}

// receiveEvents is an attemptFunc that continues where the previous attempt ended.
func (w *intervalWatch) receiveEvents(ctx context.Context, member *grpc.ClientConn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var activityCount atomic.Uint64
	go w.source.cancelIfAbandoned(ctx, member, &activityCount, cancel)
	// A watch reports an expired token only as the text of a cancellation.
	if err := w.source.checkMemberHistory(ctx, member); err != nil {
		return err
	}
	receiveResponse, closeStream, err := w.openStream(ctx, member)
	defer closeStream()
	for err == nil && !w.isComplete() {
		var response *pb.WatchResponse
		response, err = receiveResponse()
		activityCount.Add(1)
		switch {
		case errors.Is(err, io.EOF):
			return rpctypes.ErrGRPCStopped
		case status.Code(err) == codes.ResourceExhausted:
			return status.Errorf(codes.Unavailable, "the watch was evicted: %v", err)
		case err != nil:
		case response.CompactRevision != 0:
			return fmt.Errorf("%w: revision %d < compaction revision %d", ErrHistoryCompacted, w.next, response.CompactRevision)
		case response.Canceled:
			return status.Errorf(codes.Unavailable, "the watch was canceled: %s", response.CancelReason)
		case response.Created:
			// etcd has no history ID, so the reader must check that the events which follow continue the earlier ones.
			if w.hasStarted && !w.source.isLevee {
				err = w.writeResponse(&pb.WatchResponse{Created: true})
			}
			w.hasStarted = true
		case w.selectEvents(response):
			w.source.knownRevision.raiseRevision(mvcc.Revision(response.Header.GetRevision()))
			err = w.writeResponse(response)
		}
		activityCount.Add(1)
	}
	return err
}

// openStream returns closeStream also after an error.
func (w *intervalWatch) openStream(ctx context.Context, member *grpc.ClientConn) (receiveResponse func() (*pb.WatchResponse, error), closeStream func(), _ error) {
	if !w.source.isLevee {
		watch := &etcdWatch{member: member, budget: w.responseBudget, restartStream: w.restartStream}
		return func() (*pb.WatchResponse, error) { return watch.receiveResponse(ctx) }, watch.closeStream, nil
	}
	stream, err := startWatch(ctx, member, w.restartStream())
	if err != nil {
		return nil, func() {}, err
	}
	go requestProgress(ctx, stream)
	return stream.Recv, func() {}, nil
}

// requestProgress runs until ctx ends. Levee's revision can cross a gap without an event.
func requestProgress(ctx context.Context, stream pb.Watch_WatchClient) {
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	for wait.SleepFor(ctx, lagCheckInterval) == nil {
		_ = stream.Send(request) // Recv reports a failed stream.
	}
}

// selectEvents removes the events that are in the spool already or after the interval. It reports whether response must be written.
func (w *intervalWatch) selectEvents(response *pb.WatchResponse) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(response.Events) == 0 {
		hasAdvanced := w.source.isLevee && mvcc.Revision(response.Header.Revision) >= w.next
		if hasAdvanced {
			w.startRevision(mvcc.Revision(response.Header.Revision) + 1)
		}
		return hasAdvanced
	}
	received := response.Events
	response.Events = received[:0]
	for _, event := range received {
		revision := mvcc.Revision(event.Kv.ModRevision)
		if revision != w.next {
			w.startRevision(revision)
		}
		if revision > w.last {
			response.Fragment, response.Header = false, &pb.ResponseHeader{Revision: int64(w.last)}
			return true
		}
		if w.receivedCount++; w.receivedCount > w.writtenCount {
			response.Events, w.writtenCount = append(response.Events, event), w.receivedCount
		}
	}
	if !response.Fragment {
		response.Header = &pb.ResponseHeader{Revision: int64(w.next)}
		w.startRevision(w.next + 1)
	}
	return true
}

func (w *intervalWatch) startRevision(revision mvcc.Revision) {
	w.next, w.writtenCount, w.receivedCount = revision, 0, 0
}
