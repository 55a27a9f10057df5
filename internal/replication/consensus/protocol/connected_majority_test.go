package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/tools/expectedfailure"
)

const demotionTime = 60 * electionTime

func TestConnectedMajorityServesBesideFullAndDemotedVoters(t *testing.T) {
	t.Parallel()
	for _, sc := range []scenario{
		{"voter reboots beside a demoted and a full one", 5, ruleNone, rebootBesideDemotedAndFullVoters},
		{"removal would leave a full voter in every quorum", 3, ruleNone, removeStoppedVoterBesideFullOne},
		{"no transfer succeeds for the leader's removal", 3, ruleNone, failTransferForOwnRemoval},
		{"leadership moves before a demotion", 3, ruleNone, interruptDemotionTimeout(func(s *simulation, m []*machine) { s.moveLeadership(m[1]) })},
		{"leader restarts before a demotion", 3, ruleNone, interruptDemotionTimeout(func(s *simulation, m []*machine) {
			m[0].kill()
			m[0].start()
			s.moveLeadership(m[0])
		})},
		{"only the leader has lost a voter", 3, ruleNone, cutLeaderLinkForDemotionTimeout(false)},
		{"demoted voter returns to only a follower", 3, ruleNone, cutLeaderLinkForDemotionTimeout(true)},
		{"follower restarts after a discard", 3, ruleNone, restartFollowerAfterDiscard},
		{"next leader's snapshot has grown after a discard", 3, ruleNone, growSnapshotAfterDiscard},
		{"follower's snapshot does not fit before a discard", 3, ruleNone, shrinkFollowerSnapshotBeforeDiscard},
		{"directory is corrupt after a discard", 3, ruleNone, corruptDirectoryAfterDiscard},
		{"no majority stores entries", 3, ruleNone, reportBlockedCommits},
		{"demoted voter returns to a minority", 3, ruleNone, reportRemedyOnDemotedVoter},
		{"unapplied entry is unreadable in a campaign", 3, ruleNone, campaignWithUnreadableEntry},
	} {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

func rebootBesideDemotedAndFullVoters(s *simulation, m []*machine) {
	s.killAndWaitForDemotion(m[4])
	m[3].setDiskSpace(DiskSpaceExhausted)
	m[0].commitWrites(1, 10)
	m[2].cutPower()
	m[2].start()
	m[2].commitWrites(1, 10)
	m[3].setDiskSpace(DiskSpaceAvailable)
}

func removeStoppedVoterBesideFullOne(s *simulation, m []*machine) {
	m[1].setDiskSpace(DiskSpaceExhausted)
	m[2].kill()
	s.runFor(2 * electionTime)
	m[0].requireChangeResult(membership.ChangeRemove, m[2], membership.ErrUnhealthy)
	m[2].start()
	m[2].commitWrites(1, 10)
	m[1].setDiskSpace(DiskSpaceAvailable)
}

func failTransferForOwnRemoval(s *simulation, m []*machine) {
	s.routeIf(routeDrop, func(_, _ *machine, message Message) bool { return hasRaftType(message, raftpb.MsgTimeoutNow) })
	m[1].requireChangeResult(membership.ChangeRemove, m[0], ErrTimeout)
	m[1].commitWrites(1, 10)
}

func interruptDemotionTimeout(interrupt func(*simulation, []*machine)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		m[2].kill()
		endTime := s.now + demotionTime
		s.runFor(demotionTime * 3 / 4)
		interrupt(s, m)
		isDemoted := func() bool { return s.cluster.IsDemoted(m[2].id) }
		s.check(!s.runUntil(endTime-s.now-2*electionTime, isDemoted), "the voter is demoted early")
		s.check(s.runUntil(5*electionTime, isDemoted), "the voter is not demoted after DemotionTicks")
	}
}

func cutLeaderLinkForDemotionTimeout(isDemotedFirst bool) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		if isDemotedFirst {
			s.killAndWaitForDemotion(m[2])
		}
		s.routeIf(routeDrop, func(from, to *machine, _ Message) bool { return from != m[1] && to != m[1] })
		m[2].start()
		s.runFor(demotionTime + 5*electionTime)
		m[0].kill()
		m[1].commitWrites(1, 10)
	}
}

