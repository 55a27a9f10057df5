package consensus

import (
	"context"
	"testing"
	"time"

	"levee.example/levee/internal/base/wait"
)

// endlessReads has a read that never finishes.
type endlessReads struct {
	Snapshots
	drainStarted wait.Signal
}

func (r endlessReads) DrainReads(ctx context.Context) func() {
	r.drainStarted.Notify()
	<-ctx.Done()
	return func() {}
}

func TestReadsDelayAnInstallationOnlyWhileTheOthersCanCommit(t *testing.T) {
	t.Parallel()
	c, drainStarted := newTestCluster(t), wait.NewSignal()
	c.configure = func(options *Options) {
		options.LogRetentionLimitBytes, options.Snapshots = 1, endlessReads{options.Snapshots, drainStarted}
	}
	leader, followers := c.startFounders(3).getRoles()
	lagging := followers[0]
	c.killMembers(lagging)
	c.proposeRequests(leader, 200, 8<<10)
	c.waitUntil("the logs are trimmed", func() bool {
		return min(leader.disk.log.GetFirstIndex(), followers[1].disk.log.GetFirstIndex()) > 50
	})

	c.launchMembers(lagging)
	c.waitUntil("the snapshot has arrived", func() bool { return len(drainStarted) > 0 })
	requireNever(t, func() bool { return lagging.disk.getInstallCount() > 0 }, lagging.options.ElectionTimeout, time.Millisecond)

	leader, followers = c.getRoles()
	for _, follower := range followers {
		if follower != lagging {
			c.killMembers(follower)
		}
	}
	c.proposeRequests(leader, 1, 1)
}
