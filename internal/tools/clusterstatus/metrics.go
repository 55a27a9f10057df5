package clusterstatus

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"

	"levee.example/levee/internal/tools/exposition"
)

// report is what one member's metrics say about itself and about the others.
type report struct {
	// id is empty until a member with an empty data directory has joined its cluster.
	id                        string
	role                      Role
	commitIndex, appliedIndex int64
	usage                     Usage
	// knownMembers has only ID, Name, Endpoint and IsDemoted.
	knownMembers []Member
	// The keys of these maps are the other members' IDs.
	retainedBytes, firstNeededIndexes map[string]int64
}

func parseReport(body io.Reader) (*report, error) {
	families, err := exposition.ParseFamilies(body)
	if err != nil {
		return nil, fmt.Errorf("parse the metrics: %w", err)
	}
	metrics := &metricReader{families: families}
	result := &report{
		role:               RoleFollower,
		usage:              readUsage(metrics),
		id:                 metrics.getLabel("etcd_server_id", "server_id"),
		commitIndex:        metrics.getSum("etcd_server_proposals_committed_total"),
		appliedIndex:       metrics.getSum("etcd_server_proposals_applied_total"),
		retainedBytes:      indexByLabel(families["levee_log_retained_bytes"].GetMetric(), "member"),
		firstNeededIndexes: indexByLabel(families["levee_member_first_needed_index"].GetMetric(), "member"),
	}
	for _, series := range families["levee_cluster_info"].GetMetric() {
		result.usage.ClusterID = getLabelValue(series, "cluster_id")
	}
	result.usage.QuarantinedPaths = slices.Sorted(maps.Keys(indexByLabel(families["levee_quarantined_data_info"].GetMetric(), "path")))
	if result.id == "0" {
		result.id = ""
	}
	demotions := indexByLabel(families["levee_member_demoted"].GetMetric(), "member")
	for _, series := range families["levee_member_info"].GetMetric() {
		member := Member{ID: getLabelValue(series, "member"), Name: getLabelValue(series, "name")}
		member.Endpoint, _, _ = strings.Cut(getLabelValue(series, "client_urls"), ",")
		member.IsDemoted = demotions[member.ID] == 1
		result.knownMembers = append(result.knownMembers, member)
		if member.ID == result.id && getLabelValue(series, "is_voter") != "true" {
			result.role = RoleLearner
		}
	}
	if metrics.getSum("etcd_server_is_leader") == 1 {
		result.role = RoleLeader
	}
	if len(metrics.missingNames) > 0 {
		return nil, fmt.Errorf("the server has no metric %s: it is starting, or is not Levee", metrics.missingNames[0])
	}
	return result, nil
}

func readUsage(metrics *metricReader) Usage {
	usage := Usage{
		Version:           metrics.getLabel("etcd_server_version", "levee_version"),
		Revision:          metrics.getSum("levee_mvcc_current_revision"),
		LogBytes:          metrics.getSum("levee_log_size_bytes"),
		MemoryBytes:       metrics.getSum("levee_memory_anonymous_bytes"),
		MemoryBudgetBytes: metrics.getSum("levee_memory_budget_bytes"),
		IsShedding:        metrics.getSum("levee_memory_shedding") == 1,
		RunningListCount:  metrics.getSum("levee_list_admitted"),
		QueuedListCount:   metrics.getSum("levee_list_queued"),
		WatcherCount:      metrics.getSum("levee_watch_watchers"),
		EvictionCount:     metrics.getSum("levee_watch_evictions_total"),
		RefusalCount:      metrics.getSum("levee_pool_refusals_total"),
	}
	// Release 0.5.0 lacks these metrics.
	usage.RefusalCount += int64(metrics.families.SumSeries("levee_admission_refusals_total"))
	usage.UsableMemoryBytes = cmp.Or(int64(metrics.families.SumSeries("levee_memory_usable_bytes")), usage.MemoryBudgetBytes)
	usage.IsBudgetUnconfirmed = metrics.families.SumSeries("levee_memory_budget_unconfirmed") == 1
	usage.IsThrashing = metrics.families.SumSeries("levee_memory_thrashing") == 1
	usage.IsRestoreIncomplete = metrics.families.SumSeries("levee_restore_incomplete") == 1
	readPools := func(name string) map[string]int64 { return indexByLabel(metrics.getSeries(name), "pool") }
	used, limits := readPools("levee_pool_used_bytes"), readPools("levee_pool_limit_bytes")
	waiters, refusals := readPools("levee_pool_waiters"), readPools("levee_pool_refusals_total")
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		usage.Pools = append(usage.Pools, Pool{Name: name, UsedBytes: used[name], LimitBytes: limits[name], WaiterCount: waiters[name], RefusalCount: refusals[name]})
	}
	return usage
}

// metricReader reads required metrics, and records those that are missing so that none is reported as zero.
type metricReader struct {
	families     exposition.Families
	missingNames []string
}

func (r *metricReader) getSeries(name string) []*dto.Metric {
	series := r.families[name].GetMetric()
	if len(series) == 0 {
		r.missingNames = append(r.missingNames, name)
	}
	return series
}

func (r *metricReader) getSum(name string) (sum int64) {
	for _, series := range r.getSeries(name) {
		sum += int64(exposition.GetValue(series))
	}
	return sum
}

func (r *metricReader) getLabel(name, labelName string) string {
	if series := r.getSeries(name); len(series) > 0 {
		return getLabelValue(series[0], labelName)
	}
	return ""
}

func getLabelValue(series *dto.Metric, labelName string) string {
	for _, label := range series.GetLabel() {
		if label.GetName() == labelName {
			return label.GetValue()
		}
	}
	return ""
}

func indexByLabel(allSeries []*dto.Metric, labelName string) map[string]int64 {
	values := map[string]int64{}
	for _, series := range allSeries {
		values[getLabelValue(series, labelName)] = int64(exposition.GetValue(series))
	}
	return values
}
