package roofline

import (
	"cmp"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// leaseTable grants leases that never expire.
type leaseTable struct {
	// ttlByID maps an int64 to an int64. Without an ID in the request, a lease's ID is its TTL.
	ttlByID sync.Map
}

func (s *leaseTable) grantLease(request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	leaseID := cmp.Or(request.ID, request.TTL)
	s.ttlByID.Store(leaseID, request.TTL)
	return &pb.LeaseGrantResponse{ID: leaseID, TTL: request.TTL}, nil
}

func (s *leaseTable) renewLease(request *pb.LeaseKeepAliveRequest) (*pb.LeaseKeepAliveResponse, error) {
	stored, _ := s.ttlByID.Load(request.ID)
	ttl, _ := stored.(int64)
	return &pb.LeaseKeepAliveResponse{ID: request.ID, TTL: ttl}, nil
}
