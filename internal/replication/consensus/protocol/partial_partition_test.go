package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// cutLinks drops the messages between m and each of peers, and reports the failed connections.
func (s *simulation) cutLinks(m *machine, peers ...*machine) {
	s.routeIf(routeDrop, func(from, to *machine, _ Message) bool {
		return (from == m && slices.Contains(peers, to)) || (to == m && slices.Contains(peers, from))
	})
	s.runFor(electionTime)
	for _, peer := range peers {
		m.getCore().HandleDisconnected(peer.id)
		peer.getCore().HandleDisconnected(m.id)
	}
}

func stallDiskBesideCutLinks(stalledIndex int) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		s.cutLinks(m[0], m[len(m)/2+1:]...)
		m[stalledIndex].isDiskStalled = true
		writeCount := s.statistics.writes
		s.runWithRequests(9*electionTime, m[1])
		s.check(s.statistics.writes > writeCount, "no write has succeeded")
	}
}

func stallLeaderDiskBesideAnIsolatedVoter(s *simulation, m []*machine) {
	s.cutLinks(m[2], m[0], m[1])
	m[0].isDiskStalled = true
	s.runWithRequests(9*electionTime, m[1])
	s.check(m[0].isLeader(), "the leader has handed over to a voter that cannot be elected")
}

// The last voter accepts no connection. Those that it has dialed still carry its messages, and the acceptors' pings.
func stallLeaderDiskBesideAVoterThatOnlyDials(s *simulation, m []*machine) {
	s.routeIf(routeDrop, func(_, to *machine, message Message) bool { return to == m[2] && message != nil })
	for _, dialer := range m[:2] {
		dialer.getCore().HandleDisconnected(m[2].id)
	}
	s.runFor(3 * electionTime)
	m[0].isDiskStalled = true
	s.runWithRequests(9*electionTime, m[1])
	s.check(m[0].isLeader(), "the leader has handed over to a voter that cannot be elected")
}

func TestConnectedMajorityServesBesideAHungDiskAndCutLinks(t *testing.T) {
	t.Parallel()
	for _, sc := range []scenario{
		{"leader's disk hangs", 3, ruleNone, stallDiskBesideCutLinks(0)},
		{"follower's disk hangs", 5, ruleNone, stallDiskBesideCutLinks(2)},
		{"no follower reaches a majority", 3, ruleNone, stallLeaderDiskBesideAnIsolatedVoter},
		{"the third voter accepts no connection", 3, ruleNone, stallLeaderDiskBesideAVoterThatOnlyDials},
	} {
		for seed := range uint64(3) {
			require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone), sc.name)
		}
	}
}

