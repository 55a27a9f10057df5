package api

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/rpc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/changes"
)

// This file decides what a following or fenced cluster answers. A method that it does not name is refused.

const incompleteDataMessage = "levee: this cluster has only a part of its source's snapshot, or had during the call"

var (
	errDataIncomplete = status.Error(codes.Unavailable, incompleteDataMessage)
	// clientv3 would repeat a backup forever after Unavailable.
	errBackupIncomplete = status.Error(codes.FailedPrecondition, incompleteDataMessage)
	errBackupFenced     = status.Errorf(codes.FailedPrecondition, "levee: %v; `levee snapshot save --allow-stale` saves this cluster's data", apply.ErrFenced)
)

// phaseGuard decides on one call: when it arrives, and again when the contents of its response are fixed.
type phaseGuard struct {
	server            *Server
	caller            Caller
	fullName          string
	finishedLoadCount uint64
}

// newPhaseGuard must precede every read of the call.
func (s *Server) newPhaseGuard(fullName string, caller Caller) phaseGuard {
	return phaseGuard{server: s, caller: caller, fullName: fullName, finishedLoadCount: s.Executor.GetFinishedLoadCount()}
}

// getFollowRole returns "" for an ordinary client.
func getFollowRole(caller rpc.Metadata) changes.Role {
	if values := caller.GetMetadata(changes.MetadataKey); len(values) > 0 {
		return cmp.Or(changes.Role(values[0]), changes.TargetRole)
	}
	return ""
}

// checkCall allows a call if some request of its method would be allowed, or if checkMessage decides after a linearizable wait.
func (g phaseGuard) checkCall() error { return g.checkRequest(nil) }

func (g phaseGuard) checkRequest(request any) error {
	refusal := g.server.Executor.CheckPrimary()
	if refusal == nil && !g.hasLoaded() {
		return nil
	}
	role := getFollowRole(g.caller)
	switch g.fullName {
	case pb.Maintenance_Status_FullMethodName, pb.Maintenance_Alarm_FullMethodName, pb.Maintenance_MoveLeader_FullMethodName,
		pb.Maintenance_Defragment_FullMethodName, pb.Maintenance_Hash_FullMethodName, pb.Maintenance_HashKV_FullMethodName,
		pb.Cluster_MemberAdd_FullMethodName, pb.Cluster_MemberRemove_FullMethodName, pb.Cluster_MemberUpdate_FullMethodName, pb.Cluster_MemberPromote_FullMethodName,
		healthpb.Health_Check_FullMethodName, healthpb.Health_Watch_FullMethodName, pb.Auth_AuthStatus_FullMethodName, pb.Auth_Authenticate_FullMethodName,
		changes.FullMethodName:
		return nil
	case pb.Cluster_MemberList_FullMethodName:
		// This is the request of AutoSyncInterval, whose client would then drop the endpoints of the serving cluster.
		if list, _ := request.(*pb.MemberListRequest); list.GetLinearizable() && refusal != nil && g.server.isClientOfAnotherCluster(g.caller) {
			return status.Errorf(codes.Unavailable, "levee: %v; `etcdctl member list --consistency s` lists its members; give their URLs in --endpoints instead of --cluster", refusal)
		}
		return nil
	case tenant.ListMethodName, tenant.LeaseOwnersMethodName:
		if role != "" || errors.Is(refusal, apply.ErrFollowing) {
			return nil
		}
	case pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName, pb.Lease_LeaseLeases_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName:
		if role != "" {
			return g.checkCopyRead(role, refusal)
		} else if read, isRange := request.(*pb.RangeRequest); isRange && read.Serializable || request == nil {
			return g.checkComplete()
		}
	case pb.Watch_Watch_FullMethodName:
		if role != "" {
			return cmp.Or(g.checkComplete(), g.checkCopyRead(role, refusal))
		}
	case pb.Maintenance_Snapshot_FullMethodName:
		return g.checkBackup(role, refusal)
	default:
		if role == "" && refusal != nil && isRepeatedOnlyIfUnsent(g.fullName) {
			return errRedirected
		}
	}
	return cmp.Or(refusal, errDataIncomplete)
}

