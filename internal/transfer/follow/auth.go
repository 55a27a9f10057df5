package follow

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/storage/mvcc"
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

// authCheck is the last result of copyAuthBefore.
type authCheck struct {
	// status is one whose users and roles the target has. It is nil before the first check.
	status *pb.AuthStatusResponse
	// revision is one that the source had before the check.
	revision mvcc.Revision
}

// copyAuthBefore copies the changes of users and roles that precede revision, so that a standby shows its events
// to no user whose permission was revoked before them. No revision may be open.
func (c *copier) copyAuthBefore(ctx context.Context, revision mvcc.Revision) error {
	if revision <= c.authCheck.revision {
		return nil
	}
	// Under steady writes, more events arrive during each check, so copyUntil would not flush the earlier ones.
	if err := c.batcher.Flush(ctx); err != nil {
		return err
	}
	c.authCheck.revision = max(revision, c.source.knownRevision.getRevision())
	probeContext, cancel := context.WithTimeout(ctx, sourceProbeTimeout)
	defer cancel()
	current, err := c.source.readAuthStatus(probeContext)
	if err != nil && probeContext.Err() != nil {
		// The source may be lost, and a forced promotion needs the spooled events.
		return context.Cause(ctx)
	} else if err != nil || c.authCheck.status != nil && compareAuthStatuses(current, c.authCheck.status) == nil {
		return err
	}
	c.authCheck.status = current
	return c.copyAuthIfChanged(ctx)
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
