package compare

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/bench/workload"
)

// stormSetRowName stands for every storm of the set.
const stormSetRowName = "storm-set"

// stormVariant changes one aspect of the plain storm.
type stormVariant struct {
	name      string
	configure func(*storm.Options)
}

func getStormVariants() []stormVariant {
	return []stormVariant{
		{"storm", func(*storm.Options) {}},
		{"storm-mixed", func(o *storm.Options) {
			o.Traffic.ArrivalSpread, o.Traffic.MinRangeFraction, o.Traffic.SlowControllerFraction = 30*time.Second, 0.2, 0.1
		}},
		{"storm-small-pages", func(o *storm.Options) { o.Traffic.PageSize = 500 }},
		{"storm-large-pages", func(o *storm.Options) { o.Traffic.PageSize = 10_000 }},
		{"storm-incompressible", func(o *storm.Options) { o.Traffic.CompressionRatio = 1 }},
		{"storm-object-writes", func(o *storm.Options) { o.Traffic.HeartbeatFraction, o.Traffic.ZipfExponent = 0, 0 }},
		{"storm-long-history", func(o *storm.Options) { o.Traffic.WarmUp, o.Traffic.Retention = 10*time.Minute, 10*time.Minute }},
		{"storm-tls", func(o *storm.Options) { o.Cluster.UsesTLS = true }},
	}
}

// GetStormRowNames returns the names of the rows that run a whole storm.
func GetStormRowNames() []string {
	names := append([]string{stormSetRowName}, storm.GetStormNames()...)
	for _, variant := range getStormVariants() {
		names = append(names, variant.name)
	}
	return names
}

// selectStorms returns the storms among RowNames.
func (r *serverRun) selectStorms() []storm.StormOptions {
	plain := storm.StormOptions{
		Options: storm.Options{
			Traffic: workload.NewDefaultTraffic(r.getSeed()), Cluster: r.cluster, ClientCommand: r.ClientCommand,
			Timeout: r.Timeout, DrainTimeout: r.Timeout, Progress: r.Progress,
		},
		EndsAfterLists: r.side == baselineSide && r.BaselineEndsAfterLists,
		Fault:          storm.FaultNone,
	}
	if r.side == candidateSide {
		plain.RooflineCommand = r.RooflineCommand
	}
	traffic := &plain.Traffic
	for _, count := range []*int{&traffic.ObjectCount, &traffic.WritesPerSecond, &traffic.WatcherCount, &traffic.ControllerCount} {
		*count = r.scaleCount(*count)
	}
	// A small storm needs no long warm-up.
	traffic.WarmUp = max(time.Second, time.Duration(float64(traffic.WarmUp)*min(1, 10*r.Scale)))
	plain.SharedWarmUp = traffic.WarmUp

	var setNames []string
	for _, name := range r.RowNames {
		if name == stormSetRowName {
			setNames = append(setNames, storm.AllStormsName)
		} else if slices.Contains(storm.GetStormNames(), name) {
			setNames = append(setNames, name)
		}
	}
	storms := storm.NewStormSet(setNames, plain, r.Scale)
	if r.cluster.MemoryLimitBytes != r.Candidate.MemoryLimitBytes {
		// A baseline with a limit of its own, such as etcd's, keeps it in every storm.
		for index := range storms {
			storms[index].Cluster.MemoryLimitBytes = r.cluster.MemoryLimitBytes
		}
	}
	for _, variant := range getStormVariants() {
		if options := plain; slices.Contains(r.RowNames, variant.name) {
			options.Name = variant.name
			variant.configure(&options.Options)
			storms = append(storms, options)
		}
	}
	return storms
}

// measureStorms runs the selected storms, as many as possible on one cluster.
func (r *serverRun) measureStorms(ctx context.Context) {
	storms := r.selectStorms()
	if len(storms) == 0 {
		return
	}
	set, err := storm.RunSet(ctx, storms)
	if err != nil {
		r.report.Failures = append(r.report.Failures, fmt.Sprintf("run %d, %s: %v", r.index+1, r.side, err))
	}
	if set == nil {
		return
	}
	r.logProgress("%s", set.FormatSummary())
	for index, report := range set.Storms {
		r.addStormReport(report, storms[index].EndsAfterLists)
	}
}

func (r *serverRun) addStormReport(report *storm.Report, endsAfterLists bool) {
	traffic, seconds := report.Traffic, report.Storm.Seconds
	if endsAfterLists {
		seconds = report.Storm.ListsSeconds
	}
	r.report.addStormRun(r.side, StormRun{Seconds: seconds, Report: report})
	dataSet := DataSet{traffic.ObjectCount, traffic.MeanObjectSizeBytes}
	reasons := strings.Join(report.InvalidReasons, "; ")
	// A baseline that exceeds the storm's latency limits still gives a time to compare with.
	if seconds == nil || len(report.WrongAnswers) > 0 || !report.IsValid && r.side == candidateSide {
		r.addFailure(dataSet, fmt.Errorf("%s: %s", report.Name, reasons))
		return
	}
	if !report.IsValid {
		r.report.Notes = append(r.report.Notes, fmt.Sprintf("run %d, %s: %s is invalid: %s", r.index+1, r.side, report.Name, reasons))
	}
	// Storms that shared a cluster have the same counts.
	if !slices.Contains(r.verifiedClusters, report.Verified) {
		r.verifiedClusters = append(r.verifiedClusters, report.Verified)
		r.report.VerifiedCount += report.Verified.WriteCount + report.Verified.ListCount + report.Verified.WatchCount
	}
	r.addMeasurement(report.Name, "controllers", dataSet, Measurement{
		PerSecond: float64(traffic.ControllerCount) / *seconds,
		Seconds:   *seconds,
		Latency:   report.GetStormPhase().Writes.Latency,
		ServerCPUMicroseconds: report.Storm.ServerCPUSecondsPerGB * float64(report.Storm.ListedBytes) / 1e3 /
			float64(traffic.ControllerCount),
	})
}
