package follow

import (
	"context"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// pageBytes is the least data for which the source gets one Range.
	pageBytes = 2 << 20
)

// ErrContentsDiffer reports a target that is not a copy of the source.
var ErrContentsDiffer = errors.New("the target differs from the source")

// page is all keys of the target in [start, end). The end of the last page is lowestKey.
type page struct {
	start, end []byte
	keyValues  []*mvccpb.KeyValue
}

// visitTargetPages divides the keys from request.Key on into pages, and advances request.Key past each one that visit accepts.
// The target chooses the bounds, because etcd counts all keys up to the end of a range, whatever its limit.
func (m *migration) visitTargetPages(ctx context.Context, request *pb.RangeRequest, visit func(page) error) error {
	request.RangeEnd = lowestKey
	return m.target.retry(ctx, func(ctx context.Context, member *grpc.ClientConn) error {
		stream, err := pb.NewKVClient(member).RangeStream(ctx, request)
		if err != nil {
			return err
		}
		var keyValues []*mvccpb.KeyValue
		for sizeBytes := 0; ; {
			chunk, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				return visit(page{start: request.Key, end: lowestKey, keyValues: keyValues})
			} else if err != nil {
				return err
			}
			keyValues = append(keyValues, chunk.RangeResponse.Kvs...)
			if sizeBytes += proto.Size(chunk); sizeBytes >= pageBytes {
				end := mvcc.GetSuccessorKey(keyValues[len(keyValues)-1].Key)
				if err := visit(page{start: request.Key, end: end, keyValues: keyValues}); err != nil {
					return err
				}
				request.Key, keyValues, sizeBytes = end, nil, 0
			}
		}
	})
}

// compareContents compares every field of the keys from request.Key on at request.Revision, and advances request.Key past the equal ones.
func (m *migration) compareContents(ctx context.Context, request *pb.RangeRequest) error {
	keyCount := 0
	return m.visitTargetPages(ctx, request, func(p page) error {
		expected, err := m.source.readRange(ctx, &pb.RangeRequest{Key: p.start, RangeEnd: p.end, Revision: request.Revision, Limit: int64(len(p.keyValues) + 1)})
		if err != nil {
			return err
		}
		for index := range max(len(expected.Kvs), len(p.keyValues)) {
			if sourceKey, targetKey := getElement(expected.Kvs, index), getElement(p.keyValues, index); !proto.Equal(sourceKey, targetKey) {
				return fmt.Errorf("%w at revision %d: the source has %s, and the target %s", ErrContentsDiffer, request.Revision, describeKey(sourceKey), describeKey(targetKey))
			}
		}
		keyCount += len(p.keyValues)
		m.reporter.reportProgressf("compared %d keys", keyCount)
		return nil
	})
}

func getElement(keyValues []*mvccpb.KeyValue, index int) *mvccpb.KeyValue {
	if index < len(keyValues) {
		return keyValues[index]
	}
	return nil
}

func describeKey(keyValue *mvccpb.KeyValue) string {
	if keyValue == nil {
		return "no further key"
	}
	return fmt.Sprintf("key %.200q (create_revision %d, mod_revision %d, version %d, lease %x, value of %d bytes)",
		keyValue.Key, keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version, keyValue.Lease, len(keyValue.Value))
}

func (c *connection) countKeys(ctx context.Context) (*pb.RangeResponse, error) {
	return c.readRange(ctx, &pb.RangeRequest{Key: lowestKey, RangeEnd: lowestKey, CountOnly: true})
}

// compareTotals compares the current revisions and the numbers of keys.
func (m *migration) compareTotals(ctx context.Context) error {
	var (
		group     errgroup.Group
		responses [2]*pb.RangeResponse
	)
	for index, c := range []*connection{m.source.connection, m.target} {
		group.Go(func() (err error) {
			responses[index], err = c.countKeys(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if expected, actual := responses[0], responses[1]; expected.Count != actual.Count || expected.Header.Revision != actual.Header.Revision {
		return fmt.Errorf("%w: the source has %d keys at revision %d, and the target %d at revision %d",
			ErrContentsDiffer, expected.Count, expected.Header.Revision, actual.Count, actual.Header.Revision)
	}
	return nil
}
