package lease

import (
	"encoding/binary"
	"fmt"
	"slices"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/storage/mvcc"
)

// The calls from a member to the leader are specified in docs/internals/formats/commands.md.
const (
	callFormatVersion = 1
	// A call in streamCallFormatVersion adds streamIDSizeBytes to each query.
	streamCallFormatVersion = 2
	streamIDSizeBytes       = 4
	querySizeBytes          = 1 + 8
	answerSizeBytes         = 1 + 4*8
	// maxCallQueryCount and maxCallPermitBytes keep a call and its response under 100 KiB.
	maxCallQueryCount  = 2048
	maxCallPermitBytes = 64 << 10
	// permitFlag is the bit of an encoded kind that means that the query has another permit than the preceding one.
	permitFlag = 0x80
	// permitHeaderSizeBytes is the size of a permit's revision and of the length of its name.
	permitHeaderSizeBytes = 8 + 2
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
	// permit is zero unless the leader must check it.
	permit auth.Permit
}

type answerStatus byte

const (
	// statusUncertain asks the caller to repeat the query in a call that waits for apply.
	statusUncertain answerStatus = 0
	statusFound     answerStatus = 1
	statusNotFound  answerStatus = 2
	// statusPermitRevoked means that the query has had no effect.
	statusPermitRevoked answerStatus = 3
)

// notPrimaryFlag is the bit of an encoded status for answer.isNotPrimary.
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
	var permit auth.Permit
	for _, query := range queries {
		kindOffset := len(data)
		data = binary.BigEndian.AppendUint64(append(data, byte(query.kind)), uint64(query.id))
		if data[0] == streamCallFormatVersion {
			data = binary.BigEndian.AppendUint32(data, uint32(query.streamID))
		}
		if query.permit != permit {
			data[kindOffset], permit = data[kindOffset]|permitFlag, query.permit
			data = append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(data, permit.Revision), uint16(len(permit.Name))), permit.Name...)
		}
	}
	return data
}

func decodeCall(data []byte) (queries []query, waitsForApply bool, err error) {
	formatVersion, sizeBytes, maxKind := byte(callFormatVersion), querySizeBytes, queryPrepareRevoke
	if len(data) > 0 && data[0] == streamCallFormatVersion {
		formatVersion, sizeBytes, maxKind = streamCallFormatVersion, querySizeBytes+streamIDSizeBytes, queryReportDelay
	}
	newFormatError := func() error {
		return fmt.Errorf("lease call that starts with %.2x and has %d bytes is not in format version %d", data, len(data), formatVersion)
	}
	if len(data) < 2 || data[0] != formatVersion || data[1] > 1 {
		return nil, false, newFormatError()
	}
	queries = make([]query, 0, (len(data)-2)/sizeBytes)
	var permit auth.Permit
	for encoded := data[2:]; len(encoded) > 0; {
		if len(encoded) < sizeBytes {
			return nil, false, newFormatError()
		}
		decoded := query{kind: queryKind(encoded[0] &^ permitFlag), id: mvcc.LeaseID(binary.BigEndian.Uint64(encoded[1:])), permit: permit}
		if formatVersion == streamCallFormatVersion {
			decoded.streamID = streamID(binary.BigEndian.Uint32(encoded[querySizeBytes:]))
		}
		if decoded.kind < queryRenew || decoded.kind > maxKind {
			return nil, false, fmt.Errorf("lease call has unknown query kind %d", encoded[0])
		}
		hasPermit := encoded[0]&permitFlag != 0
		if encoded = encoded[sizeBytes:]; hasPermit {
			var isValid bool
			if decoded.permit, encoded, isValid = cutPermit(encoded); !isValid || decoded.permit == permit {
				return nil, false, newFormatError()
			}
		}
		queries, permit = append(queries, decoded), decoded.permit
	}
	if formatVersion == streamCallFormatVersion && !hasStreamID(queries) {
		return nil, false, fmt.Errorf("lease call in format version %d has no stream ID", formatVersion)
	}
	return queries, data[1] == 1, nil
}

func cutPermit(data []byte) (_ auth.Permit, remaining []byte, isValid bool) {
	if len(data) < permitHeaderSizeBytes {
		return auth.Permit{}, nil, false
	}
	endOffset := permitHeaderSizeBytes + int(binary.BigEndian.Uint16(data[8:]))
	if len(data) < endOffset {
		return auth.Permit{}, nil, false
	}
	return auth.Permit{Name: string(data[permitHeaderSizeBytes:endOffset]), Revision: binary.BigEndian.Uint64(data)}, data[endOffset:], true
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
		if status > statusPermitRevoked {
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
