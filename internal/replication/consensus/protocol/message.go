package protocol

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/identity"
	"levee.example/levee/internal/replication/leadership"
	"levee.example/levee/internal/replication/recovery"
	"levee.example/levee/internal/storage/raftlog"
)

// Message is one member-to-member message. A sent Message is immutable.
type Message interface{ getKind() messageKind }

type messageKind byte

const (
	kindRaft messageKind = iota + 1
	kindForward
	kindForwardRefusal
	kindReadRequest
	kindReadResponse
	kindFollowerStatus
	kindRetentionNotice
	kindChangeRequest
	kindChangeRefusal
	kindAdmissionRequest
	kindAdmission
	kindPollRequest
	kindPollResponse
	kindCallRequest
	kindCallResponse
	kindRelayAssignment
	kindRelayFetch
	kindRelayedAppend
	kindRaftWithEpoch
	kindHealthProbe
	kindHealthReport
)

// kindChargedForward is a forward with a Charge.
const kindChargedForward messageKind = 30

// These kinds are sent from Format6.
const (
	kindReadRequestWithGrant messageKind = iota + 31
	kindReadGrant
	kindTermRequest
	kindTermResponse
)

// raftMessage carries a message of the Raft library.
type raftMessage struct {
	*raftpb.Message
	// PolledIncarnation is the receiver's incarnation in the vote request of a unanimous election.
	PolledIncarnation uint64
	// Epoch is the receiver's latest barrier in the log of a request's sender, and the epoch of a response's sender.
	Epoch raftlog.EntryID
}

// forward asks the leader of Term to append an encoded batch. No other term accepts it.
type forward struct {
	Term  uint64
	Batch []byte
	// Charge is the sum of Proposal.Charge over the batch.
	Charge capacity.Amounts
}

// forwardRefusal says that the leader has dropped a batch and will never accept its sequence number.
type forwardRefusal struct {
	Incarnation, Sequence uint64
	// Limits is set if the Charge of the batch exceeds them. Otherwise the leader's queue is full.
	Limits *capacity.Limits `json:",omitempty"`
}

// readRequest asks the leader for a read index. ID is unique across process starts.
type readRequest struct {
	ID uint64
	// NeedsGrant asks for a readGrant at once, beside the readResponse.
	NeedsGrant bool
}

type readResponse struct{ ID, Index uint64 }

// readGrant says that Index is a read index if NeededCount of Voters answer a termRequest with Term. Voters omits the leader.
type readGrant struct {
	ID, Term, Index, NeededCount uint64
	Voters                       []voterProcess
}

// termRequest has the ID of a readRequest. Only a Verified process answers it.
type termRequest struct{ ID uint64 }

type termResponse struct {
	ID, Term uint64
	Epoch    raftlog.EntryID
}

// followerStatus is sent to the leader once per heartbeat interval.
type followerStatus struct {
	Term, AppliedIndex uint64
	IsVerified         bool
	Epoch              raftlog.EntryID `json:",omitzero"`
	// IsRelayed asks the leader to send no entries, because the sender fetches them from a follower.
	IsRelayed bool `json:",omitempty"`
	// MaxFormat is the highest cluster format version that the sender supports.
	MaxFormat version.Format `json:",omitempty"`
	DiskSpace DiskSpace      `json:",omitempty"`
	capacity.Credit
	// ReplacementBytes asks for a replacementOffer of at most that size, and HasDiscardedData for the snapshot.
	ReplacementBytes int64 `json:",omitempty"`
	HasDiscardedData bool  `json:",omitempty"`
	// SnapshotBytes estimates the snapshot that the sender could send.
	SnapshotBytes int64 `json:",omitempty"`
	// HeardIDs are the voters that this voter has heard within Config.DemotionTicks. HasDemotionUptime is true once its process has run for that long.
	HeardIDs          []NodeID `json:",omitempty"`
	HasDemotionUptime bool     `json:",omitempty"`
	// Distance is that of a voter.
	Distance leadership.Distance `json:",omitzero"`
	// Suspension makes the leader refuse requests.
	Suspension identity.Report `json:",omitzero"`
	// Attributes is set while the cluster state lacks the sender's name or client URLs.
	Attributes *membership.Member `json:",omitempty"`
}

// retentionNotice distributes the first entry that each member needs.
type retentionNotice struct {
	Term        uint64
	Holds       []retentionHold
	Replacement *replacementOffer `json:",omitempty"`
	// NeededSnapshotBytes asks the receiver to shrink its snapshot to that size.
	NeededSnapshotBytes int64 `json:",omitempty"`
	// IsCommitBlocked is true while full disks keep every write from committing.
	IsCommitBlocked bool `json:",omitempty"`
}

type retentionHold struct {
	ID         NodeID
	FirstIndex uint64
	// FollowsSnapshot is true from the start of a snapshot transfer until the receiver has caught up.
	FollowsSnapshot bool `json:",omitempty"`
}

// relayAssignment names the follower from which a learner should fetch entries, or none. Commit is the leader's commit index.
type relayAssignment struct {
	Term, Commit uint64
	Source       NodeID
}

// relayFetch asks a follower for the committed entries after AfterIndex. The answer waits until there is one.
type relayFetch struct{ AfterIndex, MaxSizeBytes uint64 }

// relayedAppend answers a relayFetch with a MsgApp of the follower's term.
type relayedAppend struct{ raftMessage }

// changeRequest asks the leader of Term to propose a membership change.
type changeRequest struct {
	Term   uint64
	Change membership.Change
}

type changeRefusal struct {
	RequestID uint64
	Error     RemoteError
}

