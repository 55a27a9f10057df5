package protocol

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/leadership"
	"levee.example/levee/internal/storage/raftlog"
)

// Encoder serializes messages without copying entry payloads. The zero value is ready to use.
type Encoder struct {
	// MaxPacketBytes is the largest packet that this member may send, or zero. A health probe is at least that large.
	MaxPacketBytes int

	buffer []byte
	// pieceStart is the offset in buffer of the bytes that are not in pieces yet.
	pieceStart int
	pieces     []Piece
}

// Piece is a part of an encoded message.
type Piece = struct {
	Data []byte
	// IsImmutable is true if Data never changes. Other pieces are valid until the next Encode call.
	IsImmutable bool
}

// Encode returns the pieces whose concatenation is the message. The slice is valid until the next call.
func (e *Encoder) Encode(message Message) []Piece {
	clear(e.pieces)
	e.buffer, e.pieceStart, e.pieces = append(e.buffer[:0], byte(message.getKind())), 0, e.pieces[:0]
	switch message := message.(type) {
	case raftMessage:
		if message.getKind() == kindRaftWithEpoch {
			e.appendUint64s(message.Epoch.Index, message.Epoch.Term)
		}
		e.encodeRaftMessage(message)
	case relayedAppend:
		e.encodeRaftMessage(message.raftMessage)
	case relayFetch:
		e.appendUint64s(message.AfterIndex, message.MaxSizeBytes)
	case forward:
		e.appendUint64s(message.Term)
		if message.getKind() == kindChargedForward {
			for _, sizeBytes := range message.Charge {
				e.appendUint64s(uint64(sizeBytes))
			}
		}
		e.appendPayload(message.Batch)
	case healthProbe:
		e.appendUint64s(uint64(message.SentAt))
		e.buffer = append(e.buffer, make([]byte, max(leadership.ProbeSizeBytes, e.MaxPacketBytes))...)
	case readRequest:
		e.appendUint64s(message.ID)
	case readResponse:
		e.appendUint64s(message.ID, message.Index)
	case readGrant:
		e.appendUint64s(message.ID, message.Term, message.Index, message.NeededCount)
		for _, voter := range message.Voters {
			e.appendUint64s(uint64(voter.ID), voter.Incarnation, voter.Epoch.Index, voter.Epoch.Term)
		}
	case termRequest:
		e.appendUint64s(message.ID)
	case termResponse:
		e.appendUint64s(message.ID, message.Term, message.Epoch.Index, message.Epoch.Term)
	default:
		e.buffer = appendJSON(e.buffer, message)
	}
	e.pieces = append(e.pieces, Piece{Data: e.buffer[e.pieceStart:]})
	return e.pieces
}

func (e *Encoder) encodeRaftMessage(message raftMessage) {
	var isRejection byte
	if message.GetReject() {
		isRejection = 1
	}
	e.buffer = append(e.buffer, byte(message.GetType()), isRejection)
	e.appendUint64s(message.GetTerm(), message.GetLogTerm(), message.GetIndex(), message.GetCommit(),
		message.GetRejectHint(), message.PolledIncarnation)
	e.appendSizedPayload(message.Context)
	for _, entry := range message.Entries {
		e.buffer = append(e.buffer, byte(entry.GetType()))
		e.appendUint64s(entry.GetTerm())
		e.appendSizedPayload(entry.Data)
	}
}

func (e *Encoder) appendUint64s(values ...uint64) {
	for _, value := range values {
		e.buffer = binary.LittleEndian.AppendUint64(e.buffer, value)
	}
}

func (e *Encoder) appendSizedPayload(payload []byte) {
	e.buffer = binary.LittleEndian.AppendUint32(e.buffer, uint32(len(payload)))
	e.appendPayload(payload)
}

func (e *Encoder) appendPayload(payload []byte) {
	if len(payload) > 0 {
		e.pieces = append(e.pieces, Piece{Data: e.buffer[e.pieceStart:]}, Piece{Data: payload, IsImmutable: true})
		e.pieceStart = len(e.buffer)
	}
}

