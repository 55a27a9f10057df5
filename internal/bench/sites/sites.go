// Package sites measures reads and writes in a cluster of five members whose peer links
// are delayed, and compares them with the round trips that each operation needs.
package sites

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	memberCount = 5
	leaderIndex = 0
	// reportedMemberCount covers the leader, and with three sites one follower in each other site.
	reportedMemberCount = 3
	startTimeout        = time.Minute
)

// Server is one of the compared servers.
type Server struct {
	Name string
	// Command is localcluster.Options.Command.
	Command []string
}

// Options configures Run.
type Options struct {
	Servers  []Server
	Topology peerproxy.Topology
	// RowNames is a subset of ListRowNames.
	RowNames []string
	// RunCount is the number of clusters that each server runs, in alternation with the others.
	RunCount int
	// RowDuration is the measured time of a row. A quarter of it precedes that as a warm-up.
	RowDuration    time.Duration
	ValueSizeBytes int
	Progress       io.Writer
}

// Run measures every row on every server. It fails at the first failed request or wrong answer.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.RunCount < 1 || options.RowDuration <= 0 || options.ValueSizeBytes < 0 {
		return nil, fmt.Errorf("the run count %d and the row duration %v must be positive, and the value size %d must not be negative",
			options.RunCount, options.RowDuration, options.ValueSizeBytes)
	}
	rows, err := selectRows(options.RowNames)
	if err != nil {
		return nil, err
	}
	report := &Report{options: options, rows: rows, measurements: map[measurementKey][]measurement{}}
	for runIndex := range options.RunCount {
		for serverIndex, server := range options.Servers {
			_, _ = fmt.Fprintf(options.Progress, "run %d of %d: %s\n", runIndex+1, options.RunCount, server.Name)
			if err := measureServer(ctx, serverIndex, report); err != nil {
				return nil, fmt.Errorf("%s: %w", server.Name, err)
			}
		}
	}
	return report, nil
}

// session is one running cluster, with one connection to each member.
type session struct {
	Options
	cluster *localcluster.Cluster
	clients []*clientv3.Client
	writes  writeHistory
}

func measureServer(ctx context.Context, serverIndex int, report *Report) (err error) {
	s := &session{Options: report.options}
	clusterOptions := localcluster.Options{Command: s.Servers[serverIndex].Command, MemberCount: memberCount}
	if s.Topology.HasDelay() {
		var network *peerproxy.Network
		network, clusterOptions.ConfigureMember = peerproxy.NewClusterNetwork(s.Topology)
		defer network.Close()
	}
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if s.cluster, err = localcluster.Start(startContext, clusterOptions); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.cluster.Close()) }()
	if err := s.cluster.MoveLeader(startContext, s.cluster.GetMembers()[leaderIndex]); err != nil {
		return err
	}
	for _, endpoint := range s.cluster.GetEndpoints() {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		defer func() { _ = client.Close() }()
		s.clients = append(s.clients, client)
	}
	if err := errors.Join(s.startHistory(startContext), wait.SleepFor(ctx, s.RowDuration/4)); err != nil {
		return err
	}
	for _, row := range report.rows {
		measured, err := s.measureRow(ctx, row)
		if err == nil {
			err = s.checkCluster(ctx)
		}
		if err != nil {
			return fmt.Errorf("row %s: %w", row.name, err)
		}
		key := measurementKey{rowName: row.name, serverIndex: serverIndex}
		report.measurements[key] = append(report.measurements[key], measured)
	}
	return nil
}

func (s *session) getServerCPUTime() (total time.Duration, err error) {
	for _, member := range s.cluster.GetMembers() {
		usage, err := member.GetUsage()
		if err != nil {
			return 0, err
		}
		total += usage.CPUTime
	}
	return total, nil
}

// getNeededTime returns the time that an operation at a member spends on the links, at least.
func getNeededTime(topology peerproxy.Topology, kind operationKind, memberIndex int) time.Duration {
	toLeader := topology.GetRoundTrip(memberIndex, leaderIndex)
	if kind == operationPut {
		return toLeader + getMajorityRoundTrip(topology, leaderIndex)
	}
	return max(toLeader, getMajorityRoundTrip(topology, memberIndex))
}

func getMajorityRoundTrip(topology peerproxy.Topology, memberIndex int) time.Duration {
	roundTrips := make([]time.Duration, memberCount)
	for otherIndex := range roundTrips {
		roundTrips[otherIndex] = topology.GetRoundTrip(memberIndex, otherIndex)
	}
	slices.Sort(roundTrips)
	return roundTrips[memberCount/2]
}
