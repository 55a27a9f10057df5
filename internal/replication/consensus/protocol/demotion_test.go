package protocol

import (
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

func (s *simulation) killAndWaitForDemotion(machines ...*machine) {
	applyToAll((*machine).kill, machines...)
	for _, m := range machines {
		s.waitUntil(m.name+" is demoted", func() bool { return s.cluster.IsDemoted(m.id) })
	}
	s.runFor(electionTime)
}

// connectOnly drops the messages from and to every other machine.
func (s *simulation) connectOnly(machines ...*machine) {
	s.router = func(from, to *machine, _ Message) route {
		if slices.Contains(machines, from) && slices.Contains(machines, to) {
			return routeDeliver
		}
		return routeDrop
	}
}

func (s *simulation) checkNoLeader(duration int64) {
	s.check(!s.runUntil(duration, func() bool { return s.findLeader() != nil }), "a leader is elected")
}

func rebootAfterDemotion(s *simulation, m []*machine) {
	s.killAndWaitForDemotion(m[0])
	image := m[1].copyDirectory()
	m[1].commitWrites(2, 10)
	m[1].replaceDirectory(image)
	applyToAll((*machine).cutPower, m[1:]...)
	applyToAll((*machine).start, m[1:]...)
	s.check(s.runUntil(2*electionTime, m[1].isServing), "the rebooted voters wait for the demoted one")
	m[1].commitWrites(1, 10)
	m[0].start()
	m[0].commitWrites(1, 10)
	applyToAll((*machine).kill, m[len(m)/2+1:]...)
	s.runFor(3 * electionTime)
	m[0].commitWrites(1, 10)
}

// rollBackToDemotion offers a write to only the returned voter and two others, which then return to copies in which it is demoted.
func rollBackToDemotion(storesReinstatement bool) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		s.killAndWaitForDemotion(m[4])
		images := []directoryImage{m[0].copyDirectory(), m[1].copyDirectory()}
		m[4].start()
		if storesReinstatement {
			// m[2] stores the reinstatement, and does not learn of its commit.
			s.connectOnly(m[0], m[2], m[4])
			s.waitUntil("m[2] has stored the reinstatement", func() bool {
				progress, _ := m[0].getCore().getProgress(m[2].id)
				return progress.Match > s.cluster.Index
			})
		}
		s.connectOnly(m[0], m[1], m[4])
		s.runFor(electionTime / 2)
		proposal := m[0].propose(10)
		s.runFor(2 * electionTime)
		s.check(!storesReinstatement || proposal.Result != nil, "the reinstated voter completes no quorum")
		m[4].kill()
		for i, image := range images {
			m[i].replaceDirectory(image)
			m[i].cutPower()
			m[i].start()
		}
		s.router = deliverAll
		s.runFor(10 * electionTime)
	}
}

// rebootAfterZoneLoss loses two of five voters, and then the witness and perhaps the data of a third.
func rebootAfterZoneLoss(replaceDirectory func(*machine, directoryImage)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		image := m[2].copyDirectory()
		s.killAndWaitForDemotion(m[3], m[4])
		m[2].commitWrites(2, 10)
		replaceDirectory(m[2], image)
		m[2].cutPower()
		m[2].start()
		s.check(s.runUntil(5*electionTime, m[2].isServing), "the rebooted voter waits for the demoted ones")
		m[2].commitWrites(1, 10)
		m[3].start()
		m[3].commitWrites(1, 10)
		s.check(s.cluster.IsDemoted(m[4].id), "the return of one voter has ended the demotion of the other")
		m[0].kill()
		s.runFor(3 * electionTime)
		m[3].commitWrites(1, 10)
	}
}

