package protocol

import (
	"log/slog"
	"math/rand/v2"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/storage/raftlog"
)

// TicksPerHeartbeat is the number of Core.Tick calls in one heartbeat interval.
const TicksPerHeartbeat = 4

// Config holds the settings of one process start.
type Config struct {
	// Name, ClientURLs and Capacity are published to the cluster.
	Name       string
	ClientURLs []string
	Capacity   membership.Capacity
	// Incarnation is random and non-zero. It distinguishes this process start from all others.
	Incarnation uint64
	// ElectionTicks is the election timeout, and RequestTicks the timeout of a client request.
	ElectionTicks, RequestTicks int64
	// MinSilenceTicks is leadership.Config.MinSilenceTicks.
	MinSilenceTicks int64
	Limits          Limits
	Retention       RetentionPolicy
	// DemotionTicks is how long a voter must be silent toward all other voters before the leader demotes it.
	DemotionTicks int64
	// MaxLearnerCount limits the learners that this member accepts as leader.
	MaxLearnerCount int
	// HasWaitedForCallers is true if this process has chosen its identity, which includes a sole voter's wait for its former peers.
	HasWaitedForCallers bool
	// ClusterToken is --initial-cluster-token.
	ClusterToken string
	// RecordedEntry is a committed entry that a record outside the data directory names, or zero.
	RecordedEntry raftlog.EntryID
	// RecordedBarrier is the newest committed barrier that this record names, or zero. Unlike RecordedEntry, it outlives an empty data directory.
	RecordedBarrier raftlog.EntryID
	// HasRecordOfOtherCluster is true if that record shows that the member last ran in another cluster than its data directory's.
	HasRecordOfOtherCluster bool
	// RecordDefect says why that record may lack voters after a reboot, with the remedy, or is empty. See journal/bugs/unusable-state-directory.md.
	RecordDefect string
	// TrustDisk lets an undamaged member count toward a majority once it has waited for all voters for TrustDiskTicks.
	// A majority can then resume after every machine has rebooted. It is off by default because an old disk
	// then loses acknowledged writes; use it when a voter will not return. See journal/disk-recovery.md.
	TrustDisk      bool
	TrustDiskTicks int64
	// ForceNewCluster makes this member the only member of a new cluster that keeps its data.
	// It is ignored if the previous start had it too.
	ForceNewCluster bool
	// ForcedPeerURLs, if not nil, replaces the peer URLs of this member in that cluster. The stored ones may be those of a running original.
	ForcedPeerURLs []string
	// ReplacesClusterID, if not zero, ends a suspension that names this cluster. The member's cluster replaces it from then on.
	ReplacesClusterID uint64
	// CompletesRestore sets membership.State.IsRestoreComplete, so that no unrelated cluster can suspend this one. It is off by default,
	// because such a cluster's handshake equals that of a former one. Use it once those are deleted. See journal/explicit-replacement.md.
	CompletesRestore bool
	// MaxFormat is the highest cluster format version that this member supports.
	MaxFormat version.Format
	// GetRevisionFloor returns a revision above all that an earlier cluster may have assigned. A restored
	// or forced cluster continues from there. See journal/revision-bump.md.
	GetRevisionFloor func() int64
	// GetUnixMicroseconds returns the time for membership.State.BranchTime.
	GetUnixMicroseconds func() int64
	// Random is the only source of randomness. It is used by the goroutine that owns the Core.
	Random *rand.Rand
	Logger *slog.Logger

	// omittedRule is set only by the simulation, to show that it detects the rule's absence.
	omittedRule safetyRule
}

// safetyRule names a rule that the simulation can omit.
type safetyRule int

const (
	ruleNone safetyRule = iota
	ruleWitnessCounter
	ruleHoldVoteRequests
	ruleIncarnationCheck
	ruleMatchCheck
	ruleBarrier
	ruleCatchUp
	ruleDamagedMajority
	ruleUnanimity
	rulePolledIncarnation
	rulePromoteVerified
	ruleKnownConfiguration
	ruleLostLog
	ruleWaitForCallers
	ruleSecondCluster
	ruleHistoryCheck
	ruleEpochs
	ruleRecoverAfterUnanimousVote
	ruleForwardTerm
	ruleReadAfterFirstEntry
	ruleExcludeDemotedVoter
	rulePollReinstatedVoter
	ruleRemoveLostVotersFirst
	ruleRecordedBarrier
	ruleSupersededEntries
	ruleBatchOrder
	ruleReadOrder
	ruleReadTerm
	ruleReadProcess
	ruleReadDemotedVoter
	ruleFewestDemotedVoters
	ruleCount
)

func (c *Config) enforcesRule(rule safetyRule) bool { return c.omittedRule != rule }

// Limits bounds each queue. A queue that is empty accepts one item of any size.
type Limits struct {
	// BatchBytes limits a forwarded batch, an entry, an append message and a read-ahead step.
	BatchBytes int
	// UnsentBytes limits local proposals that wait to be sent. Their callers own this memory.
	UnsentBytes int
	// InFlightBytes limits local proposals that were sent and are not applied yet.
	InFlightBytes int
	// LeaderQueueBytes limits batches that the leader has accepted and not yet appended.
	LeaderQueueBytes int
	// UnappliedBytes limits the entries that the leader has appended and not yet applied.
	UnappliedBytes int
	// UnwrittenBytes limits the entries that a member has not yet synced, with the responses that wait for them.
	UnwrittenBytes int
	// WindowBytes limits the unacknowledged entries of each follower.
	WindowBytes int
	// ApplyBytes limits one StateMachine.Apply call.
	ApplyBytes int
	// DirectLearnerCount is the most learners that the leader feeds itself. With more, the followers feed all of them.
	DirectLearnerCount int
}

// NewLimits divides memoryBytes among the queues. The windows of all
// followers refer to the same entries, unless a follower lags.
func NewLimits(memoryBytes int) Limits {
	batchBytes := min(max(memoryBytes/64, 16<<10), 512<<10)
	share := func(divisor, maxBytes int) int { return min(max(memoryBytes/divisor, batchBytes), maxBytes) }
	return Limits{
		BatchBytes:       batchBytes,
		UnsentBytes:      4 * memoryBytes,
		InFlightBytes:    share(8, 16<<20),
		LeaderQueueBytes: share(4, 32<<20),
		UnappliedBytes:   share(4, 32<<20),
		UnwrittenBytes:   share(4, 32<<20),
		WindowBytes:      share(16, 8<<20),
		ApplyBytes:       share(32, 4<<20),
		// A learner that is about to replace a voter does not go through a follower.
		DirectLearnerCount: 2,
	}
}
