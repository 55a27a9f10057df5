package lease

import (
	"encoding/binary"
	"fmt"
	"slices"

	"levee.example/levee/internal/storage/mvcc"
)

// The calls from a member to the leader are specified in docs/formats/commands.md.
const (
	callFormatVersion = 1
	// A call in streamCallFormatVersion needs version.Format4, and adds streamIDSizeBytes to each query.
	streamCallFormatVersion = 2
	streamIDSizeBytes       = 4
	querySizeBytes          = 1 + 8
	answerSizeBytes         = 1 + 4*8
	// maxCallQueryCount keeps a call and its response under 100 KiB.
	maxCallQueryCount = 2048
)

type queryKind byte

const (
	queryRenew         queryKind = 1
	queryTimeToLive    queryKind = 2
	queryPrepareRevoke queryKind = 3
	// queryReportDelay names a stream whose input its member delays, and no lease.
	queryReportDelay queryKind = 4
)

type query struct {
	kind     queryKind
	streamID streamID
	id       mvcc.LeaseID
}

type answerStatus byte

const (
	// statusUncertain asks the caller to repeat the query in a call that waits for apply.
	statusUncertain answerStatus = 0
	statusFound     answerStatus = 1
	statusNotFound  answerStatus = 2
)

// notPrimaryFlag is the bit of an encoded status for answer.isNotPrimary. It needs version.Format5.
const notPrimaryFlag = 0x80

// answer has zero in its numbers unless status is statusFound.
type answer struct {
	status answerStatus
	// isNotPrimary means that the leader's cluster follows another or is fenced, so that the answer is not valid for clients.
	isNotPrimary                 bool
	term, grantLogIndex          uint64
	ttlSeconds, remainingSeconds int64
}

func hasStreamID(queries []query) bool {
	return slices.ContainsFunc(queries, func(q query) bool { return q.streamID != noStream })
}

func encodeCall(queries []query, waitsForApply bool) []byte {
	data := append(make([]byte, 0, 2+len(queries)*(querySizeBytes+streamIDSizeBytes)), callFormatVersion, 0)
	if hasStreamID(queries) {
		data[0] = streamCallFormatVersion
	}
	if waitsForApply {
		data[1] = 1
	}
	for _, query := range queries {
		data = binary.BigEndian.AppendUint64(append(data, byte(query.kind)), uint64(query.id))
		if data[0] == streamCallFormatVersion {
			data = binary.BigEndian.AppendUint32(data, uint32(query.streamID))
		}
	}
	return data
}

func decodeCall(data []byte) (queries []query, waitsForApply bool, err error) {
	formatVersion, sizeBytes, maxKind := byte(callFormatVersion), querySizeBytes, queryPrepareRevoke
	if len(data) > 0 && data[0] == streamCallFormatVersion {
		formatVersion, sizeBytes, maxKind = streamCallFormatVersion, querySizeBytes+streamIDSizeBytes, queryReportDelay
	}
	if len(data) < 2 || data[0] != formatVersion || data[1] > 1 || (len(data)-2)%sizeBytes != 0 {
		return nil, false, fmt.Errorf("lease call that starts with %.2x and has %d bytes is not in format version %d", data, len(data), formatVersion)
	}
	queries = make([]query, (len(data)-2)/sizeBytes)
	for index := range queries {
		encoded := data[2+index*sizeBytes:]
		queries[index] = query{kind: queryKind(encoded[0]), id: mvcc.LeaseID(binary.BigEndian.Uint64(encoded[1:]))}
		if formatVersion == streamCallFormatVersion {
			queries[index].streamID = streamID(binary.BigEndian.Uint32(encoded[querySizeBytes:]))
		}
		if kind := queries[index].kind; kind < queryRenew || kind > maxKind {
			return nil, false, fmt.Errorf("lease call has unknown query kind %d", kind)
		}
	}
	if formatVersion == streamCallFormatVersion && !hasStreamID(queries) {
		return nil, false, fmt.Errorf("lease call in format version %d has no stream ID", formatVersion)
	}
	return queries, data[1] == 1, nil
}

func encodeAnswers(answers []answer) []byte {
	data := make([]byte, 0, len(answers)*answerSizeBytes)
	for _, answer := range answers {
		if data = append(data, byte(answer.status)); answer.isNotPrimary {
			data[len(data)-1] |= notPrimaryFlag
		}
		for _, field := range [...]uint64{answer.term, answer.grantLogIndex, uint64(answer.ttlSeconds), uint64(answer.remainingSeconds)} {
			data = binary.BigEndian.AppendUint64(data, field)
		}
	}
	return data
}

func decodeAnswers(data []byte, expectedCount int) ([]answer, error) {
	if len(data) != expectedCount*answerSizeBytes {
		return nil, fmt.Errorf("lease response has %d bytes, expected %d", len(data), expectedCount*answerSizeBytes)
	}
	answers := make([]answer, expectedCount)
	for index := range answers {
		encoded := data[index*answerSizeBytes:]
		status := answerStatus(encoded[0] &^ notPrimaryFlag)
		if status > statusNotFound {
			return nil, fmt.Errorf("lease response has unknown status %d", encoded[0])
		}
		answers[index] = answer{
			status:           status,
			isNotPrimary:     encoded[0]&notPrimaryFlag != 0,
			term:             binary.BigEndian.Uint64(encoded[1:]),
			grantLogIndex:    binary.BigEndian.Uint64(encoded[9:]),
			ttlSeconds:       int64(binary.BigEndian.Uint64(encoded[17:])),
			remainingSeconds: int64(binary.BigEndian.Uint64(encoded[25:])),
		}
	}
	return answers, nil
}