// rollBackBesideReturnedZone offers a write to only the leader and both demoted voters. The leader then returns to an earlier copy.
func rollBackBesideReturnedZone(s *simulation, m []*machine) {
	s.killAndWaitForDemotion(m[3], m[4])
	image := m[0].copyDirectory()
	s.connectOnly(m[0], m[3], m[4])
	applyToAll((*machine).start, m[3], m[4])
	s.runFor(electionTime / 2)
	m[0].propose(10)
	s.runFor(2 * electionTime)
	applyToAll((*machine).kill, m[3], m[4])
	m[0].replaceDirectory(image)
	m[0].cutPower()
	m[0].start()
	s.router = deliverAll
	s.runFor(10 * electionTime)
}

// rollBackAfterOneReinstatement is rollBackToDemotion beside a second voter that stays demoted.
func rollBackAfterOneReinstatement(s *simulation, m []*machine) {
	s.killAndWaitForDemotion(m[3], m[4])
	images := []directoryImage{m[0].copyDirectory(), m[1].copyDirectory()}
	demotionIndex := s.cluster.Index
	s.routeIf(routeDrop, func(_, to *machine, message Message) bool {
		raft, isRaft := message.(raftMessage)
		return to == m[2] && isRaft && raft.GetCommit() > demotionIndex+2
	})
	m[0].commitWrites(2, 10)
	m[3].start()
	s.waitUntil("the voter is reinstated", func() bool { return !s.cluster.IsDemoted(m[3].id) })
	m[3].commitWrites(1, 10)
	s.check(m[2].getCore().known.IsDemoted(m[3].id), "m[2] has learned that the reinstatement has committed")
	m[3].kill()
	for i, image := range images {
		m[i].replaceDirectory(image)
		m[i].cutPower()
		m[i].start()
	}
	s.router = deliverAll
	s.runFor(10 * electionTime)
}

// declareLostBesideReturnedZone shows the cost of two demotions: four Verified voters wait for the fifth, or for an operator.
func declareLostBesideReturnedZone(s *simulation, m []*machine) {
	s.killAndWaitForDemotion(m[3], m[4])
	m[2].kill()
	s.runFor(3 * electionTime)
	applyToAll((*machine).start, m[3], m[4])
	s.checkNoLeader(5 * electionTime)
	s.requireReason(m[0], "declare-lost "+m[2].id.String())
	s.declareLost(m[0], m[2])
}

// lagDuringDeclaration keeps the entries of a declaration from one of two voters that are not demoted. The other then
// returns to an earlier machine image, and the lost voter returns too.
func lagDuringDeclaration(s *simulation, m []*machine) {
	s.killAndWaitForDemotion(m[3], m[4])
	m[2].kill()
	s.runFor(3 * electionTime)
	image := m[0].copyDirectory()
	applyToAll((*machine).start, m[3], m[4])
	s.runFor(electionTime)
	s.routeIf(routeDrop, func(from, to *machine, message Message) bool {
		// With the late responses of m[1], both demoted voters answer the poll.
		current := m[0].getCore().recovery.poll
		isEarlyResponse := from == m[1] && hasKind(message, kindPollResponse) && (current == nil || len(current.Responses) < 3)
		isEarlyResponse = isEarlyResponse || to == m[1] && hasKind(message, kindPollResponse)
		return isEarlyResponse || (to == m[1] && hasRaftType(message, raftpb.MsgApp))
	})
	m[0].getCore().HandleDisconnected(m[2].id)
	s.check(m[0].getCore().DeclareLost([]NodeID{m[2].id}) == nil, "the declaration is refused")
	s.runWithRequests(5*electionTime, m[0])
	applyToAll((*machine).kill, m[3], m[4])
	m[0].replaceDirectory(image)
	m[0].cutPower()
	s.router = deliverAll
	applyToAll((*machine).start, m[0], m[2])
	s.runFor(10 * electionTime)
}

func TestDemotionScenariosNeedTheirRules(t *testing.T) {
	t.Parallel()
	for _, sc := range listScenarios() {
		if sc.neededRule == ruleExcludeDemotedVoter || sc.neededRule == rulePollReinstatedVoter {
			require.ErrorContains(t, sc.simulate(1, sc.neededRule), "members have applied different entries", sc.name)
		}
	}
}

