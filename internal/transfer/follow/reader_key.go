package follow

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/storage/mvcc"
)

// ReadKey returns nil if key does not exist at revision.
func (r *Reader) ReadKey(ctx context.Context, key []byte, revision mvcc.Revision) (*mvccpb.KeyValue, error) {
	response, err := r.source.readRange(ctx, &pb.RangeRequest{Key: key, Revision: int64(revision)})
	return getElement(response.GetKvs(), 0), err
}
