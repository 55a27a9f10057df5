package consensus

import (
	"context"
	"io"

	"levee.example/levee/internal/consensus/membership"
	"levee.example/levee/internal/consensus/protocol"
	"levee.example/levee/internal/raftlog"
)

type (
	// NodeID identifies a member.
	NodeID = membership.NodeID
	// Member describes one member.
	Member = membership.Member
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

// Request is the argument of one Propose call, after it was committed.
type Request struct {
	// Data is immutable. Retaining it keeps the whole log entry in memory.
	Data []byte
	// Position is the log address of Data[0].
	Position raftlog.Position
	// IsLocal is true if this process proposed the request and may be waiting for Result.
	IsLocal bool
	// Result is set by StateMachine.Apply if IsLocal is true. If it cannot be
	// delivered and has a Release() method, the Node calls that method.
	Result any
}

// CommittedEntry is one log entry. Entries that only concern consensus have no Requests.
type CommittedEntry struct {
	Index, Term uint64
	Requests    []Request
	// ClusterState is non-nil if the entry changed it. It must be stored atomically with Index.
	ClusterState []byte
}

// StateMachine executes committed entries.
type StateMachine interface {
	// Apply is called from one goroutine, with every entry in index order.
	// entries and their Requests slices are reused after the call. An error ends the process.
	Apply(entries []CommittedEntry) error
	// GetAppliedState returns the last applied entry and the last stored cluster state.
	// It is called at start. A store restored from a backup has no cluster state.
	GetAppliedState() (applied raftlog.EntryID, clusterState []byte)
	// GetFirstNeededSegment returns the oldest log segment that the state machine
	// reads, or would replay after a crash. It is called concurrently with Apply.
	GetFirstNeededSegment() raftlog.SegmentID
}

// Snapshots transfers the state machine's files between members.
type Snapshots interface {
	// EstimateSizeBytes returns the approximate size of a snapshot created now.
	EstimateSizeBytes() int64
	Create(ctx context.Context) (OutgoingSnapshot, error)
	// Receive stages the stream written by OutgoingSnapshot.Send.
	Receive(ctx context.Context, reader io.Reader) (StagedSnapshot, error)
}

// OutgoingSnapshot is a consistent copy of the state machine at one entry.
type OutgoingSnapshot interface {
	GetMetadata() (applied raftlog.EntryID, clusterState []byte)
	Send(ctx context.Context, writer io.Writer) error
	Close() error
}

// StagedSnapshot is a complete, verified snapshot on the receiver's disk.
// The Node calls exactly one of Install and Discard.
type StagedSnapshot interface {
	GetMetadata() (applied raftlog.EntryID, clusterState []byte)
	// Install atomically and durably replaces the log and the store, keeping the receiver's state.
	// It is never concurrent with Log.Append or StateMachine.Apply.
	Install(state raftlog.State) error
	Discard() error
}
