package compare

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"levee.example/levee/internal/bench/storm"
)

// Measurement is one row in one run of one server.
type Measurement struct {
	// PerSecond is in the row's unit.
	PerSecond float64       `json:"per_second"`
	Seconds   float64       `json:"seconds"`
	Latency   storm.Latency `json:"latency"`
	// ServerCPUMicroseconds is the CPU time of all members for each unit.
	ServerCPUMicroseconds float64 `json:"server_cpu_us"`
	// ClientCPUMicroseconds is that of the processes that send the requests and
	// receive the counted events. It is 0 in a storm.
	ClientCPUMicroseconds float64 `json:"client_cpu_us"`
}

// Series holds the runs of one server in one row. Its figures are medians,
// except for the worst ones.
type Series struct {
	PerSecond             float64       `json:"per_second"`
	WorstPerSecond        float64       `json:"worst_per_second"`
	P99Milliseconds       float64       `json:"p99_ms"`
	WorstP99Milliseconds  float64       `json:"worst_p99_ms"`
	ServerCPUMicroseconds float64       `json:"server_cpu_us"`
	ClientCPUMicroseconds float64       `json:"client_cpu_us"`
	Runs                  []Measurement `json:"runs"`
}

// Row compares the servers on one operation and data set.
type Row struct {
	Name      string `json:"name"`
	Unit      string `json:"unit"`
	DataSet   string `json:"data_set"`
	Candidate Series `json:"candidate"`
	Baseline  Series `json:"baseline"`
	// Limit holds the runs of the same clients against empty gRPC handlers, if the row has them.
	Limit Series `json:"limit,omitzero"`
	// Ratio divides the candidate's median rate by the baseline's, and WorstRatio the
	// candidate's lowest by the baseline's highest. Both are 0 if a server has no run.
	Ratio      float64 `json:"ratio"`
	WorstRatio float64 `json:"worst_ratio"`
}

// Report is the result of a comparison.
type Report struct {
	IsValid bool `json:"valid"`
	// Failures is empty if IsValid is true.
	Failures []string `json:"failures"`
	// Notes names the baseline's invalid storms.
	Notes []string `json:"notes"`
	Rows  []*Row   `json:"rows"`
	// Storms holds every run of the storm rows, invalid ones too.
	Storms []*StormRuns `json:"storms,omitempty"`
	// VerifiedCount counts the writes, reads and watches that were compared with
	// the history of the writes.
	VerifiedCount    int      `json:"verified"`
	CandidateCommand []string `json:"candidate_command"`
	BaselineCommand  []string `json:"baseline_command"`
	MemberCount      int      `json:"members"`
	CPUCount         int      `json:"cpus"`
	Seed             uint64   `json:"seed,string"`
}

func (r *Report) addMeasurement(name, unit string, dataSet DataSet, server side, measurement Measurement) {
	index := slices.IndexFunc(r.Rows, func(row *Row) bool { return row.Name == name && row.DataSet == dataSet.String() })
	if index < 0 {
		index, r.Rows = len(r.Rows), append(r.Rows, &Row{Name: name, Unit: unit, DataSet: dataSet.String()})
	}
	row := r.Rows[index]
	series := map[side]*Series{candidateSide: &row.Candidate, baselineSide: &row.Baseline, limitSide: &row.Limit}[server]
	series.Runs = append(series.Runs, measurement)
}

// summarizeRuns returns zeros if there is no run.
func summarizeRuns[Run any](runs []Run, getValue func(Run) float64) (lowest, median, highest float64) {
	if len(runs) == 0 {
		return 0, 0, 0
	}
	values := make([]float64, len(runs))
	for i, run := range runs {
		values[i] = getValue(run)
	}
	slices.Sort(values)
	return values[0], (values[(len(values)-1)/2] + values[len(values)/2]) / 2, values[len(values)-1]
}

