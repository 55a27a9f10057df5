package api

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/server/rpc"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/tenant/limits"
)

func (s *Server) getLeaseMethods() []Method {
	return []Method{
		newUnaryMethod(s, pb.Lease_LeaseGrant_FullMethodName, writeClass, s.grantLease),
		newUnaryMethod(s, pb.Lease_LeaseRevoke_FullMethodName, writeClass, s.revokeLease),
		s.newMethod(pb.Lease_LeaseKeepAlive_FullMethodName, rpc.Bidirectional, renewalClass, s.serveKeepAlives),
		newRequestMethod(s, pb.Lease_LeaseTimeToLive_FullMethodName, rpc.Unary, readClass, s.sendTimeToLive),
		newRequestMethod(s, pb.Lease_LeaseLeases_FullMethodName, rpc.Unary, readClass, s.sendLeaseList),
	}
}

func (s *Server) grantLease(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	granted, err := s.Leases.Grant(ctx, mvcc.LeaseID(request.ID), request.TTL)
	if errors.Is(err, tenant.ErrLimitExceeded) {
		s.Tenants.RecordRefusal(tenant.GetCallerName(ctx), limits.Leases)
	}
	if err != nil {
		return nil, err
	}
	return &pb.LeaseGrantResponse{Header: s.newHeader(granted.Revision), ID: int64(granted.ID), TTL: granted.TTLSeconds}, nil
}

func (s *Server) revokeLease(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	var revision mvcc.Revision
	if err := s.runUntilStalled(ctx, func(ctx context.Context) (err error) {
		revision, err = s.Leases.Revoke(ctx, mvcc.LeaseID(request.ID))
		return err
	}); err != nil {
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: s.newHeader(revision)}, nil
}