// admissionRequest is sent by a Recovering member until it is admitted.
type admissionRequest struct {
	LastEntry raftlog.EntryID
	// Term is the lowest term from which the sender accepts an admission. No later leader appends an epoch
	// for the request, so a delayed request does not revoke a process that was admitted meanwhile.
	Term uint64 `json:",omitempty"`
}

// admission lets one incarnation follow leaders of Barrier.Term and later.
type admission struct {
	Incarnation uint64
	Barrier     raftlog.EntryID
	// Epoch equals Barrier, or is zero in the election that founds the cluster.
	Epoch raftlog.EntryID `json:",omitzero"`
	// CountsDemotedVoter is true if the sender's quorum needs a demoted voter until the lost ones are removed.
	CountsDemotedVoter bool `json:",omitempty"`
}

type pollRequest struct {
	Nonce     uint64
	Committed raftlog.EntryID
	// Epoch is the receiver's latest barrier in the sender's log.
	Epoch raftlog.EntryID `json:",omitzero"`
	// ChecksRecordedBarrier is always true. Without it, a voter of release 0.5.0 checks pollResponse.RecordedBarrier against the vote request.
	ChecksRecordedBarrier bool `json:",omitempty"`
}

type pollResponse recovery.Response

// healthProbe and healthReport are sent between voters.
type (
	healthProbe  leadership.Probe
	healthReport leadership.Report
)

// CallRequest is a remote procedure call to the leader. The Host handles it, not the Core.
type CallRequest struct {
	ID      uint64
	Payload []byte
}

// CallResponse answers the CallRequest with the same ID.
type CallResponse struct {
	ID      uint64
	Payload []byte       `json:",omitempty"`
	Error   *RemoteError `json:",omitempty"`
}

func (m raftMessage) getKind() messageKind {
	if m.Epoch == (raftlog.EntryID{}) {
		return kindRaft
	}
	return kindRaftWithEpoch
}

func (m forward) getKind() messageKind {
	if m.Charge != (capacity.Amounts{}) {
		return kindChargedForward
	}
	return kindForward
}

func (m readRequest) getKind() messageKind {
	if m.NeedsGrant {
		return kindReadRequestWithGrant
	}
	return kindReadRequest
}

func (forwardRefusal) getKind() messageKind   { return kindForwardRefusal }
func (readGrant) getKind() messageKind        { return kindReadGrant }
func (termRequest) getKind() messageKind      { return kindTermRequest }
func (termResponse) getKind() messageKind     { return kindTermResponse }
func (readResponse) getKind() messageKind     { return kindReadResponse }
func (followerStatus) getKind() messageKind   { return kindFollowerStatus }
func (retentionNotice) getKind() messageKind  { return kindRetentionNotice }
func (changeRequest) getKind() messageKind    { return kindChangeRequest }
func (changeRefusal) getKind() messageKind    { return kindChangeRefusal }
func (admissionRequest) getKind() messageKind { return kindAdmissionRequest }
func (admission) getKind() messageKind        { return kindAdmission }
func (pollRequest) getKind() messageKind      { return kindPollRequest }
func (pollResponse) getKind() messageKind     { return kindPollResponse }
func (CallRequest) getKind() messageKind      { return kindCallRequest }
func (CallResponse) getKind() messageKind     { return kindCallResponse }
func (relayAssignment) getKind() messageKind  { return kindRelayAssignment }
func (relayFetch) getKind() messageKind       { return kindRelayFetch }
func (relayedAppend) getKind() messageKind    { return kindRelayedAppend }
func (healthProbe) getKind() messageKind      { return kindHealthProbe }
func (healthReport) getKind() messageKind     { return kindHealthReport }

// IsHealthProbe reports whether message needs a connection that no other kind of message uses. See leadership.Host.
func IsHealthProbe(message Message) bool {
	_, isProbe := message.(healthProbe)
	return isProbe
}

// IsReplication reports whether message belongs to the bulk traffic that
// heartbeats and votes must not queue behind. Acknowledgements of appends
// belong to it, so that they share a system call with forwarded batches.
func IsReplication(message Message) bool {
	switch message := message.(type) {
	case raftMessage:
		return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgAppResp
	case forward, relayFetch, relayedAppend:
		return true
	default:
		return false
	}
}

// RemoteError is an error that was returned on another member.
type RemoteError struct {
	Text string
	// Class is the text of the sentinel error that it wraps, if any.
	Class string `json:",omitempty"`
}

func listRemoteErrorClasses() []error {
	return []error{
		ErrNoLeader, ErrOverloaded, ErrTimeout, ErrLeaderChanged, ErrStopped, ErrNotLeader, ErrBadTransferee,
		membership.ErrMemberNotFound, membership.ErrMemberExists, membership.ErrPeerURLExists,
		membership.ErrMemberNotLearner, membership.ErrLearnerNotReady, membership.ErrTooManyLearners,
		membership.ErrNotEnoughStartedMembers, membership.ErrUnhealthy, membership.ErrInvalidPeerURL,
	}
}

// NewRemoteError converts err, keeping its identity if it wraps a sentinel of this package or of membership.
func NewRemoteError(err error) *RemoteError {
	remote := &RemoteError{Text: err.Error()}
	for _, class := range listRemoteErrorClasses() {
		if errors.Is(err, class) {
			remote.Class = class.Error()
		}
	}
	return remote
}

func (e *RemoteError) Error() string { return e.Text }

// Unwrap returns the sentinel named by Class, or nil.
func (e *RemoteError) Unwrap() error {
	for _, class := range listRemoteErrorClasses() {
		if class.Error() == e.Class {
			return class
		}
	}
	return nil
}
