package follow_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
)

// interruptStop runs a cutover that gets a signal during its stop command.
func (p *clusterPair) interruptStop() {
	ctx, cancel := context.WithCancel(p.t.Context())
	options := p.options
	options.StopSource = func(context.Context) error {
		cancel()
		return ctx.Err()
	}
	_, err := follow.CutOver(ctx, options)
	require.ErrorContains(p.t, err, "`levee migrate abort`")
	require.Equal(p.t, changes.Stopping, p.readTargetStatus().Phase)
	require.Len(p.t, listAlarms(p.t, p.sourceClient), 1)
}

func TestInterruptedStopKeepsTheFenceUntilTheOperatorDecides(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	putKey(t, p.sourceClient, "first")
	p.interruptStop()
	p.followUntil("`levee migrate abort`")
	// The first stop command may still run, so the failure of a second one does not end the phase.
	options := p.options
	options.StopSource = func(context.Context) error { return errors.New("exit status 1") }
	require.ErrorContains(t, getError(follow.CutOver(t.Context(), options)), "`levee migrate abort`")
	require.Len(t, listAlarms(t, p.sourceClient), 1)

	require.NoError(t, follow.AbortCutover(t.Context(), p.options.Options))
	last := putKey(t, p.source.NewClient(), "second")
	p.interruptStop()
	p.source.Stop()
	require.Contains(t, p.promoteTarget(), "has every write up to the fence")
	require.EqualValues(t, last, p.readTargetStatus().Revision)
}

func TestRepeatedCutoverContinuesAnInterruptedStop(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	last := putKey(t, p.sourceClient, "first")
	p.interruptStop()
	p.options.StopSource = func(context.Context) error { return nil }
	result, err := follow.CutOver(t.Context(), p.options)
	require.NoError(t, err)
	require.EqualValues(t, last, result.Revision)
	putKey(t, p.targetClient, "second")
}

func TestFailedStopRemovesTheFenceOnlyAfterItsProcessesHaveExited(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	p.options.StopSource = func(context.Context) error { return errors.New("exit status 1") }
	require.ErrorContains(t, getError(follow.CutOver(t.Context(), p.options)), "the source serves again")
	require.Empty(t, listAlarms(t, p.sourceClient))
	p.options.IsStopPending = func() bool { return true }
	require.ErrorContains(t, getError(follow.CutOver(t.Context(), p.options)), "`levee migrate abort`")
	require.Len(t, listAlarms(t, p.sourceClient), 1)
}

func TestPromotionDuringACutoverKeepsTheFence(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"copying the last changes", "stopping the source"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			p := startClusterPair(t)
			// This is the request of a ForcePromotion whose check of the source has preceded the cutover.
			options := p.getOptionsWithHook(step, func() {
				require.NoError(t, getError(sendRequest(t, p.targetClient, changes.Request{Header: changes.Header{Action: changes.Promote, Session: p.readTargetStatus().Session}})))
			})
			options.StopSource = func(context.Context) error { return errors.New("exit status 1") }
			require.ErrorContains(t, getError(follow.CutOver(t.Context(), options)), "has made the target serve")
			require.Len(t, listAlarms(t, p.sourceClient), 1)
		})
	}
}

func TestDisarmedFenceEndsTheStop(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	p.options.StopSource = func(ctx context.Context) error {
		p.unfenceSource()
		<-ctx.Done()
		return nil
	}
	require.ErrorContains(t, getError(follow.CutOver(t.Context(), p.options)), "does not enforce its fence")
	require.Equal(t, changes.Streaming, p.readTargetStatus().Phase)

	// Without a running cutover, the follower ends the phase, so that a promotion does not claim to be complete.
	p.interruptStop()
	p.unfenceSource()
	last := putKey(t, p.source.NewClient(), "key")
	waitForRevision, stop := startFollowing(t, p.options.Options, p.target)
	waitForRevision(last)
	stop()
	require.Contains(t, p.promoteTarget(), "is lost")
	require.EqualValues(t, last, p.readTargetStatus().Revision)
}

func TestCutoverChecksWhichClustersItWasGiven(t *testing.T) {
	t.Parallel()
	p, other := startClusterPair(t), membertest.StartCluster(t, 1)[0]
	putKey(t, p.sourceClient, "first")
	p.followUntil("following the source")
	require.ErrorContains(t, getError(follow.CutOver(t.Context(), newOptions(t, p.target, other))), "names a standby")

	// A fence closes the connection of its request, which is then repeated on the next endpoint.
	p.options.Source.Endpoints = append(p.options.Source.Endpoints, other.ClientURL)
	p.options.Target.Endpoints = append(p.options.Target.Endpoints, other.ClientURL)
	require.NoError(t, getError(follow.CutOver(t.Context(), p.getOptionsWithHook("fencing the source", func() {
		p.source.Stop()
		p.source.Start()
		p.source.WaitUntilReady()
	}))))
	putKey(t, other.NewClient(), "key")

	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
	wrongSource := newOptions(t, other, p.target)
	require.ErrorContains(t, getError(follow.CutOver(t.Context(), wrongSource)), "promoted earlier as a copy of cluster")
	require.ErrorContains(t, getError(follow.Follow(t.Context(), wrongSource.Options)), "promoted earlier as a copy of cluster")
	require.NoError(t, getError(follow.UnfenceCluster(t.Context(), newOptions(t, p.source, p.target).Source, t.Output())))
	require.ErrorContains(t, getError(follow.CutOver(t.Context(), p.options)), "the source accepts writes too")
}

