package protocol

import "go.etcd.io/raft/v3/raftpb"

// delayLinks raises the delay in steps, so that no gap between heartbeats causes an election.
func (s *simulation) delayLinks(delay int64, machines ...*machine) {
	const stepCount = 8
	for range stepCount {
		applyToAll(func(m *machine) { m.linkDelay += delay / stepCount }, machines...)
		s.runWithRequests(electionTime/2, s.machines...)
	}
}

func (s *simulation) requireNoElection(run func()) {
	electionCount := s.statistics.elections
	run()
	s.check(s.statistics.elections == electionCount, "%d leaders were elected", s.statistics.elections-electionCount)
}

func stallLeaderApply(s *simulation, m []*machine) {
	m[0].applyTime = 20 * electionTime
	s.runWithRequests(7*electionTime, m[1])
	s.check(s.findLeader() != nil && s.findLeader() != m[0], "the stalled member still leads")
}

func applySlowlyEverywhere(s *simulation, m []*machine) {
	m[0].applyTime, m[1].applyTime, m[2].applyTime = 30*electionTime, 20*electionTime, 20*electionTime
	m[0].propose(10)
	s.requireNoElection(func() { s.runFor(32 * electionTime) })
}

func slowLeaderLinks(s *simulation, m []*machine) {
	s.requireNoElection(func() { s.delayLinks(electionTime, m[0]) })
	s.runWithRequests(8*electionTime, m...)
	s.check(s.findLeader() != nil && s.findLeader() != m[0], "the member with slow links still leads")
	s.requireNoElection(func() { s.runWithRequests(20*electionTime, m...) })
	proposal := m[1].propose(10)
	s.check(s.runUntil(electionTime/2, func() bool { return proposal.Result != nil }), "a write takes over half an election timeout")
}

func slowAllLinks(s *simulation, m []*machine) {
	s.requireNoElection(func() {
		s.delayLinks(electionTime/2, m...)
		m[0].linkDelay += electionTime / 8
		for range 10 {
			proposal := m[0].propose(10)
			s.check(s.runUntil(5*electionTime, func() bool { return proposal.Result != nil }), "a write takes over 5 election timeouts")
		}
	})
}

func slowMinorityLinks(s *simulation, m []*machine) {
	s.requireNoElection(func() {
		s.delayLinks(electionTime, m[1], m[2])
		s.runWithRequests(20*electionTime, m...)
	})
}

func failSlowTransfer(s *simulation, m []*machine) {
	s.routeIf(routeDrop, func(_, _ *machine, message Message) bool { return hasRaftType(message, raftpb.MsgTimeoutNow) })
	s.delayLinks(electionTime, m[0])
	s.runFor(14 * electionTime)
	for range 10 {
		proposal := m[0].propose(10)
		s.check(s.runUntil(3*electionTime, func() bool { return proposal.Result != nil }), "the transfer still blocks writes")
	}
}
