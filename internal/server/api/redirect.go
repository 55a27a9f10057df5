package api

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/rpc"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/lease"
)

// clientv3 sends an equal share of its calls to each connected member. A member that cannot serve
// therefore ends them with errors after which clientv3 tries another one. See journal/client-redirection.md.

const (
	// clientV3AttemptCount is the default number of attempts of a unary call.
	clientV3AttemptCount = 100
	// watchRedirectionSampleCount progress samples without a leader, which take two election timeouts, end the watches.
	watchRedirectionSampleCount = 4
	// renewalRedirectionDuration exceeds the 0.5 s after which clientv3 opens its next renewal stream, on any connected member.
	renewalRedirectionDuration = time.Second
	// listRedirectionSampleCount delayed samples outlast an election. gRPC repeats a list only once, so it waits until then.
	listRedirectionSampleCount = 5
	// maxRetryGapDelayCount redirection delays exceed the time between two attempts of a client that has no other member.
	maxRetryGapDelayCount = 2
)

var (
	// errRedirected has the only text after which clientv3 repeats a write. So it must never follow a proposal.
	errRedirected       = status.Error(codes.Unavailable, "there is no connection available")
	errStreamRedirected = status.Error(codes.Unavailable, "levee: this member has no leader; use another member")
)

// renewableContext is a context that one goroutine ends and replaces, and that any goroutine reads.
type renewableContext struct {
	current atomic.Pointer[context.Context]
	cancel  context.CancelFunc
}

func (r *renewableContext) getContext() context.Context { return *r.current.Load() }

// renewContext ends the previous context, if there is one.
func (r *renewableContext) renewContext(parent context.Context) {
	ctx, cancel := context.WithCancel(parent)
	if r.current.Store(&ctx); r.cancel != nil {
		r.cancel()
	}
	r.cancel = cancel
}

// redirectionState follows the samples of consensus.Node.MonitorStalls.
type redirectionState struct {
	isDelayed atomic.Bool
	// delayedSampleCount counts the consecutive samples that have found the member delayed.
	delayedSampleCount atomic.Int64
	// renewalLifetime is renewed, under renewalMutex, whenever a sample or a change of leadership finds the member cut off.
	renewalLifetime renewableContext
	renewalMutex    sync.Mutex
	// watchLifetime is renewed after every watchRedirectionSampleCount consecutive samples without a leader.
	watchLifetime         renewableContext
	leaderlessSampleCount int
}

func (r *redirectionState) initializeLifetimes(stopping context.Context) {
	r.renewalLifetime.renewContext(context.Background())
	r.watchLifetime.renewContext(stopping)
}

func (r *redirectionState) recordSample(stopping context.Context, progress consensus.Progress) {
	if r.isDelayed.Store(progress.IsDelayed); progress.IsDelayed {
		r.delayedSampleCount.Add(1)
	} else {
		r.delayedSampleCount.Store(0)
	}
	if progress.IsLeaderless {
		r.redirectRenewalsIfDelayed()
	}
	if r.leaderlessSampleCount++; !progress.IsLeaderless {
		r.leaderlessSampleCount = 0
	} else if r.leaderlessSampleCount%watchRedirectionSampleCount == 0 {
		r.watchLifetime.renewContext(stopping)
	}
}

// redirectRenewalsIfDelayed requires that the member has no leader.
func (r *redirectionState) redirectRenewalsIfDelayed() {
	r.renewalMutex.Lock()
	defer r.renewalMutex.Unlock()
	if r.isDelayed.Load() {
		r.renewalLifetime.renewContext(context.Background())
	}
}

// isClientV3 is false for the gateway, and for the calls that a Lock or a Campaign makes after its first write.
func isClientV3(stream Stream) bool {
	_, isGRPC := stream.(*rpc.Stream)
	return isGRPC && hasClientV3Metadata(stream)
}

// IsPatroni reports whether userAgent is that of Patroni, which changes its member only after a transport error.
func IsPatroni(userAgent string) bool { return strings.HasPrefix(userAgent, "Patroni/") }

func isPatroniCall(caller Caller) bool {
	return slices.ContainsFunc(caller.GetMetadata("user-agent"), IsPatroni)
}

// isAuthenticationOfClientV3 reports whether the call can be the one that precedes each stream of clientv3. An etcd error from it ends the watches for good.
func isAuthenticationOfClientV3(fullName string, stream Stream) bool {
	return fullName == pb.Auth_Authenticate_FullMethodName && isClientV3(stream)
}

