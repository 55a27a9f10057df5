package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/write/changes"
)

// lateProbeTimeout is the wait for the other endpoints, once one has answered as a servingCluster.
const lateProbeTimeout = time.Second

// clusterState orders clusters: one can lack writes that a cluster in a lower state has acknowledged.
type clusterState int

const (
	servingCluster clusterState = iota
	// fencedCluster has the fence of FenceCluster, and formerSource that of a cutover.
	fencedCluster
	formerSource
	standbyCluster
)

func (s clusterState) String() string {
	return [...]string{"a cluster that serves", "a fenced cluster", "the fenced source of a cutover", "a standby"}[s]
}

// clusterIdentity is the result of probeEndpoint.
type clusterIdentity struct {
	id      uint64
	state   clusterState
	isLevee bool
}

func (c clusterIdentity) String() string { return fmt.Sprintf("%s (ID %x)", c.state, c.id) }

// Selection is the result of SelectCluster.
type Selection struct {
	// Endpoints have answered as members of the selected cluster, and UnidentifiedEndpoints have not answered. Both keep the listed order.
	Endpoints, UnidentifiedEndpoints []string
	// ProbeErr has the failure of each of UnidentifiedEndpoints.
	ProbeErr error

	// clusters has each cluster that has answered, in ascending order of state. The first is the selected one.
	clusters []clusterIdentity
}

// SelectCluster is the rule for endpoints that may belong to several clusters: they stand for the cluster with the lowest clusterState
// that answers within timeout. An endpoint that does not answer belongs to no cluster, because it can be a standby's.
func SelectCluster(ctx context.Context, cluster Cluster, timeout time.Duration) (selection Selection) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	lateTimer := time.AfterFunc(timeout, cancel)
	defer lateTimer.Stop()
	limitLateProbes := sync.OnceFunc(func() { lateTimer.Reset(lateProbeTimeout) })
	identities, failures := make([]clusterIdentity, len(cluster.Endpoints)), make([]error, len(cluster.Endpoints))
	var probes sync.WaitGroup
	for index, endpoint := range cluster.Endpoints {
		probes.Go(func() {
			if identities[index], failures[index] = probeEndpoint(ctx, cluster, endpoint); failures[index] == nil && identities[index].state == servingCluster {
				limitLateProbes()
			}
		})
	}
	probes.Wait()
	for index, identity := range identities {
		if failures[index] == nil && !slices.ContainsFunc(selection.clusters, func(other clusterIdentity) bool { return other.id == identity.id }) {
			selection.clusters = append(selection.clusters, identity)
		}
	}
	slices.SortStableFunc(selection.clusters, func(a, b clusterIdentity) int { return int(a.state - b.state) })
	for index, endpoint := range cluster.Endpoints {
		if failures[index] != nil {
			selection.UnidentifiedEndpoints = append(selection.UnidentifiedEndpoints, endpoint)
			selection.ProbeErr = errors.Join(selection.ProbeErr, fmt.Errorf("identify the cluster at %s: %w", endpoint, failures[index]))
		} else if identities[index].id == selection.clusters[0].id {
			selection.Endpoints = append(selection.Endpoints, endpoint)
		}
	}
	return selection
}

// HasLatestWrites reports whether a cluster is selected, and is neither a standby nor the source of a cutover.
func (s Selection) HasLatestWrites() bool {
	return len(s.clusters) > 0 && s.clusters[0].state < formerSource
}

// DescribeCluster requires that Endpoints is not empty.
func (s Selection) DescribeCluster() string { return s.clusters[0].String() }

// CheckUnambiguous returns an error if no cluster has answered, or if another has the state of the selected one.
func (s Selection) CheckUnambiguous() error {
	if len(s.clusters) > 1 && s.clusters[0].state != s.clusters[1].state {
		return nil
	}
	return s.checkSingleCluster()
}

func (s Selection) checkSingleCluster() error {
	switch len(s.clusters) {
	case 0:
		return s.ProbeErr
	case 1:
		return nil
	default:
		return fmt.Errorf("--endpoints names %s and %s: list only the members of one cluster", s.clusters[1], s.clusters[0])
	}
}

// openConnection returns a connection to the selected cluster, unless another has answered too.
func (s Selection) openConnection(cluster Cluster, output io.Writer) (*connection, error) {
	if err := s.checkSingleCluster(); err != nil {
		return nil, err
	}
	c, err := openConnection(sourceRole, cluster, &reporter{output: output})
	if err == nil {
		c.clusterID.Store(s.clusters[0].id)
		c.memberIndex.Store(uint64(slices.Index(cluster.Endpoints, s.Endpoints[0])))
	}
	return c, err
}

func probeEndpoint(ctx context.Context, cluster Cluster, endpoint string) (clusterIdentity, error) {
	cluster.Endpoints = []string{endpoint}
	c, err := openConnection(sourceRole, cluster, &reporter{output: io.Discard})
	if err != nil {
		return clusterIdentity{}, err
	}
	defer c.close()
	c.retriesExhaustion = true
	s, err := identifySource(ctx, c)
	if err != nil {
		return clusterIdentity{}, err
	}
	identity := clusterIdentity{id: s.getClusterID(), isLevee: s.isLevee}
	if s.wasFollowing.Load() {
		identity.state = standbyCluster
		return identity, nil
	}
	if isFenced, err := s.isFenced(ctx); err != nil || !isFenced {
		return identity, err
	}
	response, err := c.sendAlarmRequest(ctx, pb.AlarmRequest_GET, 0)
	for _, alarm := range response.GetAlarms() {
		if id := changes.FenceID(alarm.MemberID); id.IsValid() {
			identity.state = formerSource
		} else if id == 0 {
			identity.state = max(identity.state, fencedCluster)
		}
	}
	return identity, err
}
