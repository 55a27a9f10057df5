package lease

import (
	"encoding/binary"
	"fmt"

	"levee.example/levee/internal/storage/mvcc"
)

// The calls from a member to the leader are specified in docs/formats/commands.md.
const (
	callFormatVersion = 1
	querySizeBytes    = 1 + 8
	answerSizeBytes   = 1 + 4*8
	// maxCallQueryCount keeps a call and its response under 100 KiB.
	maxCallQueryCount = 2048
)

type queryKind byte

const (
	queryRenew         queryKind = 1
	queryTimeToLive    queryKind = 2
	queryPrepareRevoke queryKind = 3
)

type query struct {
	kind queryKind
	id   mvcc.LeaseID
}

type answerStatus byte

const (
	// statusUncertain asks the caller to repeat the query in a call that waits for apply.
	statusUncertain answerStatus = 0
	statusFound     answerStatus = 1
	statusNotFound  answerStatus = 2
)

// answer has zero in its other fields unless status is statusFound.
type answer struct {
	status                       answerStatus
	term, grantLogIndex          uint64
	ttlSeconds, remainingSeconds int64
}

func encodeCall(queries []query, waitsForApply bool) []byte {
	data := append(make([]byte, 0, 2+len(queries)*querySizeBytes), callFormatVersion, 0)
	if waitsForApply {
		data[1] = 1
	}
	for _, query := range queries {
		data = binary.BigEndian.AppendUint64(append(data, byte(query.kind)), uint64(query.id))
	}
	return data
}

func decodeCall(data []byte) (queries []query, waitsForApply bool, err error) {
	if len(data) < 2 || data[0] != callFormatVersion || data[1] > 1 || (len(data)-2)%querySizeBytes != 0 {
		return nil, false, fmt.Errorf("lease call that starts with %.2x and has %d bytes is not in format version %d", data, len(data), callFormatVersion)
	}
	queries = make([]query, (len(data)-2)/querySizeBytes)
	for index := range queries {
		encoded := data[2+index*querySizeBytes:]
		queries[index] = query{kind: queryKind(encoded[0]), id: mvcc.LeaseID(binary.BigEndian.Uint64(encoded[1:]))}
		if kind := queries[index].kind; kind < queryRenew || kind > queryPrepareRevoke {
			return nil, false, fmt.Errorf("lease call has unknown query kind %d", kind)
		}
	}
	return queries, data[1] == 1, nil
}

func encodeAnswers(answers []answer) []byte {
	data := make([]byte, 0, len(answers)*answerSizeBytes)
	for _, answer := range answers {
		data = append(data, byte(answer.status))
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
		if answerStatus(encoded[0]) > statusNotFound {
			return nil, fmt.Errorf("lease response has unknown status %d", encoded[0])
		}
		answers[index] = answer{
			status:           answerStatus(encoded[0]),
			term:             binary.BigEndian.Uint64(encoded[1:]),
			grantLogIndex:    binary.BigEndian.Uint64(encoded[9:]),
			ttlSeconds:       int64(binary.BigEndian.Uint64(encoded[17:])),
			remainingSeconds: int64(binary.BigEndian.Uint64(encoded[25:])),
		}
	}
	return answers, nil
}
