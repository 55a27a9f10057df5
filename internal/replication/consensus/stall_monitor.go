package consensus

import (
	"context"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus/protocol"
)

// progressSample is one periodic observation of a member.
type progressSample struct {
	hasLeader, isApplying bool
	// isProbeApplied means that the member has applied everything that was committed when its probe began. The next sample has a new probe.
	isProbeApplied bool
	// applyWorkCount rises while apply works, also within one long command.
	applyWorkCount uint64
}

// Progress is the result of one sample, of which there are two in an election timeout.
type Progress struct {
	// IsStalled means that the member has a leader, but has made no progress for the request timeout.
	IsStalled bool
	// IsDelayed means that the member does not serve, or that a read has waited for an election timeout, with or
	// without a leader. Unlike a stall, it ends with any read, so a cluster whose members are all slow still admits calls.
	IsDelayed    bool
	IsLeaderless bool
}

// stallDetector decides whether a member is stalled: it has a leader, but has waited for timeout to learn of
// committed entries, or to receive, store or apply them. Time in which apply works is no waiting, so
// neither a backlog nor a long command stalls a member. The stall ends with a probe that waits for less.
type stallDetector struct {
	timeout, sampleInterval time.Duration

	isStalled bool
	// probeDelay is how long the current probe has waited, and applyDelay how long apply has run without working.
	probeDelay, applyDelay time.Duration
	applyWorkCount         uint64
	// readDelay is how long the current probe has waited since apply last worked, with or without a leader.
	readDelay time.Duration
}

// addSample counts samples, not elapsed time, so a pause of the process is no stall.
func (d *stallDetector) addSample(sample progressSample) (isStalled bool) {
	if d.applyDelay += d.sampleInterval; !sample.isApplying || sample.applyWorkCount != d.applyWorkCount {
		d.applyDelay, d.applyWorkCount = 0, sample.applyWorkCount
	}
	switch isApplyWorking := sample.isApplying && d.applyDelay < d.timeout; {
	case sample.isProbeApplied:
		d.isStalled, d.probeDelay, d.readDelay = d.probeDelay >= d.timeout, 0, 0
	case isApplyWorking:
		d.readDelay = 0
	case sample.hasLeader:
		d.probeDelay, d.readDelay = d.probeDelay+d.sampleInterval, d.readDelay+d.sampleInterval
		d.isStalled = d.isStalled || d.probeDelay >= d.timeout
	default:
		d.readDelay += d.sampleInterval
	}
	return d.isStalled
}

// MonitorStalls calls report after each sample, until ctx ends.
// getApplyWorkCount returns a number that rises while the StateMachine works, and must not block.
func (n *Node) MonitorStalls(ctx context.Context, getApplyWorkCount func() uint64, report func(Progress)) {
	detector := stallDetector{timeout: n.options.RequestTimeout, sampleInterval: n.options.ElectionTimeout / 2}
	var probe *protocol.ReadBatch
	for wait.SleepFor(ctx, detector.sampleInterval) == nil {
		var sample progressSample
		isServing := n.hasBegunServing()
		if isServing && n.CheckServable() == nil && n.lockCore() {
			leader, _ := n.core.GetLeadership()
			// During a dispute the leader defers the probe, which is no stall.
			sample = progressSample{hasLeader: leader != 0 && !n.core.IsDisputed(), isApplying: n.core.IsApplying(), applyWorkCount: getApplyWorkCount()}
			probe, sample.isProbeApplied = n.advanceProbeLocked(probe)
			n.unlock()
		}
		isStalled := detector.addSample(sample)
		leader, _, _ := n.GetLeadership()
		report(Progress{IsStalled: isStalled, IsDelayed: !isServing || detector.readDelay >= 2*detector.sampleInterval, IsLeaderless: leader == 0})
		if !isServing {
			detector.readDelay = 0
		}
	}
}

// advanceProbeLocked replaces probe if its read index is applied, or if it has failed without one.
func (n *Node) advanceProbeLocked(probe *protocol.ReadBatch) (next *protocol.ReadBatch, isApplied bool) {
	if probe == nil {
		return n.core.RequestRead(), false
	}
	select {
	case <-probe.Confirmed:
		if index := n.core.GetReadIndex(probe); index <= n.core.GetAppliedIndex() {
			return n.core.RequestRead(), index != 0
		}
	default:
	}
	return probe, false
}