func TestFormerSourceBecomesTheStandby(t *testing.T) {
	t.Parallel()
	witnessDirectory, stateDirectory := t.TempDir(), t.TempDir()
	source := membertest.StartCluster(t, 1, "--witness-directory", witnessDirectory, "--state-directory", stateDirectory)[0]
	p := newClusterPair(t, source, membertest.StartCluster(t, 1)[0])
	putKey(t, p.sourceClient, "first")
	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
	last := putKey(t, p.targetClient, "second")

	source.Stop()
	require.NoError(t, errors.Join(os.RemoveAll(source.DataDirectory), os.RemoveAll(witnessDirectory), os.RemoveAll(stateDirectory)))
	source.Start()
	source.WaitUntilReady()
	result, err := follow.CutOver(t.Context(), newOptions(t, p.target, source))
	require.NoError(t, err)
	require.EqualValues(t, last, result.Revision)
}

func TestCutoverThatLosesItsTargetBeforeTheStopRemovesItsFence(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := follow.CutOver(ctx, p.getOptionsWithHook("checking the fence", func() {
		p.target.Stop()
		cancel()
	}))
	require.ErrorContains(t, err, "the source serves again")
	putKey(t, p.source.NewClient(), "key")
}

func TestCutoverRemovesAFenceThatItRaisedAfterAnAbort(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	p.options.StopSource = func(context.Context) error { return nil }
	_, err := follow.CutOver(t.Context(), p.getOptionsWithHook("fencing the source", func() {
		require.NoError(t, follow.AbortCutover(t.Context(), p.options.Options))
	}))
	require.ErrorContains(t, err, "has taken over the target")
	require.Empty(t, listAlarms(t, p.sourceClient))
}

func TestCutoverReportsAWriteAfterADisarmDuringThePromotion(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	_, err := follow.CutOver(t.Context(), p.getOptionsWithHook("promoting the target", func() {
		p.unfenceSource()
		putKey(t, p.source.NewClient(), "key")
	}))
	require.ErrorContains(t, err, "the target serves without the writes")
	require.Len(t, listAlarms(t, p.sourceClient), 1)
}

// A cutover that finds a later session removes its fence, so a promotion must not show one first.
func TestPromotionStartsNoSession(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	p.followUntil("following the source")
	expected := p.readTargetStatus().Session
	p.promoteTarget()
	require.Equal(t, expected, p.readTargetStatus().Session)
}

func TestFollowerKeepsTheFenceOfACutoverThatIsCutOffFromTheTarget(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	proxyURL, isPaused, _ := startPausableProxy(t, p.target)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := p.options
	options.Target.Endpoints = []string{proxyURL}
	options.StopSource = func(context.Context) error {
		isPaused.Store(true)
		// The follower prints one of these once the session has timed out.
		p.followUntil("`levee migrate abort`|following the source")
		cancel()
		return ctx.Err()
	}
	require.Error(t, getError(follow.CutOver(ctx, options)))
	require.Len(t, listAlarms(t, p.sourceClient), 1)
	require.Contains(t, p.promoteTarget(), "has every write up to the fence")
}

func TestAbortReportsAFenceThatItCannotRemove(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	p.interruptStop()
	p.target.Stop()
	p.target.Arguments = append(p.target.Arguments, "--force-new-cluster")
	p.target.Start()
	require.ErrorContains(t, follow.AbortCutover(t.Context(), p.options.Options), "`levee migrate unfence")
}

func TestAbortSucceedsAfterAnotherCommandHasReplacedTheSession(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	p.interruptStop()
	p.source.Stop()
	// The command has read the target's status when it finds the source stopped.
	options := p.getOptionsWithHook("retrying", sync.OnceFunc(func() {
		status := p.readTargetStatus()
		header := changes.Header{Action: changes.AbortCutover, Session: status.Session, SourceClusterID: status.SourceClusterID, OwnerID: 1}
		require.NoError(t, getError(sendRequest(t, p.targetClient, changes.Request{Header: header})))
		p.source.Start()
	}))
	require.NoError(t, follow.AbortCutover(t.Context(), options.Options))
	require.Empty(t, listAlarms(t, p.sourceClient))
}
