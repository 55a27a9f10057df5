package protocol

import (
	"fmt"
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
)

// A member whose disk hangs or is full still answers heartbeats. So the members
// on which the next quorum depends must first store an empty entry. See journal/bugs/removal-beside-hung-disk.md.

// changeProbeElectionTimeouts limits the wait for them.
const changeProbeElectionTimeouts = 3

type changeProbe struct {
	index    uint64
	deadline int64
}

// probeDisks is repeated, for a change that has passed checkChange, until isPending is false.
func (c *Core) probeDisks(queued *queuedChange) (isPending bool, err error) {
	change, probe := queued.change, &queued.probe
	// A joining member is promoted by the leader right after the write that has verified it.
	isPromotion := change.Kind == membership.ChangePromote && change.RequestID != 0
	isDemotion := change.Kind == membership.ChangeDemote
	if !isPromotion && !isDemotion && (change.Kind != membership.ChangeRemove || !c.cluster.IsVoter(change.Member.ID)) {
		return false, nil
	}
	if probe.index == 0 {
		if c.leading.isProposingBlocked = c.raft.Propose(nil) != nil; c.leading.isProposingBlocked {
			return true, nil
		}
		c.drainReady()
		*probe = changeProbe{index: c.lastEntry.Index, deadline: c.now + changeProbeElectionTimeouts*c.ElectionTicks}
	}
	hasStoredProbe := func(id NodeID) bool {
		progress, _ := c.getProgress(id)
		return progress.Match >= probe.index
	}
	err = c.cluster.CheckQuorumIsKept(change, func(id NodeID) bool {
		// The removal of an inactive voter is checked too. Its entry would otherwise wait for that voter, and commit when it returns.
		return id == change.Member.ID || (c.isVerifiedAndResponsive(id) && hasStoredProbe(id))
	})
	if isPromotion && !hasStoredProbe(change.Member.ID) {
		err = fmt.Errorf("%w: ID %s", membership.ErrLearnerNotReady, change.Member.ID)
	}
	if isDemotion && slices.ContainsFunc(c.listRemainingVoters(change.Member.ID), func(id NodeID) bool { return !hasStoredProbe(id) }) {
		err = fmt.Errorf("%w: a remaining voter has not stored entry %d", membership.ErrUnhealthy, probe.index)
	}
	return err != nil && c.now < probe.deadline, err
}
