package leadership

// advantageDecayFactor is how many ticks of advantage a voter loses in each tick in which it is not better than the leader.
const advantageDecayFactor = 3

// Follower is the leader's knowledge of a verified voter that answers its heartbeats.
type Follower struct {
	ID NodeID
	// IsCurrent is true if the voter has stored every committed entry.
	IsCurrent bool
	// HasMoreDiskSpace compares the voter with the leader.
	HasMoreDiskSpace bool
	// Distance is the voter's last report of it.
	Distance Distance
}

// Transfer is a decision to make Successor the leader.
type Transfer struct {
	Successor NodeID
	Reason    Reason
	// LeaderTicks and SuccessorTicks are the commit delays that were compared.
	LeaderTicks, SuccessorTicks int64
}

// Action is what the leader must do after a tick.
type Action int

const (
	// ActionNone means that the leader stays.
	ActionNone Action = iota
	// ActionStartTransfer is returned once for each Transfer, and ActionContinueTransfer until its deadline.
	ActionStartTransfer
	ActionContinueTransfer
	// ActionStepDown is returned once, when IsSteppingDown becomes true.
	ActionStepDown
)

// Selector compares a leader with the other voters. It lives for one term.
type Selector struct {
	monitor    *Monitor
	lastTickAt int64
	// advantageTicks holds for how long each voter has been better than the leader, up to timing.confirmationTicks.
	advantageTicks map[NodeID]int64
	// transfer is the zero value unless it runs.
	transfer          Transfer
	transferStartedAt int64
	isSteppingDown    bool
	// hasTriedWhileExhausted is set by the first transfer from an exhausted disk, which ignores the backoff because Puts wait for it.
	hasTriedWhileExhausted bool
	// accepted is nil unless an operator has chosen this leader. It is the leader's worst score before the tick acceptingUntil.
	accepted       *Score
	acceptingUntil int64
}

// NewSelector returns the Selector of a member that has just been elected. A leader that an
// operator has chosen transfers only for an urgent Reason, or once it is worse than it was at its election.
func NewSelector(monitor *Monitor, isChosenByOperator bool) *Selector {
	s := &Selector{monitor: monitor, lastTickAt: monitor.now, advantageTicks: map[NodeID]int64{}}
	if isChosenByOperator {
		s.accepted, s.acceptingUntil = &Score{}, monitor.now+monitor.electionTicks
		monitor.requestMeasurement()
	}
	return s
}

// IsSteppingDown reports whether the leader must send no more appends and heartbeats in this term, so that the others elect a new one.
func (s *Selector) IsSteppingDown() bool { return s.isSteppingDown }

// Tick follows each Monitor.Tick. The Transfer is valid unless the Action is ActionNone.
func (s *Selector) Tick(followers []Follower) (Action, Transfer) {
	m := s.monitor
	state, elapsedTicks := m.host.GetMemberState(), m.now-s.lastTickAt
	s.lastTickAt = m.now
	if len(state.VoterIDs) == 0 {
		return ActionNone, Transfer{}
	}
	if s.transfer.Successor != 0 {
		return s.advanceTransfer(state), s.transfer
	}
	// The scores then show whether a nearer voter is as healthy as the leader.
	var ownDistance Distance
	if s.accepted == nil && m.backoff.allowsTransfer(m.now, m.electionTicks, ReasonDistance) {
		ownDistance = m.GetDistance(state.VoterIDs)
	}
	for _, follower := range followers {
		if follower.HasMoreDiskSpace || follower.Distance.isMuchNearer(ownDistance) {
			m.requestMeasurement()
		}
	}
	if !m.isMeasuring() {
		clear(s.advantageTicks)
		return ActionNone, Transfer{}
	}
	if s.transfer = s.chooseTransfer(state, followers, elapsedTicks); s.transfer.Successor == 0 {
		return ActionNone, Transfer{}
	}
	s.transferStartedAt, s.hasTriedWhileExhausted = m.now, s.hasTriedWhileExhausted || state.IsDiskExhausted
	m.backoff = backoff{level: min(m.backoff.getLevel(m.now, m.electionTicks)+1, maxBackoffLevel), lastTransferAt: m.now}
	report := m.newReport(state)
	report.BackoffLevel = m.backoff.level
	m.broadcastReport(state, report)
	return ActionStartTransfer, s.transfer
}

