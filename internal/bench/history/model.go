package history

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"levee.example/levee/internal/bench/workload"
)

// change is a write that took effect.
type change struct {
	revision int64
	write    *Write
	// digest is that of the key-value in the change's event.
	digest uint64
}

// model is the history of every key, as the writers' records imply it.
type model struct {
	// changes is ordered by key and then by revision. Those of key i are
	// changes[offsets[i]:offsets[i+1]].
	changes []change
	offsets []int
}

// newModel takes changes in any order, without their digests.
func newModel(keyspace workload.Keyspace, changes []change) *model {
	m := &model{changes: make([]change, len(changes)), offsets: make([]int, keyspace.GetKeyCount()+1)}
	for _, unsorted := range changes {
		m.offsets[unsorted.write.KeyIndex+1]++
	}
	for keyIndex := range keyspace.GetKeyCount() {
		m.offsets[keyIndex+1] += m.offsets[keyIndex]
	}
	nextOffsets := slices.Clone(m.offsets)
	for _, unsorted := range changes {
		m.changes[nextOffsets[unsorted.write.KeyIndex]] = unsorted
		nextOffsets[unsorted.write.KeyIndex]++
	}
	runInParallel(keyspace.GetKeyCount(), func(keyIndex int) {
		keyChanges := m.getChanges(keyIndex)
		slices.SortFunc(keyChanges, func(a, b change) int { return cmp.Compare(a.revision, b.revision) })
		state := fields{keyHash: xxhash.Sum64String(keyspace.FormatKey(keyIndex))}
		for i := range keyChanges {
			applyChange(&state, &keyChanges[i], keyspace.GetKeyLeaseID(keyIndex))
			keyChanges[i].digest = state.computeDigest()
		}
	})
	return m
}

func applyChange(state *fields, applied *change, leaseID int64) {
	if applied.write.IsDelete {
		*state = fields{keyHash: state.keyHash, modRevision: applied.revision}
		return
	}
	if state.version == 0 {
		state.createRevision = applied.revision
	}
	state.version++
	state.modRevision, state.lease = applied.revision, leaseID
	state.writeID, state.checksum, state.sizeBytes = applied.write.ID, applied.write.Checksum, int(applied.write.SizeBytes)
}

func (m *model) getChanges(keyIndex int) []change {
	return m.changes[m.offsets[keyIndex]:m.offsets[keyIndex+1]]
}

// getKeyValue returns the digest and modification revision of a key at revision,
// or zeros if the key does not exist then.
func (m *model) getKeyValue(keyIndex int, revision int64) (digest uint64, modRevision int64) {
	changes := m.getChanges(keyIndex)
	return getLastKeyValue(changes[:countChangesThrough(changes, revision)])
}

func countChangesThrough(changes []change, revision int64) int {
	return sort.Search(len(changes), func(i int) bool { return changes[i].revision > revision })
}

func getLastKeyValue(changes []change) (digest uint64, modRevision int64) {
	if len(changes) == 0 || changes[len(changes)-1].write.IsDelete {
		return 0, 0
	}
	return changes[len(changes)-1].digest, changes[len(changes)-1].revision
}

func (m *model) summarizeList(list *List) (expected Summary) {
	for keyIndex := list.Range.First; keyIndex < list.Range.End; keyIndex++ {
		if digest, modRevision := m.getKeyValue(keyIndex, list.Revision); modRevision != 0 {
			expected.add(digest)
		}
	}
	return expected
}

func (m *model) summarizeWatch(watch *Watch) (expected Summary) {
	for keyIndex := watch.Range.First; keyIndex < watch.Range.End; keyIndex++ {
		changes := m.getChanges(keyIndex)
		for i := countChangesThrough(changes, watch.AfterRevision); i < len(changes) && changes[i].revision <= watch.ThroughRevision; i++ {
			var previousDigest uint64
			if watch.UsesPreviousValues {
				previousDigest, _ = getLastKeyValue(changes[:i])
			}
			expected.add(digestEvent(changes[i].digest, previousDigest))
		}
	}
	return expected
}
