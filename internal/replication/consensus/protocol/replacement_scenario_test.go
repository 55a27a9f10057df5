package protocol

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/version"
)

// replaceMachine gives the peer URL of original, which may still run, to a new machine with a copy of its directory.
func (s *simulation) replaceMachine(original *machine) *machine {
	replacement := &machine{
		id: original.id, name: original.name, peerURLs: original.peerURLs, initial: original.initial,
		joinsExisting: original.joinsExisting, distance: original.distance, pinnedPeers: map[NodeID]*machine{},
	}
	replacement.simulation, original.isReplaced = s, true
	replacement.replaceDirectory(original.copyDirectory())
	s.machines = append(s.machines, replacement)
	return replacement
}

func (s *simulation) startEmptyReplacement(original *machine) *machine {
	replacement := s.replaceMachine(original)
	replacement.wipeDirectory()
	replacement.start()
	return replacement
}

// isolateWithPredecessors connects the machines of group to each other, replaced or not, and to no others.
func (s *simulation) isolateWithPredecessors(group ...*machine) {
	for _, m := range group {
		for _, peer := range group {
			m.pinnedPeers[peer.id] = peer
		}
	}
	s.separate(routeDrop, group...)
}

func (s *simulation) discardPredecessors() {
	s.machines = slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool {
		if clear(m.pinnedPeers); m.isReplaced {
			m.kill()
		}
		return m.isReplaced
	})
}

// requireNoQuorumWithPredecessor commits a write without group, which has a majority of the member IDs.
func (s *simulation) requireNoQuorumWithPredecessor(replacement *machine, group ...*machine) {
	s.isolateWithPredecessors(group...)
	replacement.commitWrites(1, 10)
	applyToAll(func(m *machine) { m.isPaused = false }, group...)
	s.requireNoAnswers(group...)
	s.discardPredecessors()
}

func meetPredecessor(originalIndex int) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		original := m[originalIndex]
		original.isPaused = true
		replacement := s.startEmptyReplacement(original)
		s.waitUntil("the replacement serves", replacement.isServing)
		s.requireNoQuorumWithPredecessor(replacement, append([]*machine{original}, m[1:1+len(m)/2]...)...)
	}
}

func startOriginalAfterCopy(s *simulation, m []*machine) {
	m[2].kill()
	moved := s.replaceMachine(m[2])
	moved.start()
	s.waitUntil("the copy serves", moved.isServing)
	m[1].kill()
	applyToAll((*machine).start, m[1], m[2])
	s.requireNoQuorumWithPredecessor(moved, m[1], m[2])
}

// startOriginalWithoutEpoch begins as after a replacement under release 0.2.0: two directories of one member have a valid witness, and no epoch.
func startOriginalWithoutEpoch(storedFormat version.Format) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		applyToAll((*machine).cutPower, m...)
		applyToAll((*machine).wipeDirectory, m...)
		applyToAll(func(founder *machine) { founder.maxFormat = version.Format4 }, m...)
		s.history, s.leaderByTerm, s.observedIndex, s.lacksClock = nil, map[uint64]uint64{}, 0, true
		s.startWithLeader(m[0])
		for _, stopped := range m {
			stopped.kill()
			stopped.maxFormat = 0
			identity, _ := ReadIdentity(stopped)
			identity.Known.Format = storedFormat
			stopped.identity = identity.Encode()
		}
		moved := s.replaceMachine(m[2])
		moved.witness = m[2].witness
		applyToAll((*machine).start, m[0], m[1], moved)
		s.waitUntil("the format is raised", func() bool { return s.cluster.GetFormat() == version.MaxFormat })
		s.runFor(5 * electionTime)
		moved.commitWrites(1, 10)
		m[2].start()
		s.requireNoQuorumWithPredecessor(moved, m[1], m[2])
	}
}

func withholdBarrierCommit(isRestarted bool) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		s.runFor(electionTime)
		lastIndex := m[0].GetLastIndex()
		s.routeIf(routeDrop, func(_, to *machine, message Message) bool {
			return to == m[1] && hasRaftType(message, raftpb.MsgApp, raftpb.MsgHeartbeat) && message.(raftMessage).GetCommit() > lastIndex
		})
		replacement := s.startEmptyReplacement(m[2])
		s.waitUntil("the replacement is admitted", func() bool {
			if leader := s.findLeader(); leader != nil && leader.getCore().getEpoch(m[2].id).Index == 0 {
				lastIndex = leader.getCore().lastEntry.Index
			}
			return replacement.getCore() != nil && replacement.getCore().recovery.barrier != nil
		})
		if isRestarted {
			m[1].kill()
			m[1].start()
		}
		s.check(len(m[1].getCore().unappliedChanges) == 1, "the voter has %d unapplied changes, expected the barrier", len(m[1].getCore().unappliedChanges))
		s.requireNoQuorumWithPredecessor(replacement, m[1], m[2])
	}
}

