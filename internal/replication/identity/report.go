package identity

import (
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
)

// Report carries the causes in a member's Record to its leader, which may not reach the other cluster itself.
type Report struct {
	RestoredVoters []RestoredVoter `json:",omitempty"`
	HasConflict    bool            `json:"IsBlockedByPredecessor,omitempty"`
}

type receivedReport struct {
	Report
	senderID   membership.NodeID
	receivedAt int64
}

// GetReport returns what this member sends to its leader in each status.
func (a *Arbiter) GetReport() Report {
	return Report{RestoredVoters: a.record.RestoredVoters, HasConflict: a.record.ConflictingClusterID != 0}
}

// SetReport replaces the Report that this leader has of member senderID.
func (a *Arbiter) SetReport(senderID membership.NodeID, report Report, now int64) {
	a.reports = slices.DeleteFunc(a.reports, func(received receivedReport) bool { return received.senderID == senderID })
	if report.HasConflict || len(report.RestoredVoters) > 0 {
		a.reports = append(a.reports, receivedReport{Report: report, senderID: senderID, receivedAt: now})
	}
}
