package backup_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/member/membertest"
)

func TestSnapshotOfAMemberWhoseDiskHangsIsRefused(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var isFrozen, isLinking atomic.Bool
	members := []*membertest.Member{membertest.New(t, "a"), membertest.New(t, "b"), membertest.New(t, "c")}
	members[0].LogFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFrozen.Load() && operation.Kind == errorfs.OpLink {
			isLinking.Store(true)
		}
		if isLinking.Load() {
			<-ctx.Done()
		}
		return nil
	}))
	membertest.StartMembers(members)
	writer := members[1].NewClient()
	_, err := writer.Put(ctx, "key", "")
	require.NoError(t, err)
	isFrozen.Store(true)
	stream, err := pb.NewMaintenanceClient(members[0].NewClient().ActiveConnection()).Snapshot(ctx, &pb.SnapshotRequest{})
	require.NoError(t, err)
	require.Eventually(t, isLinking.Load, waitTimeout, time.Millisecond)
	for _, err = writer.Put(ctx, "key", ""); err != nil; _, err = writer.Put(ctx, "key", "") {
		require.NoError(t, ctx.Err(), "the first member may have led")
	}
	_, err = stream.Recv()
	require.Equal(t, codes.FailedPrecondition, status.Code(err), err)
}
