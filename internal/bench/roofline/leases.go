package roofline

import (
	"cmp"
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// leaseServer grants leases that never expire.
type leaseServer struct {
	pb.UnimplementedLeaseServer
	// ttlByID maps an int64 to an int64. Without an ID in the request, a lease's ID is its TTL.
	ttlByID sync.Map
}

func (s *leaseServer) LeaseGrant(_ context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	leaseID := cmp.Or(request.ID, request.TTL)
	s.ttlByID.Store(leaseID, request.TTL)
	return &pb.LeaseGrantResponse{ID: leaseID, TTL: request.TTL}, nil
}

func (s *leaseServer) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for {
		request, err := stream.Recv()
		if err == nil {
			stored, _ := s.ttlByID.Load(request.ID)
			ttl, _ := stored.(int64)
			err = stream.Send(&pb.LeaseKeepAliveResponse{ID: request.ID, TTL: ttl})
		}
		if err != nil {
			return err
		}
	}
}
