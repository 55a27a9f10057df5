package protocol

import (
	"errors"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/replication/consensus/membership"
)

// discardData does what the Host does after a DataReplacementError. An injected crash can end it at each write.
func (p *process) discardData() (hasEnded bool) {
	cause, isReplaced := errors.AsType[*DataReplacementError](p.core.err)
	if !isReplaced {
		return false
	}
	m, state := p.machine, p.machine.GetState()
	state.Commit = 0
	if p.runWorker(func() error { return p.disk.RecordReplacement(cause) }) {
		p.runWorker(func() error {
			return m.write(func() {
				m.directoryImage = directoryImage{log: logImage{state: state}, syncedLog: logImage{state: state}, identity: m.identity}
			})
		})
	}
	m.simulation.discardCount++
	m.kill()
	m.start()
	return true
}

func (m *machine) exhaustDiskWithRoomForASnapshot() {
	m.getCore().SetReplacementBytes(1)
	m.setDiskSpace(DiskSpaceExhausted)
}

func (m *machine) hasDiscardedData() bool {
	return m.getCore() != nil && m.getCore().hasDiscardedData()
}

func TestDataReplacement(t *testing.T) {
	t.Parallel()
	for _, sc := range []scenario{
		{"one of three voters fails before the snapshot", 3, ruleNone, loseMinorityDuringReplacement},
		{"two of five voters fail before the snapshot", 5, ruleNone, loseMinorityDuringReplacement},
		{"no majority has the data without the member", 3, ruleNone, keepDataBesideStoppedVoter},
		{"a voter with an old configuration asks for the vote", 3, ruleNone, refuseOldCandidateAfterDiscard},
	} {
		t.Run(sc.name, func(t *testing.T) {
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

// discardWithoutSnapshot leaves full without data, because the snapshots of the first machine stall.
func (s *simulation) discardWithoutSnapshot(full *machine) {
	leader := s.machines[0]
	leader.process.stalledSnapshotReceivers = []NodeID{full.id}
	full.exhaustDiskWithRoomForASnapshot()
	leader.commitWrites(5, 100)
	s.waitUntil("the member has discarded its data", full.hasDiscardedData)
	s.runFor(2 * electionTime)
	s.check(!full.isServing(), "a member without data serves")
}

func loseMinorityDuringReplacement(s *simulation, m []*machine) {
	full := m[len(m)-1]
	s.discardWithoutSnapshot(full)
	s.check(m[0].isLeader(), "the discard has ended the leadership")
	applyToAll((*machine).kill, m[:len(m)/2]...)
	full.commitWrites(1, 100)
}

func keepDataBesideStoppedVoter(s *simulation, m []*machine) {
	m[2].setDiskSpace(DiskSpaceExhausted)
	m[0].commitWrites(5, 100)
	m[1].kill()
	s.runFor(2 * electionTime)
	m[2].exhaustDiskWithRoomForASnapshot()
	s.check(!s.runUntil(20*electionTime, m[2].hasDiscardedData), "the member has discarded one of two running copies")
	m[1].start()
	s.waitUntil("the member has discarded its data", m[2].hasDiscardedData)
}

// The stale voter and the one without data are a majority of the only configuration that the former knows.
func refuseOldCandidateAfterDiscard(s *simulation, m []*machine) {
	stale, full := m[1], m[2]
	learners := []*machine{s.addServingLearner(), s.addServingLearner()}
	stale.kill()
	for _, learner := range learners {
		m[0].requireChangeResult(membership.ChangePromote, learner, nil)
	}
	s.waitUntil("the member has applied the changes", func() bool { return full.store.applied == m[0].store.applied })
	s.discardWithoutSnapshot(full)
	applyToAll((*machine).kill, m[0], s.machines[3], s.machines[4])
	stale.start()
	s.check(!s.runUntil(20*electionTime, stale.isLeader), "a voter that lacks committed entries leads")
}

// scheduleExhaustedDisks fills random disks during the next 30 election timeouts, each for 10 of them.
func (s *simulation) scheduleExhaustedDisks() {
	for step := range int64(30) {
		s.schedule(step*electionTime, func() {
			if m := s.machines[s.random.IntN(len(s.machines))]; m.getCore() != nil && s.isChosen(30) {
				// A paused process runs its steps in any order, so the first one schedules the second.
				process := m.process
				process.schedule(0, func() {
					m.exhaustDiskWithRoomForASnapshot()
					process.schedule(10*electionTime, func() { m.setDiskSpace(DiskSpaceAvailable) })
				})
			}
		})
	}
}

// runDiscardSchedule stops a random minority, with the leader, at a random time after a discard. Short absences cause demotions before that.
// The other voters restart at random, and must serve unless one of them is demoted.
func runDiscardSchedule(s *simulation) {
	s.demotionTicks = 2 * electionTicks
	m := s.machines
	s.startWithLeader(m[0])
	full := m[len(m)-1]
	if len(m) == 5 && s.isChosen(50) {
		s.killAndWaitForDemotion(m[1])
		full.setDiskSpace(DiskSpaceExhausted)
		m[2].cutPower()
		m[2].start()
		m[2].commitWrites(1, 10)
		m[1].start()
		m[1].commitWrites(1, 10)
		full.setDiskSpace(DiskSpaceAvailable)
		full.commitWrites(1, 10)
		s.waitUntil("no voter is demoted", func() bool { return !slices.ContainsFunc(s.cluster.GetVoterIDs(), s.cluster.IsDemoted) })
		s.moveLeadership(m[0])
	}
	s.faultPercent = s.random.IntN(2)
	for _, holder := range m[:len(m)-1] {
		// A snapshot of 2 bytes has garbage, with which it does not fit.
		holder.process.stalledSnapshotReceivers, holder.snapshotBytes = []NodeID{full.id}, 1+s.random.Int64N(2)
		// Garbage in the log needs a compaction first, which cannot commit once the leader of three voters is dead.
		s.schedule(s.random.Int64N(15*electionTime), func() { holder.canDefragment = holder.canDefragment || len(m) == 5 || m[0].process != nil })
	}
	full.maxSnapshotBytes = 1
	full.exhaustDiskWithRoomForASnapshot()
	m[0].commitWrites(1+s.random.IntN(5), 100)
	s.waitUntil("the member has discarded its data", full.hasDiscardedData)
	s.runFor(s.random.Int64N(2 * electionTime))
	s.faultPercent = 0
	applyToAll((*machine).kill, m[:len(m)/2]...)
	for _, holder := range m[len(m)/2 : len(m)-1] {
		if s.isChosen(50) {
			// A later compaction has left new garbage.
			holder.snapshotBytes, holder.canDefragment = 2, true
		}
		if holder.process.stalledSnapshotReceivers = nil; s.isChosen(70) || holder.getCore().getPeer(full.id).isSendingSnapshot {
			holder.kill()
			holder.start()
		}
	}
	if !slices.ContainsFunc(m[len(m)/2:], func(remaining *machine) bool {
		return slices.ContainsFunc(m[len(m)/2:], func(other *machine) bool { return other.getCore().isExcludedFromQuorums(remaining.id) })
	}) {
		full.commitWrites(1, 10)
	}
	s.healAndVerify()
}

// TestDiscardSchedules has the flags of TestRandomSchedules.
func TestDiscardSchedules(t *testing.T) {
	t.Parallel()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		group.Go(func() error {
			schedule := runDiscardSchedule
			if seed%4 >= 2 {
				schedule = func(s *simulation) {
					s.demotionTicks = electionTicks/2 + s.random.Int64N(electionTicks)
					s.scheduleExhaustedDisks()
					runRandomSchedule(s)
				}
			}
			if _, err := simulate(seed, 3+2*int(seed%2), ruleNone, schedule); err != nil {
				t.Error(err)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestRandomSchedulesWithDataReplacement(t *testing.T) {
	t.Parallel()
	discardCount := 0
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/2; seed++ {
		_, err := simulate(seed, 3+2*int(seed%2), ruleNone, func(s *simulation) {
			s.scheduleExhaustedDisks()
			runRandomSchedule(s)
			discardCount += s.discardCount
		})
		require.NoError(t, err)
	}
	t.Logf("%d members have discarded their data", discardCount)
	require.Positive(t, discardCount)
}
