package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

var (
	// ErrStopCommandRequired reports a cutover from etcd without CutoverOptions.StopSource.
	ErrStopCommandRequired = errors.New("a cutover from etcd needs --stop-source-command, because a fenced etcd answers stale reads and renews leases")
	// errSourceChanged means that a promotion could lose a change that the source has acknowledged.
	errSourceChanged = errors.New("the fenced source has changed")
	// errStopUnobserved means that etcd, which accepts changes of users under its fence, may have accepted one after the last check.
	errStopUnobserved = fmt.Errorf("the source has stopped, but this command could not check its users and roles for over %s before that; "+
		"if they may have changed then, start the source again and repeat the cutover", maxSilenceDuration)
	errStopTokenRefused = errors.New("the source has stopped, and has refused this command's token in the last check of its users and roles; " +
		"if they may have changed, start the source again and repeat the cutover")
)

// frozenState is what a fenced source must keep until it has stopped.
type frozenState struct {
	fence    fence
	revision mvcc.Revision
	auth     *pb.AuthStatusResponse
}

// readFrozenState requires a target that equals its source at revision.
func (m *migration) readFrozenState(ctx context.Context, f fence, revision mvcc.Revision) (frozenState, error) {
	auth, err := m.target.readAuthStatus(ctx)
	return frozenState{fence: f, revision: revision, auth: auth}, err
}

func (s frozenState) checkRevision(revision mvcc.Revision) error {
	if revision > s.revision {
		return fmt.Errorf("%w: it has revision %d, and the target %d", errSourceChanged, revision, s.revision)
	}
	return nil
}

// checkSource returns errSourceChanged, or another error if the source's state is unknown.
func (s frozenState) checkSource(ctx context.Context) error {
	revision, err := s.fence.source.readRevision(ctx)
	if err = cmp.Or(err, s.checkRevision(revision)); err == nil {
		var auth *pb.AuthStatusResponse
		if auth, err = s.fence.source.readAuthStatus(ctx); err == nil {
			err = compareAuthStatuses(auth, s.auth)
		}
	}
	if err == nil {
		err = s.fence.checkEnforced(ctx)
	}
	for _, change := range []error{ErrContentsDiffer, errFenceRemoved, rpctypes.ErrGRPCAuthFailed, rpctypes.ErrGRPCPermissionDenied} {
		if errors.Is(err, change) {
			return fmt.Errorf("%w: %w", errSourceChanged, err)
		}
	}
	return err
}

// stopSource runs options.StopSource, and waits until monitor, which is nil for a Levee source, has seen every member exit.
// It returns errSourceChanged as soon as the source differs from expected.
func (m *migration) stopSource(ctx context.Context, options CutoverOptions, expected frozenState, monitor *memberMonitor, reserved *reservedChecks) error {
	m.reporter.reportStepf("stopping the source")
	var checker sync.WaitGroup
	defer checker.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The goroutines of checker change these until they have returned.
	checks, lastSilenceTime := &stopChecks{cancelStop: cancel}, time.Time{}
	checker.Go(func() {
		for wait.SleepFor(ctx, pollInterval) == nil {
			startTime := time.Now()
			checks.addResult(startTime, false, expected.checkSource(ctx))
		}
	})
	if monitor != nil {
		monitor.hasStopBegun.Store(true)
		startTime := time.Now()
		checker.Go(func() { lastSilenceTime = monitor.findLastSilence(ctx, startTime) })
		context.AfterFunc(ctx, reserved.cancelCalls)
		for index := range reserved.calls {
			checker.Go(func() { reserved.checkDrainingEndpoint(ctx, index, expected.auth, checks) })
		}
	}
	if options.ReportDrain != nil {
		checker.Go(func() {
			if monitor != nil {
				monitor.waitUntilDraining(ctx, options.StopTimeout)
			}
			options.ReportDrain()
		})
	}
	err := options.StopSource(ctx)
	if monitor == nil {
		return cmp.Or(context.Cause(ctx), err)
	} else if err == nil {
		err = monitor.waitUntilStopped(ctx, options.StopTimeout)
	}
	if err == nil {
		err = monitor.waitUntilExited(ctx, options.StopTimeout, m.reporter)
	}
	err = cmp.Or(context.Cause(ctx), err)
	cancel(nil)
	checker.Wait()
	switch err = cmp.Or(expected.checkRevision(monitor.sourceRevision.getRevision()), checks.change, err); {
	case err != nil:
		return err
	case options.AssumesUnchangedUsers:
		return nil
	case expected.auth.Enabled && lastSilenceTime.After(checks.lastCheckTime):
		return errStopUnobserved
	case checks.lastRefusalTime.After(checks.lastCheckTime):
		return errStopTokenRefused
	case monitor.isLastCheckFinal(checks):
		return nil
	case options.needsFinalCheck(expected.auth):
		return errNoFinalCheck
	default:
		m.reporter.reportStepf("etcd answered no check after it had stopped accepting calls: repeat any change of its users or roles that was made as it stopped")
		return nil
	}
}

// connectToAllMembers also connects to the members that the source's endpoints omit.
func (s *source) connectToAllMembers(ctx context.Context) (*source, []*pb.Member, error) {
	// A keepalive would close the stream to a paused member, as if that had stopped.
	connection, members, err := s.openMemberConnections(ctx, grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: math.MaxInt64}))
	if err != nil {
		return nil, nil, err
	}
	all := &source{connection: connection, isLevee: s.isLevee}
	all.knownRevision.raiseRevision(s.knownRevision.getRevision())
	return all, members, nil
}

// openMemberConnections returns a new connection to the endpoints of c and to the members' advertised URLs. It reports no retries.
func (c *connection) openMemberConnections(ctx context.Context, extraOptions ...grpc.DialOption) (*connection, []*pb.Member, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	response, err := callUnary(ctx, c, func(ctx context.Context, member *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(member).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	if err != nil {
		return nil, nil, err
	}
	cluster := c.Cluster
	for _, member := range response.Members {
		for _, url := range member.ClientURLs {
			if !slices.Contains(cluster.Endpoints, url) {
				cluster.Endpoints = append(slices.Clip(cluster.Endpoints), url)
			}
		}
	}
	members, err := openConnection(c.role, cluster, &reporter{output: io.Discard}, extraOptions...)
	if err != nil {
		return nil, nil, err
	}
	members.token.Store(c.token.Load())
	members.clusterID.Store(c.clusterID.Load())
	members.fallbackLogin = c.fallbackLogin
	return members, response.Members, nil
}
