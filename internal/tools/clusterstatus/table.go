package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/dustin/go-humanize"
)

const (
	unknownCell = "-"
	// fullestPoolCount is the most pools that a member's row names.
	fullestPoolCount = 3

	incompleteRestoreAdvice = "it was restored, and an unrelated cluster can suspend it: once the data from before the restore is deleted, restart one member with --complete-restore"
)

// FormatTable returns one row for each member, then the members' problems, and optionally one row for each pool.
func FormatTable(members []Member, showsPools bool) string {
	rows := [][]string{{"NAME", "ID", "ROLE", "LAG", "RETAINED", "LOG", "MEMORY", "LISTS", "WATCHERS", "EVICTIONS", "REFUSALS", "FULLEST POOLS"}}
	poolRows := [][]string{{"NAME", "POOL", "USED", "LIMIT", "WAITERS", "REFUSALS"}}
	var problemRows [][]string
	for _, member := range members {
		name, lag := cmp.Or(member.Name, member.Endpoint, member.ID), unknownCell
		if member.LagEntryCount != nil {
			lag = fmt.Sprint(*member.LagEntryCount)
		}
		row := []string{name, cmp.Or(member.ID, unknownCell), string(member.Role), lag, formatBytes(member.RetainedLogBytes)}
		if member.Problem != "" {
			problemRows = append(problemRows, []string{name + ":", member.Problem})
		}
		if member.IsDemoted {
			problemRows = append(problemRows, []string{name + ":", "demoted until it returns to a cluster that has a leader"})
		}
		if member.Usage == nil {
			rows = append(rows, append(row, slices.Repeat([]string{unknownCell}, len(rows[0])-len(row))...))
			continue
		}
		rows = append(rows, append(row, formatUsage(member.Usage)...))
		for _, problem := range describeMemoryProblems(member.Usage) {
			problemRows = append(problemRows, []string{name + ":", problem})
		}
		for _, pool := range member.Pools {
			poolRows = append(poolRows, []string{name, pool.Name, formatBytes(pool.UsedBytes), formatBytes(pool.LimitBytes), fmt.Sprint(pool.WaiterCount), fmt.Sprint(pool.RefusalCount)})
		}
	}
	if slices.ContainsFunc(members, func(member Member) bool { return member.Usage != nil && member.IsRestoreIncomplete }) {
		problemRows = append(problemRows, []string{"cluster:", incompleteRestoreAdvice})
	}
	sections := []string{formatRows(rows)}
	// It precedes the problems, which can advise --force-new-cluster.
	if advice := formatQuarantineAdvice(members); advice != "" {
		sections = append(sections, advice)
	}
	if len(problemRows) > 0 {
		sections = append(sections, formatRows(problemRows))
	}
	if showsPools {
		sections = append(sections, formatRows(poolRows))
	}
	return strings.Join(sections, "\n")
}

func describeMemoryProblems(usage *Usage) (problems []string) {
	if usage.IsBudgetUnconfirmed {
		problems = append(problems, "no memory limit is visible, so the budget may exceed what the member has: set --memory-budget, or a limit on its own cgroup")
	}
	if usage.UsableMemoryBytes < usage.MemoryBudgetBytes {
		problems = append(problems, "other processes or memory pressure leave only "+formatBytes(usage.UsableMemoryBytes)+" of the budget")
	}
	if usage.IsThrashing {
		problems = append(problems, "the kernel evicts pages that the member uses: its cgroup or its machine lacks memory")
	}
	if usage.IsShedding {
		problems = append(problems, "memory is near the budget, so the member sheds load")
	}
	return problems
}

func formatUsage(usage *Usage) []string {
	getPercent := func(pool Pool) int64 { return 100 * pool.UsedBytes / max(pool.LimitBytes, 1) }
	pools := slices.SortedStableFunc(slices.Values(usage.Pools), func(a, b Pool) int { return cmp.Compare(getPercent(b), getPercent(a)) })
	var fullestPools []string
	for _, pool := range pools[:min(len(pools), fullestPoolCount)] {
		if percent := getPercent(pool); percent > 0 {
			fullestPools = append(fullestPools, fmt.Sprintf("%s %d%%", pool.Name, percent))
		}
	}
	return []string{
		formatBytes(usage.LogBytes), formatBytes(usage.MemoryBytes) + " / " + formatBytes(usage.MemoryBudgetBytes),
		fmt.Sprintf("%d+%d", usage.RunningListCount, usage.QueuedListCount), fmt.Sprint(usage.WatcherCount),
		fmt.Sprint(usage.EvictionCount), fmt.Sprint(usage.RefusalCount), cmp.Or(strings.Join(fullestPools, ", "), "all below 1%"),
	}
}

func formatBytes(sizeBytes int64) string { return humanize.IBytes(uint64(sizeBytes)) }

// formatRows aligns the columns. Control characters in a cell become spaces.
func formatRows(rows [][]string) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = strings.Join(strings.FieldsFunc(cell, unicode.IsControl), " ")
		}
		_, _ = fmt.Fprintln(writer, strings.Join(cells, "\t")) // A strings.Builder cannot fail.
	}
	_ = writer.Flush()
	return text.String()
}