func requestsLeader(caller Caller) bool {
	return slices.Contains(caller.GetMetadata(rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}

// isRedirectable reports whether any member can answer the unary method. The others concern the member itself, or are an operator's
// means of recovery, whose errors must name their cause. TestEveryMethodLeavesAMemberThatCannotServe lists them.
func isRedirectable(fullName string) bool {
	switch fullName {
	case pb.KV_RangeStream_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName:
		return false
	case pb.Cluster_MemberList_FullMethodName:
		return true
	}
	return isRepeatedOnlyIfUnsent(fullName) || strings.HasPrefix(fullName, "/"+pb.Lease_ServiceDesc.ServiceName+"/")
}

// hasToken reports whether caller has logged in. clientv3 does that before each stream, which a delayed member refuses, so the client
// has another member. In a round robin of two, each login would reach that one, and each stream this one.
func hasToken(caller Caller) bool { return len(caller.GetMetadata(rpctypes.TokenFieldNameGRPC)) > 0 }

// getRedirectionDelay makes all attempts of a client that has no other member last one request timeout.
func (s *Server) getRedirectionDelay() time.Duration {
	return s.Node.GetRequestTimeout() / clientV3AttemptCount
}

// redirectUnless returns errRedirected if waitForMember does not succeed within getRedirectionDelay.
func (s *Server) redirectUnless(caller Caller, waitForMember func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(caller.Context(), s.getRedirectionDelay())
	defer cancel()
	if waitForMember(ctx) == nil {
		return nil
	}
	// A shared read index request can fail at once.
	<-ctx.Done()
	s.metrics.redirections.Inc()
	return errRedirected
}

// redirectCall precedes every call. While the member is delayed, the result decides on the request when it is received.
func (s *Server) redirectCall(fullName string, stream Stream) (Stream, error) {
	switch isRenewal := fullName == pb.Lease_LeaseKeepAlive_FullMethodName; {
	case s.Executor.IsLagging(stream.Context()) && isRedirectable(fullName) && isClientV3(stream):
		return redirectingStream{Stream: stream, waitForMember: func() error {
			s.metrics.redirections.Inc()
			return errRedirected
		}}, nil
	case !s.redirection.isDelayed.Load():
	case isPatroniCall(stream):
		// This includes serializable reads, from which Patroni would take an old leader key. It needs the member list to move.
		if isRedirectable(fullName) && fullName != pb.Cluster_MemberList_FullMethodName || isRenewal && s.isCutOff() {
			return stream, s.redirectUnless(stream, s.Node.WaitLinearizable)
		}
	case !isClientV3(stream):
	case isRedirectable(fullName):
		return redirectingStream{Stream: stream, waitForMember: func() error { return s.redirectUnless(stream, s.Node.WaitLinearizable) }},
			s.redirectUnless(stream, s.Node.WaitServing)
	case fullName == pb.KV_RangeStream_FullMethodName:
		return redirectingStream{Stream: stream, waitForMember: func() error { return s.redirectList(stream) }}, nil
	case fullName == pb.Watch_Watch_FullMethodName && hasToken(stream):
		err := s.redirectUnless(stream, s.Node.WaitLinearizable)
		if err != nil {
			waitForWatchRequest(stream)
		}
		return stream, refuseStream(stream, err)
	case isRenewal && s.isCutOff():
		return stream, s.redirectNewRenewals(stream)
	}
	return stream, nil
}

func (s *Server) redirectCompositeCall(stream Stream) error {
	if s.redirection.isDelayed.Load() && isClientV3(stream) {
		return s.redirectUnless(stream, s.Node.WaitLinearizable)
	}
	return nil
}

// waitForWatchRequest precedes every refusal of a new watch stream, which gRPC may have repeated.
func waitForWatchRequest(stream Stream) {
	if isClientV3(stream) {
		stream.(*rpc.Stream).WaitForWatchRequest()
	}
}

// refuseStream returns err. Unless that is nil, it first resets the stream, which gRPC then repeats once, on its next connection and without a login.
func refuseStream(stream Stream, err error) error {
	if err != nil {
		stream.(*rpc.Stream).Refuse()
	}
	return err
}

// redirectList also drains the connection, so that the only repetition of a RangeStream cannot return.
func (s *Server) redirectList(stream Stream) error {
	isLongDelayed := func() bool { return s.redirection.delayedSampleCount.Load() >= listRedirectionSampleCount }
	ctx, cancel := s.cancelWhen(stream.Context(), s.getRedirectionDelay(), isLongDelayed)
	defer cancel()
	if err := s.Node.WaitLinearizable(ctx); err == nil || stream.Context().Err() != nil {
		return err
	}
	return refuseStream(stream, s.drainConnection(stream))
}

// redirectNewRenewals decides on a renewal stream of clientv3 while the member is cut off.
func (s *Server) redirectNewRenewals(stream Stream) error {
	switch {
	case requestsLeader(stream) && hasToken(stream):
		return s.drainConnection(stream)
	case requestsLeader(stream):
		s.metrics.redirections.Inc()
		return errStreamRedirected
	}
	// KeepAliveOnce repeats a redirected call forever. So one that keeps returning is admitted, and fails with an etcd error.
	attempts, maxGap := refusedWatch{client: stream.GetClientID(), isRenewal: true}, maxRetryGapDelayCount*s.getRedirectionDelay()
	if s.stall.recordRefusal(attempts, time.Now(), maxGap) >= s.Node.GetRequestTimeout() {
		return nil
	}
	return refuseStream(stream, s.redirectUnless(stream, s.Node.WaitLinearizable))
}

// drainConnection makes the next streams of a gRPC client reach its other members. It returns the status for stream.
func (s *Server) drainConnection(stream Stream) error {
	s.metrics.redirections.Inc()
	stream.(*rpc.Stream).RedirectConnection(renewalRedirectionDuration)
	return errStreamRedirected
}

// cancelWhen returns a context that ends once minDuration has passed and isDue is true.
func (s *Server) cancelWhen(parent context.Context, minDuration time.Duration, isDue func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	timer := time.AfterFunc(minDuration, func() {
		for !isDue() && ctx.Err() == nil {
			_ = wait.SleepFor(ctx, s.getRedirectionDelay()) // The loop's condition checks ctx.
		}
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// isCutOff reports whether the member was delayed at the last sample, and has no leader.
func (s *Server) isCutOff() bool {
	leader, _, _ := s.Node.GetLeadership()
	return leader == 0 && s.redirection.isDelayed.Load()
}

// redirectAuthentication converts the result of a call for which isAuthenticationOfClientV3. Repeating that call is always safe.
func (s *Server) redirectAuthentication(caller Caller, err error) error {
	if !IsUnavailability(err) || errors.Is(err, errRedirected) {
		return err
	}
	return s.redirectUnless(caller, func(context.Context) error { return err })
}

// IsUnavailability reports whether err, the result of Method.Serve, means that this member cannot serve, for another cause than its load.
func IsUnavailability(err error) bool {
	return err != nil && !isRefusal(err) && status.Code(convertError(err, readClass)) == codes.Unavailable
}

// redirectingStream passes a request to its handler only if it is serializable, or if the member has caught up.
type redirectingStream struct {
	Stream
	waitForMember func() error
}

func (r redirectingStream) Receive(request proto.Message) (*budget.Reservation, error) {
	reservation, err := r.Stream.Receive(request)
	if err != nil || isSerializable(request) {
		return reservation, err
	}
	if err := r.waitForMember(); err != nil {
		reservation.Release()
		return nil, err
	}
	return reservation, nil
}

func isSerializable(request proto.Message) bool {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return request.Serializable
	case *pb.TxnRequest:
		return apply.IsSerializable(request)
	case *pb.MemberListRequest:
		return !request.Linearizable
	}
	return false
}

// renewUntilRedirected is lease.Stream.Renew. For clientv3's KeepAlive, it fails if the member is or becomes cut off, or is delayed after the
// renewal has waited for an election timeout: a follower can take twice as long to miss its leader. KeepAliveOnce, which requests no leader, would repeat the call forever.
func (k *keepAliveStream) renewUntilRedirected(ctx context.Context, ids []mvcc.LeaseID, waitsForApply bool) ([]lease.Renewal, []mvcc.LeaseID, error) {
	if !isClientV3(k.stream) || !requestsLeader(k.stream) {
		return k.renewals.Renew(ctx, ids, waitsForApply)
	}
	lifetime := k.server.redirection.renewalLifetime.getContext()
	attemptContext, cancel := k.server.cancelWhen(ctx, k.server.ElectionTimeout, k.server.redirection.isDelayed.Load)
	defer cancel()
	defer context.AfterFunc(lifetime, cancel)()
	renewals, undecidedIDs, err := k.renewals.Renew(attemptContext, ids, waitsForApply)
	if err != nil && (lifetime.Err() != nil || attemptContext.Err() != nil && ctx.Err() == nil) {
		err = k.server.drainConnection(k.stream)
	}
	return renewals, undecidedIDs, err
}

// redirectUnconfirmedCall returns the status of a call that has ended with err. errPermissionsUnconfirmed precedes any effect of a request.
func (s *Server) redirectUnconfirmedCall(fullName string, stream Stream, err error) error {
	switch {
	case !errors.Is(err, errPermissionsUnconfirmed) || !isClientV3(stream):
	case fullName == pb.Lease_LeaseKeepAlive_FullMethodName && requestsLeader(stream):
		_ = s.drainConnection(stream) // err names the cause.
	case fullName == pb.KV_RangeStream_FullMethodName:
		return refuseStream(stream, s.drainConnection(stream))
	case isRedirectable(fullName) && fullName != pb.KV_Range_FullMethodName:
		// clientv3 repeats a Range after any Unavailable.
		return errRedirected
	}
	return err
}

// getWatchRedirectionError returns the error of a stream that redirectionState.watchLifetime has ended.
func (s *Server) getWatchRedirectionError() error {
	if s.stopping.Err() != nil {
		return rpctypes.ErrGRPCStopped
	}
	return errStreamRedirected
}

// isRepeatedElsewhere reports whether the caller tries another member after errPermissionsUnconfirmed.
func (s *session) isRepeatedElsewhere() bool {
	stream, isStream := s.caller.(Stream)
	return isStream && (isClientV3(unwrapStream(stream)) || isPatroniCall(stream))
}
