package apply

import (
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

// fallbackRevisionBump is added to a revision that is not below the entry's RevisionFloor, as when the
// leader's clock is behind. It covers three days of 15,000 writes/s, and is part of the format.
const fallbackRevisionBump = 1 << 32

// applyClusterChange performs the effects that a membership change has on the store.
func applyClusterChange(writer *mvcc.Writer, entry consensus.CommittedEntry) error {
	if err := writer.UpgradeFormat(entry.Format); err != nil || entry.RevisionFloor <= 0 {
		return err
	}
	bumped := mvcc.Revision(entry.RevisionFloor)
	if current, _ := writer.GetRevisions(); bumped <= current {
		bumped = current + fallbackRevisionBump
	}
	return writer.SetRevisions(bumped, bumped)
}
