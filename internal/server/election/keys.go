package election

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// defaultLeaseTTLSeconds is etcd's TTL for a request without a lease.
const defaultLeaseTTLSeconds = 60

// errEndWatch is the result with which a visitor ends watchEvents.
var errEndWatch = errors.New("end the watch")

// newQueueRange selects the oldest or the newest of the keys NAME/*, which are the holder of name and those that wait for it.
func newQueueRange(name []byte, order pb.RangeRequest_SortOrder) *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: slices.Concat(name, []byte{'/'}), RangeEnd: slices.Concat(name, []byte{'/' + 1}), SortTarget: pb.RangeRequest_CREATE, SortOrder: order, Limit: 1,
	}
}

func newCreateRevisionCompare(key []byte, revision int64) []*pb.Compare {
	return []*pb.Compare{{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: revision}}}
}

func newModRevisionCompare(key []byte, revision int64) []*pb.Compare {
	return []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}}
}

func newPutOperation(key, value []byte, leaseID int64) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, Lease: leaseID}}}
}

func newRangeOperation(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func newDeletion(key []byte, conditions []*pb.Compare) *pb.TxnRequest {
	deletion := &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}
	return &pb.TxnRequest{Compare: conditions, Success: []*pb.RequestOp{{Request: deletion}}}
}

// executeTxn takes a request that reads no values, so that its response may outlive its reservation.
func (c call) executeTxn(request *pb.TxnRequest) (result *pb.TxnResponse, err error) {
	err = invokeMethod(c, pb.KV_Txn_FullMethodName, request, func(response *pb.TxnResponse) error {
		result = response
		return nil
	})
	return result, err
}

// resolveLease grants a lease if leaseID is zero.
func (c call) resolveLease(leaseID int64) (_ int64, err error) {
	if leaseID == 0 {
		err = invokeMethod(c, pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{TTL: defaultLeaseTTLSeconds}, func(response *pb.LeaseGrantResponse) error {
			leaseID = response.ID
			return nil
		})
	}
	return leaseID, err
}

// watchEvents returns nil after errEndWatch, and if the watch is compacted. The caller then reads the current state.
func (c call) watchEvents(create *pb.WatchCreateRequest, visit func(*pb.ResponseHeader, *mvccpb.Event) error) error {
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
	err := invokeMethod(c, pb.Watch_Watch_FullMethodName, request, func(response *pb.WatchResponse) error {
		if response.CompactRevision != 0 {
			return errEndWatch
		} else if response.Canceled {
			return errors.New(response.CancelReason)
		}
		for _, event := range response.Events {
			if err := visit(response.Header, event); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, errEndWatch) {
		return nil
	}
	return err
}
