package record

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"unique"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/bench/verify/history"
)

const (
	// patternSizeBytes exceeds the largest value that a member accepts by default.
	patternSizeBytes = 4 << 20
	patternRunBytes  = 64
	serialSizeBytes  = 8
)

// valueGenerator makes unique values that compress about two times.
type valueGenerator struct {
	pattern    []byte
	lastSerial atomic.Uint64
}

func newValueGenerator() *valueGenerator {
	pattern, random := make([]byte, patternSizeBytes), rand.NewChaCha8([32]byte{})
	for offset := 0; offset < len(pattern); offset += 2 * patternRunBytes {
		_, _ = random.Read(pattern[offset : offset+patternRunBytes]) // It never fails.
	}
	return &valueGenerator{pattern: pattern}
}

// generateValue returns max(sizeBytes, serialSizeBytes) bytes.
func (g *valueGenerator) generateValue(sizeBytes int) []byte {
	value := make([]byte, max(sizeBytes, serialSizeBytes))
	binary.BigEndian.PutUint64(value, g.lastSerial.Add(1))
	copy(value[serialSizeBytes:], g.pattern[rand.IntN(patternSizeBytes-len(value)):])
	return value
}

// hashValue returns 0 for an empty value.
func hashValue(value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	return xxhash.Sum64(value)
}

// convertKeyValue returns the zero KeyValue for nil. It interns the key, which a
// history repeats thousands of times.
func convertKeyValue(keyValue *mvccpb.KeyValue) history.KeyValue {
	return history.KeyValue{
		Key:            unique.Make(string(keyValue.GetKey())).Value(),
		ValueHash:      hashValue(keyValue.GetValue()),
		CreateRevision: keyValue.GetCreateRevision(),
		ModRevision:    keyValue.GetModRevision(),
		Version:        keyValue.GetVersion(),
		Lease:          keyValue.GetLease(),
	}
}

func appendKeyValues(converted []history.KeyValue, keyValues ...*mvccpb.KeyValue) []history.KeyValue {
	for _, keyValue := range keyValues {
		if keyValue != nil {
			converted = append(converted, convertKeyValue(keyValue))
		}
	}
	return converted
}

func convertEvent(event *mvccpb.Event) history.Event {
	return history.Event{IsDelete: event.Type == mvccpb.Event_DELETE, KeyValue: convertKeyValue(event.Kv), Previous: convertKeyValue(event.PrevKv)}
}
