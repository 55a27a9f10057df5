package record

import (
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/bench/verify/history"
)

// GrantLease requests a lease with an ID of the server's choice.
func (c *Client) GrantLease(ctx context.Context, ttl time.Duration) history.LeaseOperation {
	call := c.beginCall(ctx)
	response, err := pb.NewLeaseClient(c.connection).LeaseGrant(call.ctx, &pb.LeaseGrantRequest{TTL: int64(ttl.Seconds())})
	return c.recordLeaseOperation(call.endCall(err), history.LeaseGrant, response.GetID(), response.GetTTL())
}

// RenewLease sends one request on a new LeaseKeepAlive stream.
func (c *Client) RenewLease(ctx context.Context, lease int64) history.LeaseOperation {
	call := c.beginCall(ctx)
	var response *pb.LeaseKeepAliveResponse
	stream, err := pb.NewLeaseClient(c.connection).LeaseKeepAlive(call.ctx)
	if err == nil {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}) // Recv returns the stream's error.
		response, err = stream.Recv()
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return c.recordLeaseOperation(call.endCall(err), history.LeaseRenew, lease, response.GetTTL())
}

// RevokeLease sends a LeaseRevoke request.
func (c *Client) RevokeLease(ctx context.Context, lease int64) history.LeaseOperation {
	call := c.beginCall(ctx)
	_, err := pb.NewLeaseClient(c.connection).LeaseRevoke(call.ctx, &pb.LeaseRevokeRequest{ID: lease})
	return c.recordLeaseOperation(call.endCall(err), history.LeaseRevoke, lease, 0)
}

func (c *Client) recordLeaseOperation(call history.Call, kind history.LeaseOperationKind, lease, ttlSeconds int64) history.LeaseOperation {
	operation := history.LeaseOperation{Call: call, Kind: kind, Lease: lease, TTL: time.Duration(ttlSeconds) * time.Second}
	c.recorder.UpdateHistory(func(h *history.History) { h.LeaseOperations = append(h.LeaseOperations, operation) })
	return operation
}