// restartFollowerAfterDiscard has no write after the offer, so the follower stores its commit index only if the leader has asked for that.
func restartFollowerAfterDiscard(s *simulation, m []*machine) {
	s.discardWithoutSnapshot(m[2])
	m[0].kill()
	m[1].kill()
	m[1].start()
	m[2].commitWrites(1, 10)
}

func growSnapshotAfterDiscard(s *simulation, m []*machine) {
	s.discardWithoutSnapshot(m[2])
	m[2].getCore().SetReplacementBytes(100)
	m[1].snapshotBytes, m[1].process.stalledSnapshotReceivers = 200, []NodeID{m[2].id}
	m[0].kill()
	s.waitUntil("the next leader shrinks its snapshot", func() bool { return m[1].isLeader() && m[1].getCore().GetNeededSnapshotBytes() == 100 })
	m[1].kill()
}

func shrinkFollowerSnapshotBeforeDiscard(s *simulation, m []*machine) {
	m[0].process.stalledSnapshotReceivers, m[1].snapshotBytes = []NodeID{m[2].id}, 200
	m[2].exhaustDiskWithRoomForASnapshot()
	m[0].commitWrites(5, 100)
	s.check(!s.runUntil(10*electionTime, m[2].hasDiscardedData), "the member has discarded data that only the leader can replace")
	s.check(m[1].getCore().GetNeededSnapshotBytes() == 1, "the follower is not asked to shrink its snapshot")
	m[1].snapshotBytes = 1
	s.waitUntil("the member has discarded its data", m[2].hasDiscardedData)
	m[0].kill()
}

func corruptDirectoryAfterDiscard(s *simulation, m []*machine) {
	s.discardWithoutSnapshot(m[2])
	m[0].kill()
	m[2].commitWrites(1, 10)
	m[2].corruptDirectory()
	m[2].start()
	s.check(!m[2].hasDiscardedData(), "a corrupt directory counts as discarded")
}

func reportBlockedCommits(s *simulation, m []*machine) {
	m[1].setDiskSpace(DiskSpaceExhausted)
	m[2].kill()
	s.requireReason(m[0], "no write can commit")
	s.requireReason(m[1], "no write can commit")
	m[2].start()
	s.waitUntil("every member is ready", func() bool { return m[0].getCore().getWaitingReason()+m[1].getCore().getWaitingReason() == "" })
	m[1].setDiskSpace(DiskSpaceAvailable)
}

// returnDemotedVoterToMinority leaves m[0] and the demoted m[2] connected and Verified.
func returnDemotedVoterToMinority(s *simulation, m []*machine) {
	s.connectOnly(m[0], m[1])
	s.waitUntil("the voter is demoted", func() bool { return s.cluster.IsDemoted(m[2].id) })
	m[1].kill()
	s.runFor(3 * electionTime)
	s.router = deliverAll
	s.runFor(5 * electionTime)
}

func reportRemedyOnDemotedVoter(s *simulation, m []*machine) {
	returnDemotedVoterToMinority(s, m)
	for _, waiting := range []*machine{m[0], m[2]} {
		reason := waiting.getCore().getWaitingReason()
		s.check(strings.Contains(reason, "declare-lost "+m[1].id.String()), "the waiting reason of %s is %q", waiting.name, reason)
	}
}

// No rule can serve both here and in rebootAfterDemotion. See journal/voter-demotion.md.
func TestMajorityWithAReturnedDemotedVoterServes(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the connected majority has no leader", func(t *testing.T) {
		require.NoError(t, scenario{founderCount: 3, run: func(s *simulation, m []*machine) {
			returnDemotedVoterToMinority(s, m)
			s.check(s.findLeader() != nil, "the connected majority has no leader")
		}}.simulate(1, ruleNone))
	})
}

func campaignWithUnreadableEntry(s *simulation, m []*machine) {
	core := m[1].getCore()
	m[1].applyTime = 2 * electionTime
	m[0].commitWrites(1, 10)
	s.waitUntil("the follower has an unapplied entry", func() bool { return core.writes.isApplying })
	m[1].unreadableIndex = core.applied.Index + 1
	core.campaignAbove(0)
	m[1].unreadableIndex = 0
}