func TestLeaderInPartialPartition(t *testing.T) {
	for _, sc := range []scenario{
		{"entries of the leader of three are lost", 3, ruleNone, runInPartialPartition(loseLargeMessages(true))},
		{"entries of the leader of five are lost", 5, ruleNone, runInPartialPartition(loseLargeMessages(true))},
		{"requests to an idle leader are lost", 3, ruleNone, runInPartialPartition(loseLargeMessages(false))},
		{"requests to a committing leader are lost", 3, ruleNone, runInPartialPartition(loseRequestsAtCommittingLeader)},
		{"the follower loses its requests on every link", 3, ruleNone, runInPartialPartition(loseFollowerRequestsDuringCommits)},
		{"all disks are equally slow", 3, ruleNone, runInPartialPartition(slowAllDisks)},
		{"all disks stall", 3, ruleNone, runInPartialPartition(stallDisksAfterReconnection)},
		{"the leader of three stalls during a snapshot", 3, ruleNone, stallLeaderDiskDuringSnapshot},
		{"the leader of five stalls during a snapshot", 5, ruleNone, stallLeaderDiskDuringSnapshot},
		{"the unreachable voter is down during a snapshot", 3, ruleNone, stallLeaderDiskWithoutOtherMajority},
		{"all disks are slow before a snapshot", 3, ruleNone, slowAllDisksBeforeSnapshot},
		{"all disks become slow during a snapshot", 3, ruleNone, slowAllDisksDuringSnapshot},
	} {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

// runInPartialPartition leaves the leader connected to the smallest majority.
func runInPartialPartition(run func(*simulation, []*machine)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		s.cutLinks(m[0], m[len(m)/2+1:]...)
		run(s, m)
	}
}

func loseRequestsAtCommittingLeader(s *simulation, m []*machine) {
	s.dropLargeMessages(func(_, to *machine) bool { return to == m[0] })
	m[1].propose(largeRequestBytes)
	s.runWithRequests(17*electionTime, m[0])
	proposal := m[1].propose(largeRequestBytes)
	s.requireNoElection(func() { s.runWithRequests(10*electionTime, m[0]) })
	s.check(proposal.Result != nil, "the second write has failed: %v", proposal.Err)
}

func loseFollowerRequestsDuringCommits(s *simulation, m []*machine) {
	s.dropLargeMessages(func(from, _ *machine) bool { return from == m[1] })
	m[1].propose(largeRequestBytes)
	s.requireNoElection(func() { s.runWithRequests(30*electionTime, m[0]) })
}

// startSnapshotInPartialPartition makes every commit wait for an endless snapshot. The leader reaches only the receivers.
// All log writes take syncTime, including the last one before the partition.
func (s *simulation) startSnapshotInPartialPartition(m []*machine, syncTime int64) {
	s.restartWithRetentionLimit(entriesPerSegment * entrySizeBytes)
	receivers := m[1 : len(m)/2+1]
	s.truncateLogAfterKilling(receivers...)
	s.runFor(electionTime)
	applyToAll(func(slow *machine) { slow.syncTime = syncTime }, m...)
	m[0].commitWrites(1, 10)
	for _, receiver := range receivers {
		m[0].process.stalledSnapshotReceivers = append(m[0].process.stalledSnapshotReceivers, receiver.id)
		receiver.start()
		s.waitUntil("the snapshot has started", func() bool { return m[0].getCore().getPeer(receiver.id).isSendingSnapshot })
	}
	s.cutLinks(m[0], m[len(m)/2+1:]...)
}

func stallLeaderDiskDuringSnapshot(s *simulation, m []*machine) {
	s.startSnapshotInPartialPartition(m, 0)
	s.requireNoElection(func() { s.runWithRequests(8*electionTime, m[0]) })
	m[0].isDiskStalled = true
	writeCount := s.statistics.writes
	s.runWithRequests(15*electionTime, m...)
	s.check(s.statistics.writes > writeCount, "no write has succeeded")
	s.requireNoElection(func() { s.runWithRequests(20*electionTime, m...) })
}

func stallLeaderDiskWithoutOtherMajority(s *simulation, m []*machine) {
	s.startSnapshotInPartialPartition(m, 0)
	m[2].kill()
	m[0].isDiskStalled = true
	s.runWithRequests(20*electionTime, m[0])
	s.check(m[0].isLeader(), "the leader has stepped down although no other voter can be elected")
	m[0].kill()
}

func slowAllDisksBeforeSnapshot(s *simulation, m []*machine) {
	s.startSnapshotInPartialPartition(m, 6*electionTime)
	s.requireNoElection(func() { s.runWithRequests(60*electionTime, m...) })
	s.check(m[0].isLeader(), "the leader has stepped down")
	m[0].kill()
}

// The first leader cannot distinguish this from a stall of only its own disk. Its successor must stay.
func slowAllDisksDuringSnapshot(s *simulation, m []*machine) {
	s.startSnapshotInPartialPartition(m, 0)
	m[2].process.stalledSnapshotReceivers = []NodeID{m[1].id}
	electionCount := s.statistics.elections
	for range 5 {
		for _, syncTime := range []int64{6 * electionTime, 0} {
			applyToAll(func(slow *machine) { slow.syncTime = syncTime }, m...)
			// More requests would reach Limits.UnappliedBytes, and end the leader's writes.
			applyToAll(func(proposer *machine) { proposer.propose(10) }, m[0], m[2])
			s.runFor(30 * electionTime)
		}
	}
	s.check(s.statistics.elections <= electionCount+1, "%d leaders were elected", s.statistics.elections-electionCount)
	applyToAll((*machine).kill, m[0], m[2])
}

func TestNewLeaderWithStalledLogInPartialPartition(t *testing.T) {
	runScenario(t, 3, func(s *simulation, m []*machine) {
		s.startSnapshotInPartialPartition(m, 0)
		m[2].process.stalledSnapshotReceivers = []NodeID{m[1].id}
		m[0].kill()
		s.waitUntil("the successor sends a snapshot", func() bool { return m[2].getCore().getPeer(m[1].id).isSendingSnapshot })
		m[0].start()
		m[2].isDiskStalled = true
		writeCount := s.statistics.writes
		s.runWithRequests(60*electionTime, m...)
		s.check(s.statistics.writes > writeCount, "the leader without a commit in its term blocks all writes")
	})
}
