package protocol

import (
	"fmt"
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
)

// A sole voter whose cluster record lists no other voter serves alone after a reboot, even from an old or empty data directory.
// So it marks that record as unreliable before it proposes a second voter. See journal/bugs/read-only-state-directory.md.

// growthRecord is one call of Host.StartGrowthRecord.
type growthRecord struct {
	keepsMarker, isDone bool
	err                 error
}

func addsVoter(change membership.Change) bool {
	return change.Kind == membership.ChangePromote || (change.Kind == membership.ChangeAdd && !change.Member.IsLearner)
}

// recordGrowth is repeated, for a change that has passed its other checks, until isPending is false.
// An added member has no vote before its promotion, so a ChangeAdd only tests the state directory.
func (c *Core) recordGrowth(queued *queuedChange) (isPending bool, err error) {
	if !addsVoter(queued.change) || !c.isSoleVoter() {
		return false, nil
	}
	if queued.growth == nil && c.growth.isIdle() {
		queued.growth = c.startGrowthRecord(queued.change.Kind == membership.ChangePromote)
	}
	if queued.growth == nil || !queued.growth.isDone {
		return true, nil
	}
	if queued.growth.err != nil {
		return false, fmt.Errorf("the only voter %q adds no other while it cannot write to its --state-directory: %w", c.Name, queued.growth.err)
	}
	return false, nil
}

func (r *growthRecord) isIdle() bool { return r == nil || r.isDone }

func (c *Core) startGrowthRecord(keepsMarker bool) *growthRecord {
	c.growth = &growthRecord{keepsMarker: keepsMarker}
	c.host.StartGrowthRecord(keepsMarker)
	return c.growth
}

// FinishGrowthRecord reports the result of Host.StartGrowthRecord.
func (c *Core) FinishGrowthRecord(err error) { c.growth.isDone, c.growth.err = true, err }

// tickGrowth removes the marker once its promotion is applied, refused or truncated.
func (c *Core) tickGrowth() {
	if c.growth == nil || !c.growth.isDone || !c.growth.keepsMarker || c.growth.err != nil {
		return
	}
	isQueued := c.leading != nil && slices.ContainsFunc(c.leading.changeQueue, func(queued queuedChange) bool { return queued.growth == c.growth })
	isUnapplied := slices.ContainsFunc(c.unappliedChanges, func(unapplied unappliedChange) bool { return unapplied.change.Kind == membership.ChangePromote })
	if !isQueued && !isUnapplied {
		c.startGrowthRecord(false)
	}
}
