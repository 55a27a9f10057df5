package follow

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// expiringLeaseServer lists lease 7, and has removed it before its TTL is read.
type expiringLeaseServer struct {
	pb.UnimplementedKVServer
	pb.UnimplementedLeaseServer
}

func (expiringLeaseServer) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 9}}, nil
}

func (expiringLeaseServer) LeaseLeases(context.Context, *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	return &pb.LeaseLeasesResponse{Leases: []*pb.LeaseStatus{{ID: 7}}}, nil
}

func (expiringLeaseServer) LeaseTimeToLive(context.Context, *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	return &pb.LeaseTimeToLiveResponse{TTL: -1}, nil
}

func TestOutageDuringAListingDelaysNoLaterOne(t *testing.T) {
	t.Parallel()
	var filter listingTimeFilter
	var delays []time.Duration
	for _, listingTime := range []time.Duration{time.Millisecond, 5 * time.Second, time.Millisecond, time.Second, time.Second} {
		delays = append(delays, getRefreshDelay(filter.estimateWorkTime(listingTime)))
	}
	require.Equal(t, []time.Duration{refreshInterval, refreshInterval, refreshInterval, refreshInterval, refreshTimeDivisor * time.Second}, delays)
}

func TestKeyGetsItsLeaseAfterAListingThatCopiedNoTTL(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	t.Cleanup(server.Stop)
	pb.RegisterKVServer(server, expiringLeaseServer{})
	pb.RegisterLeaseServer(server, expiringLeaseServer{})
	go func() { _ = server.Serve(listener) }()
	c, err := openConnection(sourceRole, Cluster{Endpoints: []string{listener.Addr().String()}}, &reporter{output: t.Output()})
	require.NoError(t, err)
	t.Cleanup(c.close)

	var setIDs []mvcc.LeaseID
	batcher := &changes.Batcher{SendBatch: func(_ context.Context, batch changes.Batch) error {
		return batch.Visit(func(change changes.Change, _ int) error {
			if change.Kind == changes.SetLease {
				setIDs = append(setIDs, change.Lease)
			}
			return nil
		})
	}}
	leases := &leaseCopier{source: &source{connection: c}, batcher: batcher, leases: map[mvcc.LeaseID]copiedLease{}, spooled: &spooledLeases{}}
	_, err = leases.copyLeases(t.Context(), 1)
	require.NoError(t, err)
	require.NoError(t, leases.addKey(t.Context(), &mvccpb.KeyValue{Lease: 7}))
	require.NoError(t, batcher.Flush(t.Context()))
	require.Equal(t, []mvcc.LeaseID{7}, setIDs)
}
