package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/storage/mvcc"
)

// listInfoKey is the metadata of a RangeStream that has the history ID. See docs/internals/client.md.
const listInfoKey = "levee-list-info"

var (
	// ErrHistoryDiverged reports a source that lacks changes which it had earlier, as after a restore or the loss of its disk.
	ErrHistoryDiverged = errors.New("the source's history does not continue the copied one")
	// ErrHistoryIDChanged reports a Levee source whose sole voter has started from a disk that may be an old copy.
	ErrHistoryIDChanged = errors.New("the source may have started from an old copy of its disk")
)

// otherClusterError is the result of an attempt on an endpoint that belongs to another cluster, as after a restore.
type otherClusterError struct{ actualID, expectedID uint64 }

func (e *otherClusterError) Error() string {
	return fmt.Sprintf("it belongs to cluster %x, expected %x", e.actualID, e.expectedID)
}

// otherClusterAnswers decides when the otherClusterErrors of one retry make it fail.
type otherClusterAnswers struct {
	firstTime time.Time
	// endpointIndexes has each endpoint that has returned one.
	endpointIndexes []int
}

// convertError makes an otherClusterError a transient status, until all of endpointCount endpoints have returned one,
// or none has given a better result for callTimeout.
func (a *otherClusterAnswers) convertError(err error, endpointIndex, endpointCount int) error {
	otherCluster, isOtherCluster := errors.AsType[*otherClusterError](err)
	if !isOtherCluster {
		return err
	}
	if a.firstTime.IsZero() {
		a.firstTime = time.Now()
	}
	if !slices.Contains(a.endpointIndexes, endpointIndex) {
		a.endpointIndexes = append(a.endpointIndexes, endpointIndex)
	}
	if len(a.endpointIndexes) < endpointCount && time.Since(a.firstTime) < callTimeout {
		return status.Error(codes.Unavailable, otherCluster.Error())
	}
	return status.Errorf(codes.FailedPrecondition, "%v; if a restore or --force-new-cluster has changed its ID, run the command again", otherCluster)
}

// checkHeader accepts any cluster while c.clusterID is zero.
func (c *connection) checkHeader(header *pb.ResponseHeader) error {
	if actualID, expectedID := header.GetClusterId(), c.clusterID.Load(); actualID != 0 && expectedID != 0 && actualID != expectedID {
		return &otherClusterError{actualID: actualID, expectedID: expectedID}
	}
	return nil
}

// checkUnaryResponse is an interceptor. A call with an effect must follow a read on the same member.
func (c *connection) checkUnaryResponse(ctx context.Context, method string, request, response any, member *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if err := invoke(ctx, method, request, response, member, options...); err != nil {
		return err
	}
	if response, hasHeader := response.(interface{ GetHeader() *pb.ResponseHeader }); hasHeader {
		return c.checkHeader(response.GetHeader())
	}
	return nil
}

// identifyCluster restricts c to the cluster of the first member that answers.
func (c *connection) identifyCluster(ctx context.Context) error {
	response, err := c.readRange(ctx, &pb.RangeRequest{Key: lowestKey, CountOnly: true})
	c.clusterID.Store(response.GetHeader().GetClusterId())
	return err
}

// highestRevision is the maximum of the revisions that it has been given. It is safe for concurrent use.
type highestRevision struct{ value atomic.Int64 }

func (h *highestRevision) getRevision() mvcc.Revision { return mvcc.Revision(h.value.Load()) }

func (h *highestRevision) raiseRevision(revision mvcc.Revision) {
	for previous := h.value.Load(); previous < int64(revision) && !h.value.CompareAndSwap(previous, int64(revision)); {
		previous = h.value.Load()
	}
}

// readMemberRevision returns ErrHistoryDiverged if the revision is below one that the source has reported before.
func (s *source) readMemberRevision(ctx context.Context, member *grpc.ClientConn) (mvcc.Revision, error) {
	minRevision := s.knownRevision.getRevision()
	header, err := readHeader(ctx, member, 0)
	if err != nil {
		return 0, err
	}
	revision := mvcc.Revision(header.Revision)
	if revision < minRevision {
		return 0, fmt.Errorf("%w: it has gone back from revision %d to %d", ErrHistoryDiverged, minRevision, revision)
	}
	s.knownRevision.raiseRevision(revision)
	return revision, nil
}

// checkMemberHistory checks the cluster ID, the revision and the history ID. It must precede each read that continues earlier ones.
func (s *source) checkMemberHistory(ctx context.Context, member *grpc.ClientConn) error {
	if s.isLevee {
		actualID, err := s.readMemberHistoryID(ctx, member)
		if err != nil {
			return err
		} else if expectedID := s.historyID.Load(); actualID != expectedID {
			return fmt.Errorf("%w: it has history ID %d, expected %d", ErrHistoryIDChanged, actualID, expectedID)
		}
	}
	_, err := s.readMemberRevision(ctx, member)
	return err
}

// adoptHistoryID makes the current history ID of a Levee source the expected one.
func (s *source) adoptHistoryID(ctx context.Context) error {
	historyID, err := callUnary(ctx, s.connection, s.readMemberHistoryID)
	if err == nil {
		s.historyID.Store(historyID)
	}
	return err
}

func (s *source) readMemberHistoryID(ctx context.Context, member *grpc.ClientConn) (historyID uint64, _ error) {
	stream, err := pb.NewKVClient(member).RangeStream(metadata.AppendToOutgoingContext(ctx, listInfoKey, "1"), &pb.RangeRequest{Key: lowestKey, CountOnly: true})
	for err == nil {
		var chunk *pb.RangeStreamResponse
		if chunk, err = stream.Recv(); err == nil {
			err = s.checkHeader(chunk.GetRangeResponse().GetHeader())
		}
	}
	if !errors.Is(err, io.EOF) {
		return 0, err
	}
	headers, err := stream.Header()
	for _, value := range headers.Get(listInfoKey) {
		_, err = fmt.Sscanf(value, "cluster_id=%d revision=%d other_lists=%d history_id=%d", new(uint64), new(int64), new(int64), &historyID)
	}
	return historyID, err
}
