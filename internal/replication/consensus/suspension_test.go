package consensus

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
)

// pauseMembers blocks the ticks, handshakes and messages of members. At resume, their last tick is an election timeout old.
func (c *testCluster) pauseMembers(members ...*testMember) (resume func()) {
	for _, m := range members {
		m.mutex.Lock()
	}
	resume = sync.OnceFunc(func() {
		for _, m := range members {
			m.voterProbe.mutex.Lock()
			m.voterProbe.lastRunningTime = time.Now().Add(-m.options.ElectionTimeout)
			m.voterProbe.mutex.Unlock()
		}
		for _, m := range members {
			m.mutex.Unlock()
		}
	})
	c.t.Cleanup(resume)
	return resume
}

// startRestoredMembers starts a restored cluster that consists of members, which no earlier dial reaches.
func (c *testCluster) startRestoredMembers(members ...*testMember) {
	for _, m := range members {
		c.dropPendingConnections(m)
	}
	formerInitial := c.initial
	c.restoreAsOnlyMembers(members...)
	c.startMembers(members...)
	c.initial = formerInitial
}

func (c *testCluster) requireSuspended(members ...*testMember) {
	c.t.Helper()
	for _, m := range members {
		c.waitForReason(m, "has answered in place of the voter")
		require.Error(c.t, m.CheckServable())
		_, err := m.Propose(c.newContext(), []byte("request"))
		require.ErrorIs(c.t, err, ErrNoLeader)
		require.ErrorIs(c.t, m.WaitLinearizable(c.newContext()), ErrNoLeader)
	}
}

func TestFormerMajorityIsSuspendedUntilTheRestoreIsUndone(t *testing.T) {
	t.Parallel()
	for _, doesVoterRejoin := range []bool{false, true} {
		t.Run(fmt.Sprint("doesVoterRejoin=", doesVoterRejoin), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(3)
			restored, former := c.members[0], c.members[1:]
			c.proposeRequests(restored, 3, 10)
			c.killMembers(c.members...)
			c.startRestoredMembers(restored)
			c.proposeRequests(restored, 1, 10)
			c.killMembers(restored)
			// The former members elect a leader before they reach a new process of the restored one.
			c.startMembers(former...)
			c.requireConverged(3)
			c.startMembers(restored)
			c.requireSuspended(former...)
			c.proposeRequests(restored, 1, 10)
			c.killMembers(restored)
			c.requireSuspended(former...)

			if doesVoterRejoin {
				c.wipeDisk(restored)
				c.startMembers(restored)
				c.waitUntil("the suspension ends", func() bool { return former[0].CheckServable() == nil && former[1].CheckServable() == nil })
			} else {
				c.killMembers(former...)
				c.startMembers(former...)
			}
			c.proposeRequests(former[0], 1, 10)
			c.requireConverged(4)
		})
	}
}

func TestResumedFormerMajorityAcknowledgesNoWriteBeforeItsHandshakes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	restored, former := c.members[0], c.members[1:]
	c.killMembers(c.members...)
	for _, m := range former {
		require.NoError(t, c.tryLaunch(m, func(o *Options) { o.HeartbeatInterval, o.ElectionTimeout = time.Second, 10*time.Second }))
	}
	leader, _ := c.getRoles()
	c.proposeRequests(leader, 1, 10)
	resumeFormer := c.pauseMembers(former...)
	c.startRestoredMembers(restored)
	c.proposeRequests(restored, 1, 10)

	// The restored member answers later than the former ones could commit.
	time.AfterFunc(300*time.Millisecond, c.pauseMembers(restored))
	resumeFormer()
	_, err := leader.Propose(c.newContext(), []byte("request"))
	require.Error(t, err, "both clusters acknowledge writes")
	c.requireSuspended(former...)
	c.proposeRequests(restored, 1, 10)
}

func TestRestoredClusterWithoutWritesStopsForAServingMajority(t *testing.T) {
	t.Parallel()
	for _, restoredCount := range []int{1, 2} {
		t.Run(fmt.Sprint("restoredCount=", restoredCount), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(2*restoredCount + 1)
			restored, healthy := c.members[:restoredCount], c.members[restoredCount:]
			c.killMembers(c.members...)
			c.startRestoredMembers(restored...)
			c.killMembers(restored...)
			c.configure = func(o *Options) { o.ElectionTimeout = 10 * DefaultElectionTimeout }
			c.startMembers(healthy...)
			c.proposeRequests(healthy[0], 3, 10)
			c.requireConverged(3)
			c.configure = func(*Options) {}
			for _, m := range restored {
				c.dropPendingConnections(m)
			}
			c.launchMembers(restored...)
			c.requireStoppedAsSecondCluster(restored...)
			c.requireConverged(3)
			require.NotContains(t, healthy[0].output.String(), "refusing all clients")
		})
	}
}

