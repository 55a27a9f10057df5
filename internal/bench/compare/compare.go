// Package compare measures the same operations on two etcd-compatible servers
// alternately, verifies their answers, and reports the ratios.
package compare

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
)

// DataSet is the content of a cluster before its first row.
type DataSet struct {
	ObjectCount         int
	MeanObjectSizeBytes int
}

func (d DataSet) String() string { return fmt.Sprintf("%dx%dB", d.ObjectCount, d.MeanObjectSizeBytes) }

// Options configures Run.
type Options struct {
	// Candidate and Baseline describe the clusters. A ratio above 1 favors Candidate.
	Candidate, Baseline localcluster.Options
	// RowNames holds names from GetOperationRowNames and GetStormRowNames.
	RowNames []string
	// DataSets applies to the operation rows.
	DataSets []DataSet
	// RunCount is the number of runs of each server.
	RunCount int
	// Seed is the seed of the first run of both servers. Each further run adds 1.
	Seed uint64
	// RowDuration is how long an operation row starts new requests.
	RowDuration time.Duration
	// WarmUp is the duration of the unmeasured reads between the load and the first row.
	WarmUp time.Duration
	// ClientCount is the number of concurrent requests in the throughput rows.
	ClientCount int
	// Scale multiplies the watchers, controllers, leases and scratch keys, the history of the catch-up row and the storms.
	Scale float64
	// BaselineEndsAfterLists times only the lists of the baseline's storms.
	BaselineEndsAfterLists bool
	// Timeout limits each load, row and storm.
	Timeout time.Duration
	// ProfileDirectory, if not empty, receives each member's CPU profile of each
	// operation row but the restart. The servers need --enable-pprof.
	ProfileDirectory string
	// ClientCommand starts a process that calls clients.Serve.
	ClientCommand []string
	// RooflineCommand, if not empty, starts the roofline server after each run of the candidate's storms.
	RooflineCommand []string
	// Progress receives a line for each measurement.
	Progress io.Writer
}

func (o *Options) validate() error {
	var violations []error
	knownNames := slices.Concat(GetOperationRowNames(), GetStormRowNames())
	for _, name := range o.RowNames {
		if !slices.Contains(knownNames, name) {
			violations = append(violations, fmt.Errorf("row %q must be one of %q", name, knownNames))
		}
	}
	if len(o.RowNames) == 0 || len(o.DataSets) == 0 {
		violations = append(violations, errors.New("rows and data-sets must not be empty"))
	}
	if o.RunCount < 1 || o.ClientCount < 1 || o.RowDuration <= 0 || o.Timeout <= max(o.RowDuration, o.WarmUp) {
		violations = append(violations, fmt.Errorf("runs (%d), clients (%d) and duration (%s) must be positive, and timeout (%s) must exceed duration and warm-up (%s)",
			o.RunCount, o.ClientCount, o.RowDuration, o.Timeout, o.WarmUp))
	}
	if !(o.Scale > 0 && o.Scale <= 100) {
		violations = append(violations, fmt.Errorf("scale (%g) must be above 0 and at most 100", o.Scale))
	}
	for _, dataSet := range o.DataSets {
		violations = append(violations, o.newTraffic(o.Seed, dataSet).Validate())
	}
	return errors.Join(violations...)
}

func (o *Options) scaleCount(count int) int { return workload.ScaleCount(count, o.Scale) }

func (o *Options) newTraffic(seed uint64, dataSet DataSet) workload.Traffic {
	traffic := workload.NewDefaultTraffic(seed)
	traffic.ObjectCount, traffic.MeanObjectSizeBytes = dataSet.ObjectCount, dataSet.MeanObjectSizeBytes
	traffic.WatcherCount, traffic.ControllerCount = o.scaleCount(traffic.WatcherCount), o.scaleCount(traffic.ControllerCount)
	return traffic
}

// side identifies one of the two servers, or the empty handlers that show the limit.
type side string

const (
	candidateSide side = "candidate"
	baselineSide  side = "baseline"
	limitSide     side = "limit"
)

// serverRun is one run of one server.
type serverRun struct {
	*Options
	report  *Report
	side    side
	index   int
	cluster localcluster.Options
	// verifiedClusters holds the counts that report.VerifiedCount includes.
	verifiedClusters []storm.VerifiedCounts
}

func (r *serverRun) getSeed() uint64 { return r.Seed + uint64(r.index) }

func (r *serverRun) logProgress(format string, arguments ...any) {
	// A closed progress output must not end the run.
	_, _ = fmt.Fprintf(r.Progress, "run %d, %s: %s\n", r.index+1, r.side, fmt.Sprintf(format, arguments...))
}

func (r *serverRun) addMeasurement(rowName, unit string, dataSet DataSet, measurement Measurement) {
	r.logProgress("%s %s: %s %s/s, p99 %s ms, CPU for each: servers %s us, client %s us", dataSet, rowName, formatNumber(measurement.PerSecond), unit,
		formatNumber(measurement.Latency.P99Milliseconds), formatNumber(measurement.ServerCPUMicroseconds), formatNumber(measurement.ClientCPUMicroseconds))
	r.report.addMeasurement(rowName, unit, dataSet, r.side, measurement)
}

func (r *serverRun) addFailure(dataSet DataSet, err error) {
	if err != nil {
		r.logProgress("%s failed: %v", dataSet, err)
		r.report.Failures = append(r.report.Failures, fmt.Sprintf("run %d, %s, %s: %v", r.index+1, r.side, dataSet, err))
	}
}

// Run measures the selected rows. An error means invalid options. Any later
// failure, or the end of ctx, gives an invalid report with the figures so far.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	report := &Report{
		CandidateCommand: options.Candidate.Command, BaselineCommand: options.Baseline.Command,
		MemberCount: options.Candidate.MemberCount, CPUCount: runtime.NumCPU(), Seed: options.Seed,
	}
	runAlternately := func(measure func(*serverRun)) {
		for index := range options.RunCount {
			for _, run := range []*serverRun{
				{Options: &options, report: report, side: candidateSide, index: index, cluster: options.Candidate},
				{Options: &options, report: report, side: baselineSide, index: index, cluster: options.Baseline},
				{Options: &options, report: report, side: limitSide, index: index},
			} {
				if ctx.Err() == nil {
					measure(run)
				}
			}
		}
	}
	rows := slices.DeleteFunc(getOperationRows(), func(row operationRow) bool { return !slices.Contains(options.RowNames, row.name) })
	for _, dataSet := range options.DataSets {
		runAlternately(func(run *serverRun) {
			switch {
			case run.side != limitSide && len(rows) > 0:
				run.addFailure(dataSet, run.measureOperations(ctx, dataSet, rows))
			case slices.ContainsFunc(rows, func(row operationRow) bool { return row.hasLimit }):
				run.addFailure(dataSet, run.measureLimits(ctx, dataSet, rows))
			}
		})
		rows = slices.DeleteFunc(rows, func(row operationRow) bool { return row.isIndependent })
	}
	runAlternately(func(run *serverRun) {
		if run.side != limitSide {
			run.measureStorms(ctx)
		}
	})
	if err := ctx.Err(); err != nil {
		report.Failures = append(report.Failures, "the comparison was interrupted: "+err.Error())
	}
	report.computeSummaries()
	return report, nil
}
