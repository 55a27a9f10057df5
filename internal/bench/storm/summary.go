package storm

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// FormatTable returns each storm's report, the diagnoses and then the summary, as text for a terminal.
func (r *SetReport) FormatTable() string {
	var text strings.Builder
	for _, report := range r.Storms {
		fmt.Fprintf(&text, "== %s\n%s\n", report.Name, report.FormatTable())
	}
	return text.String() + r.FormatDiagnoses() + r.FormatSummary()
}

// FormatDiagnoses returns the Report.FormatDiagnosis of each storm.
func (r *SetReport) FormatDiagnoses() string {
	var text strings.Builder
	for _, report := range r.Storms {
		text.WriteString(report.FormatDiagnosis())
	}
	return text.String()
}

// FormatSummary returns a table with one row for each storm.
func (r *SetReport) FormatSummary() string {
	t := &table{}
	t.addRow("Storm\tTime\tLists\tMedian\tBound\tTime/\tWrite\tLag\tFailed writes,\tMemory\tDisk GB read/\tCores\tValid")
	t.addRow("\ts\ts\ts\ts\tbound\tp99 ms\tp99 ms\t%% before/in\tMiB\twritten/used\tsteal/other\t")
	for _, report := range r.Storms {
		t.addRow("%s", strings.Join(report.formatSummaryCells(), "\t"))
	}
	return fmt.Sprintf("Seed %d\n%s", r.Storms[0].Traffic.Seed, t.formatText(1))
}

func formatOptional(format string, number *float64) string {
	if number == nil {
		return "-"
	}
	return fmt.Sprintf(format, *number)
}

// GetBoundRatio returns the storm time divided by its bound, or nil if either is missing.
func (r *Report) GetBoundRatio() *float64 {
	if r.Storm.Seconds == nil || r.Bound.Seconds == 0 {
		return nil
	}
	return new(*r.Storm.Seconds / r.Bound.Seconds)
}

func (r *Report) formatSummaryCells() []string {
	validity := "NOT RUN"
	if len(r.Phases) > 0 {
		validity = "NO"
	}
	if len(r.WrongAnswers) > 0 {
		validity = "WRONG"
	} else if r.IsValid {
		validity = "yes"
	}
	memory := fmt.Sprint(r.getPeakMemoryBytes() / humanize.MiByte)
	if r.formatMemoryCaveat() != "" {
		memory += " (no limit)"
	}
	warmUp, storm := r.GetWarmUpPhase(), r.GetStormPhase()
	return []string{
		r.Name, formatOptional("%.1f", r.Storm.Seconds), formatOptional("%.1f", r.Storm.ListsSeconds), formatOptional("%.1f", r.Storm.MedianControllerSeconds),
		r.Bound.String(), formatOptional("%.2f", r.GetBoundRatio()),
		fmt.Sprintf("%.0f", storm.Writes.Latency.P99Milliseconds), fmt.Sprintf("%.0f", storm.WatchLag.P99Milliseconds),
		fmt.Sprintf("%.1f/%.1f", warmUp.Writes.GetFailedPercent(), storm.Writes.GetFailedPercent()),
		memory,
		fmt.Sprintf("%.1f/%.1f/%.1f", float64(storm.DiskReadBytes)/1e9, float64(storm.DiskWriteBytes)/1e9, float64(storm.PeakDiskUseBytes)/1e9),
		fmt.Sprintf("%.1f/%.1f", storm.StealCores, storm.OtherCores), validity,
	}
}