func TestRenamedRestoreWithoutWritesStopsForARelatedMajority(t *testing.T) {
	t.Parallel()
	for _, hasOwnBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("hasOwnBackup=", hasOwnBackup), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(3)
			restored, healthy := c.members[0], c.members[1:]
			clusterID := restored.GetStatus().ClusterID
			c.killMembers(c.members...)
			if hasOwnBackup {
				c.reinstallMachines(restored)
			}
			renameMember := func(o *Options) { o.Name, o.InitialClusterToken = "other", "other" }
			c.configure = renameMember
			c.startRestoredMembers(restored)
			c.killMembers(restored)
			if hasOwnBackup {
				c.editClusterState(restored, func(state *membership.State) { state.SourceClusterID = clusterID })
			}
			c.configure = func(o *Options) { o.ElectionTimeout = 10 * DefaultElectionTimeout }
			c.startMembers(healthy...)
			c.proposeRequests(healthy[0], 3, 10)
			c.requireConverged(3)
			c.configure = renameMember
			c.dropPendingConnections(restored)
			c.launchMembers(restored)
			c.requireStoppedAsSecondCluster(restored)
			c.requireConverged(3)
			require.NotContains(t, healthy[0].output.String(), "refusing all clients")
		})
	}
}

func TestMemberThatIsPausedWhileTheRestoreStopsResumesWithoutSuspension(t *testing.T) {
	t.Parallel()
	for _, restoredName := range []string{"m0", "other"} {
		t.Run("restoredName="+restoredName, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(5)
			restored, paused, healthy := c.members[0], c.members[1], c.members[2:]
			c.killMembers(c.members...)
			setRestoredName := func(o *Options) { o.Name = restoredName }
			c.configure = setRestoredName
			c.startRestoredMembers(restored)
			c.configure = func(o *Options) { o.ElectionTimeout = 10 * DefaultElectionTimeout }
			c.launchMembers(paused)
			c.requireSuspended(paused)
			resume := c.pauseMembers(paused)
			// The healthy members elect a leader before they reach a new process of the restored one.
			c.killMembers(restored)
			c.startMembers(healthy...)
			c.proposeRequests(healthy[0], 3, 10)
			c.configure = setRestoredName
			c.dropPendingConnections(restored)
			c.launchMembers(restored)
			c.waitUntil("the stop is applied", func() bool { return restored.view.Load().known.RivalClusterID != 0 })
			getUptimeTicks := func() int64 {
				restored.mutex.Lock()
				defer restored.mutex.Unlock()
				return restored.core.GetUptimeTicks()
			}
			deadlineTick := getUptimeTicks() + restored.config.ElectionTicks
			c.waitUntil("the restored member exits or an election timeout passes", func() bool {
				return restored.GetError() != nil || getUptimeTicks() > deadlineTick
			})
			require.Error(t, restored.WaitLinearizable(c.newContext()))

			resume()
			c.requireStoppedAsSecondCluster(restored)
			require.NoError(t, paused.CheckServable(), "the suspension outlasts the restore")
			// The member's first status may still have reported the suspension to its leader.
			c.waitUntil("the resumed member serves", func() bool { return paused.WaitLinearizable(c.newContext()) == nil })
			c.requireConverged(3)
		})
	}
}

func TestRestoredMemberRecognizesItsPredecessorByItsNameOrItsPeerURL(t *testing.T) {
	t.Parallel()
	const otherURL = "http://other.invalid:1"
	for name, configure := range map[string]func(*Options){
		"name":     func(o *Options) { o.AdvertisePeerURLs = []string{otherURL} },
		"peer URL": func(o *Options) { o.Name = "other" },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(3)
			restored, former := c.members[0], c.members[1:]
			c.killMembers(c.members...)
			c.dropPendingConnections(restored)
			listedURL := restored.url
			restored.url = otherURL
			c.restoreAsOnlyMembers(restored)
			restored.url = listedURL
			require.NoError(t, c.tryLaunch(restored, configure, listOnlySelf))
			c.proposeRequests(restored, 1, 10)
			c.launchMembers(former...)
			c.requireSuspended(former...)
		})
	}
}
