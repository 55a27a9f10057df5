package protocol

import (
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/pacing"
	"levee.example/levee/internal/replication/consensus/witness"
	"levee.example/levee/internal/storage/raftlog"
)

// NodeID identifies a member.
type NodeID = membership.NodeID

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
	// Format is the cluster format version after the entry. It is set only together with ClusterState.
	Format version.Format
	// RevisionFloor and KeepsHistory are the results of membership.State.GetRevisionBump if the entry is a change that took effect.
	RevisionFloor int64
	KeepsHistory  bool
}

// StateMachine executes committed entries.
type StateMachine interface {
	// Apply is called from one goroutine, with every entry in index order.
	// entries and their Requests slices are reused after the call. An error ends the process.
	Apply(entries []CommittedEntry) error
	// GetAppliedState returns the last applied entry and the last stored cluster state.
	// It is called at start and after a snapshot installation.
	GetAppliedState() (applied raftlog.EntryID, clusterState []byte)
	// GetFirstNeededSegment returns the oldest log segment that the state machine
	// reads, or would replay after a crash. It is called concurrently with Apply.
	GetFirstNeededSegment() raftlog.SegmentID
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

// Log is the part of raftlog.Log that the protocol uses.
type Log interface {
	Append(entries []*raftpb.Entry, state raftlog.State) error
	Sync() error
	GetState() raftlog.State
	GetFirstIndex() uint64
	GetLastIndex() uint64
	GetFirstCachedIndex() uint64
	GetTerm(index uint64) (uint64, error)
	ReadEntries(low, high, maxSizeBytes uint64) ([]raftlog.StoredEntry, error)
	GetSegmentID(index uint64) raftlog.SegmentID
	GetSizeBytes() int64
	GetSegmentsSizeBytes(first, end raftlog.SegmentID) int64
}

// IdentityStore holds one opaque record that outlives the log and the store.
type IdentityStore interface {
	// ReadIdentity returns nil if no identity was written.
	ReadIdentity() ([]byte, error)
	// WriteIdentity replaces the record atomically and durably.
	WriteIdentity(encoded []byte) error
}

// Witness holds a record that outlives the process but not a reboot. A nil record means none.
type Witness interface {
	Read() (*witness.Record, error)
	Write(record *witness.Record) error
}

// Host performs the Core's I/O. Its methods must not block or call the Core.
type Host interface {
	// The timer of the Clock leads to Core.HandleTimer.
	pacing.Clock
	// Send transmits message at most once. Messages may be lost or reordered.
	Send(to NodeID, message Message)
	// StartAppend leads to Disk.Append and then Core.FinishAppend. At most one is outstanding.
	StartAppend(work *AppendWork)
	// StartApply leads to Disk.Apply and then Core.FinishApply. At most one is outstanding.
	StartApply(throughIndex uint64)
	// StartReadAhead leads to Disk.ReadAhead and then Core.FinishReadAhead.
	StartReadAhead(work ReadAheadWork)
	// StartSnapshot sends a snapshot to the receiver's Core.OfferSnapshot, and then
	// calls Core.FinishSnapshot. The transfer is useless once the term has ended.
	StartSnapshot(to NodeID, term uint64)
	// CancelSnapshot makes a running transfer call Core.FinishSnapshot soon. It may be repeated until then.
	CancelSnapshot(to NodeID)
	// StartGrowthRecord durably marks the cluster record as unreliable, and then calls Core.FinishGrowthRecord. At most one is outstanding.
	// If keepsMarker is true, the marker stays until the record has another voter, or until the next call.
	StartGrowthRecord(keepsMarker bool)
	// CompleteProposal hands proposal, with its Result or Err, back to its caller.
	CompleteProposal(proposal *Proposal)
}
