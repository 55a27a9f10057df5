package follow

import (
	"context"
	"io"
	"sync"
	"time"
)

// servingProbeTimeout is the longest wait for an endpoint that may belong to the cluster that serves.
const servingProbeTimeout = 3 * time.Second

// FindServingEndpoint returns the first of cluster.Endpoints to answer as a Levee member that neither follows nor is fenced, or "".
// The endpoints may be those of a source and of its standby, which can lack acknowledged writes.
func FindServingEndpoint(ctx context.Context, cluster Cluster) string {
	ctx, cancel := context.WithTimeout(ctx, servingProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	servingEndpoints := make(chan string, len(cluster.Endpoints))
	for _, endpoint := range cluster.Endpoints {
		member := cluster
		member.Endpoints = []string{endpoint}
		probes.Go(func() {
			if isServing(ctx, member) {
				servingEndpoints <- endpoint
				cancel()
			}
		})
	}
	probes.Wait()
	close(servingEndpoints)
	return <-servingEndpoints
}

// isServing ignores errors, which the caller's own calls report.
func isServing(ctx context.Context, member Cluster) bool {
	c, err := openConnection(sourceRole, member, &reporter{output: io.Discard})
	if err != nil {
		return false
	}
	defer c.close()
	s, err := identifySource(ctx, c)
	if err != nil || !s.isLevee || s.wasFollowing.Load() {
		return false
	}
	isFenced, err := s.isFenced(ctx)
	return err == nil && !isFenced
}
