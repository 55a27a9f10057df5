package api

import (
	"context"
	"slices"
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
	// renewalLifetime is renewed after every sample in which the member is delayed and has no leader.
	renewalLifetime renewableContext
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
	if progress.IsDelayed && progress.IsLeaderless {
		r.renewalLifetime.renewContext(context.Background())
	}
	if r.leaderlessSampleCount++; !progress.IsLeaderless {
		r.leaderlessSampleCount = 0
	} else if r.leaderlessSampleCount%watchRedirectionSampleCount == 0 {
		r.watchLifetime.renewContext(stopping)
	}
}

// isClientV3 is false for the gateway, and for the calls that a Lock or a Campaign makes after its first write.
func isClientV3(stream Stream) bool {
	_, isGRPC := stream.(*rpc.Stream)
	return isGRPC && len(stream.GetMetadata(rpctypes.MetadataClientAPIVersionKey)) > 0
}

func requestsLeader(caller Caller) bool {
	return slices.Contains(caller.GetMetadata(rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}

func isRedirectable(fullName string) bool {
	switch fullName {
	case pb.KV_Range_FullMethodName, pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName,
		pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName:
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

// redirectCall precedes a unary call. While the member is delayed, the result decides on the request when it is received.
func (s *Server) redirectCall(fullName string, stream Stream) (Stream, error) {
	if !s.redirection.isDelayed.Load() || !isRedirectable(fullName) || !isClientV3(stream) {
		return stream, nil
	}
	return redirectingStream{Stream: stream, server: s}, s.redirectUnless(stream, s.Node.WaitServing)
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
func (k *keepAliveStream) renewUntilRedirected(ids []mvcc.LeaseID, waitsForApply bool) ([]lease.Renewal, []mvcc.LeaseID, error) {
	if !isClientV3(k.stream) || !requestsLeader(k.stream) {
		return k.renewals.Renew(k.stream.Context(), ids, waitsForApply)
	}
	lifetime := k.server.redirection.renewalLifetime.getContext()
	ctx, cancel := context.WithCancel(k.stream.Context())
	defer cancel()
	defer context.AfterFunc(lifetime, cancel)()
	renewals, undecidedIDs, err := k.renewals.Renew(ctx, ids, waitsForApply)
	if err != nil && lifetime.Err() != nil {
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
