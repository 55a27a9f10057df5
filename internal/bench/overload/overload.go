// Package overload runs each kind of overload against a cluster, beside the normal
// traffic and a well-behaved client, and checks that the members hold their budget.
package overload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/tools/localcluster"
)

// DefaultDuration is the length of a stall for which the members' default timeouts suit.
const DefaultDuration = time.Minute

// Options configures RunCases.
type Options struct {
	// Options.Cluster.MemoryLimitBytes is the budget.
	storm.Options
	// LoadCommand starts a process that calls load.Serve.
	LoadCommand []string
	Cases       []Case
	// Duration is the unit of the cases' lengths. Below DefaultDuration, the
	// members' stall timeouts and the retention of a full disk shrink with it.
	Duration time.Duration
	// FirstRoundIndex is the round at which the random case starts.
	FirstRoundIndex int
}

// RunCases runs the cases one after another. The random case and those that fill the disk get a
// cluster each, and the others share one. An error means that a cluster's cases did not begin.
func RunCases(ctx context.Context, options Options) (*Report, error) {
	if options.Duration < 2*time.Second || options.Cluster.MemoryLimitBytes <= 0 {
		return nil, fmt.Errorf("duration (%s) must be at least 2s, and memory-limit (%d) must be positive", options.Duration, options.Cluster.MemoryLimitBytes)
	}
	if options.Duration < DefaultDuration {
		options.Cluster.ExtraArguments = append([]string{
			fmt.Sprintf("--watch-stall-timeout=%s", options.Duration/2), fmt.Sprintf("--list-stall-timeout=%s", options.Duration/2),
			fmt.Sprintf("--watch-lag-timeout=%s", options.Duration),
		}, options.Cluster.ExtraArguments...)
	}
	report := &Report{BudgetBytes: options.Cluster.MemoryLimitBytes}
	var err error
	if shared := slices.DeleteFunc(slices.Clone(options.Cases), func(c Case) bool { return c.FillsDisk || c.IsRandom }); len(shared) > 0 {
		err = runCluster(ctx, options, shared, report)
	}
	for _, c := range options.Cases {
		if c.FillsDisk && err == nil {
			err = runCluster(ctx, addQuota(options, c.Name), []Case{c}, report)
		}
		if c.IsRandom && err == nil {
			report.Random, err = runRandomCase(ctx, options)
		}
	}
	if len(report.Clusters) == 0 && report.Random == nil {
		return nil, err
	}
	report.LacksMemoryLimit = report.LacksMemoryLimit || report.Random != nil && !report.Random.hasMemoryLimit
	report.IsValid = err == nil && len(report.GetFailedConditions()) == 0
	return report, err
}

// addQuota returns options for a small data set, whose quota a filler soon reaches.
// The traffic's own deletes and compactions then free the space again.
func addQuota(options Options, directoryName string) Options {
	traffic := &options.Traffic
	traffic.ObjectCount = max(traffic.ObjectCount/10, min(traffic.ObjectCount, 1000))
	traffic.Retention, traffic.CompactionInterval = min(options.Duration, DefaultDuration)/3, time.Second
	traffic.ChurnFraction = max(traffic.ChurnFraction, 0.05)
	bytesPerWrite := traffic.HeartbeatFraction*float64(traffic.HeartbeatSizeBytes) + (1-traffic.HeartbeatFraction)*float64(traffic.MeanObjectSizeBytes)
	historyBytes := int64(bytesPerWrite * float64(traffic.WritesPerSecond) * (traffic.WarmUp + traffic.Retention).Seconds())
	quotaBytes := 64<<20 + int64(traffic.ObjectCount)*int64(traffic.MeanObjectSizeBytes) + historyBytes
	options.Cluster.ExtraArguments = append([]string{fmt.Sprintf("--quota-backend-bytes=%d", quotaBytes)}, options.Cluster.ExtraArguments...)
	if options.Cluster.DataDirectory != "" {
		options.Cluster.DataDirectory += "/" + directoryName
	}
	return options
}

func runCluster(ctx context.Context, options Options, cases []Case, report *Report) error {
	var results []*CaseResult
	idleErr := errors.New("the run ended early")
	run, err := storm.RunScript(ctx, options.Options, storm.Script{
		Run: func(ctx context.Context, stage *storm.Stage) error {
			for _, c := range cases {
				result, err := (&caseRun{Case: c, options: options, stage: stage}).runCase(ctx)
				if err != nil {
					return fmt.Errorf("%s: %w", c.Name, err)
				}
				results = append(results, result)
			}
			return nil
		},
		InspectIdleCluster: func(ctx context.Context, cluster *localcluster.Cluster) {
			idleErr = waitForRelease(ctx, cluster, options.DrainTimeout, findIdleExcess)
		},
	})
	if run != nil {
		report.addCluster(run, results, idleErr)
	}
	return err
}
