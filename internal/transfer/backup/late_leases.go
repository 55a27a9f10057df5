package backup

import (
	"context"
	"fmt"

	"levee.example/levee/internal/write/changes"
)

// playLateLeases applies the TTLs and owners of the restored keys' leases from the segments after the Point.
func (p *archiveReplayer) playLateLeases(ctx context.Context, apply func(changes.Change) error) error {
	for len(p.lateLeaseIDs) > 0 && p.previous.getCompleteRevision() < p.revision && p.previous.Index < p.archive.getLastIndex() {
		err := readSegment(ctx, p.Store, p.directory, p.previous.Index+1, func(s *segment) error {
			if s.ChainIndex != p.previous.ChainIndex {
				// In another history, an ID can belong to another lease.
				clear(p.lateLeaseIDs)
				return nil
			} else if err := s.checkFollows(p.previous); err != nil {
				return err
			}
			p.previous = s.segmentRecord
			return s.visitChanges(func(change changes.Change) error {
				if change.Kind == changes.RemoveLease || isGrantedAfter(change, p.revision) {
					delete(p.lateLeaseIDs, change.Lease)
				} else if _, isLate := p.lateLeaseIDs[change.Lease]; isLate && change.Kind == changes.SetLease {
					return apply(change)
				}
				return nil
			})
		})
		if isArchiveDefect(err) {
			return fmt.Errorf("%w (it has leases of revision %d; --revision %d is the last that does not need it)", err, p.revision, p.previous.getCompleteRevision())
		} else if err != nil {
			return err
		}
	}
	return nil
}
