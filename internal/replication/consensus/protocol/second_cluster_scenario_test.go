package protocol

import "go.etcd.io/raft/v3/raftpb"

func wipeFounderDisk(m *machine, _ directoryImage) { m.wipeDirectory() }

// growAndDamageFounder grows a cluster from one voter to three. It then stops the founder,
// erases its witness, and passes loseData a copy of its directory from when it was alone.
func (s *simulation) growAndDamageFounder(loseData func(*machine, directoryImage)) {
	founder := s.machines[0]
	image := founder.copyDirectory()
	// The copy will elect itself from the same term as this start.
	founder.cutPower()
	founder.start()
	founder.commitWrites(20, 400)
	s.addVoter(founder)
	s.addVoter(founder)
	loseData(founder, image)
	founder.cutPower()
	s.machines[1].commitWrites(1, 10)
	s.separate(routeDrop, founder)
	s.runFor(electionTime)
}

func rebootFounder(loseData func(*machine, directoryImage)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		s.growAndDamageFounder(loseData)
		m[0].start()
		s.runWithRequests(electionTime/2, m[0])
	}
}

func interruptFounderCatchUp(s *simulation, m []*machine) {
	s.growAndDamageFounder((*machine).replaceDirectory)
	lastIndex := m[0].GetLastIndex()
	s.router = deliverAll
	s.routeIf(routeDrop, func(_, to *machine, message Message) bool {
		return to == m[0] && hasRaftType(message, raftpb.MsgApp) && to.GetLastIndex() > lastIndex
	})
	m[0].start()
	s.waitUntil("the founder has received entries", func() bool { return m[0].GetLastIndex() > lastIndex })
	s.separate(routeDrop, m[0])
	s.requireNoAnswers(m[0])
}

// upgradeWipedFounder continues with an identity of release 0.1.0, which does not record the lost log.
func upgradeWipedFounder(s *simulation, m []*machine) {
	wipeFounder(s, m)
	identity := m[0].process.disk.identity
	m[0].kill()
	identity.HasLostLog = false
	m[0].identity = identity.Encode()
	m[0].start()
	s.requireNoAnswers(m[0])
}

func (s *simulation) startSecondCluster(loseData func(*machine, directoryImage)) {
	s.growAndDamageFounder(loseData)
	founder := s.machines[0]
	founder.runsSecondCluster = true
	founder.start()
	s.waitUntil("the founder serves alone", founder.isServing)
	s.runFor(electionTime)
}

// discardSecondCluster checks that the machine has kept expectedLog, and then empties its directory as the operator would.
func (m *machine) discardSecondCluster(expectedLog logImage) {
	m.simulation.check(len(m.log.entries) == len(expectedLog.entries), "the log has %d entries, expected %d", len(m.log.entries), len(expectedLog.entries))
	m.wipeDirectory()
	m.runsSecondCluster = false
}

func stopSecondCluster(loseData func(*machine, directoryImage)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		s.startSecondCluster(loseData)
		log := m[0].log
		s.router = deliverAll
		s.check(s.runUntil(electionTime/2, func() bool { return m[0].process == nil }), "the founder still serves")
		m[0].discardSecondCluster(log)
	}
}

// rebootSecondCluster presents a Recovering member whose committed entries differ from its peers'.
func rebootSecondCluster(applyTime int64) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		s.startSecondCluster((*machine).replaceDirectory)
		m[0].cutPower()
		m[0].applyTime = applyTime
		log, term := m[0].log, s.findLeader().getCore().term
		s.router = deliverAll
		m[0].start()
		s.requireNoAnswers(m[0])
		s.check(s.findLeader().getCore().term == term, "the second cluster has caused an election")
		m[0].discardSecondCluster(log)
		m[0].applyTime = 0
	}
}

func rollBackSoleVoterWithLearner(s *simulation, m []*machine) {
	s.check(m[0].changeMembership(newAddChange(1, true)) == nil, "adding a learner failed")
	s.healAndVerify()
	old := m[0].copyDirectory()
	s.machines[1].commitWrites(1, 10)
	current := m[0].copyDirectory()
	m[0].replaceDirectory(old)
	m[0].cutPower()
	m[0].start()
	s.requireNoAnswers(s.machines...)
	s.requireReason(m[0], "the data directory is old")
	m[0].replaceDirectory(current)
}

// keepForceFlag forces a cluster, grows it, and then restarts the survivor with the flag in each possible state.
func keepForceFlag(s *simulation, m []*machine) {
	applyToAll((*machine).kill, m...)
	survivor := m[0]
	m[1].isRemoved, m[2].isRemoved, survivor.forcesNewCluster = true, true, true
	survivor.start()
	survivor.commitWrites(1, 10)
	s.addVoter(survivor)
	s.addVoter(survivor)
	clusterID := s.cluster.ClusterID
	for _, stop := range []func(*machine){(*machine).kill, (*machine).cutPower, (*machine).corruptDirectory, (*machine).wipeDirectory, (*machine).kill} {
		stop(survivor)
		survivor.forcesNewCluster = true
		s.healAndVerify()
		s.check(survivor.getCore().known.ClusterID == clusterID, "the flag has taken effect again")
	}

	// A start without the flag permits another forced recovery.
	applyToAll(func(m *machine) { m.kill(); m.isRemoved = m != survivor }, s.machines...)
	survivor.forcesNewCluster = true
	survivor.start()
	s.requireReason(survivor, forceFlagAdvice)
	for _, hasFlag := range []bool{false, true} {
		survivor.kill()
		survivor.forcesNewCluster = hasFlag
		survivor.start()
	}
}
