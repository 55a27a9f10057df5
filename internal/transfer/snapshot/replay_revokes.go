package snapshot

import (
	"context"
	"maps"
	"slices"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/lease"
)

// The changes of a replay have the deletions of a revoke before the removal of its lease, and no event tells them from other deletions.
// An output that had only the deletions would let a holder renew a lease whose locks it has lost.

// PossibleRevokes maps a lease to the last revision that starts with the deletion of one of its keys. All keys of a revoke have one lease.
type PossibleRevokes map[mvcc.LeaseID]mvcc.Revision

func (r PossibleRevokes) addDeletion(id mvcc.LeaseID, sequence mvcc.Sequence) {
	if id != mvcc.NoLease && startsRevision(sequence) {
		r[id] = max(r[id], sequence.Revision)
	}
}

// addQueuedRevokes adds those that the backup of a standby has.
func (r PossibleRevokes) addQueuedRevokes(backup *mvcc.Store) error {
	return apply.VisitPossibleRevokes(backup, func(id mvcc.LeaseID, revision mvcc.Revision) { r.addDeletion(id, mvcc.Sequence{Revision: revision}) })
}

func (r PossibleRevokes) removeLeasesWithKeys(keys apply.LeaseKeyReader) error {
	for id := range r {
		if hasKeys, err := apply.HasLeaseKeys(keys, id); err != nil {
			return err
		} else if hasKeys {
			delete(r, id)
		}
	}
	return nil
}

// findKeylessRevokes returns the queued leases of a standby's backup that have no key in keys.
func findKeylessRevokes(backup *mvcc.Store, keys apply.LeaseKeyReader) (PossibleRevokes, error) {
	revokes := PossibleRevokes{}
	if err := revokes.addQueuedRevokes(backup); err != nil {
		return nil, err
	}
	return revokes, revokes.removeLeasesWithKeys(keys)
}

// completeQueuedRevokes follows the import of the keys and leases of backup.
func (i *importer) completeQueuedRevokes(ctx context.Context, backup *mvcc.Store) error {
	if err := i.commitRevision(ctx); err != nil {
		return err
	}
	revokes, err := findKeylessRevokes(backup, i.writer)
	if err != nil {
		return err
	}
	return i.removeLeases(ctx, revokes, func(writer *mvcc.Writer, id mvcc.LeaseID) error {
		lease.DeleteRecord(writer, id)
		return nil
	})
}

func startsRevision(sequence mvcc.Sequence) bool {
	return sequence == mvcc.Sequence{Revision: sequence.Revision}
}

// addEvent must precede the import of event. It does nothing if r is nil.
func (r PossibleRevokes) addEvent(writer *mvcc.Writer, event importedEvent) error {
	if r == nil || !event.isDelete || !startsRevision(event.version.Sequence) {
		return nil
	}
	deleted, isLive, err := writer.GetVersion(event.version.Key)
	if isLive {
		r.addDeletion(deleted.Lease, event.version.Sequence)
	}
	return err
}

// removeLease takes the removal of id after revision. A later deletion belongs to another grant of that ID.
func (r PossibleRevokes) removeLease(id mvcc.LeaseID, revision mvcc.Revision) {
	if r[id] <= revision {
		delete(r, id)
	}
}

// completePossibleRevokes removes each lease of i.possibleRevokes that has no key, unless options.RemoveDisprovedRevokes shows that it has lived.
func (c *changeImporter) completePossibleRevokes(ctx context.Context, i *importer, options ReplayOptions) error {
	if err := apply.DeleteRevokeQueue(i.writer, nil); err != nil {
		return err
	}
	if err := i.commitRevision(ctx); err != nil {
		return err
	}
	if options.AddSkippedRevokes != nil {
		options.AddSkippedRevokes(i.possibleRevokes)
	}
	if err := i.possibleRevokes.removeLeasesWithKeys(i.writer); err != nil {
		return err
	}
	if err := options.RemoveDisprovedRevokes(ctx, i.possibleRevokes); err != nil {
		return err
	}
	return i.removeLeases(ctx, i.possibleRevokes, c.removeLease)
}

func (i *importer) removeLeases(ctx context.Context, revokes PossibleRevokes, removeLease func(*mvcc.Writer, mvcc.LeaseID) error) error {
	// The state hash depends on the order.
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(revokes)), importBatchEventCount) {
		for _, id := range ids {
			if err := removeLease(i.writer, id); err != nil {
				return err
			}
		}
		if err := i.commitRevision(ctx); err != nil {
			return err
		}
	}
	return nil
}
