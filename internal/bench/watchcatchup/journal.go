package watchcatchup

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/bench/workload"
)

// change is one acknowledged Put or deletion.
type change struct {
	revision int64
	keyIndex int32
	checksum uint32
	isDelete bool
}

// expectedVersion is zero for an absent key, and has only modRevision for a deletion.
type expectedVersion struct {
	modRevision, createRevision int64
	version                     int32
	checksum                    uint32
}

type expectedEvent struct {
	// keyOffset counts from the first key of the range.
	keyOffset         int
	current, previous expectedVersion
}

// expectedRange is what the journal implies for one key range.
type expectedRange struct {
	keyRange workload.KeyRange
	// keys and finalVersions are indexed by key offset.
	keys          []string
	finalVersions []expectedVersion
	// events has those after session.loadRevision.
	events []expectedEvent
}

// replayJournal formats only the keys with an event, unless needsAllKeys is set.
func (s *session) replayJournal(keyRange workload.KeyRange, needsAllKeys bool) *expectedRange {
	keyCount := keyRange.End - keyRange.First
	r := &expectedRange{keyRange: keyRange, keys: make([]string, keyCount), finalVersions: make([]expectedVersion, keyCount)}
	for _, c := range s.journal {
		offset := int(c.keyIndex) - keyRange.First
		if offset < 0 || offset >= keyCount {
			continue
		}
		event := expectedEvent{keyOffset: offset, current: expectedVersion{modRevision: c.revision}, previous: r.finalVersions[offset]}
		if r.finalVersions[offset] = (expectedVersion{}); !c.isDelete {
			event.current = expectedVersion{c.revision, event.previous.createRevision, event.previous.version + 1, c.checksum}
			if event.previous.version == 0 {
				event.current.createRevision = c.revision
			}
			r.finalVersions[offset] = event.current
		}
		isInHistory := c.revision > s.loadRevision
		if isInHistory {
			r.events = append(r.events, event)
		}
		if r.keys[offset] == "" && (isInHistory || needsAllKeys) {
			r.keys[offset] = s.keyspace.FormatKey(int(c.keyIndex))
		}
	}
	return r
}

func (v expectedVersion) matches(actual *mvccpb.KeyValue, key string) bool {
	if actual == nil {
		return v == expectedVersion{}
	}
	header, isIntact := workload.ParseValue(actual.Value)
	return string(actual.Key) == key && (isIntact || len(actual.Value) == 0) &&
		v == expectedVersion{actual.ModRevision, actual.CreateRevision, int32(actual.Version), header.Checksum}
}

func (e expectedEvent) matches(actual *mvccpb.Event, key string, includesPrevious bool) bool {
	if !includesPrevious {
		e.previous = expectedVersion{}
	}
	return (actual.Type == mvccpb.Event_DELETE) == (e.current.version == 0) && e.current.matches(actual.Kv, key) && e.previous.matches(actual.PrevKv, key)
}