func (s *Series) computeSummary() (bestPerSecond float64) {
	s.WorstPerSecond, s.PerSecond, bestPerSecond = summarizeRuns(s.Runs, func(m Measurement) float64 { return m.PerSecond })
	_, s.P99Milliseconds, s.WorstP99Milliseconds = summarizeRuns(s.Runs, func(m Measurement) float64 { return m.Latency.P99Milliseconds })
	_, s.ServerCPUMicroseconds, _ = summarizeRuns(s.Runs, func(m Measurement) float64 { return m.ServerCPUMicroseconds })
	_, s.ClientCPUMicroseconds, _ = summarizeRuns(s.Runs, func(m Measurement) float64 { return m.ClientCPUMicroseconds })
	return bestPerSecond
}

func (r *Report) computeSummaries() {
	r.IsValid = len(r.Failures) == 0
	for _, row := range r.Rows {
		row.Candidate.computeSummary()
		row.Limit.computeSummary()
		if bestPerSecond := row.Baseline.computeSummary(); bestPerSecond > 0 {
			row.Ratio, row.WorstRatio = row.Candidate.PerSecond/row.Baseline.PerSecond, row.Candidate.WorstPerSecond/bestPerSecond
		}
	}
}

// formatNumber keeps three significant digits, and prints zero and infinity as a missing figure.
func formatNumber(number float64) string {
	if !(number > 0) || math.IsInf(number, 1) {
		return "-"
	}
	exponent := int(math.Floor(math.Log10(number))) - 2
	if exponent < 0 {
		return fmt.Sprintf("%.*f", -exponent, number)
	}
	return humanize.Comma(int64(math.Round(number/math.Pow10(exponent)) * math.Pow10(exponent)))
}

func formatPair(median, worst float64) string {
	return formatNumber(median) + " (" + formatNumber(worst) + ")"
}

// FormatTable returns the report as text for a terminal.
func (r *Report) FormatTable() string {
	lines := []string{
		"Candidate: " + strings.Join(r.CandidateCommand, " "),
		"Baseline: " + strings.Join(r.BaselineCommand, " "),
		fmt.Sprintf("%d members, %d CPUs, seed %d. Figures are medians, with the worst run in parentheses.", r.MemberCount, r.CPUCount, r.Seed),
		"",
		"Data set\tRow\tPer second\tCandidate\tBaseline\tRatio\tEmpty handlers\tCandidate p99, ms\tBaseline p99, ms\tServer CPU, us each\tClient CPU, us each",
	}
	for _, row := range r.Rows {
		candidate, baseline := row.Candidate, row.Baseline
		lines = append(lines, strings.Join([]string{
			row.DataSet, row.Name, row.Unit,
			formatPair(candidate.PerSecond, candidate.WorstPerSecond), formatPair(baseline.PerSecond, baseline.WorstPerSecond),
			formatPair(row.Ratio, row.WorstRatio), formatNumber(row.Limit.PerSecond),
			formatPair(candidate.P99Milliseconds, candidate.WorstP99Milliseconds), formatPair(baseline.P99Milliseconds, baseline.WorstP99Milliseconds),
			formatNumber(candidate.ServerCPUMicroseconds) + " / " + formatNumber(baseline.ServerCPUMicroseconds),
			formatNumber(candidate.ClientCPUMicroseconds) + " / " + formatNumber(baseline.ClientCPUMicroseconds),
		}, "\t"))
	}
	lines = append(lines, "", fmt.Sprintf("Verified %s writes, reads and watches.", humanize.Comma(int64(r.VerifiedCount))))
	for _, note := range r.Notes {
		lines = append(lines, "Note: "+note)
	}
	for _, failure := range r.Failures {
		lines = append(lines, "INVALID: "+failure)
	}
	lines = append(lines, r.formatStormSummary()...)
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	// Writes to a strings.Builder do not fail.
	_, _ = fmt.Fprintln(table, strings.Join(lines, "\n"))
	_ = table.Flush()
	return text.String()
}
