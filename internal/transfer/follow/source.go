package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// lowestKey is the first possible key. As the end of a range, it means that the range has no end.
var lowestKey = []byte{0}

// source is the etcd or Levee cluster that is followed.
type source struct {
	*connection
	isLevee bool
	// wasFollowing means that the cluster was a standby at identifySource or at a readCompleteRevision.
	wasFollowing atomic.Bool
	// historyID is the expected one of a Levee source, and zero for etcd.
	historyID atomic.Uint64
	// knownRevision is a revision that the source has had.
	knownRevision highestRevision
}

// releaseCheckRequest reads the status. Members before release 0.5.0, which would report a reload as history, refuse it.
var releaseCheckRequest = changes.Request{Header: changes.Header{Action: changes.CheckRelease}}

func identifySource(ctx context.Context, c *connection) (*source, error) {
	if err := c.identifyCluster(ctx); err != nil {
		return nil, err
	}
	var followStatus changes.Status
	isLevee, err := callUnary(ctx, c, func(ctx context.Context, member *grpc.ClientConn) (_ bool, err error) {
		followStatus, err = c.sendRequest(ctx, member, releaseCheckRequest)
		if status.Code(err) == codes.Unimplemented {
			return false, nil
		}
		if code := status.Code(err); code == codes.InvalidArgument || code == codes.FailedPrecondition {
			err = fmt.Errorf("every Levee member must run release 0.5.0 or later: %w", err)
		}
		return true, err
	})
	s := &source{connection: c, isLevee: isLevee}
	s.wasFollowing.Store(followStatus.Phase.IsFollowing())
	if err == nil && isLevee {
		err = s.adoptHistoryID(ctx)
	}
	return s, err
}

// readStandbyStatus returns the zero Status unless the source follows another cluster.
func (s *source) readStandbyStatus(ctx context.Context) (changes.Status, error) {
	if !s.wasFollowing.Load() {
		return changes.Status{}, nil
	}
	current, err := s.readStatus(ctx)
	if err != nil || !current.Phase.IsFollowing() {
		return changes.Status{}, err
	}
	return current, nil
}

// limitConfirmedRevision returns the highest revision up to limit whose revokes the source's next listing of leases reflects.
// A standby lists a revoked lease until it has had its own changes.ConfirmLeases.
func (s *source) limitConfirmedRevision(ctx context.Context, limit mvcc.Revision) (mvcc.Revision, error) {
	current, err := s.readStandbyStatus(ctx)
	return min(limit, cmp.Or(current.ConfirmedLeaseRevision, limit)), err
}

func (s *source) getClusterID() uint64 { return s.clusterID.Load() }

// readHeader makes a linearizable read at revision, after which member has applied every acknowledged write.
func readHeader(ctx context.Context, member *grpc.ClientConn, revision mvcc.Revision) (*pb.ResponseHeader, error) {
	response, err := pb.NewKVClient(member).Range(ctx, &pb.RangeRequest{Key: lowestKey, CountOnly: true, Revision: int64(revision)})
	return response.GetHeader(), err
}

func (s *source) readRevision(ctx context.Context) (mvcc.Revision, error) {
	return callUnary(ctx, s.connection, s.readMemberRevision)
}

// readCompactedRevision returns the source's compaction revision if that is above floor, and otherwise zero.
func (s *source) readCompactedRevision(ctx context.Context, floor mvcc.Revision) (mvcc.Revision, error) {
	return callUnary(ctx, s.connection, func(ctx context.Context, member *grpc.ClientConn) (mvcc.Revision, error) {
		if _, err := readHeader(ctx, member, floor); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return 0, err
		}
		// Only the cancellation of a watch names the revision.
		stream, err := startWatch(ctx, member, floor)
		if err == nil && s.isLevee {
			go requestProgress(ctx, stream)
		}
		for err == nil {
			var response *pb.WatchResponse
			// Levee refuses a read at the first revision of a gap, but accepts a watch from it.
			if response, err = stream.Recv(); err == nil && (response.Canceled || !response.Created) {
				return mvcc.Revision(response.CompactRevision), nil
			}
		}
		return 0, err
	})
}

// startWatch watches all keys from first on.
func startWatch(ctx context.Context, member *grpc.ClientConn, first mvcc.Revision) (pb.Watch_WatchClient, error) {
	return startWatchWithOptions(ctx, member, first, true)
}

func startWatchWithOptions(ctx context.Context, member *grpc.ClientConn, first mvcc.Revision, isFragmented bool, options ...grpc.CallOption) (pb.Watch_WatchClient, error) {
	stream, err := pb.NewWatchClient(member).Watch(ctx, options...)
	if err != nil {
		return nil, err
	}
	request := &pb.WatchCreateRequest{Key: lowestKey, RangeEnd: lowestKey, StartRevision: int64(first), Fragment: isFragmented}
	// After io.EOF, Recv returns the stream's status.
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}); !errors.Is(err, io.EOF) {
		return stream, err
	}
	return stream, nil
}

func (c *connection) readRange(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	return callUnary(ctx, c, func(ctx context.Context, member *grpc.ClientConn) (*pb.RangeResponse, error) {
		return pb.NewKVClient(member).Range(ctx, request)
	})
}

func (c *connection) listLeases(ctx context.Context) ([]*pb.LeaseStatus, error) {
	return callUnary(ctx, c, func(ctx context.Context, member *grpc.ClientConn) ([]*pb.LeaseStatus, error) {
		// etcd lists the leases that the member has applied.
		if _, err := readHeader(ctx, member, 0); err != nil {
			return nil, err
		}
		response, err := pb.NewLeaseClient(member).LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
		return response.GetLeases(), err
	})
}
