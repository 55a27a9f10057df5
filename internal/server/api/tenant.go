package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/server/activity"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/tenant/limits"
	"levee.example/levee/internal/write/apply"
)

// getTenantName returns the user of permit or, while Auth is disabled, the certificate name of caller.
func getTenantName(caller Caller, permit auth.Permit) string {
	return cmp.Or(permit.Name, caller.GetCertificateName())
}

// attachTenant returns the context of caller with its tenant.
func (s *Server) attachTenant(caller Caller, permit auth.Permit) context.Context {
	return fairqueue.AttachTenant(caller.Context(), s.Tenants.GetTenant(getTenantName(caller, permit)))
}

// admitRequest is authorizeRequest within the request rate of the caller's tenant.
// Revokes and the deletion of a leased key are exempt because they free resources, and administration so that root can always raise its own rate.
func (s *session) admitRequest(request any) (auth.Permit, error) {
	permit, err := s.authorizeRequest(request)
	if err != nil {
		return permit, err
	}
	switch request.(type) {
	case *pb.RangeRequest, *pb.TxnRequest, *pb.LeaseGrantRequest, *pb.LeaseTimeToLiveRequest, *pb.LeaseLeasesRequest:
		if !s.isExemptFromRate {
			err = s.server.Tenants.AdmitRequest(s.caller.Context(), getTenantName(s.caller, permit))
		}
		if err != nil && s.deletesLeasedKey(request) {
			err = nil
		}
	default:
		err = s.server.refuseUnenforceableAuth(request)
	}
	s.wasAdmitted.Store(err == nil)
	return permit, err
}

// executeWithinQuotas is execute.Executor.ExecuteTxn. It checks request again if a quota has changed, or its space has been taken, before its command is applied.
func (s *Server) executeWithinQuotas(ctx context.Context, client budget.ClientID, request *pb.TxnRequest) (*apply.TxnResult, error) {
	for rejectionCount := 1; ; rejectionCount++ {
		growth, check, err := s.Tenants.ReserveGrowth(ctx, client, request)
		if err != nil {
			return nil, err
		}
		result, err := s.Executor.ExecuteTxn(tenant.AttachQuotaCheck(ctx, check), client, request)
		growth.FinishWrite(errors.Is(err, consensus.ErrTimeout) || errors.Is(err, consensus.ErrLeaderChanged) || errors.Is(err, consensus.ErrStopped))
		if errors.Is(err, tenant.ErrAllowanceExceeded) {
			if err := s.Tenants.PrepareRetry(ctx, request, rejectionCount); err != nil {
				return nil, err
			}
		} else if !errors.Is(err, tenant.ErrQuotaChanged) {
			return result, err
		}
	}
}

// ExemptFromRequestRate returns a context for the later steps of a call whose first step the tenant's rate has admitted.
func ExemptFromRequestRate(ctx context.Context) context.Context { return limits.MarkAdmitted(ctx) }

// tenantWatchers implements watch.WatcherLimit. The permit of a watch stream is constant from its first authorized watch on.
type tenantWatchers struct{ stream *guardedStream }

func (w tenantWatchers) AddWatcher() error {
	if err := w.stream.session.server.Tenants.AddWatcher(getTenantName(w.stream, w.stream.permit)); err != nil {
		return fmt.Errorf("levee: %w", err)
	}
	return nil
}

func (w tenantWatchers) RemoveWatcher() {
	w.stream.session.server.Tenants.RemoveWatcher(getTenantName(w.stream, w.stream.permit))
}

func (s *Server) getTenantMethods() []Method {
	return []Method{
		newUnaryMethod(s, tenant.ChangeMethodName, controlClass, s.changeTenant),
		newReportMethod(s, tenant.ListMethodName, s.listTenants),
		newReportMethod(s, tenant.LeaseOwnersMethodName, s.readLeaseOwners),
	}
}

func (s *Server) changeTenant(ctx context.Context, request *wrapperspb.StringValue) (*wrapperspb.StringValue, error) {
	change, err := tenant.DecodeChange([]byte(request.Value))
	if err != nil {
		return nil, err
	}
	return &wrapperspb.StringValue{}, s.Executor.ChangeTenant(ctx, change)
}

func (s *Server) listTenants(ctx context.Context, measuresStorage *wrapperspb.BoolValue) (buildFunction, error) {
	if err := s.Node.WaitLinearizable(ctx); err != nil {
		return nil, err
	}
	if measuresStorage.Value {
		if err := s.Tenants.UpdateStoredSizes(ctx); err != nil {
			return nil, err
		}
	}
	return func() (proto.Message, error) {
		encoded, err := json.Marshal(s.Tenants.ListStatuses())
		return wrapperspb.String(string(encoded)), err
	}, nil
}

func (s *Server) readLeaseOwners(ctx context.Context, request *pb.LeaseLeasesResponse) (buildFunction, error) {
	if len(request.Leases) > tenant.MaxLeaseOwnerCount {
		return nil, fmt.Errorf("%w: the request has %d leases, and the limit is %d", tenant.ErrInvalid, len(request.Leases), tenant.MaxLeaseOwnerCount)
	}
	if err := s.Node.WaitLinearizable(ctx); err != nil {
		return nil, err
	}
	names := make([]string, len(request.Leases))
	err := s.Scheduler.RunStep(ctx, admission.ShortRangeRead, admission.NoClient, func() (err error) {
		for index := 0; index < len(names) && err == nil; index++ {
			names[index], err = s.Tenants.ReadLeaseOwner(mvcc.LeaseID(request.Leases[index].ID))
		}
		return err
	})
	return func() (proto.Message, error) {
		encoded, err := json.Marshal(names)
		return wrapperspb.String(string(encoded)), err
	}, err
}

func (s *Server) listTenantUsages() (usages []activity.TenantUsage) {
	for _, status := range s.Tenants.ListStatuses() {
		usages = append(usages, activity.TenantUsage{
			Name: status.Name, Priority: status.Priority.String(), RequestCount: status.RequestCount, RefusalCount: status.RefusalCount,
			WatcherCount: status.WatcherCount, LeaseCount: status.LeaseCount, StoredBytes: status.StoredBytes,
		})
	}
	return usages
}
