package clusterstatus

import "fmt"

// newTenantTable has a row for each tenant on each member, because rates and watchers are limited there.
func newTenantTable(loads []MemberLoad) *rankedTable {
	table := &rankedTable{header: []string{"MEMBER", "TENANT", "PRIORITY", "REQUESTS/S", "REFUSALS/S", "WATCHERS", "LEASES", "STORED"}}
	for _, load := range loads {
		if load.Report == nil {
			continue
		}
		formatRate := func(count int64) string { return fmt.Sprintf("%.1f", float64(count)/load.DurationSeconds) }
		for _, row := range load.Tenants {
			table.addRow(float64(row.RequestCount+row.RefusalCount), []string{
				load.Name, row.Name, row.Priority, formatRate(row.RequestCount), formatRate(row.RefusalCount),
				fmt.Sprint(row.WatcherCount), fmt.Sprint(row.LeaseCount), formatBytes(row.StoredBytes),
			})
		}
	}
	return table
}
