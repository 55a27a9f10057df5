package differential

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/storage/mvcc"
)

// Each rule in this file removes a difference that docs/internals/differences.md lists.

// maxTTLErrorSeconds covers the duration of a run, and the extension by a new leader.
const maxTTLErrorSeconds = 3600

// getReferenceMethod returns the method of etcd whose response Levee must match.
// etcd's RangeStream refuses some sorted and filtered ranges, and sorts others chunk by chunk.
func getReferenceMethod(method string, request proto.Message) string {
	if r, _ := request.(*pb.RangeRequest); r != nil && (r.SortTarget != pb.RangeRequest_KEY || r.SortOrder == pb.RangeRequest_DESCEND ||
		r.MinModRevision|r.MaxModRevision|r.MinCreateRevision|r.MaxCreateRevision != 0) {
		return pb.KV_Range_FullMethodName
	}
	return method
}

// normalizeWatchStatus applies to a response that creates or cancels a watch.
func normalizeWatchStatus(response *pb.WatchResponse) {
	normalizeHeader(response.Header)
	if response.CompactRevision != 0 && strings.Contains(response.CancelReason, "last_delivered_revision=") {
		response.CancelReason = ""
	}
}

// normalizeHeader keeps only whether each identifier is set.
func normalizeHeader(header *pb.ResponseHeader) {
	if header != nil {
		header.ClusterId, header.MemberId, header.RaftTerm = min(header.ClusterId, 1), min(header.MemberId, 1), min(header.RaftTerm, 1)
	}
}

func normalizeResponse(request, response proto.Message) {
	normalizeHeader(response.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader())
	switch typed := response.(type) {
	case *pb.RangeResponse:
		normalizeTies(request.(*pb.RangeRequest), typed)
	case *pb.TxnResponse:
		visitOperations(request.(*pb.TxnRequest), typed, func(operation *pb.RequestOp, result *pb.ResponseOp) {
			if operation.GetRequestRange() != nil && result.GetResponseRange() != nil {
				normalizeTies(operation.GetRequestRange(), result.GetResponseRange())
			}
		})
	case *pb.LeaseGrantResponse:
		if request.(*pb.LeaseGrantRequest).ID == 0 {
			typed.ID = min(typed.ID, 1)
		}
	case *pb.LeaseTimeToLiveResponse:
		if difference := typed.GrantedTTL - typed.TTL; typed.TTL > 0 && max(difference, -difference) < maxTTLErrorSeconds {
			typed.TTL = typed.GrantedTTL
		}
		slices.SortFunc(typed.Keys, bytes.Compare)
	case *pb.LeaseLeasesResponse:
		typed.Leases = slices.DeleteFunc(typed.Leases, func(lease *pb.LeaseStatus) bool { return !slices.Contains(getLeaseIDs(), lease.ID) })
		slices.SortFunc(typed.Leases, func(left, right *pb.LeaseStatus) int { return cmp.Compare(left.ID, right.ID) })
	case *pb.AlarmResponse:
		slices.SortFunc(typed.Alarms, func(left, right *pb.AlarmMember) int {
			return cmp.Or(cmp.Compare(left.Alarm, right.Alarm), cmp.Compare(left.MemberID, right.MemberID))
		})
	}
}

// visitOperations visits the executed operations of a Txn, other than nested Txns, with their results.
func visitOperations(request *pb.TxnRequest, response *pb.TxnResponse, visit func(*pb.RequestOp, *pb.ResponseOp)) {
	operations := request.Failure
	if response.Succeeded {
		operations = request.Success
	}
	for index := range min(len(operations), len(response.Responses)) {
		operation, result := operations[index], response.Responses[index]
		if operation.GetRequestTxn() != nil && result.GetResponseTxn() != nil {
			visitOperations(operation.GetRequestTxn(), result.GetResponseTxn(), visit)
		} else {
			visit(operation, result)
		}
	}
}

// hasRepeatedKey reports whether a Txn put a key within a range from which it also deleted keys.
func hasRepeatedKey(request *pb.TxnRequest, response *pb.TxnResponse) bool {
	var putKeys [][]byte
	var deletedRanges []mvcc.KeyRange
	visitOperations(request, response, func(operation *pb.RequestOp, result *pb.ResponseOp) {
		if put := operation.GetRequestPut(); put != nil {
			putKeys = append(putKeys, put.Key)
		}
		if deleted := operation.GetRequestDeleteRange(); result.GetResponseDeleteRange().GetDeleted() != 0 {
			deletedRanges = append(deletedRanges, mvcc.NewKeyRange(deleted.Key, deleted.RangeEnd))
		}
	})
	return slices.ContainsFunc(deletedRanges, func(deleted mvcc.KeyRange) bool { return slices.ContainsFunc(putKeys, deleted.Contains) })
}

// normalizeTies orders by key the key-values that are equal in the sort target.
// If the limit may have cut the last such group, it keeps only its sort target.
func normalizeTies(request *pb.RangeRequest, response *pb.RangeResponse) {
	// etcd's sort is an insertion sort, and therefore stable, up to this length.
	const maxStableSortLength = 12
	if request.SortTarget == pb.RangeRequest_KEY || response.Count <= maxStableSortLength {
		return
	}
	for remaining := response.Kvs; len(remaining) != 0; {
		target, tieCount := getSortTarget(request.SortTarget, remaining[0]), 1
		for tieCount < len(remaining) && proto.Equal(target, getSortTarget(request.SortTarget, remaining[tieCount])) {
			tieCount++
		}
		ties := remaining[:tieCount]
		slices.SortFunc(ties, func(left, right *mvccpb.KeyValue) int { return bytes.Compare(left.Key, right.Key) })
		if remaining = remaining[tieCount:]; len(remaining) == 0 && response.More {
			for index := range ties {
				ties[index] = target
			}
		}
	}
}

func getSortTarget(target pb.RangeRequest_SortTarget, keyValue *mvccpb.KeyValue) *mvccpb.KeyValue {
	switch target {
	case pb.RangeRequest_VERSION:
		return &mvccpb.KeyValue{Version: keyValue.Version}
	case pb.RangeRequest_CREATE:
		return &mvccpb.KeyValue{CreateRevision: keyValue.CreateRevision}
	case pb.RangeRequest_MOD:
		return &mvccpb.KeyValue{ModRevision: keyValue.ModRevision}
	default:
		return &mvccpb.KeyValue{Value: keyValue.Value}
	}
}
