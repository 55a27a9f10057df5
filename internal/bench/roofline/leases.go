package roofline

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// leaseServer grants leases that never expire. It has no state: a lease's ID is its TTL.
type leaseServer struct{ pb.UnimplementedLeaseServer }

func (*leaseServer) LeaseGrant(_ context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return &pb.LeaseGrantResponse{ID: request.TTL, TTL: request.TTL}, nil
}

func (*leaseServer) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for {
		request, err := stream.Recv()
		if err == nil {
			err = stream.Send(&pb.LeaseKeepAliveResponse{ID: request.ID, TTL: request.ID})
		}
		if err != nil {
			return err
		}
	}
}
