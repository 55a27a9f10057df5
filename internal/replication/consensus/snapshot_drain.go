package consensus

import (
	"context"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
)

// maxDrainDuration limits the time for which reads delay an installation. The sender waits for two minutes.
const maxDrainDuration = time.Minute

// drainReads lets the reads of the current state finish before a snapshot replaces it, unless the cluster's writes wait for this member.
func (n *Node) drainReads(ctx context.Context) (endDrain func()) {
	var quorumCheck sync.WaitGroup
	defer quorumCheck.Wait()
	ctx, cancel := context.WithTimeout(ctx, maxDrainDuration)
	defer cancel()
	quorumCheck.Go(func() {
		defer cancel()
		// The first check leaves a member that has just returned the time to connect to its peers.
		for isNeeded := false; !isNeeded && wait.SleepFor(ctx, 2*n.options.ElectionTimeout) == nil && n.lockCore(); {
			isNeeded = n.core.IsNeededForQuorum()
			n.unlock()
		}
	})
	return n.options.Snapshots.DrainReads(ctx)
}
