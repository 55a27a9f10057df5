package consensus

import (
	"context"
	"sync/atomic"
	"testing"
)

// failingSnapshots cannot create a snapshot while it wraps failingDisk.
type failingSnapshots struct {
	Snapshots
	failingDisk *atomic.Pointer[testDisk]
}

func (s failingSnapshots) Create(ctx context.Context) (OutgoingSnapshot, error) {
	if s.Snapshots == s.failingDisk.Load() {
		return nil, ErrSnapshotCreationFailed
	}
	return s.Snapshots.Create(ctx)
}

func TestLeaderThatCannotCreateASnapshotHandsOver(t *testing.T) {
	t.Parallel()
	var failingDisk atomic.Pointer[testDisk]
	c := newTestCluster(t)
	c.configure = func(o *Options) {
		o.LogRetentionLimitBytes, o.Snapshots = 64<<10, failingSnapshots{o.Snapshots, &failingDisk}
	}
	c.startFounders(3)
	leader, followers := c.getRoles()
	absent := followers[0]
	c.killMembers(absent)
	c.proposeRequests(leader, 50, 20<<10)
	c.waitUntil("the log is deleted", func() bool { return leader.disk.log.GetFirstIndex() > absent.disk.log.GetLastIndex()+1 })
	failingDisk.Store(leader.disk)
	c.startMembers(absent)
	c.requireConverged(50)
}
