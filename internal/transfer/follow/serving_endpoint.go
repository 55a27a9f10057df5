package follow

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// servingProbeTimeout is the longest wait for an endpoint that may belong to the cluster that serves.
const servingProbeTimeout = 3 * time.Second

// FindServingEndpoint returns the first endpoint that SelectCluster selects, or "" unless that is a Levee cluster with the latest writes.
// If it selects etcd, the result is an endpoint of another cluster, such as etcd's standby. It ignores errors, which the caller's own calls report.
func FindServingEndpoint(ctx context.Context, cluster Cluster) string {
	selection := SelectCluster(ctx, cluster, servingProbeTimeout)
	if selection.HasLatestWrites() && selection.clusters[0].isLevee {
		return selection.Endpoints[0]
	} else if len(selection.clusters) > 1 && !selection.clusters[0].isLevee {
		cluster.Endpoints = slices.DeleteFunc(slices.Clone(cluster.Endpoints), func(endpoint string) bool {
			return slices.Contains(selection.Endpoints, endpoint) || slices.Contains(selection.UnidentifiedEndpoints, endpoint)
		})
		// An endpoint that is listed twice can have two results.
		if len(cluster.Endpoints) > 0 {
			return cmp.Or(FindServingEndpoint(ctx, cluster), cluster.Endpoints[0])
		}
	}
	return ""
}
