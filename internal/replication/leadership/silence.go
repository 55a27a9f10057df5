package leadership

import "levee.example/levee/internal/replication/consensus/membership"

// Reads and lease renewals are confirmed by a majority, never by a clock. So an early election can cost time, but not safety.
// See journal/fast-failover.md.

const (
	// latenessFactor times the recent lateness is added to Config.MinSilenceTicks.
	latenessFactor = 4
	// latenessElectionTimeouts is how long a late heartbeat or a late tick counts.
	latenessElectionTimeouts = 30
)

// silence is a follower's measurement of the gaps between its leader's messages.
type silence struct {
	// ticks counts the ticks that this process has run since the last message, which arrived at the tick startedAt.
	ticks, startedAt int64
	lateness         expiringMaximum
	// hasLeaderResigned is true if the leader has announced that it sends no further message.
	hasLeaderResigned bool
}

// Verdict says whether a follower must replace its leader before the election timeout.
type Verdict int

const (
	// VerdictKeepLeader means that no majority finds the leader silent.
	VerdictKeepLeader Verdict = iota
	// VerdictVote means that a majority does, and that another member of it campaigns first.
	VerdictVote
	// VerdictCampaign means that this member has the newest log of those that could commit. The lowest ID wins a tie.
	VerdictCampaign
)

// ObserveLeaderMessage reports a Raft message of the member that was already known as the leader.
func (m *Monitor) ObserveLeaderMessage() {
	if m.silence.hasLeaderResigned {
		// The resignation has overtaken this message.
		return
	}
	m.recordLateness(m.silence.ticks - m.config.HeartbeatTicks)
	m.ResetSilence()
}

// ResetSilence reports that the leader has changed, or that its messages could not be received.
func (m *Monitor) ResetSilence() {
	m.silence.ticks, m.silence.startedAt, m.silence.hasLeaderResigned = 0, m.now, false
}

// AnnounceResignation tells the other voters that this member has stopped leading in its current term.
func (m *Monitor) AnnounceResignation() {
	if state := m.host.GetMemberState(); len(state.VoterIDs) > 0 {
		report := m.newReport(state)
		report.ResignedTerm = state.Term
		m.broadcastReport(state, report)
	}
}

// handleResignation makes the leader count as silent at once, however late its earlier messages were.
func (m *Monitor) handleResignation(from NodeID, term uint64) {
	if state := m.host.GetMemberState(); len(state.VoterIDs) > 0 && from == state.LeaderID && term == state.Term {
		// The reports of this tick count, even if the leader's last message has arrived in it too.
		m.silence.hasLeaderResigned, m.silence.startedAt = true, min(m.silence.startedAt, m.now-1)
		m.requestMeasurement()
		m.broadcastReport(state, m.newReport(state))
	}
}

// recordLateness ignores one tick, which is the resolution. It also ignores an election timeout or more, which is a fault and not load.
func (m *Monitor) recordLateness(ticks int64) {
	if 1 < ticks && ticks < m.electionTicks {
		m.silence.lateness.addValue(m.now, ticks, latenessElectionTimeouts*m.electionTicks)
	}
}

func (m *Monitor) getSilenceTimeoutTicks() int64 {
	return m.config.MinSilenceTicks + latenessFactor*m.silence.lateness.getTicks(m.now)
}

// IsLeaderSilent reports whether the leader's next message is later than the recent load explains, or will not come.
func (m *Monitor) IsLeaderSilent() bool {
	return m.silence.hasLeaderResigned || m.silence.ticks >= m.getSilenceTimeoutTicks()
}

// TickSilence follows each Tick of a member that does not lead.
func (m *Monitor) TickSilence() {
	if m.silence.ticks++; m.silence.ticks != m.getSilenceTimeoutTicks() {
		return
	}
	if state := m.host.GetMemberState(); len(state.VoterIDs) > 0 {
		m.broadcastReport(state, m.newReport(state))
	}
}

// JudgeLeader runs on a follower after TickSilence and HandleReport.
func (m *Monitor) JudgeLeader() Verdict {
	if !m.IsLeaderSilent() {
		return VerdictKeepLeader
	}
	state, agreeingCount, verdict := m.host.GetMemberState(), 1, VerdictCampaign
	for _, id := range state.VoterIDs {
		peer := m.getLink(id)
		if peer.reportedAt <= m.silence.startedAt {
			continue
		}
		if peer.report.SilentTerm == state.Term {
			agreeingCount++
		}
		// A voter that requests a measurement is probably about to agree. Without it, two majorities would choose different candidates.
		mayCampaign := peer.report.RequestsMeasurement && peer.report.Score.Commit.isBounded()
		// An exhausted voter does not campaign first if this one can commit without it.
		mayCampaign = mayCampaign && (!peer.report.Score.IsDiskExhausted || state.IsDiskExhausted)
		if order := compareLogPositions(peer.report.LastEntry, state.LastEntry); mayCampaign && (order > 0 || (order == 0 && id < m.config.ID)) {
			verdict = VerdictVote
		}
	}
	if len(state.VoterIDs) == 0 || !membership.IsMajority(agreeingCount, len(state.VoterIDs)) {
		return VerdictKeepLeader
	}
	if m.isMeasuring() && !m.computeScore(state).Commit.isBounded() {
		return VerdictVote
	}
	return verdict
}
