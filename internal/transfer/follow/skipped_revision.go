package follow

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"levee.example/levee/internal/storage/mvcc"
)

// IsRevisionSkipped takes a revision above the cluster's, and reports whether a restore has made the cluster skip it.
func (r *Reader) IsRevisionSkipped(ctx context.Context, revision mvcc.Revision) (bool, error) {
	return callUnary(ctx, r.source.connection, func(ctx context.Context, member *grpc.ClientConn) (bool, error) {
		_, err := readHeader(ctx, member, revision)
		if isSkipped := errors.Is(err, rpctypes.ErrGRPCCompacted); isSkipped || errors.Is(err, rpctypes.ErrGRPCFutureRev) {
			return isSkipped, nil
		}
		return false, err
	})
}
