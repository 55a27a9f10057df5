package protocol

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestRandomSchedulesWithDataReplacement(t *testing.T) {
	t.Parallel()
	discardCount := 0
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/2; seed++ {
		_, err := simulate(seed, 3+2*int(seed%2), ruleNone, func(s *simulation) {
			for step := range int64(30) {
				s.schedule(step*electionTime, func() {
					if m := s.machines[s.random.IntN(len(s.machines))]; m.getCore() != nil && s.isChosen(30) {
						m.process.schedule(0, m.exhaustDiskWithRoomForASnapshot)
						m.process.schedule(10*electionTime, func() { m.setDiskSpace(DiskSpaceAvailable) })
					}
				})
			}
			runRandomSchedule(s)
			discardCount += s.discardCount
		})
		require.NoError(t, err)
	}
	t.Logf("%d members have discarded their data", discardCount)
	require.Positive(t, discardCount)
}
