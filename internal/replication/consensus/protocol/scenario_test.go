package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

const scenarioSeedCount = 3

// scenario is a scripted schedule. It passes, and it fails if neededRule is omitted.
type scenario struct {
	name         string
	founderCount int
	neededRule   safetyRule
	run          func(s *simulation, m []*machine)
}

func listScenarios() []scenario {
	return []scenario{
		{"old disk reaches only members that lack a write", 5, ruleWitnessCounter, loseDataOfHolder((*machine).replaceDirectory)},
		{"empty disk reaches only members that lack a write", 5, ruleNone, loseDataOfHolder(func(m *machine, _ directoryImage) { m.wipeDirectory() })},
		{"corrupt disk reaches only members that lack a write", 5, ruleNone, loseDataOfHolder(func(m *machine, _ directoryImage) { m.corruptDirectory() })},
		{"acknowledgement is followed by a rollback", 5, ruleNone, rollBackAfterAcknowledging},
		{"vote is followed by a rollback", 5, ruleNone, rollBackAfterVoting},
		{"old disk meets a deposed leader", 3, ruleBarrier, rollBackToDeposedLeader},
		{"acknowledgement of a dead process arrives late", 3, ruleNone, deliverAcknowledgementLate},
		{"admission request of a dead process arrives late", 3, ruleIncarnationCheck, deliverAdmissionRequestLate},
		{"power loss with two old disks", 5, ruleNone, cutPowerWithTwoOldDisks},
		{"unanimous leader dies before it replicates", 3, ruleCatchUp, killUnanimousLeader},
		{"poll is overtaken by a write", 3, ruleUnanimity, overtakePoll},
		{"unanimous vote request reaches a later process", 3, rulePolledIncarnation, deliverUnanimousVoteLate},
		{"rollback to a shorter log under a live leader", 5, ruleMatchCheck, rollBackToShorterLog},
		{"rollback of the leader to a longer divergent log", 5, ruleMatchCheck, rollBackToDivergentLog},
		{"rollback of the current leader", 5, ruleNone, rollBackLeader},
		{"candidate is killed during a stalled fsync", 3, ruleHoldVoteRequests, killStalledCandidate},
		{"bare majority restarts its processes", 5, ruleNone, restartBareMajority},
		{"trusted disks resume without every voter", 5, ruleNone, trustDisks},
		{"wiped majority under new", 3, ruleDamagedMajority, wipeMajority(false)},
		{"wiped majority under existing", 3, ruleDamagedMajority, wipeMajority(true)},
		{"wiped minority", 5, ruleNone, wipeMinority},
		{"wiped founder of a grown cluster", 1, ruleNone, wipeFounder},
		{"wiped founder is upgraded while it catches up", 1, ruleKnownConfiguration, upgradeWipedFounder},
		{"rebooted founder with an empty disk waits for its peers", 1, ruleNone, rebootFounder(wipeFounderDisk)},
		{"rebooted founder with an old disk waits for its peers", 1, ruleWaitForCallers, rebootFounder((*machine).replaceDirectory)},
		{"founder is cut off while it catches up from an old disk", 1, ruleWaitForCallers, interruptFounderCatchUp},
		{"second cluster from an empty disk stops", 1, ruleSecondCluster, stopSecondCluster(wipeFounderDisk)},
		{"second cluster from an old disk stops", 1, ruleSecondCluster, stopSecondCluster((*machine).replaceDirectory)},
		{"second cluster from an old disk reboots", 1, ruleHistoryCheck, rebootSecondCluster(0)},
		{"second cluster reboots and connects before it has replayed its log", 1, ruleNone, rebootSecondCluster(electionTime)},
		{"sole voter is older than its learner", 1, ruleWaitForCallers, rollBackSoleVoterWithLearner},
		{"replaced follower meets a voter that lacks a write", 3, ruleEpochs, meetPredecessor(2)},
		{"replaced leader meets a voter that lacks a write", 3, ruleEpochs, meetPredecessor(0)},
		{"replaced follower meets two voters that lack a write", 5, ruleEpochs, meetPredecessor(4)},
		{"original starts after its copy has run", 3, ruleEpochs, startOriginalAfterCopy},
		{"original starts after a replacement without an epoch", 3, ruleNone, startOriginalWithoutEpoch(version.Format4)},
		{"original starts after a direct upgrade from before epochs", 3, ruleNone, startOriginalWithoutEpoch(version.Format2)},
		{"voter stores a barrier and does not learn that it committed", 3, ruleEpochs, withholdBarrierCommit(false)},
		{"voter restarts with an unapplied barrier", 3, ruleEpochs, withholdBarrierCommit(true)},
		{"barrier of a second process is truncated", 3, ruleNone, truncateBarrier},
		{"voter learns an epoch from a snapshot", 5, ruleEpochs, learnEpochFromSnapshot},
		{"replacement is admitted by a unanimous election", 3, ruleRecoverAfterUnanimousVote, admitReplacementUnanimously},
		{"predecessors are a majority of a poll", 3, ruleEpochs, pollPredecessors},
		{"force flag stays set", 3, ruleNone, keepForceFlag},
		{"voters are wiped in sequence", 5, ruleLostLog, wipeVotersInSequence},
		{"trusted disks wait for a late voter", 3, ruleNone, trustDisksWithLateVoter},
		{"trusted disks elect the newest present log", 5, ruleNone, trustDisksWithNewerMinority},
		{"majority returns to former witnesses", 3, ruleNone, returnToFormerWitnesses(func(*machine) {})},
		{"majority returns to former witnesses with refilled disks", 3, ruleNone, returnToFormerWitnesses((*machine).wipeDirectory)},
		{"membership change meets the limit of unapplied entries", 3, ruleNone, changeMembershipAtUnappliedLimit},
		{"copies predate the cluster, an addition and a removal", 3, ruleNone, restoreCopiesAcrossMembership},
		{"added voter never starts", 1, rulePromoteVerified, addVoterThatNeverStarts},
		{"forwarded batch arrives in a later term", 3, ruleForwardTerm, deliverForwardLate},
		{"second process of a member connects between a batch and its repetition", 3, ruleNone, repeatBatchAfterSecondProcess},
		{"batch is lost with the connections to the leader", 3, ruleNone, loseBatchInReconnection},
		{"batch is overtaken by the next one", 3, ruleBatchOrder, overtakeBatch},
		{"answers for an earlier read arrive late", 5, ruleReadOrder, answerEarlierRead},
		{"follower of a deposed leader confirms a read", 5, ruleReadTerm, readThroughDeposedLeader},
		{"replaced process confirms a read", 5, ruleReadProcess, readThroughReplacedProcess},
		{"demoted voter confirms a read", 3, ruleReadDemotedVoter, readThroughDemotedVoter},
		{"election with slow disks", 3, ruleNone, electWithSlowDisks((*machine).kill)},
		{"unanimous election with slow disks", 3, ruleNone, electWithSlowDisks((*machine).cutPower)},
		{"sole voter is read after a restart", 1, ruleReadAfterFirstEntry, readFromRestartedSoleVoter},
		{"leader falls silent", 5, ruleNone, silenceLeader},
		{"leader's disk stalls", 3, ruleNone, stallLeaderDisk},
		{"leader's apply stalls", 3, ruleNone, stallLeaderApply},
		{"apply takes long on every member", 3, ruleNone, applySlowlyEverywhere},
		{"leader's links are slow", 5, ruleNone, slowLeaderLinks},
		{"leader's links are slow among three", 3, ruleNone, slowLeaderLinks},
		{"all links are slow", 5, ruleNone, slowAllLinks},
		{"links of a minority are slow", 5, ruleNone, slowMinorityLinks},
		{"transfer over slow links fails", 3, ruleNone, failSlowTransfer},
		{"follower's disk stalls", 3, ruleNone, stallFollowerDisk},
		{"log is retained across a leader change", 3, ruleNone, retainAcrossLeaderChange},
		{"leader cannot read the entry that a follower needs", 3, ruleNone, corruptRetainedEntry},
		{"snapshot outlasts the retention limit", 3, ruleNone, outlastRetentionLimit},
		{"two voters reboot beside a demoted one", 3, ruleNone, rebootAfterDemotion},
		{"four voters reboot beside a demoted one", 5, ruleNone, rebootAfterDemotion},
		{"demoted voter returns to a minority that rolls back", 5, ruleExcludeDemotedVoter, rollBackToDemotion(false)},
		{"reinstated voter shares a write with a minority that rolls back", 5, rulePollReinstatedVoter, rollBackToDemotion(true)},
		{"voter reboots after the loss of a zone", 5, ruleNone, rebootAfterZoneLoss(func(*machine, directoryImage) {})},
		{"old disk after the loss of a zone", 5, ruleNone, rebootAfterZoneLoss((*machine).replaceDirectory)},
		{"empty disk after the loss of a zone", 5, ruleNone, rebootAfterZoneLoss(wipeFounderDisk)},
		{"lost zone returns to a leader that rolls back", 5, ruleExcludeDemotedVoter, rollBackBesideReturnedZone},
		{"voter of a lost zone shares a write with a minority that rolls back", 5, rulePollReinstatedVoter, rollBackAfterOneReinstatement},
		{"voter is declared lost beside a returned zone", 5, ruleNone, declareLostBesideReturnedZone},
		{"voter lags during a declaration beside a returned zone", 5, ruleFewestDemotedVoters, lagDuringDeclaration},
		{"one voter is declared lost", 3, ruleNone, declareMinorityLost},
		{"two voters are declared lost", 5, ruleNone, declareMinorityLost},
		{"voter is declared lost beside a demoted one", 3, ruleNone, declareLostBesideDemotedVoter},
		{"trusted disks do not count a demoted voter", 3, ruleNone, trustDiskBesideDemotedVoter},
		{"leader loses power after a declaration that needs a demoted voter", 3, ruleNone, loseLeaderAfterDeclaration},
		{"voter is declared lost beside an empty disk", 3, ruleNone, declareLostBesideEmptyDisk},
		{"caller abandons a declaration that needs a demoted voter", 3, ruleRemoveLostVotersFirst, abandonDeclaration},
		{"caller abandons a declaration of two voters", 5, ruleRemoveLostVotersFirst, abandonDeclaration},
		{"leader crashes between a declaration's election and its removal", 3, ruleRecordedBarrier, crashBeforeRemoval},
		{"only the demoted voter keeps the entries of a declaration", 3, ruleSupersededEntries, rollBackBeforeBarrierCommits},
		{"removed voter returns to an old disk", 3, ruleRecordedBarrier, returnAfterDeclaration((*machine).replaceDirectory)},
		{"removed voter returns to an empty disk", 3, ruleRecordedBarrier, returnAfterDeclaration(wipeFounderDisk)},
		{"voter is declared lost beside a full disk", 3, ruleNone, declareLostBesideFullDisk},
		{"two voters are declared lost beside a full disk", 5, ruleNone, declareLostBesideFullDisk},
		{"disk fills after the election of a declaration", 3, ruleNone, fillDiskDuringDeclaration},
	}
}

