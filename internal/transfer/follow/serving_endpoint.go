package follow

import (
	"context"
	"time"
)

// servingProbeTimeout is the longest wait for an endpoint that may belong to the cluster that serves.
const servingProbeTimeout = 3 * time.Second

// FindServingEndpoint returns the first endpoint that SelectCluster selects, or "" unless that is a Levee cluster with the latest writes.
// It ignores errors, which the caller's own calls report.
func FindServingEndpoint(ctx context.Context, cluster Cluster) string {
	if selection := SelectCluster(ctx, cluster, servingProbeTimeout); selection.HasLatestWrites() && selection.clusters[0].isLevee {
		return selection.Endpoints[0]
	}
	return ""
}
