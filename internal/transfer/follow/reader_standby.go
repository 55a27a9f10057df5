package follow

import "context"

// ReadFollowedClusterID returns the ID of a standby's source, and zero for any other cluster.
func (r *Reader) ReadFollowedClusterID(ctx context.Context) (uint64, error) {
	current, err := r.source.readStandbyStatus(ctx)
	return current.SourceClusterID, err
}
