package apply

import (
	"math"

	"levee.example/levee/internal/storage/mvcc"
)

// GetImportedRevision bounds the revisions that this cluster has copied from another one. It is safe for concurrent use.
func (a *Applier) GetImportedRevision() mvcc.Revision {
	status := a.GetFollowStatus()
	if status.Phase.IsFollowing() {
		return math.MaxInt64 // The store publishes a revision before the status does.
	}
	return status.Revision
}
