package sites

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

type measurementKey struct {
	rowName     string
	serverIndex int
}

// Report holds the measurements of all runs.
type Report struct {
	options      Options
	rows         []row
	measurements map[measurementKey][]measurement
}

// WriteTable writes one line for each figure of each row, and one column for each server.
func (r *Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintf(table, "Round trips: %s. Median (range) of %d runs.\nrow\tfigure\tneeded", cmp.Or(r.options.Topology.String(), "0s"), r.options.RunCount)
	for _, server := range r.options.Servers {
		_, _ = fmt.Fprintf(table, "\t%s", server.Name)
	}
	for _, row := range r.rows {
		writeLine := func(label, needed string, decimalCount int, getFigure func(measurement) float64) {
			_, _ = fmt.Fprintf(table, "\n%s\t%s\t%s", row.name, label, needed)
			for serverIndex := range r.options.Servers {
				var figures []float64
				for _, measured := range r.measurements[measurementKey{rowName: row.name, serverIndex: serverIndex}] {
					figures = append(figures, getFigure(measured))
				}
				slices.Sort(figures)
				_, _ = fmt.Fprintf(table, "\t%.*f (%.*f-%.*f)", decimalCount, figures[len(figures)/2], decimalCount, figures[0], decimalCount, figures[len(figures)-1])
			}
		}
		for memberIndex := range reportedMemberCount {
			needed := getNeededTime(r.options.Topology, row.measured.kind, memberIndex)
			writeLine("p50 ms, "+describeMember(row, memberIndex), fmt.Sprint(needed.Seconds()*1000), 1, func(m measurement) float64 {
				return getPercentileMilliseconds(50, m.latenciesByMember[memberIndex])
			})
		}
		writeLine("p99 ms, all members", "", 1, func(m measurement) float64 { return getPercentileMilliseconds(99, m.latenciesByMember[:]...) })
		writeLine("requests/s", "", 0, func(m measurement) float64 { return m.requestsPerSecond })
		writeLine("CPU µs/request", "", 0, func(m measurement) float64 { return m.cpuTimePerRequest.Seconds() * 1e6 })
	}
	_, _ = fmt.Fprintln(table)
	return table.Flush()
}

func describeMember(row row, memberIndex int) string {
	switch {
	case memberIndex == leaderIndex:
		return "leader"
	case memberIndex == slowMemberIndex && row.hasSlowDisk:
		return fmt.Sprintf("member %d (slow)", memberIndex)
	default:
		return fmt.Sprintf("member %d", memberIndex)
	}
}

// getPercentileMilliseconds returns zero if there is no latency.
func getPercentileMilliseconds(percentile int, latencyLists ...[]time.Duration) float64 {
	latencies := slices.Concat(latencyLists...)
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*percentile/100].Seconds() * 1000
}
