package mvcctest

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"

	"levee.example/levee/internal/storage/mvcc"
)

// KeyValue is a version together with its value.
type KeyValue struct {
	Key, Value     []byte
	Sequence       mvcc.Sequence
	CreateRevision mvcc.Revision
	VersionNumber  int64
	Lease          mvcc.LeaseID
}

// NewKeyValue copies version and value. An empty Value is nil.
func NewKeyValue(version *mvcc.Version, value []byte) KeyValue {
	return KeyValue{
		Key: bytes.Clone(version.Key), Value: append([]byte(nil), value...), Sequence: version.Sequence,
		CreateRevision: version.CreateRevision, VersionNumber: version.VersionNumber, Lease: version.Lease,
	}
}

// Event is one change. A deletion has only Key and Sequence.
type Event struct {
	KeyValue
	IsDelete bool
	// Previous is the key at the preceding revision, or nil.
	Previous *KeyValue
}

// Model is the reference for a Store: the complete history in memory, never compacted. It is safe
// for concurrent use. Callers must not modify the byte slices that it returns.
type Model struct {
	mutex    sync.RWMutex
	revision mvcc.Revision
	events   []Event
	// histories holds the events of each key in order.
	histories map[string][]Event
	// isUpgraded is true after KindUpgradeFormat. sharedValues holds the ascending sequences of each later KindPutKeepingValue.
	isUpgraded   bool
	sharedValues []mvcc.Sequence
	// deletionEnds maps each event of a deletion to its last one.
	deletionEnds map[mvcc.Sequence]mvcc.Sequence
}

// NewModel returns an empty model at revision 1.
func NewModel() *Model {
	return &Model{revision: 1, histories: map[string][]Event{}, deletionEnds: map[mvcc.Sequence]mvcc.Sequence{}}
}

// GetReadPoint returns the first valid read point at or after sequence.
func (m *Model) GetReadPoint(sequence mvcc.Sequence) mvcc.Sequence {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return cmp.Or(m.deletionEnds[sequence], sequence)
}

// GetRevision returns the current revision.
func (m *Model) GetRevision() mvcc.Revision {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.revision
}

// GetRange returns the live keys of r at a read point, in key order.
func (m *Model) GetRange(r mvcc.KeyRange, at mvcc.Sequence) []KeyValue {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.getRangeLocked(r, at)
}

func (m *Model) getRangeLocked(r mvcc.KeyRange, at mvcc.Sequence) (result []KeyValue) {
	keys := []string{string(r.Start)}
	if !r.IsSingleKey() {
		keys = slices.Sorted(maps.Keys(m.histories))
	}
	for _, key := range keys {
		if live := m.findLocked([]byte(key), at); live != nil && r.Contains(live.Key) {
			result = append(result, *live)
		}
	}
	return result
}

func (m *Model) findLocked(key []byte, at mvcc.Sequence) *KeyValue {
	history := m.histories[string(key)]
	count := sort.Search(len(history), func(index int) bool { return history[index].Sequence.Compare(at) > 0 })
	if count == 0 || history[count-1].IsDelete {
		return nil
	}
	return &history[count-1].KeyValue
}

// GetEvents returns the events of the revisions from through through whose key is in r.
func (m *Model) GetEvents(r mvcc.KeyRange, from, through mvcc.Revision) (result []Event) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, event := range m.events[sort.Search(len(m.events), func(index int) bool { return m.events[index].Sequence.Revision >= from }):] {
		if event.Sequence.Revision > through {
			break
		}
		if r.Contains(event.Key) {
			result = append(result, event)
		}
	}
	return result
}

// HasSharedValue reports whether the version at sequence shares the stored value of its predecessor.
func (m *Model) HasSharedValue(sequence mvcc.Sequence) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	_, isFound := slices.BinarySearchFunc(m.sharedValues, sequence, mvcc.Sequence.Compare)
	return isFound
}

// Apply executes operations as one transaction, and returns the revision after it.
func (m *Model) Apply(operations ...Operation) mvcc.Revision {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := mvcc.Sequence{Revision: m.revision + 1}
	addEvent := func(keyValue KeyValue, isDelete bool) {
		keyValue.Sequence = next
		event := Event{KeyValue: keyValue, IsDelete: isDelete, Previous: m.findLocked(keyValue.Key, mvcc.AtRevision(m.revision))}
		m.events = append(m.events, event)
		m.histories[string(event.Key)] = append(m.histories[string(event.Key)], event)
		next.SubRevision++
	}
	for _, operation := range operations {
		switch operation.Kind {
		case KindPut, KindPutKeepingValue:
			put := KeyValue{
				Key: bytes.Clone(operation.Key), Value: append([]byte(nil), operation.Value...),
				CreateRevision: next.Revision, VersionNumber: 1, Lease: operation.Lease,
			}
			live := m.findLocked(operation.Key, next)
			if live != nil {
				put.CreateRevision, put.VersionNumber = live.CreateRevision, live.VersionNumber+1
			}
			if operation.Kind == KindPutKeepingValue {
				if live == nil {
					continue
				}
				if put.Value = live.Value; m.isUpgraded && len(put.Value) > 0 {
					m.sharedValues = append(m.sharedValues, next)
				}
			}
			addEvent(put, false)
		case KindUpgradeFormat:
			m.isUpgraded = true
		case KindDeleteRange, KindDeleteLeaseKeys:
			deleted := next
			for _, live := range m.getRangeLocked(operation.Range, next) {
				if operation.Kind == KindDeleteRange || live.Lease == operation.Lease {
					addEvent(KeyValue{Key: live.Key}, true)
				}
			}
			for ; deleted != next; deleted.SubRevision++ {
				m.deletionEnds[deleted] = next.GetPredecessor()
			}
		}
	}
	if next.SubRevision > 0 {
		m.revision++
	}
	return m.revision
}

func (m *Model) copyFrom(source *Model) {
	source.mutex.RLock()
	defer source.mutex.RUnlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.revision, m.events = source.revision, slices.Clone(source.events)
	m.isUpgraded, m.sharedValues = source.isUpgraded, slices.Clone(source.sharedValues)
	m.deletionEnds = maps.Clone(source.deletionEnds)
	for key, history := range source.histories {
		m.histories[key] = slices.Clone(history)
	}
}
