package consensus

import (
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	leaderChanges, proposalsFailed, requestsApplied     prometheus.Counter
	snapshotsSent, snapshotsInstalled, snapshotFailures prometheus.Counter
	// lastLeader is protected by the Node's mutex.
	lastLeader NodeID
}

func newMetrics(node *Node) *metrics {
	registerer := node.options.Registerer
	if registerer != nil {
		registerer.MustRegister(statusCollector{node})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		leaderChanges:      newCounter("etcd_server_leader_changes_seen_total", "Leader changes that this member has seen."),
		proposalsFailed:    newCounter("etcd_server_proposals_failed_total", "Proposals that returned an error."),
		requestsApplied:    newCounter("levee_requests_applied_total", "Applied requests. One log entry holds a batch of them."),
		snapshotsSent:      newCounter("levee_snapshots_sent_total", "Snapshots that this member has sent completely."),
		snapshotsInstalled: newCounter("levee_snapshots_installed_total", "Snapshots that this member has installed."),
		snapshotFailures:   newCounter("levee_snapshot_send_failures_total", "Snapshot transfers of this member that failed or were canceled."),
	}
}

func (m *metrics) observeLeader(leader NodeID) {
	if leader != 0 && leader != m.lastLeader {
		m.lastLeader = leader
		m.leaderChanges.Inc()
	}
}

// statusCollector exports one consistent Status per scrape. Its label values
// follow the membership, so it is an unchecked collector.
type statusCollector struct{ node *Node }

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	status := c.node.GetStatus()
	emit := func(name, help string, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
	}
	emit("etcd_server_has_leader", "1 if a leader is known.", toFloat(status.Leader != 0), nil)
	emit("etcd_server_is_leader", "1 if this member is the leader.", toFloat(status.IsLeader), nil)
	emit("etcd_server_is_learner", "1 if this member is a learner.", toFloat(status.IsLearner), nil)
	emit("etcd_server_id", "1 for this member's ID.", 1, prometheus.Labels{"server_id": status.ID.String()})
	emit("etcd_server_proposals_committed_total", "Index of the last committed log entry.", float64(status.CommitIndex), nil)
	emit("etcd_server_proposals_applied_total", "Index of the last applied log entry.", float64(status.AppliedIndex), nil)
	emit("etcd_server_proposals_pending", "Proposals of this member that await their result.", float64(status.PendingProposalCount), nil)
	emit("levee_raft_term", "The current Raft term.", float64(status.Term), nil)
	emit("levee_cluster_format_version", "The format version that all members write.", float64(c.node.view.Load().known.GetFormat()), nil)
	if clusterID := c.node.view.Load().known.GetFinalClusterID(); clusterID != 0 {
		emit("levee_cluster_info", "1 for the ID of this member's cluster.", 1, prometheus.Labels{"cluster_id": strconv.FormatUint(clusterID, 16)})
	}
	known := c.node.view.Load().known
	emit("levee_restore_incomplete", "1 from a restore until --complete-restore. An unrelated cluster can suspend this one meanwhile.", toFloat(known.RestoreID != 0 && !known.IsRestoreComplete), nil)
	emit("levee_disk_verified", "0 while the member recovers from a possibly old or empty disk.", toFloat(status.IsVerified), nil)
	for _, member := range c.node.GetMembers() {
		emit("levee_member_info", "1 for each member that this member knows.", 1, prometheus.Labels{
			"member": member.ID.String(), "is_voter": strconv.FormatBool(member.IsVoter()),
			"name": strings.ToValidUTF8(member.Name, "?"), "client_urls": strings.ToValidUTF8(strings.Join(member.ClientURLs, ","), "?"),
		})
		if member.IsDemoted {
			emit("levee_member_demoted", "1 for a voter that is part of no quorum until it returns.", 1, prometheus.Labels{"member": member.ID.String()})
		}
	}
	for _, lag := range status.Lags {
		labels := prometheus.Labels{"member": lag.ID.String()}
		emit("levee_log_retained_bytes", "Log that is kept for a member and not for the store.", float64(lag.RetainedBytes), labels)
		emit("levee_member_needs_snapshot", "1 if the log that a member needs is gone.", toFloat(lag.NeedsSnapshot), labels)
		emit("levee_member_first_needed_index", "First log entry that a member has not acknowledged.", float64(lag.FirstNeededIndex), labels)
	}
}

func toFloat(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
