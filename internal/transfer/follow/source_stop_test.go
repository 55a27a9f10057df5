package follow

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestSourceMemberThatRefusesStatusCountsAsRunning(t *testing.T) {
	for _, err := range []error{rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCCorrupt, rpctypes.ErrGRPCNoLeader} {
		assert.True(t, isServerError(err), err)
	}
	for _, err := range []error{status.Error(codes.Unavailable, "connection refused"), status.Error(codes.DeadlineExceeded, "context deadline exceeded")} {
		assert.False(t, isServerError(err), err)
	}
}
