package api

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/write/changes"
)

// Anyone can cause a failure, so failures are logged once in each failureLogInterval, after a burst of failureLogBurstCount.
const (
	failureLogInterval   = 100 * time.Millisecond
	failureLogBurstCount = 100
)

type failureLogLimit struct {
	limiter         *rate.Limiter
	suppressedCount atomic.Int64
}

func newFailureLogLimit() *failureLogLimit {
	return &failureLogLimit{limiter: rate.NewLimiter(rate.Every(failureLogInterval), failureLogBurstCount)}
}

// auditRequest logs the result of an administrative request, and ignores all others.
func (s *session) auditRequest(request any, err error) {
	switch typed := request.(type) {
	case *pb.AuthUserAddRequest:
		s.auditMessage(&pb.AuthUserAddRequest{Name: typed.Name, Options: typed.Options}, err)
	case *pb.AuthUserChangePasswordRequest:
		s.auditMessage(&pb.AuthUserChangePasswordRequest{Name: typed.Name}, err)
	case *pb.AuthEnableRequest, *pb.AuthDisableRequest, *pb.AuthUserDeleteRequest, *pb.AuthUserGrantRoleRequest, *pb.AuthUserRevokeRoleRequest,
		*pb.AuthRoleAddRequest, *pb.AuthRoleDeleteRequest, *pb.AuthRoleGrantPermissionRequest, *pb.AuthRoleRevokePermissionRequest,
		*pb.MemberAddRequest, *pb.MemberRemoveRequest, *pb.MemberUpdateRequest, *pb.MemberPromoteRequest,
		*pb.CompactionRequest, *pb.MoveLeaderRequest, *pb.DefragmentRequest, *pb.SnapshotRequest:
		s.auditMessage(typed.(proto.Message), err)
	case *pb.AlarmRequest:
		if typed.Action != pb.AlarmRequest_GET {
			s.auditMessage(typed, err)
		}
	case *pb.TxnRequest:
		s.auditRangeDeletions(typed, false, err)
	case *http.Request:
		switch typed.URL.Path {
		case MemoryBudgetPath:
			s.writeAuditRecord("ResizeMemberRequest", fmt.Sprintf("bytes:%q", typed.URL.Query().Get(MemoryBudgetParameter)), err)
		case LostMembersPath:
			s.writeAuditRecord("DeclareLostRequest", fmt.Sprintf("members:%q", typed.URL.Query()[LostMemberParameter]), err)
		}
	case *wrapperspb.StringValue:
		s.writeAuditRecord("TenantChangeRequest", typed.Value, err)
	case *wrapperspb.BytesValue:
		switch decoded, decodeErr := changes.DecodeRequest(typed.Value); {
		case decodeErr != nil:
		case decoded.Action == changes.StartSession:
			s.writeAuditRecord("MigrationStartRequest", fmt.Sprintf("source_cluster_id:%x", decoded.SourceClusterID), err)
		case decoded.Action == changes.ReadAuth:
			s.writeAuditRecord("ReadPasswordHashesRequest", "", err)
		case decoded.Action == changes.Promote:
			s.writeAuditRecord("MigrationCutoverRequest", "", err)
		case decoded.Action == changes.BeginStop:
			s.writeAuditRecord("MigrationBeginStopRequest", "", err)
		case decoded.Action == changes.AbortCutover:
			s.writeAuditRecord("MigrationAbortRequest", fmt.Sprintf("source_cluster_id:%x", decoded.SourceClusterID), err)
		}
	}
}

// auditRangeDeletions covers both branches, because after a timeout either may have been executed.
func (s *session) auditRangeDeletions(request *pb.TxnRequest, isConditional bool, err error) {
	isConditional = isConditional || len(request.Compare)+len(request.Failure) > 0
	for _, branch := range [...][]*pb.RequestOp{request.Success, request.Failure} {
		for _, operation := range branch {
			switch deletion := operation.GetRequestDeleteRange(); {
			case operation.GetRequestTxn() != nil:
				s.auditRangeDeletions(operation.GetRequestTxn(), isConditional, err)
			case len(deletion.GetRangeEnd()) == 0:
			case isConditional:
				s.writeAuditRecord("ConditionalDeleteRangeRequest", formatDeletedRange(deletion), err)
			default:
				s.writeAuditRecord("DeleteRangeRequest", formatDeletedRange(deletion), err)
			}
		}
	}
}

// formatDeletedRange truncates each bound, so that a long key does not displace range_end.
func formatDeletedRange(deletion *pb.DeleteRangeRequest) string {
	return fmt.Sprintf("key:%.240q range_end:%.240q", deletion.Key, deletion.RangeEnd)
}

func (s *session) auditMessage(request proto.Message, err error) {
	s.writeAuditRecord(string(proto.MessageName(request).Name()), fmt.Sprint(request), err)
}

// mayHaveTakenEffect reports whether an authorized request has failed with an unknown outcome. It is audited like a success, which its caller can also cause at will.
func (s *session) mayHaveTakenEffect(err error) bool {
	code := status.Code(convertError(err, writeClass))
	return s.wasAdmitted.Load() && (code == codes.Unavailable || code == codes.Unknown || code == codes.Internal)
}

func (s *session) writeAuditRecord(requestType, arguments string, err error) {
	failures := s.server.auditedFailures
	if err != nil && !s.mayHaveTakenEffect(err) && !failures.limiter.Allow() {
		failures.suppressedCount.Add(1)
		return
	}
	s.mutex.Lock()
	fields := []any{"request", requestType, "arguments", fmt.Sprintf("%.2000s", arguments), "user", s.identity.Name, "certificate_name", s.caller.GetCertificateName()}
	s.mutex.Unlock()
	if stream, isStream := s.caller.(Stream); isStream {
		client := stream.GetClient().GetIdentity()
		fields = append(fields, "remote_address", client.Address, "user_agent", client.UserAgent)
	} else if request, isHTTP := s.caller.(httpCaller); isHTTP {
		fields = append(fields, "remote_address", request.RemoteAddr, "user_agent", fmt.Sprintf("%.200s", request.UserAgent()))
	}
	if err != nil {
		fields = append(fields, "error", fmt.Sprintf("%.500s", err), "suppressed_count", failures.suppressedCount.Swap(0))
	}
	s.server.Logger.Info("audit", fields...)
}
