package api

import (
	"cmp"
	"context"
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/rpc"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/lease"
)

// maxUnsentRenewalBytes limits the work that is done for a client that does not read.
const maxUnsentRenewalBytes = 512

func (s *Server) getLeaseMethods() []rpc.Method {
	return []rpc.Method{
		newUnaryMethod(s, pb.Lease_LeaseGrant_FullMethodName, writeClass, s.grantLease),
		newUnaryMethod(s, pb.Lease_LeaseRevoke_FullMethodName, writeClass, s.revokeLease),
		s.newMethod(pb.Lease_LeaseKeepAlive_FullMethodName, rpc.Bidirectional, renewalClass, s.serveKeepAlives),
		newRequestMethod(s, pb.Lease_LeaseTimeToLive_FullMethodName, rpc.Unary, readClass, s.sendTimeToLive),
		newRequestMethod(s, pb.Lease_LeaseLeases_FullMethodName, rpc.Unary, readClass, s.sendLeaseList),
	}
}

func (s *Server) grantLease(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	granted, err := s.Leases.Grant(ctx, mvcc.LeaseID(request.ID), request.TTL)
	if err != nil {
		return nil, err
	}
	return &pb.LeaseGrantResponse{Header: s.newHeader(granted.Revision), ID: int64(granted.ID), TTL: granted.TTLSeconds}, nil
}

func (s *Server) revokeLease(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	revision, err := s.Leases.Revoke(ctx, mvcc.LeaseID(request.ID))
	if err != nil {
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: s.newHeader(revision)}, nil
}

func (s *Server) serveKeepAlives(stream *rpc.Stream) error {
	return stream.ServeRequests(func() error { return s.renewBatch(stream) }, func(err error) error {
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
}

// renewBatch answers in request order. A client renews all of its leases on one
// stream, so the requests that arrive during one leader call share the next.
func (s *Server) renewBatch(stream *rpc.Stream) error {
	if err := stream.WaitQueuedAtMost(stream.Context(), maxUnsentRenewalBytes); err != nil {
		return err
	}
	var ids []mvcc.LeaseID
	id, err := receiveKeepAlive(stream)
	for ; err == nil; id, err = receiveKeepAlive(stream) {
		if ids = append(ids, id); len(ids) == lease.MaxRenewalCount || !stream.HasInput() {
			break
		}
	}
	if len(ids) == 0 {
		return err
	}
	return cmp.Or(s.renewLeases(stream, ids), err)
}

func receiveKeepAlive(stream *rpc.Stream) (mvcc.LeaseID, error) {
	var request pb.LeaseKeepAliveRequest
	reservation, err := stream.Receive(&request)
	reservation.Release()
	return mvcc.LeaseID(request.ID), err
}

func (s *Server) renewLeases(stream *rpc.Stream, ids []mvcc.LeaseID) error {
	// The revision is read first, so that no response shows a lease alive at a revision that deleted its keys.
	header := s.newCurrentHeader()
	ttlsSeconds, err := s.Leases.Renew(stream.Context(), ids)
	if err != nil {
		return err
	}
	response := &pb.LeaseKeepAliveResponse{Header: header}
	return stream.SendAll(len(ids), func(index int) proto.Message {
		response.ID, response.TTL = int64(ids[index]), ttlsSeconds[index]
		return response
	})
}