// DecodeMessage is the inverse of Encode. The message refers to data.
func DecodeMessage(data []byte) (Message, error) {
	reader := byteReader{data: data}
	var message Message
	switch kind := messageKind(reader.readUint8()); kind {
	case kindRaft:
		message = decodeRaftMessage(&reader)
	case kindRaftWithEpoch:
		epoch := decodeEpoch(&reader)
		decoded := decodeRaftMessage(&reader)
		decoded.Epoch = epoch
		message = decoded
	case kindRelayedAppend:
		relayed := relayedAppend{decodeRaftMessage(&reader)}
		if message = relayed; relayed.GetType() != raftpb.MsgApp {
			reader.err = errMalformed
		}
	case kindRelayFetch:
		message = relayFetch{AfterIndex: reader.readUint64(), MaxSizeBytes: reader.readUint64()}
	case kindRelayAssignment:
		message = decodeJSON[relayAssignment](&reader)
	case kindForward:
		message = forward{Term: reader.readUint64(), Batch: reader.readRemainder()}
	case kindHealthProbe:
		message = healthProbe{SentAt: int64(reader.readUint64())}
		reader.readRemainder()
	case kindHealthReport:
		message = decodeJSON[healthReport](&reader)
	case kindChargedForward:
		charged := forward{Term: reader.readUint64()}
		for class := range charged.Charge {
			charged.Charge[class] = int64(reader.readUint64())
		}
		charged.Batch = reader.readRemainder()
		message = charged
	case kindReadRequest, kindReadRequestWithGrant:
		message = readRequest{ID: reader.readUint64(), NeedsGrant: kind == kindReadRequestWithGrant}
	case kindReadGrant:
		message = decodeReadGrant(&reader)
	case kindTermRequest:
		message = termRequest{ID: reader.readUint64()}
	case kindTermResponse:
		message = termResponse{ID: reader.readUint64(), Term: reader.readUint64(), Epoch: decodeEpoch(&reader)}
	case kindReadResponse:
		message = readResponse{ID: reader.readUint64(), Index: reader.readUint64()}
	case kindForwardRefusal:
		message = decodeJSON[forwardRefusal](&reader)
	case kindFollowerStatus:
		message = decodeJSON[followerStatus](&reader)
	case kindRetentionNotice:
		message = decodeJSON[retentionNotice](&reader)
	case kindChangeRequest:
		message = decodeJSON[changeRequest](&reader)
	case kindChangeRefusal:
		message = decodeJSON[changeRefusal](&reader)
	case kindAdmissionRequest:
		message = decodeJSON[admissionRequest](&reader)
	case kindAdmission:
		message = decodeJSON[admission](&reader)
	case kindPollRequest:
		message = decodeJSON[pollRequest](&reader)
	case kindPollResponse:
		message = decodeJSON[pollResponse](&reader)
	case kindCallRequest:
		message = decodeJSON[CallRequest](&reader)
	case kindCallResponse:
		message = decodeJSON[CallResponse](&reader)
	default:
		return nil, fmt.Errorf("unknown peer message kind %d", kind)
	}
	if reader.hasMore() {
		reader.err = errMalformed
	}
	if reader.err != nil {
		return nil, fmt.Errorf("decode peer message of kind %d and %d bytes: %w", data[0], len(data), reader.err)
	}
	return message, nil
}

func decodeJSON[T Message](reader *byteReader) (message T) {
	reader.err = json.Unmarshal(reader.readRemainder(), &message)
	return message
}

func decodeEpoch(reader *byteReader) raftlog.EntryID {
	return raftlog.EntryID{Index: reader.readUint64(), Term: reader.readUint64()}
}

func decodeReadGrant(reader *byteReader) readGrant {
	grant := readGrant{ID: reader.readUint64(), Term: reader.readUint64(), Index: reader.readUint64(), NeededCount: reader.readUint64()}
	for reader.hasMore() {
		grant.Voters = append(grant.Voters, voterProcess{ID: NodeID(reader.readUint64()), Incarnation: reader.readUint64(), Epoch: decodeEpoch(reader)})
	}
	return grant
}

// decodedRaftMessage and decodedEntry hold a protobuf struct and the targets
// of its pointer fields, so that decoding makes one allocation for each.
type decodedRaftMessage struct {
	message                                        raftpb.Message
	messageType                                    raftpb.MessageType
	isRejection                                    bool
	term, logTerm, index, commit, rejectHint, from uint64
}

type decodedEntry struct {
	entry       raftpb.Entry
	entryType   raftpb.EntryType
	term, index uint64
}

func decodeRaftMessage(reader *byteReader) raftMessage {
	d := &decodedRaftMessage{
		messageType: raftpb.MessageType(reader.readUint8()), isRejection: reader.readUint8() != 0,
		term: reader.readUint64(), logTerm: reader.readUint64(), index: reader.readUint64(),
		commit: reader.readUint64(), rejectHint: reader.readUint64(),
	}
	message := raftMessage{Message: &d.message, PolledIncarnation: reader.readUint64()}
	message.Type, message.Reject, message.Term, message.LogTerm = &d.messageType, &d.isRejection, &d.term, &d.logTerm
	message.Index, message.Commit, message.RejectHint, message.From = &d.index, &d.commit, &d.rejectHint, &d.from
	message.Context = reader.readSizedBytes()
	for reader.hasMore() {
		e := &decodedEntry{entryType: raftpb.EntryType(reader.readUint8()), term: reader.readUint64()}
		e.index = d.index + 1 + uint64(len(message.Entries))
		e.entry.Type, e.entry.Term, e.entry.Index = &e.entryType, &e.term, &e.index
		if data := reader.readSizedBytes(); len(data) > 0 {
			e.entry.Data = data
		}
		message.Entries = append(message.Entries, &e.entry)
	}
	if !isValidRaftMessage(message.Message) {
		reader.err = errMalformed
	}
	return message
}

// isValidRaftMessage excludes what the Raft library would treat as a local command, or would panic on.
func isValidRaftMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return message.GetTerm() != 0 && (len(message.Context) == 0 || len(message.Context) == 8)
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return message.GetTerm() != 0
	default:
		return false
	}
}
