// Package history defines the record of what clients sent to a cluster and what
// they received. A History is plain data: it can be saved, edited and checked
// again without a cluster.
package history

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
)

// History is the record of one round of a run. All times are offsets on one
// monotonic clock.
type History struct {
	// KeyPrefix starts every key that the clients use. Nobody else may write them.
	KeyPrefix string
	// InitialState holds the keys under KeyPrefix at InitialRevision.
	InitialRevision int64
	InitialState    []KeyValue
	// Revisions is the reference history: every revision after InitialRevision,
	// as a watch of all keys delivered it. The checker does not trust it, but
	// replays the writes against it.
	Revisions []Revision

	Writes          []Write
	Reads           []Read
	Compactions     []Compaction
	WatchStreams    []WatchStream
	LeaseOperations []LeaseOperation
	Hashes          []Hash
	Faults          []Fault
	Incidents       []Incident
	Backups         []Backup
	// Recovery is set if the round ended with a restore or a forced recovery.
	Recovery *Recovery `json:",omitempty"`
}

// Call holds what all requests have in common.
type Call struct {
	Endpoint           string
	StartTime, EndTime time.Duration
	// Error is nil if the call succeeded.
	Error *Error `json:",omitempty"`
}

func (c Call) String() string {
	return fmt.Sprintf("via %s from %v to %v", c.Endpoint, c.StartTime, c.EndTime)
}

// Error is the gRPC status that ended a call.
type Error struct {
	Code    codes.Code
	Message string
	// IsLocal is set if the client ended the call, after a timeout for example.
	IsLocal bool `json:",omitempty"`
}

func (e *Error) Error() string { return fmt.Sprintf("%v: %s", e.Code, e.Message) }

// KeyValue is a version of a key. Every written value is unique, so ValueHash
// identifies the write. The zero KeyValue stands for no version.
type KeyValue struct {
	Key            string
	ValueHash      uint64
	CreateRevision int64
	ModRevision    int64
	Version        int64
	Lease          int64 `json:",omitempty"`
}

// KeyRange is the single key Start if End is empty, and [Start, End) otherwise.
type KeyRange struct {
	Start string
	End   string `json:",omitempty"`
}

// NewPrefixRange returns the range of the keys that start with prefix, whose
// last byte must be below 0xff.
func NewPrefixRange(prefix string) KeyRange {
	end := []byte(prefix)
	end[len(end)-1]++
	return KeyRange{Start: prefix, End: string(end)}
}

// Contains reports whether key is in the range.
func (r KeyRange) Contains(key string) bool {
	return key == r.Start || r.Start < key && key < r.End
}

// Event is one change. A deletion's KeyValue has only Key and ModRevision.
type Event struct {
	IsDelete bool `json:",omitempty"`
	KeyValue KeyValue
	Previous KeyValue `json:",omitzero"`
}

// Revision is one element of the reference history. Its events have no Previous.
type Revision struct {
	Number int64
	// ReceiveTime is an upper bound of the commit time.
	ReceiveTime time.Duration
	Events      []Event
}

// ActionKind is the type of an Action.
type ActionKind string

// The operations of a transaction.
const (
	ActionPut    ActionKind = "put"
	ActionDelete ActionKind = "delete"
	ActionGet    ActionKind = "get"
)

// Action is one operation of a Transaction.
type Action struct {
	Kind ActionKind
	Keys KeyRange
	// The recorder generates a unique value of ValueSizeBytes and sets ValueHash.
	ValueSizeBytes  int    `json:",omitempty"`
	ValueHash       uint64 `json:",omitempty"`
	Lease           int64  `json:",omitempty"`
	ReturnsPrevious bool   `json:",omitempty"`
}

// Condition holds if the key's mod_revision, or 0 for no key, equals ModRevision.
type Condition struct {
	Key         string
	ModRevision int64
}

// Transaction runs Then if all Conditions hold, and Else otherwise. A single
// unconditional put or delete is sent as a Put or DeleteRange request.
type Transaction struct {
	Conditions []Condition `json:",omitempty"`
	Then       []Action
	Else       []Action `json:",omitempty"`
}

// Result is the response to one Action.
type Result struct {
	// KeyValues are the keys read, or the previous versions.
	KeyValues []KeyValue `json:",omitempty"`
	// Count is the number of keys read or deleted.
	Count int64 `json:",omitempty"`
}

// Write is a Put, DeleteRange or Txn call.
type Write struct {
	Call
	Transaction
	HeaderRevision int64
	IsSucceeded    bool
	Results        []Result `json:",omitempty"`
}

