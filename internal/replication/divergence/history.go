package divergence

import (
	"sort"

	"levee.example/levee/internal/storage/mvcc"
)

// historyCapacity covers the three report intervals of one comparison at 40,000 entries/s, in 512 KiB.
const historyCapacity = 32 << 10

// sample is the state hash after the entry at index. The zero value means none.
type sample struct {
	Index uint64
	Hash  mvcc.StateHash
}

// history holds the state hash at each of the most recently applied indexes.
type history struct {
	// changes is a ring of the samples at which the hash changed. changeCount counts the overwritten ones too.
	changes     [historyCapacity]sample
	changeCount int
	lastIndex   uint64
}

// addSample discards the earlier samples unless next directly follows them.
func (h *history) addSample(next sample) {
	if next.Index != h.lastIndex+1 {
		h.changeCount = 0
	}
	if h.changeCount == 0 || h.getChange(h.changeCount-1).Hash != next.Hash {
		h.changes[h.changeCount%historyCapacity] = next
		h.changeCount++
	}
	h.lastIndex = next.Index
}

func (h *history) getChange(ordinal int) sample { return h.changes[ordinal%historyCapacity] }

// findSample returns the zero sample if index is not applied yet, is too old, or precedes the start of hashing.
func (h *history) findSample(index uint64) sample {
	oldest := max(h.changeCount-historyCapacity, 0)
	precedingCount := sort.Search(h.changeCount-oldest, func(offset int) bool { return h.getChange(oldest+offset).Index > index })
	if precedingCount == 0 || index > h.lastIndex {
		return sample{}
	}
	if hash := h.getChange(oldest + precedingCount - 1).Hash; hash != 0 {
		return sample{Index: index, Hash: hash}
	}
	return sample{}
}
