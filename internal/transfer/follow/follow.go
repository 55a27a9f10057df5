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
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// connectTimeout limits the first calls of a command, so that a wrong address or certificate is an error.
const connectTimeout = 15 * time.Second

var (
	errConnectTimeout     = fmt.Errorf("no member has answered within %s", connectTimeout)
	errTargetUnidentified = errors.New("--endpoints must name a running Levee cluster of release 0.5.0 or later")
)

// Options configures Follow and CutOver.
type Options struct {
	Source, Target Cluster
	// WorkDirectory holds the snapshot, and the events that the target has not accepted yet.
	WorkDirectory string
	// Plan is the command's memory budget.
	Plan *budget.Plan
	// Output receives lines that describe the progress.
	Output io.Writer
	// AssumedRevision is zero, or a revision of the target that the operator knows to be part of etcd's history.
	AssumedRevision mvcc.Revision

	// waitsForStoppedSource suspends connectTimeout for the source in the phase changes.Stopping. Follow sets it.
	waitsForStoppedSource bool
}

// migration is the state of one command.
type migration struct {
	plan                     *budget.Plan
	reporter                 *reporter
	source                   *source
	target                   *connection
	workDirectory            string
	targetClusterID, ownerID uint64
	// needsSnapshot means that the last session has ended with errDeletionTooLarge.
	needsSnapshot bool
	// assumedRevision is Options.AssumedRevision.
	assumedRevision mvcc.Revision
}

// runMigration connects to both clusters, and calls run with the target's status. prepareTarget, which may be nil,
// runs before the source is needed. If the target is promoted, m.source may be nil.
func runMigration(ctx context.Context, options Options, prepareTarget func(*migration, changes.Status) (changes.Status, error), run func(*migration, changes.Status) error) (err error) {
	m := &migration{plan: options.Plan, workDirectory: options.WorkDirectory, reporter: &reporter{output: options.Output}, ownerID: rand.Uint64(), assumedRevision: options.AssumedRevision}
	sourceConnection, err := openConnection(sourceRole, options.Source, m.reporter)
	if err != nil {
		return err
	}
	defer sourceConnection.close()
	if m.target, err = openConnection(targetRole, options.Target, m.reporter); err != nil {
		return err
	}
	defer m.target.close()
	m.target.tokenFile = newTokenFile(options.WorkDirectory, options.Target)
	if source := options.Source; source.User != "" {
		// The target gets the source's users, and with them any new password.
		m.target.fallbackLogin = &pb.AuthenticateRequest{Name: source.User, Password: source.Password}
	}
	status, err := m.target.identifyTarget(ctx)
	if m.targetClusterID = m.target.clusterID.Load(); err == nil && prepareTarget != nil {
		status, err = prepareTarget(m, status)
	}
	if err == nil && status.Phase != changes.Promoted {
		connect := m.connectToSource
		if options.waitsForStoppedSource {
			connect = m.connectToSourceAfterStop
		}
		status, err = connect(ctx, sourceConnection, status)
	}
	if err == nil && status.Phase == changes.Promoted {
		err = m.checkEarlierCutover(ctx, sourceConnection, status)
	}
	if err == nil {
		err = run(m, status)
	}
	switch {
	case err == nil:
		m.target.tokenFile.removeToken()
	case errors.Is(err, rpctypes.ErrGRPCAuthFailed) && m.source != nil:
		m.target.renewToken(ctx)
	case errors.Is(err, ErrHistoryDiverged):
		return fmt.Errorf("%w; the target keeps its data: promote it, or start again with a new target", err)
	}
	return err
}

// renewToken gives the next command the whole TTL of a token, if the cluster answers.
func (c *connection) renewToken(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, formerSourceTimeout)
	defer cancel()
	c.token.Store(new(""))
	_, _ = c.readStatus(ctx) // The call authenticates, which is its only purpose.
}

func (c *connection) identifyTarget(ctx context.Context) (status changes.Status, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	if err = c.identifyCluster(ctx); err == nil {
		status, err = c.executeRequest(ctx, releaseCheckRequest)
	}
	if errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
		return status, fmt.Errorf("%w; if the source's password has changed since the last copy, give the earlier one in --user, and the new one in --source-user", err)
	} else if err != nil {
		return status, fmt.Errorf("%w: %w", errTargetUnidentified, err)
	}
	return status, nil
}

