package snapshot

import (
	"fmt"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/changes"
)

// checkNotLoading refuses the backup of a standby in the phase changes.Loading. `levee backup` of release 0.4.0 stores such backups.
func checkNotLoading(store *mvcc.Store) error {
	status, err := apply.ReadFollowStatus(store)
	if err == nil && status.Phase == changes.Loading {
		return fmt.Errorf("%w: its cluster was a standby that had loaded only a part of its source's snapshot; use another backup or revision", ErrDamaged)
	}
	return err
}

// endReplayedLoad ends the phase changes.Loading if the replayed changes have led to a revision that the standby's source had.
func (r *restorer) endReplayedLoad() error {
	status, err := apply.ReadFollowStatus(r.store)
	if revision, _ := r.store.GetRevisions(); err != nil || status.Phase != changes.Loading || revision < status.FirstCompleteRevision {
		return err
	}
	status.Phase = changes.Streaming
	writer := r.store.BeginWrite()
	defer writer.Abort()
	apply.WriteFollowStatus(writer, status)
	return writer.Commit(r.store.GetAppliedState())
}
