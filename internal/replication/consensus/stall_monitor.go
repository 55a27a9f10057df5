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

// stallDetector decides whether a member is stalled: it has a leader, but has waited for timeout to learn of
// committed entries, or to receive, store or apply them. Time in which apply works is no waiting, so
// neither a backlog nor a long command stalls a member. The stall ends with a probe that waits for less.
type stallDetector struct {
	timeout, sampleInterval time.Duration

	isStalled bool
	// probeDelay is how long the current probe has waited, and applyDelay how long apply has run without working.
	probeDelay, applyDelay time.Duration
	applyWorkCount         uint64
}

// addSample counts samples, not elapsed time, so a pause of the process is no stall.
func (d *stallDetector) addSample(sample progressSample) (isStalled bool) {
	if d.applyDelay += d.sampleInterval; !sample.isApplying || sample.applyWorkCount != d.applyWorkCount {
		d.applyDelay, d.applyWorkCount = 0, sample.applyWorkCount
	}
	switch isApplyWorking := sample.isApplying && d.applyDelay < d.timeout; {
	case sample.isProbeApplied:
		d.isStalled, d.probeDelay = d.probeDelay >= d.timeout, 0
	case sample.hasLeader && !isApplyWorking:
		d.probeDelay += d.sampleInterval
		d.isStalled = d.isStalled || d.probeDelay >= d.timeout
	}
	return d.isStalled
}

// MonitorStalls reports after each sample, until ctx ends, whether the member has a leader but has made no
// progress for the request timeout.
// getApplyWorkCount returns a number that rises while the StateMachine works, and must not block.
func (n *Node) MonitorStalls(ctx context.Context, getApplyWorkCount func() uint64, report func(isStalled bool)) {
	detector := stallDetector{timeout: n.options.RequestTimeout, sampleInterval: n.options.ElectionTimeout / 2}
	var probe *protocol.ReadBatch
	for wait.SleepFor(ctx, detector.sampleInterval) == nil {
		var sample progressSample
		if n.WaitServing(ctx) == nil && n.CheckServable() == nil && n.lockCore() {
			leader, _ := n.core.GetLeadership()
			sample = progressSample{hasLeader: leader != 0, isApplying: n.core.IsApplying(), applyWorkCount: getApplyWorkCount()}
			probe, sample.isProbeApplied = n.advanceProbeLocked(probe)
			n.unlock()
		}
		isStalled := detector.addSample(sample)
		report(isStalled)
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
