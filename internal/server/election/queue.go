package election

import (
	"cmp"
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/election/v3electionpb"
)

// detachedWriteTimeout limits a write that continues after its caller has left.
const detachedWriteTimeout = 10 * time.Second

// acquireName puts the key NAME/LEASE, and waits until it is the oldest of NAME/*. It returns errKeyDeleted if the key is gone by then.
func (c call) acquireName(name, value []byte, leaseID int64, errKeyDeleted error) (_ *v3electionpb.LeaderKey, _ *pb.ResponseHeader, err error) {
	grantsLease := leaseID == 0
	if leaseID, err = c.resolveLease(leaseID); err != nil {
		return nil, nil, err
	}
	defer func() {
		// After Unavailable, a caller that still waits should reach another member at once.
		mapError := c.service.methodsByName[pb.KV_Txn_FullMethodName].MapError
		if grantsLease && err != nil && (c.ctx.Err() != nil || status.Code(mapError(err)) != codes.Unavailable) {
			c.revokeLease(leaseID)
		}
	}()
	entry := &v3electionpb.LeaderKey{Name: name, Key: fmt.Appendf(nil, "%s/%x", name, leaseID), Lease: leaseID}
	writeRevision, err := c.writeQueueKey(entry, value)
	if err != nil {
		return nil, nil, err
	}
	// A refusal would end the wait, or leave the key behind.
	c.ctx = api.ExemptFromRequestRate(c.ctx)
	header, err := c.waitForOlderKeys(entry, errKeyDeleted)
	if err = cmp.Or(err, c.ctx.Err()); err != nil {
		c.deleteQueueKey(entry, writeRevision)
	}
	return entry, header, err
}

// deleteQueueKey is the cleanup of a failed call. It leaves a key that a Mutex or an Election has created or adopted.
func (c call) deleteQueueKey(entry *v3electionpb.LeaderKey, writeRevision int64) {
	// The caller may have lost its credentials or its permission.
	c.ctx = api.MarkServiceKeyDeletion(api.AttachRootIdentity(c.ctx))
	if _, err := c.executeDetachedTxn(newCleanup(entry, writeRevision)); !isCleanupComplete(err) {
		// Once the call has returned, its caller can read that the key holds the name, and act on that.
		c.scheduleCleanup(newWaiterCleanup(entry, writeRevision))
	}
}

// writeQueueKey puts entry.Key, sets entry.Rev, and returns the revision of the write. A repeated call writes the key too.
// That keeps its position, and stops a failed earlier call from deleting it.
//
// An existing key is written only at a mod_revision that was read before the caller left. A call that
// arrives after its repetition therefore changes nothing, and has nothing to clean up.
// The Txn that writes reads nothing, because the key of a call that fails to learn its write stays.
func (c call) writeQueueKey(entry *v3electionpb.LeaderKey, value []byte) (writeRevision int64, _ error) {
	var existing *mvccpb.KeyValue
	for c.ctx.Err() == nil {
		write := c
		if existing == nil {
			write.ctx = api.MarkServiceKeyCreation(c.ctx)
		}
		response, err := write.executeDetachedTxn(&pb.TxnRequest{
			Compare: newModRevisionCompare(entry.Key, existing.GetModRevision()),
			Success: []*pb.RequestOp{newPutOperation(entry.Key, value, entry.Lease)},
			Failure: []*pb.RequestOp{newRangeOperation(&pb.RangeRequest{Key: entry.Key, KeysOnly: true})},
		})
		if err != nil {
			return 0, err
		} else if response.Succeeded {
			entry.Rev = cmp.Or(existing.GetCreateRevision(), response.Header.Revision)
			return response.Header.Revision, nil
		}
		existing, c.ctx = getFirstKeyValue(response.Responses[0]), api.ExemptFromRequestRate(c.ctx)
	}
	return 0, c.ctx.Err()
}

// newCleanup deletes the key that a failed call wrote at writeRevision, unless another call with the same lease may hold the name.
func newCleanup(entry *v3electionpb.LeaderKey, writeRevision int64) *pb.TxnRequest {
	if entry.Rev == writeRevision {
		return newDeletion(entry.Key, newModRevisionCompare(entry.Key, writeRevision))
	}
	// An earlier call created the key. It acquires the name without another write, once no older key exists.
	return newWaiterCleanup(entry, writeRevision)
}

// newWaiterCleanup deletes the key that was written at writeRevision, unless it holds the name.
func newWaiterCleanup(entry *v3electionpb.LeaderKey, writeRevision int64) *pb.TxnRequest {
	isUnchanged := newModRevisionCompare(entry.Key, writeRevision)
	queue := newQueueRange(entry.Name, pb.RangeRequest_ASCEND)
	isOldest := &pb.Compare{
		Key: queue.Key, RangeEnd: queue.RangeEnd, Target: pb.Compare_CREATE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: entry.Rev - 1},
	}
	deleteUnlessOldest := &pb.TxnRequest{Compare: []*pb.Compare{isOldest}, Failure: newDeletion(entry.Key, nil).Success}
	return &pb.TxnRequest{Compare: isUnchanged, Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: deleteUnlessOldest}}}}
}

// executeDetachedTxn learns the result even if the caller cancels, so that a cancellation leaves no key behind.
func (c call) executeDetachedTxn(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), detachedWriteTimeout)
	defer cancel()
	return call{service: c.service, stream: c.stream, ctx: ctx}.executeTxn(request)
}

// revokeLease ends a lease of resolveLease, which the caller of a failed call never learns. If that fails, the lease expires.
func (c call) revokeLease(leaseID int64) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(api.AttachRootIdentity(c.ctx)), detachedWriteTimeout)
	defer cancel()
	c.ctx = ctx
	_ = invokeMethod(c, pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: leaseID}, func(*pb.LeaseRevokeResponse) error { return nil })
}

func getFirstKeyValue(result *pb.ResponseOp) *mvccpb.KeyValue {
	if keyValues := result.GetResponseRange().GetKvs(); len(keyValues) > 0 {
		return keyValues[0]
	}
	return nil
}

// waitForOlderKeys watches only the predecessor of entry, so a release wakes one call.
func (c call) waitForOlderKeys(entry *v3electionpb.LeaderKey, errKeyDeleted error) (*pb.ResponseHeader, error) {
	newestOlder := newQueueRange(entry.Name, pb.RangeRequest_DESCEND)
	newestOlder.KeysOnly, newestOlder.MaxCreateRevision = true, entry.Rev-1
	for {
		response, err := c.executeTxn(&pb.TxnRequest{Compare: newCreateRevisionCompare(entry.Key, entry.Rev), Success: []*pb.RequestOp{newRangeOperation(newestOlder)}})
		if err != nil {
			return nil, err
		} else if !response.Succeeded {
			return nil, errKeyDeleted
		}
		predecessor := getFirstKeyValue(response.Responses[0])
		if predecessor == nil {
			return response.Header, nil
		}
		deletions := &pb.WatchCreateRequest{Key: predecessor.Key, StartRevision: response.Header.Revision + 1, Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}}
		if err := c.watchEvents(deletions, func(*pb.ResponseHeader, *mvccpb.Event) error { return errEndWatch }); err != nil {
			return nil, err
		}
	}
}
