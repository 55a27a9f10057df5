package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// maxProbeHeartbeatCount keeps a long election timeout from prolonging the wait for a voter that does not answer.
const maxProbeHeartbeatCount = 5

// hungVoterPauseDivisor limits the wait for a voter that already hangs to a fraction of the pause. See journal/bugs/probe-beside-a-hung-voter.md.
const hungVoterPauseDivisor = 10

// voterProbe is a handshake with every voter after a start or a pause, during which a restore or a forced recovery may have
// replaced this cluster. Peer messages wait for it, so no quorum forms before the member has seen the refusal of the new cluster.
// It is repeated after an election if another cluster has answered, so that a restored one suspends itself before this one commits a write.
type voterProbe struct {
	mutex sync.Mutex
	// lastRunningTime is when the process last had a tick or a peer message.
	lastRunningTime time.Time
	// hadLeader is whether the member knew a leader at lastRunningTime.
	hadLeader bool
	// hasMetOtherCluster is true if another cluster has refused this member since its last probe after an election.
	hasMetOtherCluster atomic.Bool
	// done is closed when the latest probe has ended.
	done chan struct{}
}

// startDueVoterProbe starts a probe at its first call, after a gap between two calls, and after such an election. It returns voterProbe.done.
func (n *Node) startDueVoterProbe() <-chan struct{} {
	probe := &n.voterProbe
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	now := time.Now()
	hasLeader := n.view.Load().leader != 0
	mustAnnounceLeader := hasLeader && !probe.hadLeader && probe.hasMetOtherCluster.Swap(false)
	// After a shorter gap, the regular dials reach a new cluster during its wait of one election timeout.
	if pauseDuration := now.Sub(probe.lastRunningTime); mustAnnounceLeader || pauseDuration > n.options.ElectionTimeout-n.options.getDialInterval() {
		done := make(chan struct{})
		probe.done = done
		n.workers.Go(func() {
			defer close(done)
			n.probeVoters(pauseDuration)
		})
	}
	probe.lastRunningTime, probe.hadLeader = now, hasLeader
	return probe.done
}

func (n *Node) getProbeTimeout(id NodeID, pauseDuration time.Duration) time.Duration {
	timeout := min(n.options.ElectionTimeout/2, maxProbeHeartbeatCount*n.options.HeartbeatInterval)
	if n.transport.IsPeerHung(uint64(id)) {
		return min(timeout, pauseDuration/hungVoterPauseDivisor)
	}
	return timeout
}

func (n *Node) probeVoters(pauseDuration time.Duration) {
	current := n.view.Load()
	var handshakes sync.WaitGroup
	for _, id := range current.known.GetVoterIDs() {
		if id != current.id {
			handshakes.Go(func() {
				ctx, cancel := context.WithTimeout(n.ctx, n.getProbeTimeout(id, pauseDuration))
				defer cancel()
				n.transport.ProbePeer(ctx, uint64(id))
			})
		}
	}
	handshakes.Wait()
}
