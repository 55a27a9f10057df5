package consensus

import (
	"context"
	"errors"
	"io"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/storage/raftlog"
)

type (
	// NodeID identifies a member.
	NodeID = membership.NodeID
	// Member describes one member.
	Member = membership.Member
	// Request is the argument of one Propose call, after it was committed.
	Request = protocol.Request
	// CommittedEntry is one log entry, as given to the StateMachine.
	CommittedEntry = protocol.CommittedEntry
	// StateMachine executes committed entries.
	StateMachine = protocol.StateMachine
	// StagedSnapshot is a complete, verified snapshot on the receiver's disk.
	StagedSnapshot = protocol.StagedSnapshot
	// IdentityStore holds the node ID and the last known cluster state.
	IdentityStore = protocol.IdentityStore
	// Status describes a node at one instant.
	Status = protocol.Status
)

// Errors returned by Node. Each is documented where it is defined. Match them with errors.Is.
var (
	ErrNoLeader        = protocol.ErrNoLeader
	ErrOverloaded      = protocol.ErrOverloaded
	ErrRequestTooLarge = protocol.ErrRequestTooLarge
	ErrTimeout         = protocol.ErrTimeout
	ErrLeaderChanged   = protocol.ErrLeaderChanged
	ErrStopped         = protocol.ErrStopped
	ErrNotLeader       = protocol.ErrNotLeader
	ErrBadTransferee   = protocol.ErrBadTransferee
	ErrMemberRemoved   = protocol.ErrMemberRemoved
	ErrIdentityLost    = protocol.ErrIdentityLost
	ErrClusterMismatch = protocol.ErrClusterMismatch

	ErrMemberNotFound          = membership.ErrMemberNotFound
	ErrMemberExists            = membership.ErrMemberExists
	ErrPeerURLExists           = membership.ErrPeerURLExists
	ErrInvalidPeerURL          = membership.ErrInvalidPeerURL
	ErrMemberNotLearner        = membership.ErrMemberNotLearner
	ErrLearnerNotReady         = membership.ErrLearnerNotReady
	ErrTooManyLearners         = membership.ErrTooManyLearners
	ErrNotEnoughStartedMembers = membership.ErrNotEnoughStartedMembers
	ErrUnhealthy               = membership.ErrUnhealthy
)

// ErrCorruptSnapshotSource is returned by Snapshots.Create and OutgoingSnapshot.Send if a file of the sender is missing, is
// unreadable or fails its own checksums. The sender keeps its data, because the receiver may have lost its own.
var ErrCorruptSnapshotSource = errors.New("a file of the snapshot is corrupt on the sender")

// ErrSnapshotCreationFailed is returned by Snapshots.Create if another member could succeed instead.
var ErrSnapshotCreationFailed = errors.New("the files of the sender cannot be prepared")

// Snapshots transfers the state machine's files between members.
type Snapshots interface {
	// EstimateSizeBytes returns the approximate size of a snapshot created now.
	EstimateSizeBytes() int64
	Create(ctx context.Context) (OutgoingSnapshot, error)
	// Receive stages the stream written by OutgoingSnapshot.Send.
	Receive(ctx context.Context, reader io.Reader) (StagedSnapshot, error)
	// DrainReads waits until ctx ends for the reads that an installation would fail, and delays new ones until endDrain is called.
	DrainReads(ctx context.Context) (endDrain func())
}

// OutgoingSnapshot is a consistent copy of the state machine at one entry.
type OutgoingSnapshot interface {
	GetMetadata() (applied raftlog.EntryID, clusterState []byte)
	Send(ctx context.Context, writer io.Writer) error
	Close() error
}
