package protocol

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

// entryVersion is the first byte of an entry of requests. docs/internals/formats/peer.md has the format.
const entryVersion = 1

// barrierEntryVersion is the first byte of a barrier that holds a membership.ChangeAdmit.
const barrierEntryVersion = byte(version.Format3)

// batchHeader precedes the requests that one process sent to the leader together.
type batchHeader struct {
	Incarnation, Sequence uint64
	RequestCount          uint32
}

const (
	batchHeaderSizeBytes   = 20
	requestHeaderSizeBytes = 4
)

func appendBatch(buffer []byte, incarnation, sequence uint64, proposals []*Proposal) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, incarnation)
	buffer = binary.LittleEndian.AppendUint64(buffer, sequence)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(proposals)))
	for _, proposal := range proposals {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(proposal.Data)))
		buffer = append(buffer, proposal.Data...)
	}
	return buffer
}

// readBatch decodes the batch at the reader's offset. It passes each request and its offset to visit.
func readBatch(reader *byteReader, visit func(request []byte, offset int)) batchHeader {
	header := batchHeader{Incarnation: reader.readUint64(), Sequence: reader.readUint64(), RequestCount: reader.readUint32()}
	for range header.RequestCount {
		request := reader.readSizedBytes()
		if reader.err != nil {
			break
		}
		visit(request, reader.offset-len(request))
	}
	return header
}

func encodeChange(change membership.Change) *raftpb.ConfChangeV2 {
	// The Raft library only needs to know that the entry may change the configuration.
	// A step with node ID zero is its notation for "no effect"; the real steps follow from applying the change.
	// The version byte stops an older build, which would skip a kind or a field that it does not know.
	return &raftpb.ConfChangeV2{
		Changes: []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeUpdateNode.Enum()}},
		Context: appendJSON([]byte{byte(change.GetRequiredFormat())}, change),
	}
}

// encodeBarrier returns the data of a normal entry. The Raft library allows only one unapplied
// configuration entry, and none before a new leader has applied its log, which may need the admitted members.
func encodeBarrier(ids []NodeID, branchTime int64) []byte {
	return appendJSON([]byte{barrierEntryVersion}, membership.Change{Kind: membership.ChangeAdmit, AdmittedIDs: ids, BranchTime: branchTime})
}

func isChangeEntry(entry *raftpb.Entry) bool {
	return entry.GetType() != raftpb.EntryNormal || (len(entry.Data) > 0 && entry.Data[0] == barrierEntryVersion)
}

func decodeChange(entry *raftpb.Entry) (change membership.Change, err error) {
	if entry.GetType() == raftpb.EntryNormal {
		change.Epoch = membership.Epoch{Index: entry.GetIndex(), Term: entry.GetTerm()}
		return change, json.Unmarshal(entry.Data[1:], &change)
	}
	var envelope raftpb.ConfChangeV2
	if err := proto.Unmarshal(entry.Data, &envelope); err != nil {
		return change, err
	}
	if err := checkEntryVersion(envelope.Context); err != nil {
		return change, err
	}
	return change, json.Unmarshal(envelope.Context[1:], &change)
}

func checkEntryVersion(payload []byte) error {
	if len(payload) == 0 {
		return errMalformed
	}
	if !version.Format(payload[0]).IsSupported() {
		return fmt.Errorf("entry has format version %d, expected at most %d", payload[0], version.MaxFormat)
	}
	return nil
}

func appendJSON(buffer []byte, value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // Every encoded type has only strings, booleans and integers.
	}
	return append(buffer, encoded...)
}