func (sc scenario) simulate(seed uint64, omittedRule safetyRule) error {
	_, err := simulate(seed, sc.founderCount, omittedRule, func(s *simulation) {
		s.startWithLeader(s.machines[0])
		sc.run(s, s.machines)
		s.healAndVerify()
	})
	return err
}

func TestScenarios(t *testing.T) {
	for _, sc := range listScenarios() {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

func TestEachOmittedRuleIsCaught(t *testing.T) {
	for rule := ruleNone + 1; rule < ruleCount; rule++ {
		index := slices.IndexFunc(listScenarios(), func(sc scenario) bool { return sc.neededRule == rule })
		require.GreaterOrEqual(t, index, 0, "no scenario needs rule %d", rule)
		sc := listScenarios()[index]
		err := sc.simulate(1, rule)
		require.Error(t, err, "%q passes without rule %d", sc.name, rule)
		summary, _, _ := strings.Cut(err.Error(), "\n")
		t.Logf("%s: %s", sc.name, summary)
	}
}

// TestCrashAtEachWrite ends a process at each write of bootstrap, recovery and the unanimous election.
func TestCrashAtEachWrite(t *testing.T) {
	phases := map[string]func(s *simulation, subject *machine){
		"bootstrap": func(*simulation, *machine) {},
		"wipe": func(s *simulation, subject *machine) {
			s.startWithLeader(s.machines[0])
			subject.wipeDirectory()
		},
		"rollback": func(s *simulation, subject *machine) {
			s.startWithLeader(s.machines[0])
			image := subject.copyDirectory()
			subject.commitWrites(2, 10)
			subject.replaceDirectory(image)
		},
		"power loss": func(s *simulation, _ *machine) {
			s.startWithLeader(s.machines[0])
			applyToAll((*machine).cutPower, s.machines...)
		},
	}
	for name, prepare := range phases {
		for _, founderCount := range []int{1, 2, 5} {
			if founderCount == 1 && (name == "wipe" || name == "rollback") {
				continue // A sole voter has no peer to recover from.
			}
			t.Run(fmt.Sprintf("%s of %d", name, founderCount), func(t *testing.T) {
				t.Parallel()
				for ordinal, hasCrashed := 1, true; hasCrashed; ordinal++ {
					_, err := simulate(uint64(ordinal), founderCount, ruleNone, func(s *simulation) {
						subject := s.machines[0]
						prepare(s, subject)
						subject.crashCountdown = ordinal
						s.startAll()
						s.waitUntil("the subject serves or crashes", func() bool { return subject.process == nil || subject.isServing() })
						if hasCrashed = subject.process == nil; hasCrashed && ordinal%2 == 0 {
							subject.cutPower()
						}
						s.healAndVerify()
					})
					require.NoError(t, err)
				}
			})
		}
	}
}

func applyToAll(action func(*machine), machines ...*machine) {
	for _, m := range machines {
		action(m)
	}
}

func (s *simulation) startWithLeader(leader *machine) {
	s.startAll()
	for _, m := range s.machines {
		m.commitWrites(1, 10)
	}
	s.moveLeadership(leader)
}

// moveLeadership returns when the cluster is idle under target.
func (s *simulation) moveLeadership(target *machine) {
	for attempt := 0; !target.isLeader(); attempt++ {
		s.check(attempt < 20, "%s does not become the leader", target.name)
		if leader := s.findLeader(); leader != nil {
			_, _ = leader.getCore().TransferLeadership(target.id) // It is repeated after a refusal.
			leader.process.flush()
		}
		s.runFor(electionTime / 2)
	}
	target.commitWrites(1, 10)
	s.runFor(electionTime / 2)
}

// separate cuts group off from the other machines.
func (s *simulation) separate(chosenRoute route, group ...*machine) {
	s.router = func(from, to *machine, _ Message) route {
		if slices.Contains(group, from) != slices.Contains(group, to) {
			return chosenRoute
		}
		return routeDeliver
	}
}

// routeIf applies chosenRoute to the matching messages, and the current router to the others.
func (s *simulation) routeIf(chosenRoute route, matches func(from, to *machine, message Message) bool) {
	previous := s.router
	s.router = func(from, to *machine, message Message) route {
		if matches(from, to, message) {
			return chosenRoute
		}
		return previous(from, to, message)
	}
}

func hasRaftType(message Message, types ...raftpb.MessageType) bool {
	raft, isRaft := message.(raftMessage)
	return isRaft && slices.Contains(types, raft.GetType())
}

func hasKind(message Message, kind messageKind) bool {
	return message != nil && message.getKind() == kind
}

// runWithRequests offers writes and reads to machines, so that the invariants see any wrong answer.
func (s *simulation) runWithRequests(duration int64, machines ...*machine) {
	for end := s.now + duration; s.now < end; s.runFor(electionTime / 4) {
		for _, m := range machines {
			m.startRead()
			m.propose(10)
		}
	}
}

func (s *simulation) requireNoAnswers(machines ...*machine) {
	before := s.statistics
	s.runWithRequests(6*electionTime, machines...)
	s.check(s.statistics.writes == before.writes && s.statistics.reads == before.reads, "a member has answered a client")
}

func (s *simulation) requireReason(m *machine, fragment string) {
	s.waitUntil(fmt.Sprintf("%s waits with a reason that contains %q", m.name, fragment), func() bool {
		return m.getCore() != nil && strings.Contains(m.getCore().getWaitingReason(), fragment)
	})
}

func (m *machine) changeMembership(change membership.Change) error {
	call := m.getCore().RequestChange(change)
	m.process.flush()
	m.simulation.waitUntil("the membership change ends", func() bool { return isClosed(call.Done) })
	return call.Err
}

// addVoter adds and starts a member, and waits for its promotion.
func (s *simulation) addVoter(through *machine) *machine {
	err := through.changeMembership(newAddChange(len(s.machines), false))
	s.check(err == nil, "add a member: %v", err)
	added := s.machines[len(s.machines)-1]
	added.start()
	s.waitUntil("the member votes", func() bool { return s.cluster.IsVoter(added.id) && added.isServing() })
	s.runFor(electionTime)
	return added
}

func deliverForwardLate(s *simulation, m []*machine) {
	s.routeIf(routeHold, func(_, _ *machine, message Message) bool { return hasKind(message, kindForward) })
	proposal := m[1].propose(10)
	m[0].getCore().campaignAbove(0)
	m[0].process.flush()
	s.waitUntil("the request is sent again", func() bool { return len(s.held) == 2 })
	s.releaseHeld()
	s.waitUntil("the request succeeds", func() bool { return proposal.Result != nil })
}

// repeatBatchAfterSecondProcess models a copy of a running member's data directory that is started by mistake.
func repeatBatchAfterSecondProcess(s *simulation, m []*machine) {
	s.routeIf(routeDrop, func(_, to *machine, message Message) bool { return to == m[1] && hasRaftType(message, raftpb.MsgApp) })
	proposal := m[1].propose(10)
	s.waitUntil("the leader has applied the request", func() bool { return s.indexByRequest[string(proposal.Data)] != 0 })
	incarnation := m[1].process.config.Incarnation
	m[0].getCore().SetPeerIncarnation(m[1].id, incarnation+2)
	m[0].getCore().SetPeerIncarnation(m[1].id, incarnation)
	m[1].getCore().HandleConnected(m[0].id)
	s.runFor(electionTime / 2)
}

// loseBatchInReconnection reconnects before the next heartbeat, while the follower has forgotten its leader.
func loseBatchInReconnection(s *simulation, m []*machine) {
	s.separate(routeDrop, m[1])
	proposal := m[1].propose(10)
	s.router = deliverAll
	m[1].getCore().HandleDisconnected(m[0].id)
	m[1].getCore().HandleConnected(m[0].id)
	s.check(s.runUntil(electionTime, func() bool { return proposal.Result != nil }), "the request has not succeeded within an election timeout")
}

// electWithSlowDisks needs two consecutive syncs, the candidate's and a voter's, which together outlast an election timeout.
func electWithSlowDisks(stop func(*machine)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		for _, syncTime := range []int64{electionTime * 6 / 10, electionTime * 3 / 2} {
			for _, slow := range m {
				stop(slow)
				slow.syncTime = syncTime
			}
			s.startAll()
			m[1].commitWrites(1, 10)
		}
	}
}

func readFromRestartedSoleVoter(s *simulation, m []*machine) {
	m[0].commitWrites(1, 10)
	m[0].kill()
	m[0].start()
	s.waitUntil("the member campaigns", func() bool { return m[0].isServing() })
	read := m[0].startRead()
	s.waitUntil("the read completes", func() bool { return read.isDone })
}

// silenceLeader closes no connection, so only the timeout reveals the failure.
func silenceLeader(s *simulation, m []*machine) {
	m[0].isPaused = true
	proposal, read := m[1].propose(10), m[2].startRead()
	hasResumed := s.runUntil(5*electionTime/2, func() bool { return proposal.Result != nil && read.isDone })
	s.check(hasResumed && read.batch.Err == nil, "requests have not succeeded within 2.5 election timeouts")
}

func stallLeaderDisk(s *simulation, m []*machine) {
	m[0].isDiskStalled = true
	s.runWithRequests(3*electionTime, m[1])
	s.check(s.findLeader() != nil && s.findLeader() != m[0], "the stalled member still leads")
	m[1].commitWrites(1, 10)
}

func stallFollowerDisk(s *simulation, m []*machine) {
	m[2].isDiskStalled = true
	startTime := s.now
	m[1].commitWrites(300, 300)
	s.check(s.now-startTime < 300*2*tickTime, "300 writes have taken %d ticks", (s.now-startTime)/tickTime)
	s.runFor(30 * electionTime)
}

func (s *simulation) restartWithRetentionLimit(limitBytes int64) {
	s.retention = RetentionPolicy{LimitBytes: limitBytes, MinimumBytes: 1 << 30, EmptyMemberReplayBytes: 1 << 30}
	applyToAll((*machine).kill, s.machines...)
	s.startWithLeader(s.machines[0])
}

func retainAcrossLeaderChange(s *simulation, m []*machine) {
	s.restartWithRetentionLimit(1 << 20)
	m[0].commitWrites(40, 10)
	s.waitUntil("the log is truncated", func() bool { return m[1].GetFirstIndex() > 30 })
	m[2].isPaused = true
	s.separate(routeDrop, m[2])
	m[0].commitWrites(100, 10)
	s.moveLeadership(m[1])
	m[1].commitWrites(100, 10)
	s.runFor(10 * electionTime)
	lag := m[1].getCore().GetStatus().Lags[1]
	s.check(lag.ID == m[2].id && lag.RetainedBytes > 150*entrySizeBytes && lag.FirstNeededIndex == m[2].GetLastIndex()+1, "the lag is %+v", lag)
	s.healAndVerify()
	s.check(s.statistics.snapshots == 0 && s.statistics.readAheads > 0, "the catch-up has used %+v", s.statistics)
	s.waitUntil("the retained log is deleted", func() bool { return m[0].GetFirstIndex() > 200 && m[1].GetFirstIndex() > 200 })
}

func corruptRetainedEntry(s *simulation, m []*machine) {
	m[2].kill()
	m[0].commitWrites(20, 10)
	m[0].unreadableIndex = m[2].GetLastIndex() + 1
	s.healAndVerify()
	s.check(s.statistics.snapshots == 1, "the catch-up has used %+v", s.statistics)
}

func outlastRetentionLimit(s *simulation, m []*machine) {
	s.restartWithRetentionLimit(entriesPerSegment * entrySizeBytes)
	m[2].kill()
	for m[0].GetFirstIndex() <= m[2].GetLastIndex()+1 {
		m[0].commitWrites(10, 10)
	}
	m[2].start()
	for end := s.now + 6*electionTime; s.now < end; s.runFor(tickTime / 2) {
		m[0].commitWrites(1, 10)
	}
	s.check(s.statistics.snapshots == 1 && m[2].GetLastIndex()+2 >= m[0].GetLastIndex(), "the catch-up has used %+v", s.statistics)
}
