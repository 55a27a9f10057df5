// Package leadership decides when another voter should lead. While requests are delayed, the Monitor of each voter
// measures its links, its disk and its apply, and reports a Score. The leader's Selector compares those with its own.
// The package has no goroutines, sockets or clock, and its types are not safe for concurrent use.
package leadership

import (
	"math/rand/v2"

	"levee.example/levee/internal/replication/consensus/membership"
)

// applyDelayDivisor discounts the apply delay. A leader's slow apply delays the other members' writes only once its backlog is at the limit.
const applyDelayDivisor = 4

// MemberState is what a Monitor cannot measure.
type MemberState struct {
	// VoterIDs is empty if this member must not send probes or reports. Otherwise it includes this member.
	VoterIDs  []NodeID
	LeaderID  NodeID
	Term      uint64
	LastEntry LogPosition
	// IsVerified is false while the member neither votes nor counts toward a commit.
	IsVerified, CanCampaign    bool
	IsDiskLow, IsDiskExhausted bool
}

// Host performs a Monitor's I/O. Its methods must not block or call the Monitor.
type Host interface {
	GetMemberState() MemberState
	// SendProbe must not share a connection with other messages, because a lost probe blocks all that follows it.
	SendProbe(to NodeID, probe Probe)
	SendReport(to NodeID, report Report)
	// RequestSync leads to a write of the log, with Monitor.StartSync and Monitor.FinishSync.
	RequestSync()
}

// Config holds the settings of a Monitor.
type Config struct {
	ID NodeID
	// HeartbeatTicks is the heartbeat interval, and ElectionTicks the election timeout, which must be at least 20.
	HeartbeatTicks, ElectionTicks int64
	// MinSilenceTicks is the shortest silence after which a majority replaces its leader.
	MinSilenceTicks int64
	Random          *rand.Rand
}

// Monitor measures one member. It lives as long as the process.
type Monitor struct {
	timing
	config Config
	host   Host

	now, nextProbeAt int64
	// requestingUntil follows this member's own delays, and measuringUntil those of any voter.
	requestingUntil, measuringUntil int64
	sync, apply                     delayMeter
	links                           map[NodeID]*link
	backoff                         backoff
	silence                         silence
}

// link is what a Monitor knows of another voter.
type link struct {
	// roundTrip runs from the oldest probe that is unanswered.
	roundTrip       delayMeter
	lastProbeAt     int64
	report          Report
	reportedAt      int64
	lowestRoundTrip lowestRoundTrip
}

// NewMonitor returns a Monitor that has measured nothing.
func NewMonitor(config Config, host Host) *Monitor {
	return &Monitor{timing: newTiming(config.ElectionTicks), config: config, host: host, links: map[NodeID]*link{}}
}

// StartSync reports that a synchronous write of the log has started. Only the whole ticks of its duration count.
func (m *Monitor) StartSync() { m.sync.startOperation(m.now + 1) }

// FinishSync reports that the write has ended.
func (m *Monitor) FinishSync() {
	m.sync.finishOperation(m.now, m.sync.getRunningTicks(m.now), m.sampleLifetimeTicks)
}

// StartApply reports that an apply step has started.
func (m *Monitor) StartApply() { m.apply.startOperation(m.now) }

// FinishApply reports that the step has ended. It counts for as long again, because the leader may still run the same step.
func (m *Monitor) FinishApply() {
	durationTicks := m.apply.getRunningTicks(m.now)
	m.apply.finishOperation(m.now, durationTicks, max(durationTicks, m.sampleLifetimeTicks))
}

// ObserveDelay reports for how long a request, an entry or a heartbeat has been outstanding. A long delay makes all voters measure.
func (m *Monitor) ObserveDelay(ticks int64) {
	if ticks > m.marginTicks {
		m.requestMeasurement()
	}
}

func (m *Monitor) requestMeasurement() {
	m.requestingUntil, m.measuringUntil = m.now+m.measurementTicks, m.now+m.measurementTicks
}

// RemovePeer discards the measurements of member id, after its removal or restart.
func (m *Monitor) RemovePeer(id NodeID) { delete(m.links, id) }

func (m *Monitor) getLink(id NodeID) *link {
	if m.links[id] == nil {
		m.links[id] = &link{}
	}
	return m.links[id]
}

// getReport returns the zero Report if the last one of member id has expired.
func (m *Monitor) getReport(id NodeID) Report {
	if peer := m.getLink(id); m.now < peer.reportedAt+m.electionTicks {
		return peer.report
	}
	return Report{}
}

func (m *Monitor) isMeasuring() bool { return m.now < m.measuringUntil }

// SkipTicks reports that the process has not run for tickCount ticks. A long pause counts only in part, because the answers to it are still unread.
func (m *Monitor) SkipTicks(tickCount int64) {
	m.now += min(tickCount, m.overdueTicks)
	m.recordLateness(tickCount)
}

// Tick advances time. A cluster without delays sends nothing and writes nothing.
func (m *Monitor) Tick() {
	if m.now++; !m.isMeasuring() || m.now < m.nextProbeAt {
		return
	}
	// The random part keeps the probes out of phase with a member that is throttled periodically.
	m.nextProbeAt = m.now + m.probeIntervalTicks/2 + m.config.Random.Int64N(m.probeIntervalTicks)
	state := m.host.GetMemberState()
	if len(state.VoterIDs) == 0 {
		return
	}
	if !m.IsLeaderSilent() {
		m.probeDisk(state)
	}
	m.broadcastReport(state, m.newReport(state))
	for _, id := range state.VoterIDs {
		if id != m.config.ID {
			m.probeLink(id)
		}
	}
}

