package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestLargeDeletionsHaveSameResultsAsEtcd(t *testing.T) {
	t.Parallel()
	// Levee deletes about 125 such keys at once, and the others in the background.
	const keyCount, keyBytes, leaseID = 400, 4000, 7
	c := startComparison(t, prepareBinaries(t), *firstSeed, serverOptions{memberCount: 3})
	random := rand.New(rand.NewPCG(*firstSeed, 1))
	compareCall := func(method string, request, emptyResponse proto.Message) {
		require.NoError(t, c.compareExactCall(method, request, emptyResponse))
	}
	compareTxn := func(operations ...*pb.RequestOp) {
		compareCall(pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: operations}, &pb.TxnResponse{})
	}
	newPut := func(prefix string, number int, leaseID int64) *pb.RequestOp {
		put := &pb.PutRequest{Key: fmt.Appendf(nil, "%s%03d%s", prefix, number, strings.Repeat("-", keyBytes)), Value: []byte{byte(random.Uint32())}, Lease: leaseID, PrevKv: true}
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
	}
	newDelete := func(key, rangeEnd string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd), PrevKv: true}}}
	}
	readAll := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("c")}}}
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: []*pb.RequestOp{newDelete("a", "b")}}}}
	require.NoError(t, c.sendWatchRequest(newWatchCreate(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("c"), PrevKv: true})))
	for _, deleteKeys := range []func(){
		func() { compareTxn(readAll, newDelete("a010", "a390"), readAll) },
		func() {
			compareTxn(newDelete("a", "a200"), readAll, newPut("b", 0, 0), newDelete("a150", "b"), readAll)
		},
		func() {
			compareCall(pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: leaseID}, &pb.LeaseRevokeResponse{})
		},
		func() { compareTxn(newPut("b", 0, leaseID), nested) },
	} {
		compareCall(pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: leaseID, TTL: 3600}, &pb.LeaseGrantResponse{})
		var puts []*pb.RequestOp
		for _, number := range random.Perm(keyCount) {
			if puts = append(puts, newPut("a", number, leaseID*min(random.Int64N(8), 1))); len(puts) == 100 {
				compareTxn(puts...)
				puts = nil
			}
		}
		deleteKeys()
		compareCall(pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: leaseID, TTL: 3600}, &pb.LeaseGrantResponse{})
		compareTxn(newPut("a", 380, leaseID), newPut("a", 381, 0), readAll)
		compareCall(pb.Lease_LeaseTimeToLive_FullMethodName, &pb.LeaseTimeToLiveRequest{ID: leaseID, Keys: true}, &pb.LeaseTimeToLiveResponse{})
		require.NoError(t, c.compareWatchTranscripts())
	}
	require.Greater(t, c.outcomeCounts["Watch: event"], 7*keyCount)
}