func TestOnlyOneVoterIsDemotedBeforeFormat6(t *testing.T) {
	t.Parallel()
	_, err := simulate(*firstSeed, 5, ruleNone, func(s *simulation) {
		m := s.machines
		m[1].maxFormat, s.demotionTicks = version.Format5, electionTicks
		s.startWithLeader(m[0])
		s.killAndWaitForDemotion(m[4])
		m[3].kill()
		s.check(!s.runUntil(10*electionTime, func() bool { return s.cluster.IsDemoted(m[3].id) }), "a second voter is demoted")
	})
	require.NoError(t, err)
}

// declareLost does what `levee member declare-lost` does.
func (s *simulation) declareLost(through *machine, lost ...*machine) {
	var lostIDs []NodeID
	for _, m := range lost {
		lostIDs = append(lostIDs, m.id)
		through.getCore().HandleDisconnected(m.id)
	}
	err := through.getCore().DeclareLost(lostIDs)
	s.check(err == nil, "%v", err)
	s.waitUntil("the declaring member has a leader", func() bool { return through.getCore().getWaitingReason() == "" })
	for _, id := range lostIDs {
		var call *ChangeCall
		s.waitUntil("the lost voter is removed", func() bool {
			if call == nil || call.Err != nil {
				call = through.getCore().RequestChange(membership.Change{Kind: membership.ChangeRemove, Member: membership.Member{ID: id}})
			}
			return through.getCore().known.IsRemoved(id)
		})
	}
	through.getCore().WithdrawLostVoters()
}

func declareMinorityLost(s *simulation, m []*machine) {
	lost, remaining := m[:len(m)/2], m[len(m)/2:]
	applyToAll((*machine).kill, lost...)
	applyToAll((*machine).cutPower, remaining...)
	applyToAll((*machine).start, remaining...)
	s.checkNoLeader(5 * electionTime)
	reason := remaining[1].getCore().getWaitingReason()
	s.check(strings.Contains(reason, "levee member declare-lost "+lost[0].id.String()), "the waiting reason is %q", reason)
	startTime := s.now
	s.declareLost(remaining[1], lost...)
	s.check(s.now-startTime < 2*electionTime, "the declaration has taken %d", s.now-startTime)
	applyToAll((*machine).start, lost...)
	s.waitUntil("the lost voter has stopped", func() bool { return lost[0].isRemoved })
}

func declareLostBesideDemotedVoter(s *simulation, m []*machine) {
	s.killAndWaitForDemotion(m[0])
	m[1].commitWrites(1, 10)
	m[1].kill()
	s.runFor(3 * electionTime)
	m[0].start()
	s.checkNoLeader(5 * electionTime)
	s.declareLost(m[2], m[1])
}

// trustDiskBesideDemotedVoter would commit on m[0] and m[1]. After a rollback of m[1], it and m[2] would elect without those entries.
func trustDiskBesideDemotedVoter(s *simulation, m []*machine) {
	s.killAndWaitForDemotion(m[0])
	applyToAll((*machine).cutPower, m...)
	m[0].trustsDisk, m[1].trustsDisk = true, true
	applyToAll((*machine).start, m[:2]...)
	s.checkNoLeader(trustDiskTime + 5*electionTime)
	reason := m[1].getCore().getWaitingReason()
	s.check(strings.Contains(reason, "demoted") && strings.Contains(reason, "declare-lost "+m[2].id.String()), "the waiting reason is %q", reason)
}

// loseLeaderAfterDeclaration leaves the newest log on a voter that has applied its own demotion.
func loseLeaderAfterDeclaration(s *simulation, m []*machine) {
	s.killAndWaitForDemotion(m[0])
	m[2].kill()
	s.runFor(3 * electionTime)
	m[0].start()
	m[1].getCore().HandleDisconnected(m[2].id)
	s.check(m[1].getCore().DeclareLost([]NodeID{m[2].id}) == nil, "the declaration is refused")
	s.waitUntil("m[1] leads", m[1].isLeader)
	m[1].isDiskStalled = true
	s.waitUntil("m[0] has applied its demotion, and stored the newest log", func() bool {
		core := m[0].getCore()
		return core.known.IsDemoted(m[0].id) && core.lastEntry.Term == m[1].getCore().term && core.writes.running == nil
	})
	m[1].cutPower()
	m[1].isDiskStalled = false
	m[1].start()
	s.runFor(3 * electionTime)
	s.declareLost(m[1], m[2])
}