func (s *Selector) advanceTransfer(state MemberState) Action {
	m := s.monitor
	if s.isSteppingDown {
		return ActionNone
	}
	m.backoff.lastTransferAt = m.now
	switch {
	case m.now < s.transferStartedAt+s.getTransferTimeoutTicks():
		return ActionContinueTransfer
	case s.transfer.Reason == ReasonStalled && s.findAdvantage(m.computeScore(state), s.transfer.Successor) == ReasonStalled:
		s.isSteppingDown = true
		return ActionStepDown
	default:
		s.transfer = Transfer{}
		clear(s.advantageTicks)
		return ActionNone
	}
}

// getTransferTimeoutTicks covers several round trips. It is short if the leader's entries do not reach the successor.
func (s *Selector) getTransferTimeoutTicks() int64 {
	m := s.monitor
	roundTrip := m.getRoundTrip(s.transfer.Successor)
	if !roundTrip.isBounded() {
		return m.probeIntervalTicks
	}
	if s.transfer.Reason == ReasonStalled && m.getReport(s.transfer.Successor).Score.HasElectableMajority {
		// Stepping down is faster than a transfer over slow links.
		roundTrip = Delay{}
	}
	return min(m.overdueTicks+4*(roundTrip.MaxTicks+s.transfer.SuccessorTicks), m.maxTransferTicks)
}

// chooseTransfer updates advantageTicks, and returns the zero Transfer if none is due.
func (s *Selector) chooseTransfer(state MemberState, followers []Follower, elapsedTicks int64) (chosen Transfer) {
	m := s.monitor
	own := m.computeScore(state)
	isAccepted := s.updateAcceptedScore(own)
	for _, id := range state.VoterIDs {
		if s.findAdvantage(own, id) == reasonNone {
			s.advantageTicks[id] = max(s.advantageTicks[id]-advantageDecayFactor*elapsedTicks, 0)
		} else {
			s.advantageTicks[id] = min(s.advantageTicks[id]+elapsedTicks, m.confirmationTicks)
		}
	}
	for _, follower := range followers {
		reason, score := s.findAdvantage(own, follower.ID), m.getReport(follower.ID).Score
		if !s.isTransferDue(follower, reason, own) || (isAccepted && !reason.isUrgent()) {
			continue
		}
		if chosen.Successor == 0 || m.isPreferredSuccessor(score, m.getReport(chosen.Successor).Score) {
			chosen = Transfer{Successor: follower.ID, Reason: reason, LeaderTicks: own.Commit.MinTicks, SuccessorTicks: score.Commit.MaxTicks}
		}
	}
	return chosen
}

// findAdvantage returns why voter id is better than the leader, whose score is own, or reasonNone.
func (s *Selector) findAdvantage(own Score, id NodeID) Reason {
	m := s.monitor
	report := m.getReport(id)
	// A voter that the leader's entries do not reach cannot take over by a transfer, only by an election.
	if !report.IsMeasuring || (!report.Score.HasElectableMajority && !m.getRoundTrip(id).isBounded()) {
		return reasonNone
	}
	return m.compareScores(own, report.Score)
}

func (s *Selector) isTransferDue(follower Follower, reason Reason, own Score) bool {
	m := s.monitor
	requiredTicks := m.confirmationTicks
	if reason.isUrgent() {
		requiredTicks = m.urgentConfirmationTicks
	}
	isAllowed := m.backoff.allowsTransfer(m.now, m.electionTicks, reason) || own.IsDiskExhausted && !s.hasTriedWhileExhausted
	// A transfer blocks writes until the successor has caught up.
	return reason != reasonNone && s.advantageTicks[follower.ID] >= requiredTicks && (follower.IsCurrent || reason == ReasonStalled) && isAllowed
}

// updateAcceptedScore reports whether own is no worse than the score that an operator has accepted.
func (s *Selector) updateAcceptedScore(own Score) bool {
	if s.accepted == nil {
		return false
	}
	if s.monitor.now < s.acceptingUntil {
		s.accepted.Commit.MaxTicks = max(s.accepted.Commit.MaxTicks, min(own.Commit.MinTicks, s.monitor.stallTicks))
		s.accepted.FailedInboundCount = max(s.accepted.FailedInboundCount, own.FailedInboundCount)
	}
	return s.monitor.compareScores(own, *s.accepted) == reasonNone
}