// checkMessage precedes each response. The first one fixes the revision of all later ones, except in a watch.
func (g *phaseGuard) checkMessage(request any) error {
	switch {
	case g.server == nil:
		return nil
	case g.fullName == pb.Watch_Watch_FullMethodName:
		// The events of a fenced cluster are true, and the fence itself ends its watches.
		return g.checkComplete()
	}
	err := g.checkRequest(request)
	if err == nil {
		*g = phaseGuard{}
	}
	return err
}

// preferPhaseRefusal returns the status of a call whose handler has returned err. An error such as "user name not found" is an answer too.
func preferPhaseRefusal(stream Stream, err error) error {
	if guarded, isGuarded := stream.(*guardedStream); isGuarded && err != nil {
		return cmp.Or(guarded.phase.checkMessage(guarded.request), err)
	}
	return err
}

func (g phaseGuard) hasLoaded() bool { return g.server.Executor.HasLoadedSince(g.finishedLoadCount) }

func (g phaseGuard) checkComplete() error {
	if g.hasLoaded() {
		return errDataIncomplete
	}
	return nil
}

// checkCopyRead decides on a read of `levee migrate` or `levee backup`. refusal is the result of CheckPrimary.
func (g phaseGuard) checkCopyRead(role changes.Role, refusal error) error {
	switch {
	case role == changes.ArchivedRole && errors.Is(refusal, apply.ErrFenced):
		return refusal
	case role == changes.ArchivedRole || role == changes.SourceRole:
		return g.checkComplete()
	}
	return nil
}

func (g phaseGuard) checkBackup(role changes.Role, refusal error) error {
	switch {
	case role != "":
		return cmp.Or(g.checkComplete(), g.checkCopyRead(role, refusal))
	case g.hasLoaded():
		return errBackupIncomplete
	case errors.Is(refusal, apply.ErrFenced) && !allowsStaleBackup(g.caller):
		return errBackupFenced
	}
	return nil
}

// getDiversionFunction returns rpc.Method.GetDiversionError. A client that lists both clusters needs its streams, and its token, from the one that serves.
func (s *Server) getDiversionFunction(fullName string) func(rpc.Metadata) error {
	switch fullName {
	case pb.Lease_LeaseKeepAlive_FullMethodName, pb.Watch_Watch_FullMethodName, pb.Auth_Authenticate_FullMethodName:
		return func(caller rpc.Metadata) error {
			if s.isClientOfAnotherCluster(caller) {
				return errRedirected
			}
			return nil
		}
	}
	return nil
}

// divertInvalidToken returns the status of a call that has ended with err. A client whose token is from the serving cluster would get another one
// there, and return here in every round. A client of this cluster alone needs the error to renew its token. So each gets what it needs in half of its attempts.
func (s *Server) divertInvalidToken(stream Stream, err error) error {
	if errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) && isClientV3(stream) && s.isClientOfAnotherCluster(stream) && rand.N(2) == 0 {
		return errRedirected
	}
	return err
}

// recordAnsweredRange lets a client that reads with this cluster's token renew it. A client with the serving cluster's token gets no answer here.
func (s *Server) recordAnsweredRange(stream Stream) {
	if call, isGRPC := stream.(*rpc.Stream); isGRPC && s.isClientOfAnotherCluster(stream) {
		call.MarkLocalReader()
	}
}

// isClientOfAnotherCluster reports whether caller is an ordinary clientv3, and another cluster serves in place of this one.
func (s *Server) isClientOfAnotherCluster(caller rpc.Metadata) bool {
	return s.Executor.CheckPrimary() != nil && hasClientV3Metadata(caller) && getFollowRole(caller) == ""
}

// isRepeatedOnlyIfUnsent reports whether clientv3 tries its next endpoint for the method only after errRedirected.
func isRepeatedOnlyIfUnsent(fullName string) bool {
	return strings.HasPrefix(fullName, "/"+pb.KV_ServiceDesc.ServiceName+"/") || strings.HasPrefix(fullName, "/"+pb.Auth_ServiceDesc.ServiceName+"/")
}

func hasClientV3Metadata(caller rpc.Metadata) bool {
	return len(caller.GetMetadata(rpctypes.MetadataClientAPIVersionKey)) > 0
}
