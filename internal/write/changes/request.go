package changes

import (
	"encoding/binary"
	"fmt"
	"slices"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// FullMethodName is the RPC that takes a Request and returns a Status, each in a google.protobuf.BytesValue.
	FullMethodName = "/levee.Follow/Execute"
	// MetadataKey marks the calls of `levee migrate` and `levee backup`, whose reads a following or fenced cluster answers. Its value is a Role.
	MetadataKey = "levee-follow"
)

// Action selects the effect of a Request.
type Action byte

// The values are part of the format.
const (
	// GetStatus has no effect.
	GetStatus Action = 0
	// StartSession makes an empty cluster follow SourceClusterID, or ends the session of a following one. It starts the next session for OwnerID.
	StartSession Action = 1
	// RenewSession shows that the session's owner is running. From format version 5, a BatchIndex other than zero sets Status.CompleteMicroseconds.
	RenewSession Action = 2
	// AppendBatch applies Batch, if BatchIndex is the number of batches that the session has applied.
	AppendBatch Action = 3
	// Promote makes the cluster serve clients, with revisions from ClockRevision on.
	Promote Action = 4
	// ReadAuth has no effect. Its result is the Value of a SetAuth change, instead of a Status.
	ReadAuth Action = 5
	// CheckRelease is GetStatus, which a cluster before version.Format5 refuses.
	CheckRelease Action = 6
	// BeginStop changes the phase from Streaming to Stopping.
	BeginStop Action = 7
	// AbortCutover is StartSession that also changes the phase from Stopping to Streaming.
	AbortCutover Action = 8
	// ReadDiskSpace has no effect. Its result is the bytes that Puts may take on the member's disk, in a google.protobuf.Int64Value.
	ReadDiskSpace Action = 9
	// ReadRequestLimit is like ReadDiskSpace, for the member's --max-request-bytes. The result is zero until StagePut and StageAuth are allowed.
	ReadRequestLimit Action = 10
	// ReadLeaseLimit and ReadKeyLimit are like ReadDiskSpace, for the number of leases and the bytes of a key that the smallest memory budget allows.
	ReadLeaseLimit Action = 11
	ReadKeyLimit   Action = 12
)

// NeedsFormat5 reports whether a stored command with a is malformed before version.Format5.
func (a Action) NeedsFormat5() bool { return a >= CheckRelease }

// Header is the fields of a Request that have a fixed size.
type Header struct {
	Action Action
	// A request has no effect unless Session is the cluster's current session.
	Session                  uint32
	SourceClusterID, OwnerID uint64
	BatchIndex               uint64
	// ClockRevision is the Unix time in microseconds. The member that proposes the request sets it.
	ClockRevision mvcc.Revision
}

// Request is one step of a cluster that follows another. Repeating a request has no further effect on the data.
type Request struct {
	Header
	Batch Batch
}

// AppendTo appends the encoding of r to buffer.
func (r Request) AppendTo(buffer []byte) []byte {
	return append(appendFixed(buffer, r.Header), r.Batch...)
}

// DecodeRequest is the inverse of Request.AppendTo. The result's Batch is a suffix of encoded.
func DecodeRequest(encoded []byte) (request Request, _ error) {
	sizeBytes, err := binary.Decode(encoded, binary.BigEndian, &request.Header)
	if err != nil || request.Action > ReadKeyLimit {
		return Request{}, fmt.Errorf("%w: the request has %d bytes and action %d", ErrMalformed, len(encoded), request.Action)
	}
	request.Batch = encoded[sizeBytes:]
	return request, nil
}

// Phase is a cluster's relation to its source.
type Phase byte

// The values are part of the format.
const (
	// Independent is a cluster that has never followed another.
	Independent Phase = 0
	// Loading is a cluster that has only a part of the source's snapshot.
	Loading Phase = 1
	// Streaming is a cluster that equals the source at its own current revision.
	Streaming Phase = 2
	// Promoted is a cluster that serves in place of the source.
	Promoted Phase = 3
	// Stopping is a cluster that equals its fenced source, which a cutover may have begun to stop.
	// Its data and its session do not change, and only Promote and AbortCutover end the phase.
	Stopping Phase = 4
)

// IsFollowing reports whether only the source may change the data.
func (p Phase) IsFollowing() bool { return p == Loading || p == Streaming || p == Stopping }

