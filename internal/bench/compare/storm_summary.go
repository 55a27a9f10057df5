package compare

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"levee.example/levee/internal/bench/storm"
)

// StormRun is one storm on one server.
type StormRun struct {
	// Seconds is the storm time, or the time of the lists if the storm ends after them. It is nil if that never happened.
	Seconds *float64      `json:"seconds"`
	Report  *storm.Report `json:"report"`
}

// StormRuns holds the runs of one storm row.
type StormRuns struct {
	Name      string     `json:"name"`
	Candidate []StormRun `json:"candidate"`
	Baseline  []StormRun `json:"baseline"`
}

func (r *Report) addStormRun(server side, run StormRun) {
	index := slices.IndexFunc(r.Storms, func(runs *StormRuns) bool { return runs.Name == run.Report.Name })
	if index < 0 {
		index, r.Storms = len(r.Storms), append(r.Storms, &StormRuns{Name: run.Report.Name})
	}
	if runs := r.Storms[index]; server == candidateSide {
		runs.Candidate = append(runs.Candidate, run)
	} else {
		runs.Baseline = append(runs.Baseline, run)
	}
}

// getNumberOrInfinity makes a run that lacks a figure the worst.
func getNumberOrInfinity(number *float64) float64 {
	if number == nil {
		return math.Inf(1)
	}
	return *number
}

// formatStormSummary returns the lines of a table with one row for each storm.
func (r *Report) formatStormSummary() (lines []string) {
	if len(r.Storms) == 0 {
		return nil
	}
	lines = []string{
		"",
		"Storm\tCandidate, s\tBaseline, s\tRatio\tMedian\tBound, s\tWorst time/\tWorst p99 ms,\tValid\tBaseline fails",
		"\t\t\t\tclient, s\t\tbound\twrite/lag\truns\t% before",
	}
	for _, runs := range r.Storms {
		lines = append(lines, strings.Join(runs.formatCells(), "\t"))
	}
	return lines
}

func (s *StormRuns) formatCells() []string {
	getSeconds := func(run StormRun) float64 { return getNumberOrInfinity(run.Seconds) }
	_, candidateSeconds, worstCandidateSeconds := summarizeRuns(s.Candidate, getSeconds)
	_, baselineSeconds, worstBaselineSeconds := summarizeRuns(s.Baseline, getSeconds)
	_, controllerSeconds, _ := summarizeRuns(s.Candidate, func(run StormRun) float64 { return getNumberOrInfinity(run.Report.Storm.MedianControllerSeconds) })
	_, failedPercent, _ := summarizeRuns(s.Baseline, func(run StormRun) float64 { return run.Report.GetWarmUpPhase().Writes.GetFailedPercent() })
	// The bound is that of the run which is the furthest from its own.
	var bound storm.Bound
	var boundRatio, writeMilliseconds, lagMilliseconds float64
	validCount := 0
	for _, run := range s.Candidate {
		if ratio := getNumberOrInfinity(run.Report.GetBoundRatio()); ratio >= boundRatio {
			bound, boundRatio = run.Report.Bound, ratio
		}
		phase := run.Report.GetStormPhase()
		writeMilliseconds, lagMilliseconds = max(writeMilliseconds, phase.Writes.Latency.P99Milliseconds), max(lagMilliseconds, phase.WatchLag.P99Milliseconds)
		if run.Report.IsValid {
			validCount++
		}
	}
	return []string{
		s.Name, formatPair(candidateSeconds, worstCandidateSeconds), formatPair(baselineSeconds, worstBaselineSeconds), formatNumber(baselineSeconds / candidateSeconds),
		formatNumber(controllerSeconds), bound.String(), formatNumber(boundRatio), fmt.Sprintf("%.0f/%.0f", writeMilliseconds, lagMilliseconds),
		fmt.Sprintf("%d/%d", validCount, len(s.Candidate)), fmt.Sprintf("%.1f", failedPercent),
	}
}
