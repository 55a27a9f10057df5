package follow

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/changes"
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

// authCheck has a status that includes every change of users and roles which precedes revision.
type authCheck struct {
	status   *pb.AuthStatusResponse
	revision mvcc.Revision
}

// readAuthCheck covers at least minRevision, which the source must have reached before the call.
func (s *source) readAuthCheck(ctx context.Context, minRevision mvcc.Revision) (*authCheck, error) {
	revision := max(minRevision, s.knownRevision.getRevision())
	status, err := s.readAuthStatus(ctx)
	return &authCheck{status: status, revision: revision}, err
}

// checkAuthUntilCanceled covers the spooled events while the target is behind, so that they can be copied after the loss of the source.
// It ignores errors, which the copier's own reads report.
func (c *copier) checkAuthUntilCanceled(ctx context.Context) {
	var checkedRevision mvcc.Revision
	for wait.SleepFor(ctx, completenessInterval) == nil {
		if c.source.knownRevision.getRevision() <= max(checkedRevision, c.copiedRevision.getRevision()) {
			continue
		}
		if check, err := c.source.readAuthCheck(ctx, 0); err == nil {
			checkedRevision = check.revision
			c.backgroundAuthChecks.addCheck(check)
		}
	}
}

// copyAuthBefore copies the changes of users and roles that precede revision, so that a standby shows its events
// to no user whose permission was revoked before them. It waits for the source unless a check covers revision. No revision may be open.
func (c *copier) copyAuthBefore(ctx context.Context, revision mvcc.Revision) (err error) {
	if revision <= c.authCheck.revision {
		return nil
	}
	// Under steady writes, more events arrive during each check, so copyUntil would not flush the earlier ones.
	if err := c.batcher.Flush(ctx); err != nil {
		return err
	}
	timer := time.AfterFunc(sourceProbeTimeout, func() {
		c.reporter.reportStepf("revision %d waits for the source's users and roles, because a change of them may precede it", revision)
	})
	defer timer.Stop()
	check := c.backgroundAuthChecks.findCheck(revision)
	if check == nil {
		if err := c.copyWaitingListing(ctx); err != nil {
			return err
		}
		if check, err = c.source.readAuthCheck(ctx, revision); err != nil {
			return err
		}
	}
	previous := c.authCheck.status
	if c.authCheck = *check; previous != nil && compareAuthStatuses(check.status, previous) == nil {
		return nil
	}
	if actual, err := c.target.readAuthStatus(ctx); err != nil || compareAuthStatuses(check.status, actual) == nil {
		return err
	}
	if err := c.copyWaitingListing(ctx); err != nil {
		return err
	}
	return c.copyAuthIfChanged(ctx)
}

// copyAuthIfChanged needs a snapshot, because no other call returns the hashes of passwords.
func (c *copier) copyAuthIfChanged(ctx context.Context) error {
	if err := c.compareAuth(ctx); !errors.Is(err, ErrContentsDiffer) {
		return err
	}
	c.reporter.reportStepf("the source's users or roles have changed")
	return c.readSnapshot(ctx, func(ctx context.Context, file snapshotFile) error {
		// No event up to the snapshot needs another download, so the copy catches up however often the users change.
		c.authCheck = authCheck{revision: file.Revision}
		return c.copyAuth(ctx, file.File)
	})
}

// copyAuthUnlessBehind leaves a change of users to copyAuthBefore while revisions are outstanding, because it may grant access to a value that they remove.
func (c *copier) copyAuthUnlessBehind(ctx context.Context) error {
	if c.lastRevision < c.source.knownRevision.getRevision() {
		return nil
	}
	return c.copyAuthIfChanged(ctx)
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
	if dump.IsEnabled {
		if err := c.restrictReads(ctx, max(file.Revision, c.sourceUsersRevision)); err != nil {
			return err
		}
	}
	return c.batcher.AddChange(ctx, change)
}

// restrictReads lets only the root role read the target below usersRevision. A target below format version 5 records nothing.
func (c *copier) restrictReads(ctx context.Context, usersRevision mvcc.Revision) error {
	if c.batcher.RequestLimitBytes == 0 {
		return nil
	}
	// A member publishes the users of a batch before its status, so the restriction needs an earlier batch.
	if err := c.batcher.AddChange(ctx, changes.Change{Kind: changes.RestrictReads, Revision: usersRevision}); err != nil {
		return err
	}
	return c.batcher.Flush(ctx)
}
