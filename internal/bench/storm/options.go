// Package storm runs the restart storm and the catch-up scenarios against an
// etcd-compatible cluster, and judges the runs.
package storm

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
)

// Options is what all scenarios share.
type Options struct {
	Traffic workload.Traffic
	// Cluster describes the cluster to start, unless Endpoints names an existing one.
	Cluster   localcluster.Options
	Endpoints []string
	// LearnerCount learners are added to a cluster that the run starts, and serve the controllers.
	LearnerCount int
	// ControllerEndpoints, if not empty, are the members of that cluster that serve the controllers, such as read replicas.
	ControllerEndpoints []string
	// Certificate is the zero value unless that cluster uses TLS.
	Certificate localcluster.Certificate
	// ClientCommand starts a process that calls clients.Serve.
	ClientCommand       []string
	UsesStandardDecoder bool
	// Timeout limits the storm, or a member's catch-up.
	Timeout time.Duration
	// DrainTimeout limits each step that collects the final state after the writes have stopped.
	DrainTimeout time.Duration
	// Progress receives a line for each step, and one every few seconds.
	Progress io.Writer
}

func (o Options) validate() error {
	violations := []error{o.Traffic.Validate()}
	if o.Timeout <= 0 || o.DrainTimeout <= 0 {
		violations = append(violations, fmt.Errorf("timeout (%s) and drain-timeout (%s) must be positive", o.Timeout, o.DrainTimeout))
	}
	if o.LearnerCount < 0 {
		violations = append(violations, fmt.Errorf("learners (%d) must not be negative", o.LearnerCount))
	}
	if len(o.ControllerEndpoints) > 0 && len(o.Endpoints) == 0 {
		violations = append(violations, errors.New("controller-endpoints needs endpoints"))
	}
	return errors.Join(violations...)
}

func (o Options) printProgress(format string, arguments ...any) {
	// A closed progress output must not end the run.
	_, _ = fmt.Fprintf(o.Progress, format+"\n", arguments...)
}

// requireOwnCluster returns an error unless the run can disturb a member and keep a quorum.
func (o Options) requireOwnCluster(scenario string) error {
	if len(o.Endpoints) > 0 {
		return fmt.Errorf("%s needs a cluster that the benchmark starts, so it excludes endpoints", scenario)
	}
	if o.Cluster.MemberCount < 3 {
		return fmt.Errorf("%s needs at least 3 members, not %d", scenario, o.Cluster.MemberCount)
	}
	return nil
}

func checkChoice[T ~string](name string, value T, choices ...T) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s (%q) must be one of %q", name, value, choices)
	}
	return nil
}