// Status is the replicated state of a cluster that follows or has followed another.
type Status struct {
	Phase                    Phase
	Session                  uint32
	SourceClusterID, OwnerID uint64
	// BatchCount and RenewalCount count the requests of Session.
	BatchCount, RenewalCount uint64
	// Revision is the last one that the cluster has copied. FirstCompleteRevision is the highest of any BeginSnapshot.
	Revision, FirstCompleteRevision mvcc.Revision
	// The queued KeyLists and Puts have the indexes in [StagedStart, StagedEnd).
	StagedStart, StagedEnd uint64
	// SourceHistoryID is that of the last SetSourceHistory.
	SourceHistoryID uint64
	// CompleteMicroseconds is a Unix time, by the clock of `levee migrate`. Revision includes every write that the source has acknowledged before it.
	CompleteMicroseconds uint64
	// ReloadBaseRevision is zero, or the Revision at which the current phase Loading has followed the phase Streaming.
	ReloadBaseRevision mvcc.Revision
	// ConfirmedLeaseRevision is zero before the first ConfirmLeases, and then the highest of any, but at least 1.
	ConfirmedLeaseRevision mvcc.Revision
	// UsersRevision is that of the last RestrictReads.
	UsersRevision mvcc.Revision
}

// HasLaterUsers reports whether the users and roles may permit the read of a value that the source had removed before it permitted that.
func (s Status) HasLaterUsers() bool { return s.Revision < s.UsersRevision }

// format5FieldsSizeBytes is the size of the last five fields. The encoding omits them while all are zero, as they are before format version 5.
const format5FieldsSizeBytes = 40

// Encode returns the stored and transmitted form of s.
func (s Status) Encode() []byte {
	encoded := appendFixed(nil, s)
	if s.SourceHistoryID == 0 && s.CompleteMicroseconds == 0 && s.ReloadBaseRevision == 0 && s.ConfirmedLeaseRevision == 0 && s.UsersRevision == 0 {
		return encoded[:len(encoded)-format5FieldsSizeBytes]
	}
	return encoded
}

// DecodeStatus is the inverse of Status.Encode.
func DecodeStatus(encoded []byte) (status Status, _ error) {
	if _, err := binary.Decode(slices.Concat(encoded, make([]byte, format5FieldsSizeBytes)), binary.BigEndian, &status); err != nil {
		return Status{}, fmt.Errorf("decode a follow status of %d bytes: %w", len(encoded), err)
	}
	return status, nil
}

// Advance returns the status after batch, or an error if its changes are not in a possible order.
func (s Status) Advance(batch Batch) (Status, error) {
	isRevisionOpen := false
	err := batch.Visit(func(change Change, _ int) error {
		previous := s
		if !s.addChange(change, isRevisionOpen) {
			return fmt.Errorf("%w: a change of kind %d at revision %d cannot follow %+v", ErrMalformed, change.Kind, change.Revision, previous)
		}
		isRevisionOpen = change.IsEvent()
		return nil
	})
	s.BatchCount++
	return s, err
}

func (s *Status) addChange(change Change, isRevisionOpen bool) (isValid bool) {
	switch change.Kind {
	case Put, Delete, DeleteStagedKeys:
		if change.Kind == DeleteStagedKeys {
			s.StagedStart++
		}
		isValid = s.StagedStart <= s.StagedEnd && (change.Revision > s.Revision || change.Revision == s.Revision && isRevisionOpen)
	case SkipRevisions:
		isValid = change.Revision > s.Revision
	case EndSnapshot:
		s.Phase, s.ReloadBaseRevision, isValid = Streaming, 0, change.Revision >= max(s.Revision, s.FirstCompleteRevision)
	case BeginSnapshot:
		if s.Phase == Streaming {
			s.ReloadBaseRevision = s.Revision
		}
		s.Phase, s.FirstCompleteRevision = Loading, max(s.FirstCompleteRevision, change.Revision)
		return true
	case SetSourceHistory:
		s.SourceHistoryID = uint64(change.Version)
		return true
	case ConfirmLeases:
		s.ConfirmedLeaseRevision = max(s.ConfirmedLeaseRevision, change.Revision, 1)
		return change.Revision <= s.Revision
	case RestrictReads:
		s.UsersRevision = change.Revision
		return true
	case StageKeys, StagePut:
		s.StagedEnd++
		return true
	default:
		return change.Revision <= s.Revision
	}
	s.Revision = change.Revision
	return isValid
}

func appendFixed(buffer []byte, fields any) []byte {
	buffer, err := binary.Append(buffer, binary.BigEndian, fields)
	if err != nil {
		panic(err) // Every field has a fixed size.
	}
	return buffer
}
