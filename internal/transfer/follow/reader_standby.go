package follow

import "context"

// ReadFollowedClusterID returns the ID of a standby's source, and zero for any other cluster.
func (r *Reader) ReadFollowedClusterID(ctx context.Context) (uint64, error) {
	current, err := r.source.readStandbyStatus(ctx)
	return current.SourceClusterID, err
}

// FindOtherServingCluster probes endpoints. isFound means that OpenReader would prefer the cluster of one of them to a standby.
// remainingEndpoints omits those that have answered as the only cluster, if that is the cluster of r.
func (r *Reader) FindOtherServingCluster(ctx context.Context, endpoints []string) (remainingEndpoints []string, isFound bool) {
	cluster := r.source.Cluster
	cluster.Endpoints = endpoints
	selection := SelectCluster(ctx, cluster, servingProbeTimeout)
	if len(selection.clusters) == 1 && selection.clusters[0].id == r.GetClusterID() {
		return selection.UnidentifiedEndpoints, false
	}
	return endpoints, selection.HasLatestWrites() && selection.clusters[0].isLevee && selection.clusters[0].id != r.GetClusterID()
}
