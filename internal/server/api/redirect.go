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
	r.isDelayed.Store(progress.IsDelayed)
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

func isRedirectable(fullName string) bool {
	switch fullName {
	case pb.KV_Range_FullMethodName, pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName,
		pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName, pb.Auth_Authenticate_FullMethodName:
		return true
	}
	return false
}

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

// redirectCall precedes a call. While the member is delayed, the result decides on the request when it is received.
func (s *Server) redirectCall(fullName string, stream Stream) (Stream, error) {
	switch isRenewal := fullName == pb.Lease_LeaseKeepAlive_FullMethodName; {
	case !s.redirection.isDelayed.Load():
	case isRedirectable(fullName) && isClientV3(stream):
		return redirectingStream{Stream: stream, server: s}, s.redirectUnless(stream, s.Node.WaitServing)
	case isRenewal && isClientV3(stream) && requestsLeader(stream) && s.isCutOff():
		s.metrics.redirections.Inc()
		return nil, errStreamRedirected
	case (isRedirectable(fullName) || isRenewal && s.isCutOff()) && isPatroniCall(stream):
		// This includes serializable reads, from which Patroni would take an old leader key.
		return stream, s.redirectUnless(stream, s.Node.WaitLinearizable)
	}
	return stream, nil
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
	server *Server
}

func (r redirectingStream) Receive(request proto.Message) (*budget.Reservation, error) {
	reservation, err := r.Stream.Receive(request)
	if err != nil || isSerializable(request) {
		return reservation, err
	}
	if err := r.server.redirectUnless(r, r.server.Node.WaitLinearizable); err != nil {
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
	}
	return false
}

// renewUntilRedirected is lease.Stream.Renew. For clientv3's KeepAlive, it fails if the member is or becomes cut off.
// KeepAliveOnce, which requests no leader, would repeat the call forever.
func (k *keepAliveStream) renewUntilRedirected(ctx context.Context, ids []mvcc.LeaseID, waitsForApply bool) ([]lease.Renewal, []mvcc.LeaseID, error) {
	if !isClientV3(k.stream) || !requestsLeader(k.stream) {
		return k.renewals.Renew(ctx, ids, waitsForApply)
	}
	lifetime := k.server.redirection.renewalLifetime.getContext()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(lifetime, cancel)()
	renewals, undecidedIDs, err := k.renewals.Renew(ctx, ids, waitsForApply)
	if err != nil && lifetime.Err() != nil {
		k.stream.(*rpc.Stream).RedirectConnection(renewalRedirectionDuration)
		err = errStreamRedirected
	}
	return renewals, undecidedIDs, err
}

// getWatchRedirectionError returns the error of a stream that redirectionState.watchLifetime has ended.
func (s *Server) getWatchRedirectionError() error {
	if s.stopping.Err() != nil {
		return rpctypes.ErrGRPCStopped
	}
	return errStreamRedirected
}
