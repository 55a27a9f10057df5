package consensus

import (
	"encoding/json"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/protocol"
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

// startPredecessor starts a cluster that every later restore replaces.
func startPredecessor(t *testing.T, memberCount int) *testCluster {
	c := newTestCluster(t).startFounders(memberCount)
	c.replacesClusterID = c.members[0].GetStatus().ClusterID
	return c
}

func setOtherNameAndToken(o *Options) { o.Name, o.InitialClusterToken = "other", "other" }

// restartInPlaceOf restarts members with --replaces-cluster-id, and waits until their suspension ends.
func (c *testCluster) restartInPlaceOf(clusterID uint64, members ...*testMember) {
	c.killMembers(members...)
	for _, m := range members {
		c.dropPendingConnections(m)
	}
	for _, m := range members {
		require.NoError(c.t, c.tryLaunch(m, listOnlySelf, func(o *Options) { o.ReplacesClusterID = clusterID }))
	}
	for _, m := range members {
		c.waitUntil(m.name+" is not suspended", func() bool { return m.GetStatus().WaitingReason == "" })
	}
}

// restartFromCrash restarts members without the writes of their shutdown.
func (c *testCluster) restartFromCrash(members ...*testMember) {
	for _, m := range members {
		encodedIdentity := c.copyDisk(m).identity
		c.killMembers(m)
		m.disk.identity = encodedIdentity
	}
	c.launchMembers(members...)
}

func (c *testCluster) waitForStoredSuspension(members ...*testMember) {
	for _, m := range members {
		c.waitUntil(m.name+" has stored a suspension", func() bool {
			var stored protocol.Identity
			err := json.Unmarshal(c.copyDisk(m).identity, &stored)
			return err == nil && (stored.Known.ConflictingClusterID != 0 || stored.Suspension.ConflictingClusterID != 0 || len(stored.Suspension.RestoredVoters) > 0)
		})
	}
}

// startRestoredMembers starts a restored cluster that consists of members, which no earlier dial reaches.
func (c *testCluster) startRestoredMembers(members ...*testMember) {
	formerInitial := c.initial
	c.restoreAsOnlyMembers(members...)
	c.startMembers(members...)
	c.initial = formerInitial
}

func (c *testCluster) requireSuspended(members ...*testMember) {
	c.t.Helper()
	for _, m := range members {
		c.waitForReason(m, "has answered in place of the voter")
		c.requireNoAnswer(m)
	}
}

func (c *testCluster) requireNoAnswer(m *testMember) {
	c.t.Helper()
	require.Error(c.t, m.CheckServable())
	_, err := m.Propose(c.newContext(), []byte("request"))
	require.ErrorIs(c.t, err, ErrNoLeader)
	require.ErrorIs(c.t, m.WaitLinearizable(c.newContext()), ErrNoLeader)
}

func TestFormerMajorityIsSuspendedUntilTheRestoreIsUndone(t *testing.T) {
	t.Parallel()
	for _, doesVoterRejoin := range []bool{false, true} {
		t.Run(fmt.Sprint("doesVoterRejoin=", doesVoterRejoin), func(t *testing.T) {
			t.Parallel()
			c := startPredecessor(t, 3)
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
			c.waitForStoredSuspension(former...)
			c.requireConflict(c.replacesClusterID, restored)
			restoredClusterID := restored.GetStatus().ClusterID
			c.killMembers(restored)
			c.requireSuspended(former...)
			c.restartFromCrash(former...)
			c.requireSuspended(former...)

			if doesVoterRejoin {
				c.wipeDisk(restored)
				c.startMembers(restored)
				c.waitUntil("the suspension ends", func() bool { return former[0].CheckServable() == nil && former[1].CheckServable() == nil })
			} else {
				c.restartInPlaceOf(restoredClusterID, former...)
			}
			c.proposeRequests(former[0], 1, 10)
			c.requireConverged(4)
		})
	}
}

func TestResumedFormerMajorityAcknowledgesNoWriteBeforeItsHandshakes(t *testing.T) {
	t.Parallel()
	c := startPredecessor(t, 3)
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

func TestRestoredMemberRecognizesItsPredecessorWithAnyNameAndPeerURL(t *testing.T) {
	t.Parallel()
	const otherURL = "http://other.invalid:1"
	for name, configure := range map[string]func(*Options){
		"other peer URL":       func(o *Options) { o.AdvertisePeerURLs = []string{otherURL} },
		"other name and token": setOtherNameAndToken,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startPredecessor(t, 3)
			restored, former := c.members[0], c.members[1:]
			c.killMembers(c.members...)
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
