package protocol

import (
	"errors"
	"slices"
	"time"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/capacity"
)

// process is the Host of one Core.
type process struct {
	machine      *machine
	simulation   *simulation
	config       *Config
	core         *Core
	disk         *Disk
	lastTickTime int64
	expiryTime   time.Time
	// confirmed holds the incarnations that a handshake has confirmed.
	confirmed map[NodeID]uint64
	reads     []*clientRead
	// stalledSnapshotReceivers lists the members whose snapshots from this process end only by CancelSnapshot.
	stalledSnapshotReceivers []NodeID
}

type clientRead struct {
	batch        *ReadBatch
	minimumIndex uint64
	isDone       bool
}

// schedule runs step in this process, unless it has ended. A paused process runs it later.
func (p *process) schedule(delay int64, step func()) {
	p.simulation.schedule(delay, func() {
		switch {
		case p.machine.process != p:
		case p.machine.isPaused:
			p.schedule(tickTime, step)
		default:
			step()
			p.flush()
		}
	})
}

func (p *process) flush() {
	s, m, c := p.simulation, p.machine, p.core
	if m.process != p || c == nil {
		return
	}
	c.Flush()
	if errors.Is(c.err, ErrMemberRemoved) {
		m.kill()
		m.isRemoved, m.hasLostData = true, false
		return
	}
	if cause, isSecondCluster := errors.AsType[*SecondClusterError](c.err); isSecondCluster && m.runsSecondCluster {
		p.runWorker(func() error { return p.disk.RecordSecondCluster(cause) })
		m.kill()
		return
	}
	if p.discardData() {
		return
	}
	s.check(c.err == nil, "%s has failed: %v", m.name, c.err)
	m.hasLostData = m.hasLostData && !c.recovery.isVerified
	if c.leading != nil && !m.runsSecondCluster {
		if s.leaderByTerm[c.term] == 0 {
			s.leaderByTerm[c.term] = c.Incarnation
			s.statistics.elections++
		}
		s.check(s.leaderByTerm[c.term] == c.Incarnation, "term %d has a second leader, %s", c.term, m.name)
		s.check(c.leading.queueBytes <= s.limits.LeaderQueueBytes+2*s.limits.BatchBytes, "the leader queues %d bytes", c.leading.queueBytes)
	}
	s.check(c.writes.unwrittenBytes <= 3*s.limits.UnwrittenBytes, "%s queues %d bytes for its disk", m.name, c.writes.unwrittenBytes)
	p.reads = slices.DeleteFunc(p.reads, func(read *clientRead) bool {
		if read.isDone = isClosed(read.batch.Applied); read.isDone && read.batch.Err == nil {
			s.check(m.store.applied.Index >= read.minimumIndex, "%s reads at index %d after a client has seen index %d", m.name, m.store.applied.Index, read.minimumIndex)
			s.observedIndex = max(s.observedIndex, m.store.applied.Index)
			s.statistics.reads++
		}
		return read.isDone
	})
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// runWorker returns false if work met an injected crash, which ends the process.
func (p *process) runWorker(work func() error) bool {
	s := p.simulation
	s.isInWorker = true
	err := work()
	s.isInWorker = false
	s.check(err == nil || errors.Is(err, errInjectedCrash), "%s: %v", p.machine.name, err)
	if err != nil {
		p.machine.kill()
	}
	return err == nil
}

func (p *process) getStorage() Storage {
	return Storage{Log: p.machine, StateMachine: p.machine, Identity: p.machine, Witness: p.machine}
}

func (p *process) bootstrap(descriptions map[NodeID]Description, startTime int64) {
	s, m := p.simulation, p.machine
	if s.cluster.IsRemoved(m.id) {
		m.kill()
		m.isRemoved, m.hasLostData = true, false
		return
	}
	bootstrap := Bootstrap{Initial: m.initial, PeerURLs: m.peerURLs, IsNew: !m.joinsExisting, HasForceFlag: p.config.ForceNewCluster, LeftoverWitness: m.witness}
	for _, peer := range s.machines {
		if m.resolvePeer(peer.id) != peer {
			continue
		}
		delete(descriptions, peer.id)
		_, isKnown := m.initial.GetMember(peer.id)
		if peer.getCore() != nil && !isKnown {
			// That peer dials this member.
			_, isKnown = peer.getCore().known.GetMember(m.id)
		}
		switch {
		case peer.id == m.id || !isKnown || !s.isReachable(m, peer):
		case peer.getCore() != nil:
			descriptions[peer.id] = Description{Known: peer.getCore().known, IsLeader: peer.isLeader()}
		case !peer.joinsExisting:
			descriptions[peer.id] = Description{Known: s.initial}
		}
	}
	identity, waitingReason, err := bootstrap.ChooseIdentity(descriptions, s.now > startTime+electionTime)
	switch {
	case err != nil:
		m.bootstrapReason = err.Error()
		m.kill()
	case identity == nil:
		m.bootstrapReason = waitingReason
		p.schedule(2*tickTime, func() { p.bootstrap(descriptions, startTime) })
	case p.runWorker(func() error { return StoreNewIdentity(p.getStorage(), *identity) }):
		p.startCore(*identity)
	}
}

func (p *process) startCore(identity Identity) {
	isOpen := p.runWorker(func() (err error) {
		if p.disk, err = OpenDisk(p.config, p.getStorage(), identity); err == nil {
			p.core, err = NewCore(p.config, p.disk, p)
		}
		return err
	})
	if isOpen {
		p.core.SetReplacementBytes(p.machine.maxSnapshotBytes)
		p.schedule(p.simulation.random.Int64N(tickTime), p.tick)
	}
}

func (p *process) tick() {
	s, m := p.simulation, p.machine
	if p.core.now%TicksPerHeartbeat == 0 {
		for _, member := range p.core.known.Members {
			if peer := m.resolvePeer(member.ID); peer.id != m.id && peer.resolvePeer(m.id) == m && peer.getCore() != nil && s.isReachable(m, peer) {
				p.connect(peer.process)
				roundTrip := 2 * getLinkDelay(m, peer)
				p.schedule(roundTrip, func() { p.core.HandleRoundTrip(peer.id, time.Duration(roundTrip)*timeUnit) })
			}
		}
	}
	if p.lastTickTime != 0 {
		p.core.SkipTicks(max((s.now-p.lastTickTime)/tickTime-1, 0))
	}
	p.lastTickTime = s.now
	p.core.Tick()
	if s.isChosen(s.getFlushPercent()) {
		m.flushedStore = m.store
	}
	if p.core.now%(2*TicksPerHeartbeat) == 0 && p.core.writes.snapshot == nil {
		m.deleteSegmentsBefore(p.core.PlanRetention(DiskUsage{FirstNeededSegment: m.GetFirstNeededSegment(), SnapshotSizeBytes: m.snapshotBytes, FreeBytes: 1 << 40}))
		if neededBytes := p.core.GetNeededSnapshotBytes(); neededBytes > 0 && m.canDefragment {
			p.schedule(electionTime, func() { m.snapshotBytes = min(m.snapshotBytes, neededBytes) })
		}
	}
	p.schedule(tickTime-5+s.random.Int64N(11), p.tick)
}

// getFlushPercent is zero under unlimited retention, so that scripted scenarios keep and replay the whole log.
func (s *simulation) getFlushPercent() int {
	if s.retention == NewUnlimitedRetentionPolicy() {
		return 0
	}
	return 5
}

func (s *simulation) isReachable(a, b *machine) bool {
	return b.process != nil && !b.isPaused && s.router(a, b, nil) == routeDeliver && s.router(b, a, nil) == routeDeliver
}

// connect models the handshakes in both directions.
func (p *process) connect(peer *process) {
	isConnected := p.confirmed[peer.core.id] == peer.config.Incarnation && peer.confirmed[p.core.id] == p.config.Incarnation
	if isConnected && p.simulation.keepsConnections {
		return
	}
	for _, pair := range [][2]*process{{p, peer}, {peer, p}} {
		dialer, acceptor := pair[0], pair[1]
		err := acceptor.core.AuthorizePeer(dialer.core.GetCredentials())
		if err != nil || dialer.core.AuthorizePeer(acceptor.core.GetCredentials()) != nil {
			delete(acceptor.confirmed, dialer.core.id)
			if errors.Is(err, ErrMemberRemoved) {
				dialer.schedule(1, dialer.core.HandleRemoval)
			}
		} else if acceptor.confirmed[dialer.core.id] != dialer.config.Incarnation {
			acceptor.confirmed[dialer.core.id] = dialer.config.Incarnation
			acceptor.core.SetPeerIncarnation(dialer.core.id, dialer.config.Incarnation)
			dialer.schedule(1, func() { dialer.core.HandleConnected(acceptor.core.id) })
		}
	}
}

// Send is weaker than the real transport: it duplicates, reorders, and delivers to the receiver's later processes.
func (p *process) Send(to NodeID, message Message) {
	s, target := p.simulation, p.machine.resolvePeer(to)
	chosenRoute := s.router(p.machine, target, message)
	if chosenRoute == routeDrop || s.isChosen(s.faultPercent) {
		return
	}
	switch message.(type) {
	case relayedAppend:
		s.statistics.relays++
	case readGrant:
		s.statistics.grants++
	}
	isSupported := message.getKind() < kindReadRequestWithGrant || target.process == nil || target.process.config.MaxFormat >= version.Format6
	s.check(isSupported, "%s does not support a message of kind %d", target.name, message.getKind())
	var encoded []byte
	for _, piece := range s.encoder.Encode(message) {
		encoded = append(encoded, piece.Data...)
	}
	deliver := func() {
		if receiver := target.process; receiver != nil && receiver.confirmed[p.machine.id] != 0 {
			s.check(target.runsSecondCluster == p.machine.runsSecondCluster, "%s has received a message of another cluster", target.name)
			decoded, err := DecodeMessage(encoded)
			s.check(err == nil, "%v", err)
			receiver.schedule(0, func() { receiver.core.Step(p.machine.id, p.config.Incarnation, decoded) })
		}
	}
	if chosenRoute == routeHold {
		s.held = append(s.held, deliver)
		return
	}
	s.schedule(getLinkDelay(p.machine, target)+s.drawDelay(), deliver)
	if s.isChosen(s.faultPercent) {
		s.schedule(s.drawDelay(), deliver)
	}
}

func getLinkDelay(a, b *machine) int64 { return a.linkDelay + a.distance + b.linkDelay + b.distance }

// releaseHeld delivers the held messages in their order.
func (s *simulation) releaseHeld() {
	for _, deliver := range s.held {
		s.schedule(1, deliver)
	}
	s.held = nil
}

func (p *process) StartAppend(work *AppendWork) {
	p.schedule(p.machine.syncTime+p.simulation.drawDelay(), func() {
		if p.machine.isDiskStalled {
			p.schedule(tickTime, func() { p.StartAppend(work) })
		} else if p.runWorker(func() error { return p.disk.Append(work) }) {
			p.schedule(1, p.core.FinishAppend)
		}
	})
}

func (p *process) StartApply(throughIndex uint64) {
	p.schedule(p.machine.applyTime+p.simulation.drawDelay(), func() {
		var result ApplyResult
		if p.runWorker(func() (err error) { result, err = p.disk.Apply(throughIndex); return err }) {
			p.schedule(1, func() { p.core.FinishApply(result) })
		}
	})
}

func (p *process) GetTime() time.Time {
	return time.Unix(0, 0).Add(time.Duration(p.simulation.now) * timeUnit)
}

func (p *process) SetTimer(expiryTime time.Time) {
	p.expiryTime = expiryTime
	p.schedule(int64(expiryTime.Sub(p.GetTime())/timeUnit)+1, func() {
		if p.expiryTime.Equal(expiryTime) {
			p.core.HandleTimer()
		}
	})
}

func (p *process) StartReadAhead(work ReadAheadWork) {
	s := p.simulation
	s.statistics.readAheads++
	p.schedule(s.drawDelay(), func() {
		s.isInWorker = true
		entries, err := p.disk.ReadAhead(work)
		s.isInWorker = false
		p.core.FinishReadAhead(work, entries, err)
	})
}

func (p *process) StartGrowthRecord(bool) {
	p.schedule(1, func() { p.core.FinishGrowthRecord(nil) })
}

func (p *process) CancelSnapshot(to NodeID) {
	if slices.Contains(p.stalledSnapshotReceivers, to) {
		p.schedule(p.simulation.drawDelay(), func() { p.core.FinishSnapshot(to, false) })
	}
}

func (p *process) StartSnapshot(to NodeID, term uint64) {
	if slices.Contains(p.stalledSnapshotReceivers, to) {
		return
	}
	s, target := p.simulation, p.machine.resolvePeer(to)
	finish := func(isSuccess bool) { p.schedule(s.drawDelay(), func() { p.core.FinishSnapshot(to, isSuccess) }) }
	snapshot := &simulatedSnapshot{store: p.machine.store, target: &target.simulatedDisk, onInstalled: func() { s.statistics.snapshots++ }}
	isTooLarge := target.maxSnapshotBytes != 0 && p.machine.snapshotBytes > target.maxSnapshotBytes
	s.schedule(s.random.Int64N(3*electionTime), func() {
		receiver := target.process
		if receiver == nil || receiver.core == nil || isTooLarge || !s.isReachable(p.machine, target) {
			finish(false)
			return
		}
		_, _ = receiver.core.OfferSnapshot(p.machine.id, p.config.Incarnation, term, snapshot) // An obsolete snapshot is discarded.
		receiver.flush()
		var awaitInstallation func()
		awaitInstallation = func() {
			if target.process == receiver && receiver.core.writes.snapshot != nil {
				s.schedule(tickTime, awaitInstallation)
			} else {
				finish(target.process == receiver)
			}
		}
		awaitInstallation()
	})
}

func (p *process) CompleteProposal(proposal *Proposal) {
	s := p.simulation
	close(proposal.Signal)
	index, isApplied := s.indexByRequest[string(proposal.Data)]
	switch {
	case proposal.Err == nil:
		s.check(proposal.Result == index, "request %.10q has the result %v, expected %d", proposal.Data, proposal.Result, index)
		s.observedIndex = max(s.observedIndex, index)
		s.statistics.writes++
	case errors.Is(proposal.Err, ErrNoLeader) || errors.Is(proposal.Err, ErrOverloaded) || errors.As(proposal.Err, new(*capacity.Refusal)):
		s.check(!isApplied, "request %.10q was refused with %v, and is applied at index %d", proposal.Data, proposal.Err, index)
		s.indexByRequest[string(proposal.Data)] = 0
	}
}
