package consensus

import (
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/raftlog"
)

func TestLostDiskDoesNotLoseAWriteOfABareMajority(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("isWiped=", isWiped), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(3)
			holder, subject, lacking := c.members[0], c.members[1], c.members[2]
			c.killMembers(subject, lacking)
			oldDisk := c.copyDisk(subject)
			c.startMembers(subject)
			c.proposeRequests(holder, 1, 10)
			c.killMembers(holder, subject)
			if subject.disk = oldDisk; isWiped {
				c.wipeDisk(subject)
			}

			c.launchMembers(subject, lacking)
			c.waitForReason(lacking, `waiting for "m0"`, "1 of 3 voters", "--trust-disk")
			require.False(t, subject.GetStatus().IsServing)
			require.Zero(t, lacking.GetStatus().Leader)
			c.startMembers(holder)
			c.requireConverged(1)
		})
	}
}

// The witness is named after the member's flags, so former flags find the witness of that time.
func TestRollbackOfDirectoryAndFlagsIsNotVerified(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	holder, subject, lacking := c.members[0], c.members[1], c.members[2]
	c.killMembers(subject)
	oldDisk := c.copyDisk(subject)
	require.NoError(t, c.tryLaunch(subject, func(o *Options) { o.Name = "renamed" }))
	c.waitUntilServing(subject)
	c.killMembers(lacking)
	c.proposeRequests(holder, 1, 10)
	c.killMembers(holder, subject)

	subject.disk = oldDisk
	c.launchMembers(subject, lacking)
	require.False(t, subject.GetStatus().IsVerified)
	c.startMembers(holder)
	c.requireConverged(1)
}

// The syncs are slow, so an acknowledgement that preceded its sync would be in the lost part of the logs.
func TestPowerLossOfAllMembersLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	for round := range 6 {
		for _, m := range c.members {
			m.beforeSync.Store(new(func() { time.Sleep(10 * time.Millisecond) }))
		}
		proposer := c.members[round%len(c.members)]
		c.proposeRequests(proposer, 5, 100)
		var disks []*testDisk
		for _, m := range c.members {
			disks = append(disks, c.copyDisk(m))
		}
		c.rebootMachines(c.members...)
		for i, m := range c.members {
			m.disk = disks[i]
		}
		c.startMembers(c.members...)
		c.requireConverged(5 * uint64(round+1))
	}
}

func TestRollbackUnderALiveLeader(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	_, followers := c.getRoles()
	subject := followers[0]
	stop := c.startWriters(100, followers[1])
	c.killMembers(subject)
	oldDisk := c.copyDisk(subject)
	c.startMembers(subject)
	c.waitForMoreWrites(subject, 50)
	c.killMembers(subject)
	subject.disk = oldDisk
	c.startMembers(subject)
	c.requireConverged(stop())
}

func TestTrustDiskAndForceNewCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	c.proposeRequests(c.members[0], 3, 10)
	c.rebootMachines(c.members...)
	for _, m := range c.members[:2] {
		require.NoError(t, c.tryLaunch(m, func(o *Options) { o.TrustDisk, o.TrustDiskTimeout = true, time.Second }))
	}
	c.requireConverged(3)

	survivor := c.members[0]
	oldID, _, _ := survivor.GetHeader()
	c.killMembers(c.members...)
	require.NoError(t, c.tryLaunch(survivor, func(o *Options) { o.ForceNewCluster = true }))
	c.proposeRequests(survivor, 1, 10)
	require.Len(t, survivor.GetMembers(), 1)
	newID, _, _ := survivor.GetHeader()
	require.NotEqual(t, oldID, newID)
	c.killMembers(survivor)
	c.startMembers(survivor)

	// A former member is added again, but starts with its former data directory.
	former := c.members[1]
	c.rebootMachines(former)
	_, err := survivor.AddMember(c.newContext(), []string{former.url}, false)
	require.NoError(t, err)
	c.launchMembers(former)
	c.waitUntil("the member stops", func() bool { return former.GetError() != nil })
	require.ErrorIs(t, former.GetError(), ErrClusterMismatch)
	c.killMembers(former)
	c.wipeDisk(former)
	c.startMembers(former)
	c.requireConverged(4)
}

func TestStartRefusesWrongInput(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(2)
	c.killMembers(c.members...)
	m := c.members[0]
	m.disk = c.copyDisk(c.members[1])
	require.ErrorContains(t, c.tryLaunch(m), `belongs to member "m1"`)
	m.disk.identity = nil
	require.ErrorIs(t, c.tryLaunch(m), ErrIdentityLost)
	c.wipeDisk(m)
	require.ErrorContains(t, c.tryLaunch(m, func(o *Options) { o.Name = "other" }), "--initial-cluster must list")
	require.ErrorContains(t, c.tryLaunch(m, func(o *Options) { o.ElectionTimeout = o.HeartbeatInterval }), "--election-timeout")
	require.NoError(t, c.tryLaunch(m, func(o *Options) { o.InitialCluster = map[string][]string{m.name: {m.url}} }))
	c.requireWaiting(m, "cluster of 2 voters")
}

