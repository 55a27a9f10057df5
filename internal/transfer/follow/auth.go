package follow

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/transfer/changes"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
)

func (c *connection) readAuthStatus(ctx context.Context) (*pb.AuthStatusResponse, error) {
	return callUnary(ctx, c, func(ctx context.Context, member *grpc.ClientConn) (*pb.AuthStatusResponse, error) {
		return pb.NewAuthClient(member).AuthStatus(ctx, &pb.AuthStatusRequest{})
	})
}

// compareAuthStatuses relies on the auth revision, which rises with every change of a user or a role.
func compareAuthStatuses(source, target *pb.AuthStatusResponse) error {
	if source.Enabled == target.Enabled && source.AuthRevision == target.AuthRevision {
		return nil
	}
	cause := ErrContentsDiffer
	if source.AuthRevision < target.AuthRevision {
		cause = ErrHistoryDiverged
	}
	return fmt.Errorf("%w: the source has auth revision %d (enabled: %t), and the target %d (enabled: %t)", cause, source.AuthRevision, source.Enabled, target.AuthRevision, target.Enabled)
}

// compareAuth reads the target first, whose auth revision therefore is one that the source has had.
func (m *migration) compareAuth(ctx context.Context) error {
	actual, err := m.target.readAuthStatus(ctx)
	if err != nil {
		return err
	}
	expected, err := m.source.readAuthStatus(ctx)
	if err != nil {
		return err
	}
	return compareAuthStatuses(expected, actual)
}

// copyAuthIfChanged needs a snapshot, because no other call returns the hashes of passwords.
func (c *copier) copyAuthIfChanged(ctx context.Context) error {
	if err := c.compareAuth(ctx); !errors.Is(err, ErrContentsDiffer) {
		return err
	}
	c.reporter.reportStepf("the source's users or roles have changed")
	return c.readSnapshot(ctx, func(ctx context.Context, file snapshotFile) error { return c.copyAuth(ctx, file.File) })
}

func (c *copier) copyAuth(ctx context.Context, file *etcdfile.File) error {
	dump, err := file.ReadAuth()
	if err != nil {
		return err
	}
	change, err := changes.NewAuthChange(dump)
	if err != nil {
		return err
	}
	return c.batcher.AddChange(ctx, change)
}
