// Package follow copies a live etcd or Levee cluster, the source, to a new Levee cluster, the target, through their client APIs.
// It sends a snapshot and then the source's events, both as the stream of package changes. All durable state is in the target,
// so a command can be killed and run again. See journal/live-migration.md.
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/changes"
)

// connectTimeout limits the first calls of a command, so that a wrong address or certificate is an error.
const connectTimeout = 15 * time.Second

var errConnectTimeout = fmt.Errorf("no member has answered within %s", connectTimeout)

// Options configures Follow and CutOver.
type Options struct {
	Source, Target Cluster
	// WorkDirectory holds the snapshot, and the events that the target has not accepted yet.
	WorkDirectory string
	// Plan is the command's memory budget.
	Plan *budget.Plan
	// Output receives lines that describe the progress.
	Output io.Writer
}

// migration is the state of one command.
type migration struct {
	plan                     *budget.Plan
	reporter                 *reporter
	source                   *source
	target                   *connection
	workDirectory            string
	targetClusterID, ownerID uint64
}

// runMigration connects to both clusters, and calls run with the target's status.
func runMigration(ctx context.Context, options Options, run func(*migration, changes.Status) error) (err error) {
	m := &migration{plan: options.Plan, workDirectory: options.WorkDirectory, reporter: &reporter{output: options.Output}, ownerID: rand.Uint64()}
	sourceConnection, err := openConnection(sourceRole, options.Source, m.reporter)
	if err != nil {
		return err
	}
	defer sourceConnection.close()
	if m.target, err = openConnection(targetRole, options.Target, m.reporter); err != nil {
		return err
	}
	defer m.target.close()
	status, err := m.identifyClusters(ctx, sourceConnection)
	if err != nil {
		return err
	}
	return run(m, status)
}

// identifyClusters does not need the source if the target is promoted.
func (m *migration) identifyClusters(ctx context.Context, sourceConnection *connection) (changes.Status, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	status, err := m.target.readStatus(ctx)
	if err != nil {
		return status, fmt.Errorf("--endpoints must name a Levee cluster of release 0.4.0 or later: %w", err)
	} else if status.Phase == changes.Promoted {
		return status, nil
	}
	response, err := m.target.readRange(ctx, &pb.RangeRequest{Key: lowestKey, CountOnly: true})
	if err != nil {
		return status, err
	}
	m.targetClusterID = response.Header.ClusterId
	if m.source, err = identifySource(ctx, sourceConnection); err == nil && m.source.clusterID == m.targetClusterID {
		err = fmt.Errorf("--source-endpoints and --endpoints name the same cluster, %x", m.targetClusterID)
	}
	return status, err
}

// runSession replaces the session in previous, and calls run with a copier that has loaded any snapshot that the target needs.
// It calls run again, with a new copier, if the source's compaction overtakes the target.
func (m *migration) runSession(ctx context.Context, previous changes.Status, run func(context.Context, *copier) error) error {
	for {
		status, err := startSession(ctx, m.target, previous, m.source.clusterID, m.ownerID)
		if err != nil {
			return err
		} else if status.OwnerID != m.ownerID || !status.Phase.IsFollowing() {
			return errSessionReplaced
		}
		if err = m.runCopier(ctx, status, run); !errors.Is(err, ErrHistoryCompacted) {
			return err
		}
		m.reporter.reportStepf("%v", err)
		previous = status
	}
}

func (m *migration) runCopier(ctx context.Context, status changes.Status, run func(context.Context, *copier) error) error {
	c := newCopier(m, status)
	var renewal sync.WaitGroup
	defer renewal.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	renewal.Go(func() { cancel(c.session.renewUntilReplaced(ctx)) })
	defer c.stop()
	err := c.start(ctx)
	if err == nil {
		err = run(ctx, c)
	}
	if errors.Is(err, fs.ErrNotExist) {
		// A later session deletes the directory of this one.
		_, renewalErr := c.session.executeAction(ctx, changes.RenewSession)
		return cmp.Or(renewalErr, err)
	}
	if cause := context.Cause(ctx); err != nil && cause != nil && !errors.Is(err, cause) {
		return errors.Join(cause, err)
	}
	return err
}

// Follow keeps the target equal to the source until a cutover has promoted the target. It returns the last revision that was copied.
// While another command has the session, it waits, and takes over if that command fails.
func Follow(ctx context.Context, options Options) (lastRevision mvcc.Revision, err error) {
	err = runMigration(ctx, options, func(m *migration, status changes.Status) (err error) {
		for status.Phase != changes.Promoted {
			err = m.runSession(ctx, status, func(ctx context.Context, c *copier) error {
				return c.copyAndRefreshUntil(ctx, func() bool { return false })
			})
			if !errors.Is(err, errSessionReplaced) {
				return err
			}
			m.reporter.reportStepf("waiting, because %v", errSessionReplaced)
			if status, err = waitForOtherSession(ctx, m.target, sessionTimeout, func(changes.Status) bool { return false }); err != nil {
				return err
			}
		}
		lastRevision = status.Revision
		return nil
	})
	return lastRevision, err
}

// ForcePromotion makes a following cluster serve without its source. It returns the last revision that was copied.
func ForcePromotion(ctx context.Context, cluster Cluster, output io.Writer) (lastRevision mvcc.Revision, _ error) {
	target, err := openConnection(targetRole, cluster, &reporter{output: output})
	if err != nil {
		return 0, err
	}
	defer target.close()
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	status, err := target.readStatus(ctx)
	if err == nil && status.Phase == changes.Streaming {
		status, err = startSession(ctx, target, status, status.SourceClusterID, rand.Uint64())
	}
	if err == nil && status.Phase == changes.Streaming {
		status, err = session{target: target, number: status.Session}.executeAction(ctx, changes.Promote)
	}
	return status.Revision, cmp.Or(err, map[changes.Phase]error{
		changes.Independent: errors.New("the cluster follows no other cluster"),
		changes.Loading:     errors.New("the cluster cannot serve, because it has only a part of its source's snapshot"),
	}[status.Phase])
}