func declareLostBesideEmptyDisk(s *simulation, m []*machine) {
	m[0].kill()
	m[1].wipeDirectory()
	m[2].cutPower()
	applyToAll((*machine).start, m[1:]...)
	s.runFor(3 * electionTime)
	s.check(m[1].getCore().DeclareLost([]NodeID{m[0].id}) != nil, "a damaged member accepts a declaration")
	s.check(m[2].getCore().DeclareLost([]NodeID{m[1].id}) != nil, "a connected voter is declared lost")
	s.check(m[2].getCore().DeclareLost([]NodeID{m[0].id}) == nil, "the declaration is refused")
	s.checkNoLeader(10 * electionTime)
}

// runDemotionSchedule has the faults of runRandomSchedule, and demotes a voter after almost every long one. It ends with a power
// failure that one voter does not survive. Unlike a change of the membership, a demotion does not lower faultInjector.maxLostCount.
func runDemotionSchedule(s *simulation, stepCountsByDemotedCount []atomic.Int64) {
	f := &faultInjector{
		simulation: s, copies: map[*machine][]directoryImage{}, requestedRemovals: map[NodeID]bool{},
		maxLostCount: (len(s.machines) - 1) / 2, changesMembership: s.isChosen(25),
	}
	s.retention = RetentionPolicy{LimitBytes: 800 << s.random.IntN(4), MinimumBytes: 1 << 30, EmptyMemberReplayBytes: 1000 << s.random.IntN(6)}
	s.demotionTicks = electionTicks/2 + s.random.Int64N(electionTicks)
	s.startWithLeader(s.machines[0])
	s.drawDistances()
	s.faultPercent = []int{0, 0, 1, 3}[s.random.IntN(4)]
	for range 25 {
		if f.injectFault(); s.isChosen(25) {
			f.endFaults()
			for range 1 + s.random.IntN(f.maxLostCount) {
				f.pickMachine().kill()
			}
			s.runFor(2 * electionTime)
		}
		for range s.random.IntN(6) {
			f.issueRequests()
			s.runFor(s.random.Int64N(electionTime / 2))
		}
		if demotedIDs := slices.DeleteFunc(s.cluster.GetVoterIDs(), func(id NodeID) bool { return !s.cluster.IsDemoted(id) }); len(demotedIDs) > 0 {
			stepCountsByDemotedCount[min(len(demotedIDs), 2)].Add(1)
			m := f.pickMachine()
			f.copies[m] = append(f.copies[m], m.copyDirectory())
		}
	}
	s.healAndVerify()
	if !f.changesMembership {
		order := s.random.Perm(len(s.machines))
		applyToAll((*machine).cutPower, s.machines...)
		for _, index := range order[1:] {
			s.machines[index].start()
		}
		s.runFor(3 * electionTime)
		s.declareLost(s.machines[order[1]], s.machines[order[0]])
		s.healAndVerify()
	}
}

// TestDemotionSchedules has the flags of TestRandomSchedules.
func TestDemotionSchedules(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	stepCounts := make([]atomic.Int64, 3)
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		group.Go(func() error {
			_, err := simulate(seed, []int{3, 5, 3, 4, 5}[seed%5], safetyRule(*omittedRule), func(s *simulation) { runDemotionSchedule(s, stepCounts) })
			if err != nil {
				t.Error(err)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d schedules had one demoted voter in %d steps, and more in %d", *scheduleCount, stepCounts[1].Load(), stepCounts[2].Load())
	if *scheduleCount >= 40 {
		require.Positive(t, min(stepCounts[1].Load(), stepCounts[2].Load()))
	}
}
