package overload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"levee.example/levee/internal/bench/overload/load"
)

const (
	wholeRunName = "whole run"
	// maxPrintedErrorCount limits the errors of one load in the table. JSON has them all.
	maxPrintedErrorCount = 3
)

type table struct{ text strings.Builder }

func (t *table) addLine(format string, arguments ...any) {
	fmt.Fprintln(&t.text, strings.TrimRight(fmt.Sprintf(format, arguments...), " "))
}

func (t *table) addRow(mark, name, format string, arguments ...any) {
	t.addLine("  %-4s  %-48s  %s", mark, name, fmt.Sprintf(format, arguments...))
}

func (t *table) addConditions(conditions []Condition) {
	for _, condition := range conditions {
		mark := "ok"
		if !condition.IsMet {
			mark = "FAIL"
		}
		t.addRow(mark, condition.Name, "%s", condition.Detail)
	}
}

func (t *table) addErrors(counts map[string]int) {
	messages := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	for _, message := range messages[:min(len(messages), maxPrintedErrorCount)] {
		t.addRow("", fmt.Sprintf("  error, %d times", counts[message]), "%.200s", message)
	}
}

func (r *CaseResult) formatLoads() string {
	var cells []string
	for _, result := range r.Loads[1:] {
		cells = append(cells, fmt.Sprintf("%s: %s", result.Kind, formatCounts(result.Counters)))
	}
	return strings.Join(cells, "; ")
}

// FormatTable returns the report as text for a terminal.
func (r *Report) FormatTable() string {
	t := &table{}
	for _, cluster := range r.Clusters {
		for _, result := range cluster.Cases {
			t.addLine("%s", result.Name)
			t.addConditions(result.Conditions)
			client, memory := result.Loads[0], result.LeaderMemory
			t.addRow("", string(client.Kind), "p99 of writes %.0f ms, of point reads %.0f ms",
				client.Latencies[load.WriteOperation].P99Milliseconds, client.Latencies[load.ReadOperation].P99Milliseconds)
			t.addErrors(client.ErrorCounts)
			for _, overload := range result.Loads[1:] {
				t.addRow("", fmt.Sprintf("%s (%d for %.0f s)", overload.Kind, overload.Count, overload.Seconds), "%s", formatCounts(overload.Counters))
				t.addErrors(overload.ErrorCounts)
			}
			if len(result.RefusalCounts) > 0 {
				t.addRow("", "refusals by pool", "%s", formatCounts(result.RefusalCounts))
			}
			t.addRow("", "leader at its peak (MiB)", "%d reserved, %d live, %d Go runtime, %d anonymous, %d non-reclaimable",
				memory.ReservedBytes>>20, memory.LiveBytes>>20, memory.RuntimeBytes>>20, memory.AnonymousBytes>>20, memory.NonReclaimableBytes>>20)
		}
		traffic := cluster.Traffic.Traffic
		t.addLine("%s: %d members of %s, %d objects, %d writes/s, %d watchers, %d CPUs, seed %d", wholeRunName, len(cluster.Traffic.Endpoints),
			humanize.IBytes(uint64(r.BudgetBytes)), traffic.ObjectCount, traffic.WritesPerSecond, traffic.WatcherCount, cluster.Traffic.CPUCount, traffic.Seed)
		t.addConditions(cluster.Conditions)
		t.addErrors(cluster.Traffic.ErrorCounts)
		t.addLine("")
	}
	if random := r.Random; random != nil {
		t.addLine("random: %d members of %s, mutual TLS %t, seed %d, rounds %d to %d", random.MemberCount,
			humanize.IBytes(uint64(r.BudgetBytes)), random.UsesTLS, random.Seed, random.FirstRoundIndex, random.LastRoundIndex)
		t.addConditions(random.Conditions)
		t.addRow("", "calls", "%s", formatCounts(random.Counters))
		t.addLine("")
	}
	for _, condition := range r.GetFailedConditions() {
		t.addLine("INVALID: %s: %s", condition.Name, condition.Detail)
	}
	if r.IsValid && r.LacksMemoryLimit {
		t.addLine("VALID, but memory was not judged: the members had no limit")
	} else if r.IsValid {
		t.addLine("VALID")
	}
	return t.text.String()
}
