// Package membership defines the replicated cluster state (cluster ID, members
// and removed node IDs) and the rules for changing it. It performs no I/O.
package membership

import (
	"errors"
	"log/slog"
	"strconv"
)

// NodeID identifies a member. It is never zero, never changes and is never reused.
type NodeID uint64

// String formats the ID in hexadecimal, as etcdctl does.
func (id NodeID) String() string { return strconv.FormatUint(uint64(id), 16) }

// LogValue makes every log format use String.
func (id NodeID) LogValue() slog.Value { return slog.StringValue(id.String()) }

// Member describes one member. Its slices are immutable and may be shared.
type Member struct {
	ID NodeID `json:"id"`
	// Name and ClientURLs are published by the member when it starts. Initial members have a Name before that.
	Name       string   `json:"name,omitempty"`
	PeerURLs   []string `json:"peerURLs"`
	ClientURLs []string `json:"clientURLs,omitempty"`
	// IsLearner is true if the operator added the member as a learner and has not promoted it.
	IsLearner bool `json:"isLearner,omitempty"`
	// IsJoining is true for a member that was added as a voter and is not one yet.
	// Raft treats it as a learner, and the leader promotes it once it is verified and caught up.
	IsJoining bool `json:"isJoining,omitempty"`
	// IsDemoted is true for a voter that was unreachable. It counts toward the size of a quorum, but is part of none.
	IsDemoted bool `json:"isDemoted,omitempty"`
	// HasStarted is true once the member has published its name and client URLs.
	HasStarted bool `json:"hasStarted,omitempty"`
	// Capacity is published with them, from version.Format3 on.
	Capacity Capacity `json:"capacity,omitzero"`
	// TokenHash is published like Capacity. It identifies the member's own --initial-cluster-token, which can differ from the cluster's.
	TokenHash uint64 `json:"tokenHash,omitempty"`
	// Epoch is zero until a ChangeAdmit names the member.
	Epoch Epoch `json:"epoch,omitzero"`
	// RestoredClusterID, if not zero, is a restored cluster that has answered at PeerURLs in place of this voter. It suspends every member.
	RestoredClusterID uint64 `json:"restoredClusterID,omitempty"`
}

// Epoch identifies the entry of a member's last ChangeAdmit. No process that was admitted earlier counts toward a quorum.
type Epoch struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
}

// Capacity is what a member has memory for. The other members keep to it also while the member is down.
type Capacity struct {
	MaxProposalBytes int   `json:"maxProposalBytes,omitempty"`
	BudgetBytes      int64 `json:"budgetBytes,omitempty"`
}

// IsVoter reports whether the member counts toward the quorum.
func (m Member) IsVoter() bool { return !m.IsLearner && !m.IsJoining }

// Refusals of a membership change. A refused change has no effect.
var (
	ErrMemberNotFound          = errors.New("member not found")
	ErrMemberExists            = errors.New("member ID already exists")
	ErrPeerURLExists           = errors.New("peer URL already exists")
	ErrInvalidPeerURL          = errors.New("invalid peer URL")
	ErrMemberNotLearner        = errors.New("member is not a learner")
	ErrLearnerNotReady         = errors.New("learner is not in sync with the leader")
	ErrTooManyLearners         = errors.New("too many members")
	ErrNotEnoughStartedMembers = errors.New("not enough started members")
	ErrUnhealthy               = errors.New("too few active voters for this membership change")
)
