package compare

import (
	"context"
	"fmt"
	"strings"
	"time"

	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/localcluster"
)

// stormSettings is what a stormRow may change.
type stormSettings struct {
	*workload.Traffic
	cluster *localcluster.Options
}

// stormRow is a variant of the restart storm. Each run has its own cluster.
type stormRow struct {
	name      string
	configure func(*stormSettings)
}

func getStormRows() []stormRow {
	return []stormRow{
		{"storm", func(*stormSettings) {}},
		{"storm-mixed", func(s *stormSettings) {
			s.ArrivalSpread, s.MinRangeFraction, s.SlowControllerFraction = 30*time.Second, 0.2, 0.1
		}},
		{"storm-small-pages", func(s *stormSettings) { s.PageSize = 500 }},
		{"storm-large-pages", func(s *stormSettings) { s.PageSize = 10_000 }},
		{"storm-incompressible", func(s *stormSettings) { s.CompressionRatio = 1 }},
		{"storm-object-writes", func(s *stormSettings) { s.HeartbeatFraction, s.ZipfExponent = 0, 0 }},
		{"storm-long-history", func(s *stormSettings) { s.WarmUp, s.Retention = 10*time.Minute, 10*time.Minute }},
		{"storm-tls", func(s *stormSettings) { s.cluster.UsesTLS = true }},
	}
}

// GetStormRowNames returns the names of the rows that run a whole storm.
func GetStormRowNames() (names []string) {
	for _, row := range getStormRows() {
		names = append(names, row.name)
	}
	return names
}

func (r *serverRun) measureStorm(ctx context.Context, row stormRow) {
	traffic := workload.NewDefaultTraffic(r.getSeed())
	for _, count := range []*int{&traffic.ObjectCount, &traffic.WritesPerSecond, &traffic.WatcherCount, &traffic.ControllerCount} {
		*count = r.scaleCount(*count)
	}
	// A small storm needs no long warm-up.
	traffic.WarmUp = max(time.Second, time.Duration(float64(traffic.WarmUp)*min(1, 10*r.Scale)))
	cluster := r.cluster
	row.configure(&stormSettings{&traffic, &cluster})
	dataSet := DataSet{traffic.ObjectCount, traffic.MeanObjectSizeBytes}
	report, err := storm.RunStorm(ctx, storm.StormOptions{
		Options: storm.Options{
			Traffic: traffic, Cluster: cluster, ClientCommand: r.ClientCommand,
			Timeout: r.Timeout, DrainTimeout: r.Timeout, Progress: r.Progress,
		},
		EndsAfterLists: r.side == baselineSide && r.BaselineEndsAfterLists,
		Fault:          storm.FaultNone,
	})
	if err != nil {
		r.addFailure(dataSet, fmt.Errorf("%s: %w", row.name, err))
		return
	}
	seconds := report.Storm.Seconds
	if r.side == baselineSide && r.BaselineEndsAfterLists {
		seconds = report.Storm.ListsSeconds
	}
	reasons := strings.Join(report.InvalidReasons, "; ")
	// A baseline that exceeds the storm's latency limits still gives a time to compare with.
	if seconds == nil || len(report.WrongAnswers) > 0 || !report.IsValid && r.side == candidateSide {
		r.addFailure(dataSet, fmt.Errorf("%s: %s", row.name, reasons))
		return
	}
	if !report.IsValid {
		r.report.Notes = append(r.report.Notes, fmt.Sprintf("run %d, %s: %s is invalid: %s", r.index+1, r.side, row.name, reasons))
	}
	r.report.VerifiedCount += report.Verified.WriteCount + report.Verified.ListCount + report.Verified.WatchCount
	r.addMeasurement(row.name, "controllers", dataSet, Measurement{
		PerSecond: float64(traffic.ControllerCount) / *seconds,
		Seconds:   *seconds,
		Latency:   report.Phases[len(report.Phases)-1].Writes.Latency,
		ServerCPUMicroseconds: report.Storm.ServerCPUSecondsPerGB * float64(report.Storm.ListedBytes) / 1e3 /
			float64(traffic.ControllerCount),
	})
}
