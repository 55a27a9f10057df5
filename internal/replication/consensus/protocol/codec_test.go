package protocol

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/storage/raftlog"
)

func encodeMessage(message Message) (encoded []byte) {
	for _, piece := range new(Encoder).Encode(message) {
		encoded = append(encoded, piece.Data...)
	}
	return encoded
}

func newSampleBatch() []byte {
	return appendBatch(nil, 7, 3, []*Proposal{{Data: []byte("first")}, {}, {Data: []byte("third")}})
}

func newSampleAppend() raftMessage {
	return raftMessage{PolledIncarnation: 9, Message: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(0)), Term: new(uint64(5)), LogTerm: new(uint64(4)), Index: new(uint64(10)),
		Commit: new(uint64(8)), Reject: new(true), RejectHint: new(uint64(2)), Context: []byte("context"),
		Entries: []*raftpb.Entry{
			{Type: raftpb.EntryNormal.Enum(), Term: new(uint64(4)), Index: new(uint64(11))},
			{Type: raftpb.EntryConfChangeV2.Enum(), Term: new(uint64(5)), Index: new(uint64(12)), Data: []byte("payload")},
		},
	}}
}

func listSampleMessages() []Message {
	entry := raftlog.EntryID{Index: 1 << 63, Term: 2}
	return []Message{
		forward{Term: 1, Batch: newSampleBatch()}, forwardRefusal{1, 2, &capacity.Limits{FullVoter: 3}},
		forward{Term: 1, Batch: newSampleBatch(), Charge: capacity.Amounts{1, 2, 3, 4}}, readRequest{ID: 1}, readResponse{1, 2},
		readRequest{ID: 1, NeedsGrant: true}, readGrant{1, 2, 3, 4, []voterProcess{{5, 6, entry}, {ID: 7}}}, termRequest{1}, termResponse{1, 2, entry},
		followerStatus{Term: 1, AppliedIndex: 2, IsVerified: true, Attributes: &membership.Member{Name: "name"}},
		retentionNotice{Term: 1, Holds: []retentionHold{{ID: 1, FirstIndex: 2, FollowsSnapshot: true}}},
		changeRequest{Term: 1, Change: newAddChange(1, true)}, changeRefusal{RequestID: 1, Error: *NewRemoteError(ErrTimeout)},
		admissionRequest{entry, 3}, admission{1, entry, entry, true}, pollRequest{1, entry, entry, true}, pollResponse{Nonce: 1, IsDamaged: true, LastEntry: entry},
		relayAssignment{1, 2, 3}, relayFetch{1, 2}, healthProbe{SentAt: 1}, healthReport{ProbeSentAt: 1, IsMeasuring: true, BackoffLevel: 2},
		CallRequest{ID: 1, Payload: []byte{0, 0xff}}, CallResponse{ID: 1, Error: NewRemoteError(errors.New("text"))},
	}
}

func TestMessagesSurviveEncoding(t *testing.T) {
	for _, expected := range listSampleMessages() {
		actual, err := DecodeMessage(encodeMessage(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, epoch := range []raftlog.EntryID{{}, {Index: 7, Term: 3}} {
		expected := newSampleAppend()
		expected.Epoch = epoch
		actual, err := DecodeMessage(encodeMessage(expected))
		require.NoError(t, err)
		require.True(t, proto.Equal(expected.Message, actual.(raftMessage).Message), "decoded %v", actual)
		require.Equal(t, expected.PolledIncarnation, actual.(raftMessage).PolledIncarnation)
		require.Equal(t, epoch, actual.(raftMessage).Epoch)
	}
}

func TestDecodersRefuseLocalMessagesAndUnknownVersions(t *testing.T) {
	for _, messageType := range []raftpb.MessageType{raftpb.MsgHup, raftpb.MsgProp, raftpb.MsgSnap, raftpb.MsgStorageAppendResp} {
		_, err := DecodeMessage(encodeMessage(raftMessage{Message: &raftpb.Message{Type: &messageType, Term: new(uint64(1))}}))
		require.ErrorIs(t, err, errMalformed, messageType)
	}
	entry := raftlog.StoredEntry{Entry: &raftpb.Entry{Data: []byte{byte(version.MaxFormat + 1)}}}
	require.ErrorContains(t, new(Disk).decodeEntry(entry, &ApplyResult{}), fmt.Sprintf("format version %d", version.MaxFormat+1))
	disk := &simulatedDisk{directoryImage: directoryImage{identity: []byte(`{"version":2}`)}}
	_, err := ReadIdentity(disk)
	require.ErrorContains(t, err, "format version 2")
	change, err := proto.Marshal(&raftpb.ConfChangeV2{Context: []byte{byte(version.MaxFormat + 1)}})
	require.NoError(t, err)
	_, err = decodeChange(&raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: change})
	require.ErrorContains(t, err, fmt.Sprintf("format version %d", version.MaxFormat+1))
}

func TestRemoteErrorKeepsItsClass(t *testing.T) {
	for _, class := range listRemoteErrorClasses() {
		require.ErrorIs(t, NewRemoteError(fmt.Errorf("detail: %w", class)), class)
	}
	require.NoError(t, NewRemoteError(errors.New("unclassified")).Unwrap())
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range append(listSampleMessages(), newSampleAppend()) {
		f.Add(encodeMessage(message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := DecodeMessage(data)
		if err != nil {
			return
		}
		canonical := encodeMessage(message)
		again, err := DecodeMessage(canonical)
		require.NoError(t, err)
		require.Equal(t, reflect.TypeOf(message), reflect.TypeOf(again))
		require.Equal(t, canonical, encodeMessage(again))
	})
}

func FuzzDecodeEntry(f *testing.F) {
	change, err := proto.Marshal(encodeChange(newAddChange(1, false)))
	require.NoError(f, err)
	f.Add(false, append(append([]byte{entryVersion}, newSampleBatch()...), newSampleBatch()...))
	f.Add(true, change)
	f.Fuzz(func(t *testing.T, isChange bool, data []byte) {
		entry := raftlog.StoredEntry{Entry: &raftpb.Entry{Data: data}, DataPosition: raftlog.NewPosition(1, 0)}
		if isChange {
			entry.Type = raftpb.EntryConfChangeV2.Enum()
		}
		disk := &Disk{incarnation: 7}
		if disk.decodeEntry(entry, &ApplyResult{}) != nil {
			return
		}
		require.LessOrEqual(t, len(disk.requests)*requestHeaderSizeBytes, len(data))
		for _, request := range disk.requests {
			require.Equal(t, data[request.Position.GetOffset():][:len(request.Data)], request.Data)
		}
		_, err := membership.DecodeState(disk.entries[0].ClusterState)
		require.NoError(t, err)
	})
}
