package protocol

import "testing"

func TestDisputingLeaderDefersTheRequestsOfOtherMembers(t *testing.T) {
	requireScenario(t, 3, func(s *simulation, m []*machine) {
		isDisputed := true
		m[0].getCore().SetDisputeCheck(func() bool { return isDisputed })
		proposal, read := m[1].propose(10), m[1].startRead()
		isAnswered := func() bool { return proposal.Result != nil || read.isDone }
		s.check(!s.runUntil(2*electionTime, isAnswered), "a request was answered during the dispute")
		isDisputed = false
		s.waitUntil("both requests have succeeded", func() bool { return proposal.Result != nil && read.isDone && read.batch.Err == nil })
	})
}

func TestNoDataIsDiscardedDuringADispute(t *testing.T) {
	requireScenario(t, 3, func(s *simulation, m []*machine) {
		isDisputed := true
		m[0].getCore().SetDisputeCheck(func() bool { return isDisputed })
		m[0].process.stalledSnapshotReceivers = []NodeID{m[2].id}
		m[2].exhaustDiskWithRoomForASnapshot()
		m[0].commitWrites(5, 100)
		s.check(!s.runUntil(20*electionTime, m[2].hasDiscardedData), "the member has discarded its data")
		isDisputed = false
		s.waitUntil("the member has discarded its data", m[2].hasDiscardedData)
		m[0].process.stalledSnapshotReceivers = nil
	})
}
