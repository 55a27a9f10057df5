// Package clusterstatus describes a cluster from its members' /metrics and /health.
// It avoids gRPC, which a member does not accept while it catches up or has no room for connections.
package clusterstatus

// Role is a member's part in consensus.
type Role string

// The roles. A member that was added as a voter is a learner until it has caught up.
const (
	RoleLeader      Role = "leader"
	RoleFollower    Role = "follower"
	RoleLearner     Role = "learner"
	RoleUnreachable Role = "unreachable"
)

// Member is one row of `levee status`. Its JSON form is documented in docs/internals/monitoring.md.
type Member struct {
	// ID and Name are empty for an endpoint that has reported no ID and is no member's client URL.
	ID       string `json:"id"`
	Name     string `json:"name"`
	Endpoint string `json:"endpoint"`
	Role     Role   `json:"role"`
	// Problem is empty if the member is healthy.
	Problem string `json:"problem"`
	// IsDemoted is true for a voter that is part of no quorum until it returns.
	IsDemoted bool `json:"is_demoted,omitempty"`
	// LagEntryCount is the number of committed log entries that the member has not applied or, if it is
	// unreachable, not acknowledged. The latter is nil without a leader.
	LagEntryCount *int64 `json:"lag_entries"`
	// RetainedLogBytes is the most log that any other member keeps only for this one.
	RetainedLogBytes int64 `json:"retained_log_bytes"`
	// Usage is nil if the member is unreachable.
	*Usage
}

// Usage is what a member reports about itself. Totals count from its start.
type Usage struct {
	// ClusterID is empty until the member has joined its cluster, and for version 0.1.0.
	ClusterID         string `json:"cluster_id"`
	Version           string `json:"version"`
	Revision          int64  `json:"revision"`
	LogBytes          int64  `json:"log_bytes"`
	MemoryBytes       int64  `json:"memory_bytes"`
	MemoryBudgetBytes int64  `json:"memory_budget_bytes"`
	// UsableMemoryBytes is the part of the budget that other processes and memory pressure leave.
	UsableMemoryBytes int64 `json:"usable_memory_bytes"`
	// IsBudgetUnconfirmed means that the member has neither a --memory-budget nor a visible limit.
	IsBudgetUnconfirmed bool  `json:"is_budget_unconfirmed"`
	IsThrashing         bool  `json:"is_thrashing"`
	IsShedding          bool  `json:"is_shedding"`
	RunningListCount    int64 `json:"running_lists"`
	QueuedListCount     int64 `json:"queued_lists"`
	WatcherCount        int64 `json:"watchers"`
	EvictionCount       int64 `json:"evictions"`
	RefusalCount        int64 `json:"refusals"`
	// IsRestoreIncomplete is true from a restore until --complete-restore.
	IsRestoreIncomplete bool `json:"is_restore_incomplete"`
	// QuarantinedPaths has the directories that the member has set aside as corrupt, until it has recovered from its peers.
	QuarantinedPaths []string `json:"quarantined_paths,omitempty"`
	// Pools is ordered by name.
	Pools []Pool `json:"pools"`
}

// Pool is one pool of a member's memory budget.
type Pool struct {
	Name         string `json:"name"`
	UsedBytes    int64  `json:"used_bytes"`
	LimitBytes   int64  `json:"limit_bytes"`
	WaiterCount  int64  `json:"waiters"`
	RefusalCount int64  `json:"refusals"`
}
