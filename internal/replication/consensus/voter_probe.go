package consensus

import (
	"context"
	"sync"
	"time"
)

// maxProbeHeartbeatCount keeps a long election timeout from prolonging the wait for a voter that does not answer.
const maxProbeHeartbeatCount = 5

// voterProbe is a handshake with every voter after a start or a pause, during which a restore or a forced recovery may have
// replaced this cluster. Peer messages wait for it, so no quorum forms before the member has seen the refusal of the new cluster.
type voterProbe struct {
	mutex sync.Mutex
	// lastRunningTime is when the process last had a tick or a peer message.
	lastRunningTime time.Time
	// done is closed when the latest probe has ended.
	done chan struct{}
}

// probeVotersAfterPause starts a probe at its first call, and after a gap between two calls. It returns voterProbe.done.
func (n *Node) probeVotersAfterPause() <-chan struct{} {
	probe := &n.voterProbe
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	now := time.Now()
	// After a shorter gap, the regular dials reach a new cluster during its wait of one election timeout.
	if now.Sub(probe.lastRunningTime) > n.options.ElectionTimeout-n.options.getDialInterval() {
		done := make(chan struct{})
		probe.done = done
		n.workers.Go(func() {
			defer close(done)
			n.probeVoters()
		})
	}
	probe.lastRunningTime = now
	return probe.done
}

func (n *Node) probeVoters() {
	ctx, cancel := context.WithTimeout(n.ctx, min(n.options.ElectionTimeout/2, maxProbeHeartbeatCount*n.options.HeartbeatInterval))
	defer cancel()
	current := n.view.Load()
	var handshakes sync.WaitGroup
	for _, id := range current.known.GetVoterIDs() {
		if id != current.id {
			handshakes.Go(func() { n.transport.ProbePeer(ctx, uint64(id)) })
		}
	}
	handshakes.Wait()
}