func TestMembersThatLostTheirIdentityRejoinButFoundNoCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	c.proposeRequests(c.members[0], 3, 10)
	loseIdentities := func(members ...*testMember) {
		c.killMembers(members...)
		for _, m := range members {
			c.wipeDisk(m)
			require.NoError(t, MarkIdentityLost(m.disk))
		}
		c.launchMembers(members...)
	}
	loseIdentities(c.members[0])
	c.requireConverged(3)
	loseIdentities(c.members...)
	for _, m := range c.members {
		c.waitForReason(m, "existing cluster")
	}
}

func TestWipedFounderRejoinsAfterItsInitialPeersWereReplaced(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(2)
	founder, replaced, originalCluster := c.members[0], c.members[1], maps.Clone(c.initial)
	for range 2 {
		id := c.addMember(false).GetStatus().ID
		c.waitUntil("the member votes", func() bool { return getMember(founder, id).IsVoter() })
	}
	c.waitUntil("the member is removed", func() bool { return founder.RemoveMember(c.newContext(), replaced.GetStatus().ID) == nil })
	c.proposeRequests(founder, 3, 10)
	c.rebootMachines(founder, replaced)
	c.wipeDisk(founder)
	require.NoError(t, c.tryLaunch(founder, func(o *Options) { o.InitialCluster = originalCluster }))
	c.requireConverged(3)
}

func TestFoundersWaitForEachOther(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	first, second := c.newMember(), c.newMember()
	c.launchMembers(first)
	c.waitForReason(first, `"m1"`, "must start")
	require.NoError(t, c.tryLaunch(second, func(o *Options) { o.InitialClusterToken = "other" }))
	c.waitForReason(first, `"m1"`, "--initial-cluster-token")
	c.killMembers(second)
	c.startMembers(second)
	c.requireConverged(0)
}

// restoreDisks stops the members, and gives each a restored copy of one backup of 50 requests.
func (c *testCluster) restoreDisks(members ...*testMember) {
	c.killMembers(members...)
	// A real listener closes with its process, so a restored member never gets the handshake of a process that was killed earlier.
	var drops sync.WaitGroup
	defer drops.Wait()
	for _, m := range members {
		drops.Go(func() { c.dropPendingConnections(m) })
		c.wipeDisk(m)
		applied := raftlog.EntryID{Index: 100, Term: 7}
		clusterState, identity, err := NewRestoredCluster(RestoreOptions{
			Name: m.name, InitialCluster: c.initial, AdvertisePeerURLs: []string{m.url}, Applied: applied, Seed: []byte("backup"),
			ReplacesClusterID: c.replacesClusterID,
		})
		require.NoError(c.t, err)
		m.disk.state, m.disk.identity = counterState{Applied: applied, ClusterState: clusterState, Count: restoredRequestCount}, identity
		log, err := raftlog.Open(raftlog.Options{FS: m.disk.fileSystem, Directory: m.disk.logDirectory})
		require.NoError(c.t, err)
		require.NoError(c.t, fillLog(log, applied, raftlog.State{Term: applied.Term, Commit: applied.Index}))
		require.NoError(c.t, log.Close())
	}
}

func TestRestoredClusterServesAndGrows(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	// The second restore meets the witnesses of the first.
	for range 2 {
		c.restoreDisks(c.members...)
		c.startMembers(c.members...)
		c.proposeRequests(c.members[1], 1, 10)
	}
	added := c.addMember(false)
	c.requireConverged(51)
	require.Equal(t, 1, added.disk.getInstallCount())
}

// Two restores of one backup write different entries with equal indexes and terms.
func TestDirectoryOfAnEarlierRestoreIsRefused(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	subject := c.members[0]
	c.restoreDisks(c.members...)
	c.startMembers(c.members...)
	c.proposeRequests(subject, 3, 5)
	c.killMembers(c.members...)
	earlierDisk := c.copyDisk(subject)

	c.restoreDisks(c.members...)
	c.startMembers(c.members...)
	c.proposeRequests(subject, 10, 10)
	c.killMembers(subject)
	subject.disk = earlierDisk
	c.launchMembers(subject)
	c.requireWaiting(subject, conflictReason)
	require.Error(t, subject.CheckServable())
	c.killMembers(subject)
	require.EqualValues(t, restoredRequestCount+3, earlierDisk.getState().Count)
	c.requireConverged(restoredRequestCount + 10)
}

func TestRestoredMembersRefuseTheOldClusterAndAdoptAnEmptyMember(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	former := c.members[0]
	c.restoreDisks(c.members[1:]...)
	c.launchMembers(c.members[1:]...)
	c.waitForReason(c.members[1], `waiting for "m0"`)
	c.killMembers(former)
	c.wipeDisk(former)
	c.startMembers(former)
	c.requireConverged(50)
}

// An interrupted restore leaves the identity without the data.
func TestInterruptedRestoreServesNoEmptyStore(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	m := c.newMember()
	c.restoreDisks(m)
	identity := m.disk.identity
	c.wipeDisk(m)
	m.disk.identity = identity
	c.launchMembers(m)
	c.waitForReason(m, "restore a backup")
}