// ReadRequest holds the parameters of a Range or RangeStream call.
type ReadRequest struct {
	Keys           KeyRange
	Revision       int64 `json:",omitempty"`
	Limit          int64 `json:",omitempty"`
	IsStream       bool  `json:",omitempty"`
	IsSerializable bool  `json:",omitempty"`
	IsCountOnly    bool  `json:",omitempty"`
	IsKeysOnly     bool  `json:",omitempty"`
	// IsFinal marks the read of all keys that each member answers after the faults.
	IsFinal bool `json:",omitempty"`
}

// Read is a Range or RangeStream call. A failed stream keeps the keys that
// arrived before the error.
type Read struct {
	Call
	ReadRequest
	// HeaderRevisions has one element for each message with a header.
	HeaderRevisions []int64
	KeyValues       []KeyValue `json:",omitempty"`
	Count           int64
	HasMore         bool `json:",omitempty"`
}

// GetHeaderRevision returns the revision of the first header, or 0 without one.
func (r *Read) GetHeaderRevision() int64 {
	if len(r.HeaderRevisions) == 0 {
		return 0
	}
	return r.HeaderRevisions[0]
}

// Compaction is a Compact call.
type Compaction struct {
	Call
	Revision int64
}

// Watch holds the parameters of one watch. Its ID is its index in the stream plus 1.
type Watch struct {
	Keys            KeyRange
	StartRevision   int64
	ReturnsPrevious bool `json:",omitempty"`
	OmitsPuts       bool `json:",omitempty"`
	OmitsDeletes    bool `json:",omitempty"`
	AllowsFragments bool `json:",omitempty"`
}

// BroadcastWatchID is the ID in a refusal and in the answer to a progress request.
const BroadcastWatchID = -1

// WatchResponse is one message of a watch stream.
type WatchResponse struct {
	ReceiveTime     time.Duration
	WatchID         int64
	HeaderRevision  int64
	IsCreated       bool    `json:",omitempty"`
	IsCanceled      bool    `json:",omitempty"`
	IsFragment      bool    `json:",omitempty"`
	CompactRevision int64   `json:",omitempty"`
	CancelReason    string  `json:",omitempty"`
	Events          []Event `json:",omitempty"`
}

// IsProgress reports whether the response is a progress notification.
func (r *WatchResponse) IsProgress() bool { return !r.IsCreated && !r.IsCanceled && len(r.Events) == 0 }

// WatchStream is a Watch call. Its Error is nil only if the server ended it
// with the status OK.
type WatchStream struct {
	Call
	Watches   []Watch
	Responses []WatchResponse
}

// LeaseOperationKind is the type of a LeaseOperation.
type LeaseOperationKind string

// The lease calls.
const (
	LeaseGrant  LeaseOperationKind = "grant"
	LeaseRenew  LeaseOperationKind = "renew"
	LeaseRevoke LeaseOperationKind = "revoke"
)

// LeaseOperation is a LeaseGrant, LeaseKeepAlive or LeaseRevoke call.
type LeaseOperation struct {
	Call
	Kind  LeaseOperationKind
	Lease int64
	// TTL is from the response. A renewal of an expired lease returns 0.
	TTL time.Duration
}

// Hash is a HashKV call.
type Hash struct {
	Call
	Revision, CompactRevision int64
	Value                     uint32
}

// Backup is a Snapshot call. Revision is that of the saved file.
type Backup struct {
	Call
	Revision int64
}

// Recovery holds the first answers of a cluster that was founded from a backup, or
// from the disk of one member. That data dates from some time in the round.
type Recovery struct {
	// LowestRevision is a revision that the data must include.
	LowestRevision int64
	// IsForced means that the cluster has committed its survivor's whole log, whose end the old cluster may have replaced.
	IsForced bool `json:",omitempty"`
	// FirstRead is a successful read of all keys.
	FirstRead Read
	// ResumedWatches and RepeatedReads name revisions that clients saw before the recovery.
	// Each stream has one watch, and was closed at the first response after its creation.
	ResumedWatches []WatchStream
	RepeatedReads  []Read
}

// Fault is a fault that the test injected.
type Fault struct {
	Kind               string
	Description        string
	StartTime, EndTime time.Duration
	// CorruptEndpoint is the member whose files the fault corrupted, if any.
	CorruptEndpoint string `json:",omitempty"`
}

// IncidentKind is the type of an Incident.
type IncidentKind string

// The incidents.
const (
	IncidentOutOfMemory   IncidentKind = "out of memory"
	IncidentExit          IncidentKind = "unexpected exit"
	IncidentUnavailable   IncidentKind = "unavailable"
	IncidentWatchStuck    IncidentKind = "watch stuck"
	IncidentDivergence    IncidentKind = "divergence reported"
	IncidentDiscardedData IncidentKind = "data discarded"
)

// Incident is a failure that is not a response: a process exit or a timeout.
type Incident struct {
	Kind        IncidentKind
	Time        time.Duration
	Description string
}