// truncateBarrier leaves the first process as the member's only one.
func truncateBarrier(s *simulation, m []*machine) {
	s.runFor(electionTime)
	second := s.replaceMachine(m[2])
	s.isolateWithPredecessors(m[1], m[2])
	second.start()
	s.waitUntil("the leader has the barrier", func() bool { return m[0].getCore().getEpoch(second.id).Index != 0 })
	m[1].commitWrites(1, 10)
	second.isReplaced, m[2].isReplaced = true, false
	s.discardPredecessors()
	s.separate(routeDrop, m[1])
	m[0].commitWrites(1, 10)
	s.check(m[0].getCore().getEpoch(second.id).Index == 0, "the truncated barrier is still the member's epoch")
}

func learnEpochFromSnapshot(s *simulation, m []*machine) {
	s.retention = RetentionPolicy{LimitBytes: 800, MinimumBytes: 1 << 30, EmptyMemberReplayBytes: 1000}
	applyToAll((*machine).kill, m...)
	applyToAll((*machine).start, m[:3]...)
	replacement := s.startEmptyReplacement(m[4])
	replacement.commitWrites(60, 400)
	s.runFor(10 * electionTime)
	m[2].wipeDirectory()
	snapshotCount := s.statistics.snapshots
	applyToAll((*machine).start, m[2:]...)
	applyToAll(func(voter *machine) { voter.commitWrites(1, 10) }, m[2], m[3])
	s.check(s.statistics.snapshots >= snapshotCount+2, "%d snapshots were installed, expected 2", s.statistics.snapshots-snapshotCount)
	s.requireNoQuorumWithPredecessor(replacement, m[2:]...)
}

// admitReplacementUnanimously lets the only Verified voter grant its vote, and receive no entry.
func admitReplacementUnanimously(s *simulation, m []*machine) {
	s.runFor(electionTime)
	m[0].cutPower()
	replacement := s.startEmptyReplacement(m[2])
	s.routeIf(routeDrop, func(_, to *machine, message Message) bool {
		return to == m[1] && hasRaftType(message, raftpb.MsgApp, raftpb.MsgHeartbeat)
	})
	m[0].start()
	s.waitUntil("the replacement serves", replacement.isServing)
	m[1].kill()
	m[1].start()
	s.requireNoQuorumWithPredecessor(replacement, m[1], m[2])
}

func pollPredecessors(s *simulation, m []*machine) {
	s.startEmptyReplacement(m[1]).commitWrites(1, 10)
	replacement := s.startEmptyReplacement(m[2])
	replacement.commitWrites(1, 10)
	s.requireNoQuorumWithPredecessor(replacement, m...)
}

// runReplacementSchedule adds to the usual faults further machines of a minority of the members. Each peer reaches any one of them.
func runReplacementSchedule(s *simulation) {
	f := &faultInjector{simulation: s, copies: map[*machine][]directoryImage{}}
	s.retention = RetentionPolicy{LimitBytes: 800 << s.random.IntN(4), MinimumBytes: 1 << 30, EmptyMemberReplayBytes: 1000 << s.random.IntN(6)}
	s.healAndVerify()
	s.check(s.cluster.GetFormat() >= version.Format3, "the cluster has format %d", s.cluster.GetFormat())
	s.drawDistances()
	s.faultPercent = []int{0, 1, 3, 8}[s.random.IntN(4)]
	for range 60 {
		id := s.initial.Members[s.random.IntN((len(s.initial.Members)-1)/2)].ID
		switch {
		case s.isChosen(10):
			s.startEmptyReplacement(s.getMachine(id))
		case s.isChosen(5):
			s.replaceMachine(s.getMachine(id)).start()
		case s.isChosen(30):
			f.splitBetweenProcesses(id)
		default:
			f.injectFault()
		}
		for range s.random.IntN(16) {
			f.issueRequests()
			s.runFor(s.random.Int64N(electionTime / 2))
		}
	}
	s.discardPredecessors()
	s.healAndVerify()
}

// splitBetweenProcesses lets each machine reach one of two machines of member id, and may cut the two groups off from each other.
func (f *faultInjector) splitBetweenProcesses(id NodeID) {
	holders := slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.id != id })
	holders = holders[max(len(holders)-2, 0):]
	group := []*machine{holders[0]}
	for _, m := range f.machines {
		if m.pinnedPeers[id] = holders[f.random.IntN(len(holders))]; m.id != id && m.pinnedPeers[id] == holders[0] {
			group = append(group, m)
		}
	}
	if f.isChosen(70) {
		f.separate(routeDrop, group...)
	}
}

func TestRandomReplacements(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for offset := range *scheduleCount {
		group.Go(func() error {
			seed := *firstSeed + offset
			if _, err := simulate(seed, []int{3, 5, 3, 4}[seed%4], safetyRule(*omittedRule), runReplacementSchedule); err != nil {
				t.Error(err)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestReplacementScenariosNeedEpochs(t *testing.T) {
	for _, sc := range listScenarios() {
		if sc.neededRule == ruleEpochs {
			require.Error(t, sc.simulate(1, ruleEpochs), sc.name)
		}
	}
}
