package protocol

import (
	"levee.example/levee/internal/replication/leadership"
)

// healthState connects the Core to package leadership.
type healthState struct {
	monitor *leadership.Monitor
	// sampledIndex was the leader's last entry at the tick sampledAt. It is replaced once it is applied.
	sampledIndex uint64
	sampledAt    int64
	// lastHeartbeatAt is when this follower last received a heartbeat of its leader.
	lastHeartbeatAt int64
}

func (c *Core) newMonitor() *leadership.Monitor {
	config := leadership.Config{ID: c.id, HeartbeatTicks: TicksPerHeartbeat, ElectionTicks: c.ElectionTicks, MinSilenceTicks: c.MinSilenceTicks, Random: c.Random}
	return leadership.NewMonitor(config, (*monitorHost)(c))
}

// tickHealth passes the delays that clients could notice to the monitor.
func (c *Core) tickHealth() {
	health := &c.health
	switch {
	case c.leading != nil:
		if c.applied.Index >= health.sampledIndex {
			health.sampledIndex, health.sampledAt = c.lastEntry.Index, c.now
		}
		health.monitor.ObserveDelay(c.now - health.sampledAt)
	case c.leader != 0:
		health.monitor.ObserveDelay(c.now - health.lastHeartbeatAt - TicksPerHeartbeat)
		if len(c.proposals.inFlight) > 0 {
			health.monitor.ObserveDelay(c.now - c.proposals.inFlight[0].sentAt)
		}
	}
	health.monitor.Tick()
}

// SkipTicks reports that the process was paused or starved for tickCount ticks before the next Tick call. No request times out because of them.
func (c *Core) SkipTicks(tickCount int64) {
	c.health.monitor.SkipTicks(tickCount)
	// A leader that rarely runs must still notice that no majority answers. The limit leaves it several ticks to read the answers.
	for i := int64(0); i < min(tickCount, c.ElectionTicks/4) && c.leading != nil; i++ {
		c.tickRaft()
	}
}

// monitorHost is the Core as its leadership.Monitor sees it.
type monitorHost Core

func (h *monitorHost) GetMemberState() leadership.MemberState {
	c := (*Core)(h)
	if !c.cluster.IsVoter(c.id) {
		return leadership.MemberState{}
	}
	return leadership.MemberState{
		VoterIDs: c.cluster.GetVoterIDs(), LeaderID: c.leader, Term: c.term, IsVerified: c.recovery.isVerified, CanCampaign: c.canCampaign(),
		IsDiskLow: c.getReportedDiskSpace() != DiskSpaceAvailable, IsDiskExhausted: c.refusesEntries(), LastEntry: leadership.LogPosition(c.lastEntry),
	}
}

func (h *monitorHost) SendProbe(to NodeID, probe leadership.Probe) {
	h.host.Send(to, healthProbe(probe))
}

func (h *monitorHost) SendReport(to NodeID, report leadership.Report) {
	h.host.Send(to, healthReport(report))
}

func (h *monitorHost) RequestSync() { (*Core)(h).getPendingAppend().mustSync = true }
