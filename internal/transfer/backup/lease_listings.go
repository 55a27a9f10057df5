package backup

import (
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// leaseEvidence lets a reader tell the deletions of a revoke from others. It is the source of segmentRecord.ConfirmedRevision.
type leaseEvidence struct {
	// existenceRevisions has each listed lease and each lease of a Put, with a revision after which it has existed.
	existenceRevisions map[mvcc.LeaseID]mvcc.Revision
	// The last listing lacks every lease that was revoked up to listedRevision.
	listedRevision mvcc.Revision
	// lastDeletionRevision is at least that of the chain's last Delete, and confirmedRevision is the last that a segment has got.
	lastDeletionRevision, confirmedRevision mvcc.Revision
}

func newLeaseEvidence(open segmentRecord) leaseEvidence {
	evidence := leaseEvidence{existenceRevisions: map[mvcc.LeaseID]mvcc.Revision{}}
	if open.Index != open.ChainIndex {
		evidence.lastDeletionRevision = open.AfterRevision
	}
	return evidence
}

func (e *leaseEvidence) addEvent(event changes.Change) {
	if event.Kind == changes.Delete {
		e.lastDeletionRevision = event.Revision
	} else if event.Lease != mvcc.NoLease {
		e.existenceRevisions[event.Lease] = event.Revision
	}
}

func (e *leaseEvidence) addListedLease(id mvcc.LeaseID) {
	e.existenceRevisions[id] = max(e.existenceRevisions[id], e.listedRevision)
}

func (s *session) removeLeaseLocked(id mvcc.LeaseID) error {
	removal := changes.Change{Kind: changes.RemoveLease, Lease: id, Revision: s.leaseEvidence.existenceRevisions[id]}
	delete(s.leaseEvidence.existenceRevisions, id)
	delete(s.leases.recorded, id)
	return s.addChangeLocked(removal)
}

// confirmListingLocked requires the deletions of the leases that the last listing lacks.
// It also removes those that have ended before their TTL was read, because a snapshot can have them.
func (s *session) confirmListingLocked() error {
	evidence := &s.leaseEvidence
	for id, revision := range evidence.existenceRevisions {
		if revision < evidence.listedRevision {
			if err := s.removeLeaseLocked(id); err != nil {
				return err
			}
		}
	}
	// An idle cluster gets no further segment.
	if evidence.confirmedRevision < min(evidence.lastDeletionRevision, evidence.listedRevision) {
		evidence.confirmedRevision, s.open.ConfirmedRevision = evidence.listedRevision, evidence.listedRevision
	}
	return nil
}
