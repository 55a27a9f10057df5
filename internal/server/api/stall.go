package api

import (
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
)

const (
	// streamRefusalDelay precedes the refusal of a watch or renewal stream, because clientv3 opens the next one almost at once.
	streamRefusalDelay = 250 * time.Millisecond
	// maxRefusalGap is the longest time between two refusals of a client that has no other member.
	maxRefusalGap = time.Second
)

var errStalled = errors.New("this member has a leader, but does not receive or apply its writes; use another member")

// stallState is the API's view of consensus.Node.MonitorStalls.
type stallState struct {
	mutex sync.Mutex
	// progress ends when the member stalls. It is replaced when the stall ends.
	progress    context.Context
	endProgress context.CancelFunc
	// refusals has the watches whose streams were refused within maxRefusalGap.
	refusals map[refusedWatch]refusalPeriod
	hashSeed maphash.Seed
}

// refusedWatch identifies the first watch of a stream. clientv3 starts each retry of a refused stream with the same one.
type refusedWatch struct {
	client                budget.ClientID
	keyHash, rangeEndHash uint64
	startRevision         int64
	// isRenewal stands for all KeepAliveOnce calls of client.
	isRenewal bool
}

type refusalPeriod struct{ firstTime, lastTime time.Time }

func newStallState() *stallState {
	s := &stallState{refusals: map[refusedWatch]refusalPeriod{}, hashSeed: maphash.MakeSeed()}
	s.progress, s.endProgress = context.WithCancel(context.Background())
	return s
}

func (s *stallState) getProgress() context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress
}

func (s *stallState) recordSample(isStalled bool, now time.Time) (hasChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.refusals, func(_ refusedWatch, period refusalPeriod) bool { return now.Sub(period.lastTime) > maxRefusalGap })
	switch wasStalled := s.progress.Err() != nil; {
	case isStalled == wasStalled:
		return false
	case isStalled:
		s.endProgress()
	default:
		s.progress, s.endProgress = context.WithCancel(context.Background())
	}
	return true
}

// identifyWatch consumes the first request of a stream that will be refused. A connection's streams without a create request count as one watch.
func (s *stallState) identifyWatch(stream Stream) refusedWatch {
	var request pb.WatchRequest
	if stream.HasInput() {
		reservation, _ := stream.Receive(&request) // The stream is refused in any case.
		defer reservation.Release()
	}
	create := request.GetCreateRequest()
	return refusedWatch{
		client: stream.GetClientID(), startRevision: create.GetStartRevision(),
		keyHash: maphash.Bytes(s.hashSeed, create.GetKey()), rangeEndHash: maphash.Bytes(s.hashSeed, create.GetRangeEnd()),
	}
}

// recordRefusal returns for how long watch has been refused without a gap above maxGap.
func (s *stallState) recordRefusal(watch refusedWatch, now time.Time, maxGap time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	period := s.refusals[watch]
	if now.Sub(period.lastTime) > maxGap {
		period.firstTime = now
	}
	s.refusals[watch] = refusalPeriod{firstTime: period.firstTime, lastTime: now}
	return now.Sub(period.firstTime)
}

// monitorStalls ends the watches of a stalled member, so that their clients resume on another one.
func (s *Server) monitorStalls() {
	moveLaggingWatches := s.newLaggingWatchMover()
	s.Node.MonitorStalls(s.stopping, s.Store.GetWriterStepCount, func(progress consensus.Progress) {
		s.redirection.recordSample(s.stopping, progress)
		moveLaggingWatches()
		isStalled := progress.IsStalled
		switch hasChanged := s.stall.recordSample(isStalled, time.Now()); {
		case hasChanged && isStalled:
			s.Logger.Warn("ending and refusing watches, because the member does not receive or apply the leader's writes; check its disk and its peer links")
		case hasChanged:
			s.Logger.Info("accepting watches again, because the member has caught up")
		}
		// A stream can pass admitStream just before the stall, so this is repeated.
		if isStalled {
			s.WatchHub.AbortStreams(errStalled)
		}
	})
}

// admitStream replaces WaitServing for a stream of watches or renewals. Its refusals are Unavailable, after which clientv3 tries the
// next member. ErrGRPCNoLeader ends clientv3's watches for good, so it is only for a watch that requires a leader and keeps returning.
func (s *Server) admitStream(stream Stream, class methodClass, requiresLeader bool) error {
	ctx, cancel := context.WithTimeout(stream.Context(), streamRefusalDelay)
	defer cancel()
	var cause error
	switch {
	case s.Node.WaitServing(ctx) != nil:
		cause = errors.New("this member does not serve: " + s.Node.GetStatus().WaitingReason)
	case class == watchClass && s.stall.getProgress().Err() != nil:
		cause = errStalled
		_ = wait.SleepFor(ctx, streamRefusalDelay) // The stream is refused in any case.
	default:
		return nil
	}
	if class == watchClass {
		waitForWatchRequest(stream)
	}
	if class == watchClass && requiresLeader && s.stall.recordRefusal(s.stall.identifyWatch(stream), time.Now(), maxRefusalGap) >= leaderlessTimeoutCount*s.ElectionTimeout {
		return rpctypes.ErrGRPCNoLeader
	}
	refusal := status.Errorf(codes.Unavailable, "levee: %v", cause)
	if class == watchClass && isClientV3(stream) && hasToken(stream) {
		return refuseStream(stream, refusal)
	}
	return refusal
}

// runUntilStalled runs a call that has no timeout while the member applies entries. It ends the call's context if the member stalls.
func (s *Server) runUntilStalled(ctx context.Context, call func(context.Context) error) error {
	progress := s.stall.getProgress()
	if progress.Err() != nil {
		return status.Errorf(codes.Unavailable, "levee: %v", errStalled)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(progress, cancel)()
	return call(ctx)
}
