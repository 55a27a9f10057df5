package backup

import (
	"slices"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/changes"
)

// snapshotLeases has the leases of a snapshot, and leaseTable.listingCount after its download.
type snapshotLeases struct {
	ids          []mvcc.LeaseID
	listingCount uint64
}

// addSnapshotLeases takes the leases of a downloaded snapshot. One that ends before the next listing may be known only from there.
func (s *session) addSnapshotLeases(ids []mvcc.LeaseID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The clone releases the memory of the tracked leases.
	ids = slices.Clone(slices.DeleteFunc(ids, s.isLeaseTrackedLocked))
	s.leases.uncheckedSnapshots = append(s.leases.uncheckedSnapshots, snapshotLeases{ids: ids, listingCount: s.leases.listingCount})
}

// isLeaseTrackedLocked reports whether a listing or a Put has shown the lease id since its last RemoveLease.
func (s *session) isLeaseTrackedLocked(id mvcc.LeaseID) bool {
	_, isTracked := s.leaseEvidence.existenceRevisions[id]
	return isTracked
}

// removeSnapshotLeasesLocked removes the leases that a listing after their snapshot lacks. It requires the deletions of their keys.
func (s *session) removeSnapshotLeasesLocked() error {
	for t := &s.leases; len(t.uncheckedSnapshots) > 0 && t.uncheckedSnapshots[0].listingCount < t.listingCount; {
		for _, id := range slices.DeleteFunc(t.uncheckedSnapshots[0].ids, s.isLeaseTrackedLocked) {
			if err := s.removeLeaseLocked(id); err != nil {
				return err
			}
		}
		t.uncheckedSnapshots = slices.Delete(t.uncheckedSnapshots, 0, 1)
	}
	return nil
}

// skippedRevokes finds the leases that may have been revoked before the snapshot. The archiveReplayer skips the deletions that the
// snapshot has already, but applies each SetLease between them, because a read can be ahead of the watch.
type skippedRevokes struct {
	lastDeletionRevision mvcc.Revision
	// precedingDeletionRevisions maps each lease that the snapshot lacks to lastDeletionRevision at its first Put or SetLease.
	precedingDeletionRevisions map[mvcc.LeaseID]mvcc.Revision
}

// trackSkippedRevokes must get each change before it is applied or skipped.
func (p *archiveReplayer) trackSkippedRevokes(change changes.Change) {
	if p.revision > p.base.Revision || change.IsEvent() && change.Revision > p.base.Revision {
		return
	}
	revokes := &p.skippedRevokes
	_, isKnown := p.leaseIndexes[change.Lease]
	_, isTracked := revokes.precedingDeletionRevisions[change.Lease]
	if change.Kind == changes.Delete {
		revokes.lastDeletionRevision = change.Revision
	} else if change.Lease != mvcc.NoLease && change.Kind != changes.RemoveLease && !isKnown && !isTracked {
		revokes.precedingDeletionRevisions[change.Lease] = revokes.lastDeletionRevision
	}
}

// addTo implements snapshot.ReplayOptions.AddSkippedRevokes.
func (r skippedRevokes) addTo(revokes snapshot.PossibleRevokes) {
	for id, revision := range r.precedingDeletionRevisions {
		if revision < r.lastDeletionRevision {
			revokes[id] = max(revokes[id], r.lastDeletionRevision)
		}
	}
}