func (m *Monitor) probeLink(id NodeID) {
	peer := m.getLink(id)
	if !peer.roundTrip.isRunning {
		peer.roundTrip.startOperation(m.now)
	} else if m.now < peer.lastProbeAt+min(2*peer.roundTrip.lastTicks, m.overdueTicks) {
		// On a slow link, repeated probes would take the bandwidth of the entries.
		return
	}
	peer.lastProbeAt = m.now
	m.host.SendProbe(id, Probe{SentAt: m.now})
}

// probeDisk writes only if the log is idle. An exhausted disk keeps its space for votes.
// No probe runs for a voter whose leader is silent, because the write would delay the election.
func (m *Monitor) probeDisk(state MemberState) {
	if len(state.VoterIDs) > 1 && !state.IsDiskExhausted && !m.sync.isRunning && m.now >= m.sync.finishedAt+m.probeIntervalTicks/2 {
		m.host.RequestSync()
	}
}

// HandleProbe answers a probe of member from.
func (m *Monitor) HandleProbe(from NodeID, probe Probe) {
	if state := m.host.GetMemberState(); len(state.VoterIDs) > 0 {
		if m.getReport(from).SilentTerm == 0 {
			m.probeDisk(state)
		}
		report := m.newReport(state)
		report.ProbeSentAt = probe.SentAt
		m.sendReport(from, report)
	}
}

// HandleReport records a report of member from.
func (m *Monitor) HandleReport(from NodeID, report Report) {
	peer := m.getLink(from)
	peer.report, peer.reportedAt = report, m.now
	if report.RequestsMeasurement {
		m.measuringUntil = max(m.measuringUntil, m.now+m.electionTicks)
	}
	if report.ResignedTerm != 0 {
		m.handleResignation(from, report.ResignedTerm)
	}
	if report.BackoffLevel > 0 {
		m.backoff = backoff{level: min(report.BackoffLevel, maxBackoffLevel), lastTransferAt: m.now}
	}
	if meter := &peer.roundTrip; meter.isRunning && meter.startedAt <= report.ProbeSentAt && report.ProbeSentAt <= peer.lastProbeAt {
		meter.finishOperation(m.now, m.now-report.ProbeSentAt, m.sampleLifetimeTicks)
		if report.ProbeSentAt < peer.lastProbeAt {
			meter.startOperation(peer.lastProbeAt)
		}
	}
}

func (m *Monitor) newReport(state MemberState) Report {
	report := Report{RequestsMeasurement: m.now < m.requestingUntil, Store: m.sync.getDelay(m.now, m.overdueTicks), IsMeasuring: m.isMeasuring()}
	report.CanVote, report.LastEntry = state.IsVerified && report.Store.isBounded(), state.LastEntry
	if !state.IsVerified || state.IsDiskExhausted {
		report.Store = newUnboundedDelay()
	}
	if report.IsMeasuring {
		report.Score = m.computeScore(state)
	}
	if m.IsLeaderSilent() {
		report.SilentTerm = state.Term
	}
	return report
}

func (m *Monitor) sendReport(to NodeID, report Report) {
	if report.IsMeasuring {
		report.RoundTrip = m.getRoundTrip(to)
	}
	m.host.SendReport(to, report)
}

func (m *Monitor) broadcastReport(state MemberState, report Report) {
	for _, id := range state.VoterIDs {
		if id != m.config.ID {
			m.sendReport(id, report)
		}
	}
}

func (m *Monitor) getRoundTrip(id NodeID) Delay {
	return m.getLink(id).roundTrip.getDelay(m.now, m.overdueTicks)
}

// computeScore requires state.VoterIDs.
func (m *Monitor) computeScore(state MemberState) Score {
	score := Score{IsDiskLow: state.IsDiskLow, IsDiskExhausted: state.IsDiskExhausted, Distance: m.GetDistance(state.VoterIDs)}
	delays, voteCount := make([]Delay, len(state.VoterIDs)), 1
	for i, id := range state.VoterIDs {
		if id == m.config.ID {
			continue
		}
		roundTrip, report := m.getRoundTrip(id), m.getReport(id)
		if !roundTrip.isBounded() {
			score.FailedOutboundCount++
		}
		if !report.RoundTrip.isBounded() {
			score.FailedInboundCount++
		}
		canSendEntries := id != state.LeaderID && report.RoundTrip.isBounded()
		if report.CanVote && (canSendEntries || compareLogPositions(report.LastEntry, state.LastEntry) <= 0) {
			voteCount++
		}
		// The peer's probes test the direction of its requests. They also meet this member's pauses, during which it sends no probe.
		delays[i] = addDelays(getLongerDelay(roundTrip, report.RoundTrip), report.Store)
	}
	score.Commit = getLongerDelay(getQuorumDelay(delays), m.getLocalDelay(state))
	score.HasElectableMajority = membership.IsMajority(voteCount, len(state.VoterIDs))
	return score
}

func (m *Monitor) getLocalDelay(state MemberState) Delay {
	applyTicks := m.apply.getRunningTicks(m.now)
	if state.LeaderID != m.config.ID {
		if !state.IsVerified || !state.CanCampaign {
			return newUnboundedDelay()
		}
		applyTicks = max(applyTicks, m.apply.recent.getTicks(m.now))
	}
	applyTicks /= applyDelayDivisor
	return getLongerDelay(m.sync.getDelay(m.now, m.overdueTicks), Delay{MinTicks: applyTicks, MaxTicks: applyTicks})
}