func TestStoppedFollowerCatchesUpFromTheLog(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	leader, followers := c.getRoles()
	absent, other := followers[0], followers[1]
	c.killMembers(absent)
	c.proposeRequests(leader, 100, 20<<10)
	require.NoError(t, leader.MoveLeader(c.newContext(), other.GetStatus().ID))
	c.proposeRequests(leader, 100, 20<<10)
	c.waitUntil("the metric shows the retained log", func() bool { return c.getMetric(other, "levee_log_retained_bytes") > 3<<20 })

	// The retained log survives a restart of everyone.
	c.killMembers(c.members...)
	c.startMembers(leader, other)
	stop := c.startWriters(1000, leader)
	c.waitForMoreWrites(leader, 300)
	c.startMembers(absent)
	c.requireConverged(200 + stop())
	require.Zero(t, absent.disk.getInstallCount())
	c.waitUntil("the log is deleted", func() bool { return leader.disk.log.GetSizeBytes()+other.disk.log.GetSizeBytes() < 1<<20 })
}

func TestSnapshotOutlastsTheRetentionLimit(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("changesLeader=", changesLeader), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t)
			c.configure = func(o *Options) { o.LogRetentionLimitBytes, o.ElectionTimeout = 64<<10, time.Second }
			c.startFounders(3)
			leader, followers := c.getRoles()
			absent := followers[0]
			absentLog := absent.disk.log
			c.killMembers(absent)
			stop := c.startWriters(4<<10, leader)
			for _, m := range []*testMember{leader, followers[1]} {
				c.waitUntil("the log is given up", func() bool { return m.disk.log.GetFirstIndex() > absentLog.GetLastIndex()+1 })
			}
			require.Equal(t, 1.0, c.getMetric(leader, "levee_member_needs_snapshot"))

			release := make(chan struct{})
			leader.disk.sendGate.Store(&release)
			c.launchMembers(absent)
			c.waitUntil("the log exceeds the limit during the transfer", func() bool { return c.getMetric(leader, "levee_log_retained_bytes") > 512<<10 })
			if changesLeader {
				require.NoError(t, leader.MoveLeader(c.newContext(), followers[1].GetStatus().ID))
			} else {
				close(release)
			}
			require.NoError(t, absent.WaitLinearizable(c.newContext()))
			c.waitForMoreWrites(absent, 200)
			c.requireConverged(stop())
			require.Equal(t, 1, absent.disk.getInstallCount())
			require.Equal(t, 1.0, c.getMetric(absent, "levee_snapshots_installed_total"))
			absentID := absent.GetStatus().ID.String()
			require.Regexp(t, `no longer retaining the log.* member=`+absentID+` limit=--log-retention-limit .*retained_bytes=[1-9]`, leader.output.String())
			require.Regexp(t, `sending a snapshot.* member=`+absentID+` reason="it needs entry \d+, and the log starts at \d+"`, leader.output.String())
		})
	}
}

func TestLeaderWithACorruptFileLetsAnotherMemberSendTheSnapshot(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.configure = func(o *Options) { o.LogRetentionLimitBytes = 64 << 10 }
	c.startFounders(3)
	leader, followers := c.getRoles()
	absent := followers[0]
	c.killMembers(absent)
	c.proposeRequests(leader, 50, 20<<10)
	c.waitUntil("the log is given up", func() bool { return leader.disk.log.GetFirstIndex() > absent.disk.log.GetLastIndex()+1 })
	leader.disk.isCorrupt.Store(true)
	c.startMembers(absent)
	c.requireConverged(50)
}

// stallDisk blocks the member's fsyncs until the returned function is called.
func (c *testCluster) stallDisk(m *testMember) (resume func()) {
	gate := make(chan struct{})
	m.beforeSync.Store(new(func() { <-gate }))
	resume = sync.OnceFunc(func() { close(gate) })
	c.t.Cleanup(resume)
	return resume
}

func TestStalledFollowerDiskBoundsItsQueueAndStopsNoWrite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.newFileSystem = c.newUnsyncedFileSystem
	c.startFounders(3)
	leader, followers := c.getRoles()
	slow := followers[0]
	resume := c.stallDisk(slow)
	c.proposeRequests(leader, 200, 64<<10)
	queuedCount := slow.GetStatus().LastIndex - slow.disk.log.GetLastIndex()
	require.LessOrEqual(t, int(queuedCount)*64<<10, slow.config.Limits.UnwrittenBytes+2*slow.config.Limits.BatchBytes)
	resume()
	c.requireConverged(200)
}

func TestLeaderWithAStalledDiskHandsOver(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	leader, followers := c.getRoles()
	resume := c.stallDisk(leader)
	stop := c.startWriters(100, followers...)
	c.waitUntil("another member leads", func() bool { return followers[0].GetStatus().IsLeader || followers[1].GetStatus().IsLeader })
	c.waitForMoreWrites(followers[0], 100)
	resume()
	c.requireConverged(stop())
}
