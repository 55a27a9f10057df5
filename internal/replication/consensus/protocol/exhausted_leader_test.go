package protocol

import (
	"testing"
)

func TestExhaustedLeaderLeavesDespiteRecentTransfers(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, func(s *simulation, m []*machine) {
		m[2].setDiskSpace(DiskSpaceLow)
		hasHealthyLeader := func() bool { return m[0].isLeader() || m[1].isLeader() }
		moveLeaderToLowDisk := func() {
			s.runFor(electionTime / 2)
			leader := m[0]
			if m[1].isLeader() {
				leader = m[1]
			}
			_, err := leader.getCore().TransferLeadership(m[2].id)
			s.check(err == nil, "the transfer is refused: %v", err)
			s.waitUntil("only the nearly full voter leads", func() bool { return m[2].isLeader() && !hasHealthyLeader() })
		}
		for range 5 {
			moveLeaderToLowDisk()
			s.check(s.runUntil(35*electionTime, hasHealthyLeader), "the nearly full voter still leads")
		}
		moveLeaderToLowDisk()
		m[2].setDiskSpace(DiskSpaceExhausted)
		s.check(s.runUntil(3*electionTime, hasHealthyLeader), "the exhausted voter still leads")
		m[2].setDiskSpace(DiskSpaceAvailable)
	})
}

func TestStoppingLeaderChoosesASuccessorWithDiskSpace(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, func(s *simulation, m []*machine) {
		for _, space := range []DiskSpace{DiskSpaceLow, DiskSpaceExhausted} {
			for _, full := range m[1:] {
				full.setDiskSpace(space)
				s.runFor(electionTime)
				successor := m[0].getCore().chooseMostCurrentVoter()
				s.check(successor != 0 && successor != full.id, "the successor is %s, whose disk has state %d", successor, space)
				full.setDiskSpace(DiskSpaceAvailable)
			}
		}
	})
}