// connectToSource returns the target's status, which has the phase changes.Promoted if that has begun meanwhile.
func (m *migration) connectToSource(ctx context.Context, sourceConnection *connection, status changes.Status) (changes.Status, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	switch status, err := m.identifySourceUnlessPromoted(ctx, sourceConnection, status); {
	case status.Phase == changes.Promoted:
		return status, nil
	case err != nil && status.Phase == changes.Stopping:
		return status, fmt.Errorf("%w\n%s", err, stoppingAdvice)
	case err != nil:
		return status, err
	case m.source.getClusterID() == m.targetClusterID:
		return status, fmt.Errorf("--source-endpoints and --endpoints name the same cluster, %x", m.targetClusterID)
	case status.Phase.IsFollowing() && m.source.getClusterID() != status.SourceClusterID:
		return status, fmt.Errorf("the target follows cluster %x, and the source is cluster %x", status.SourceClusterID, m.source.getClusterID())
	default:
		return status, nil
	}
}

// runSession replaces the session in previous, and calls run with a copier that has loaded any snapshot that the target needs.
// It calls run again, with a new copier, if the source's compaction overtakes the target, its history ID changes, or a watch cannot continue.
func (m *migration) runSession(ctx context.Context, previous changes.Status, run func(context.Context, *copier) error) error {
	for {
		status, err := m.replaceSession(ctx, previous, m.source.getClusterID())
		if err != nil {
			return err
		}
		err = m.runCopier(ctx, status, func(ctx context.Context, c *copier) error {
			if err := c.start(ctx); err != nil {
				return err
			}
			return run(ctx, c)
		})
		if errors.Is(err, ErrHistoryDiverged) {
			return errors.Join(err, session{target: m.target, number: status.Session}.recordDivergence(ctx))
		}
		if m.needsSnapshot = errors.Is(err, errDeletionTooLarge); errors.Is(err, ErrHistoryIDChanged) {
			if err := m.source.adoptHistoryID(ctx); err != nil {
				return err
			}
		} else if !errors.Is(err, ErrHistoryCompacted) && !errors.Is(err, errWatchInterrupted) && !m.needsSnapshot {
			return err
		}
		m.reporter.reportStepf("%v", err)
		previous = status
	}
}

func (m *migration) replaceSession(ctx context.Context, previous changes.Status, sourceClusterID uint64) (changes.Status, error) {
	status, err := startSession(ctx, m.target, previous, sourceClusterID, m.ownerID)
	if err == nil && (status.OwnerID != m.ownerID || !status.Phase.IsFollowing()) {
		err = errSessionReplaced
	}
	return status, err
}

// runCopier calls run while it renews the session of status.
func (m *migration) runCopier(ctx context.Context, status changes.Status, run func(context.Context, *copier) error) (err error) {
	c := newCopier(m, status)
	if c.batcher.RequestLimitBytes, err = m.target.readRequestLimit(ctx); err != nil {
		return err
	}
	if c.directory, err = c.createSessionDirectory(status.Session); err != nil {
		return fmt.Errorf("--work-dir: %w", err)
	}
	var renewal sync.WaitGroup
	defer renewal.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	renewal.Go(func() { cancel(c.renewUntilReplaced(ctx)) })
	defer c.stop()
	err = run(ctx, c)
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
	options.waitsForStoppedSource = true
	finishReload := func(m *migration, status changes.Status) (changes.Status, error) { return m.finishReload(ctx, status) }
	err = runMigration(ctx, options, finishReload, func(m *migration, status changes.Status) (err error) {
		for status.Phase != changes.Promoted {
			err = m.runSession(ctx, status, func(ctx context.Context, c *copier) error {
				return c.copyAndRefreshUntil(ctx, func() bool { return false })
			})
			if !errors.Is(err, errSessionReplaced) {
				return err
			}
			m.reporter.reportStepf("waiting, because %v", err)
			if status, err = m.waitForSessionEnd(ctx); err == nil {
				status, err = m.finishReload(ctx, status)
			}
			if err != nil {
				return err
			}
		}
		m.removeEtcdProcesses()
		lastRevision = status.Revision
		return nil
	})
	return lastRevision, err
}
