package scan

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// evaluateRange is the reference: it applies a request to the buffered key-values
// of its range, which are in key order. The result has no header.
func evaluateRange(pairs []*mvccpb.KeyValue, request *pb.RangeRequest) *pb.RangeResponse {
	response := &pb.RangeResponse{Count: int64(len(pairs))}
	if request.CountOnly {
		return response
	}
	hasFilter := request.MinModRevision != 0 || request.MaxModRevision != 0 || request.MinCreateRevision != 0 || request.MaxCreateRevision != 0
	if request.SortOrder == pb.RangeRequest_NONE && !hasFilter && request.Limit > 0 {
		pairs = pairs[:min(int64(len(pairs)), request.Limit+1)]
	}
	pairs = slices.DeleteFunc(slices.Clone(pairs), func(pair *mvccpb.KeyValue) bool {
		return pair.ModRevision < request.MinModRevision || request.MaxModRevision != 0 && pair.ModRevision > request.MaxModRevision ||
			pair.CreateRevision < request.MinCreateRevision || request.MaxCreateRevision != 0 && pair.CreateRevision > request.MaxCreateRevision
	})
	slices.SortStableFunc(pairs, func(a, b *mvccpb.KeyValue) int {
		if request.SortOrder == pb.RangeRequest_DESCEND {
			a, b = b, a
		}
		switch request.SortTarget {
		case pb.RangeRequest_VERSION:
			return cmp.Compare(a.Version, b.Version)
		case pb.RangeRequest_CREATE:
			return cmp.Compare(a.CreateRevision, b.CreateRevision)
		case pb.RangeRequest_MOD:
			return cmp.Compare(a.ModRevision, b.ModRevision)
		case pb.RangeRequest_VALUE:
			return bytes.Compare(a.Value, b.Value)
		default:
			return bytes.Compare(a.Key, b.Key)
		}
	})
	if request.Limit > 0 && int64(len(pairs)) > request.Limit {
		pairs, response.More = pairs[:request.Limit], true
	}
	for _, pair := range pairs {
		if request.KeysOnly {
			pair = proto.CloneOf(pair)
			if pair.Value = nil; request.SortTarget != pb.RangeRequest_VALUE {
				pair.Lease = 0
			}
		}
		response.Kvs = append(response.Kvs, pair)
	}
	return response
}
