package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/consensus/membership"
)

// relayCluster has three voters, of which the first leads, and two learners that the followers feed.
type relayCluster struct {
	*simulation
	leader   *machine
	learners []*machine
	// directEntryCount counts the entries that a leader has sent to the learners itself.
	directEntryCount int
	// isCut reports whether the network drops everything between two machines.
	isCut func(from, to *machine) bool
}

func startRelayCluster(s *simulation) *relayCluster {
	c := &relayCluster{simulation: s, leader: s.machines[0], isCut: func(_, _ *machine) bool { return false }}
	for number := range 2 {
		s.check(c.leader.changeMembership(newAddChange(number, true)) == nil, "adding a learner failed")
	}
	c.learners = s.machines[3:]
	s.startAll()
	s.router = func(from, to *machine, message Message) route {
		if c.isCut(from, to) || c.isCut(to, from) {
			return routeDrop
		}
		if message, isRaft := message.(raftMessage); isRaft && message.GetType() == raftpb.MsgApp && !s.cluster.IsVoter(to.id) {
			c.directEntryCount += len(message.Entries)
		}
		return routeDeliver
	}
	c.requireRelayedService()
	return c
}

// requireService requires that each learner commits writes and reads within a few election timeouts.
func (c *relayCluster) requireService() {
	for _, learner := range c.learners {
		startTime := c.now
		learner.commitWrites(5, 100)
		read := learner.startRead()
		c.waitUntil("the learner has read", func() bool { return read.isDone })
		c.check(read.batch.Err == nil && c.now < startTime+5*electionTime, "the requests took %d, and the read returned %v", c.now-startTime, read.batch.Err)
	}
}

func (c *relayCluster) requireRelayedService() {
	for _, learner := range c.learners {
		c.waitUntil(learner.name+" uses a follower", func() bool { return learner.isServing() && learner.getCore().relay.source != 0 })
	}
	c.runFor(2 * electionTime)
	c.directEntryCount = 0
	c.requireService()
	c.check(c.directEntryCount == 0, "the leader has sent %d entries to the learners", c.directEntryCount)
}

func (c *relayCluster) getSource(learner *machine) *machine {
	return c.getMachine(learner.getCore().relay.source)
}

func TestRelay(t *testing.T) {
	for name, run := range map[string]func(c *relayCluster){
		"learners use different followers, also after an idle period": func(c *relayCluster) {
			c.runFor(5 * electionTime)
			c.check(c.getSource(c.learners[0]) != c.getSource(c.learners[1]), "both learners use one follower")
			c.requireService()
			c.check(c.directEntryCount == 0, "the leader has sent %d entries to the learners", c.directEntryCount)
		},
		"follower is killed": func(c *relayCluster) {
			c.getSource(c.learners[0]).kill()
			c.requireService()
			c.requireRelayedService()
		},
		"follower's disk stalls": func(c *relayCluster) {
			c.getSource(c.learners[0]).isDiskStalled = true
			c.requireService()
			c.requireRelayedService()
		},
		"learner cannot reach its follower": func(c *relayCluster) {
			source := c.getSource(c.learners[0])
			c.isCut = func(from, to *machine) bool { return from == source && to == c.learners[0] }
			c.requireService()
			c.check(c.directEntryCount > 0, "the leader has sent no entry")
			c.isCut = func(_, _ *machine) bool { return false }
			c.requireRelayedService()
		},
		"follower becomes the leader": func(c *relayCluster) {
			c.moveLeadership(c.getSource(c.learners[0]))
			c.requireService()
			c.requireRelayedService()
		},
		"learner catches up from its follower's disk": func(c *relayCluster) {
			c.learners[0].isDiskStalled = true
			c.leader.commitWrites(100, 100)
			readAheadCount := c.statistics.readAheads
			c.learners[0].isDiskStalled = false
			c.requireService()
			c.check(c.directEntryCount == 0 && c.statistics.readAheads > readAheadCount, "%d direct entries, and %+v", c.directEntryCount, c.statistics)
		},
		"learner that does not gain gets another follower": func(c *relayCluster) {
			laggingSource, currentSource := c.getSource(c.learners[0]), c.getSource(c.learners[1])
			c.learners[0].isDiskStalled = true
			for startTime := c.now; c.learners[0].getCore().relay.source != currentSource.id; c.runFor(electionTime) {
				c.check(c.now < startTime+3*relayBackoffElectionTimeouts*electionTime, "the learner still uses %s", laggingSource.name)
				c.leader.commitWrites(1, 100)
			}
			c.check(c.getSource(c.learners[1]) == currentSource, "a current learner has changed its follower")
			c.learners[0].isDiskStalled = false
			c.requireRelayedService()
		},
		"learner loses its disk": func(c *relayCluster) {
			c.learners[0].wipeDirectory()
			c.learners[0].start()
			c.requireRelayedService()
		},
		"learner needs a snapshot": func(c *relayCluster) {
			c.restartWithRetentionLimit(800)
			c.requireRelayedService()
			c.learners[0].isPaused = true
			c.waitUntil("the log is truncated", func() bool {
				c.leader.commitWrites(1, 100)
				// A follower that still has the entries would relay them.
				return min(c.leader.GetFirstIndex(), c.machines[1].GetFirstIndex(), c.machines[2].GetFirstIndex()) > c.learners[0].GetLastIndex()+20
			})
			c.learners[0].isPaused = false
			c.waitUntil("the learner has installed a snapshot", func() bool { return c.statistics.snapshots > 0 })
			c.requireRelayedService()
		},
		"learner is promoted": func(c *relayCluster) {
			promoted := c.learners[0]
			err := c.leader.changeMembership(membership.Change{Kind: membership.ChangePromote, Member: membership.Member{ID: promoted.id}})
			c.check(err == nil, "the promotion returns %v", err)
			// The commit needs the new voter.
			c.machines[1].kill()
			c.leader.commitWrites(5, 100)
			c.runFor(electionTime)
			c.check(promoted.getCore().relay.source == 0, "a voter uses a follower")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relayScenario := scenario{founderCount: 3, run: func(s *simulation, _ []*machine) { run(startRelayCluster(s)) }}
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, relayScenario.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

// TestRandomSchedulesWithRelays begins each schedule with two learners, which few of the other schedules add.
func TestRandomSchedulesWithRelays(t *testing.T) {
	for offset := range *scheduleCount / 2 {
		s, err := simulate(*firstSeed+offset, 3, ruleNone, func(s *simulation) {
			s.startWithLeader(s.machines[0])
			startRelayCluster(s)
			s.router = deliverAll
			runRandomSchedule(s)
		})
		require.NoError(t, err)
		require.Positive(t, s.statistics.relays)
	}
}
