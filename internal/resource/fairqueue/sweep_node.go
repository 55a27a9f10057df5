package fairqueue

import (
	"bytes"
	"cmp"
	"slices"

	"levee.example/levee/internal/resource/budget"
)

// clientEntriesPerSweep keeps a client with many requests from delaying the others by more than this many.
const clientEntriesPerSweep = 16

// sweepNode serves its entries in circular order: each sweep goes from the lowest key to the highest.
type sweepNode[Value any] struct {
	// entries is ordered from last to first.
	entries     []*Entry[Value]
	entryCounts map[budget.ClientID]uint64
	// The current sweep has reached key.
	sweepIndex uint64
	key        []byte
	// joinCount more arrivals may join the current sweep. Without a limit they could keep it from ending.
	joinCount    int
	arrivalCount uint64
}

func newSweepNode[Value any]() node[Value] {
	return &sweepNode[Value]{entryCounts: map[budget.ClientID]uint64{}}
}

func (n *sweepNode[Value]) findIndex(entry *Entry[Value]) int {
	index, _ := slices.BinarySearchFunc(n.entries, entry, func(a, b *Entry[Value]) int {
		return cmp.Or(cmp.Compare(b.sweepIndex, a.sweepIndex), bytes.Compare(b.Key, a.Key), cmp.Compare(b.arrivalIndex, a.arrivalIndex))
	})
	return index
}

func (n *sweepNode[Value]) pushEntry(entry *Entry[Value]) {
	n.arrivalCount++
	skippedSweepCount := n.entryCounts[entry.Client] / clientEntriesPerSweep
	n.entryCounts[entry.Client]++
	entry.sweepIndex, entry.arrivalIndex = n.sweepIndex+1+skippedSweepCount, n.arrivalCount
	if skippedSweepCount == 0 && n.joinCount > 0 && bytes.Compare(entry.Key, n.key) >= 0 {
		n.joinCount--
		entry.sweepIndex = n.sweepIndex
	}
	n.entries = slices.Insert(n.entries, n.findIndex(entry), entry)
}

// estimatePrecedingCost assumes that added is the last entry of its sweep, and that all have its cost.
func (n *sweepNode[Value]) estimatePrecedingCost(added *Entry[Value]) float64 {
	return float64(len(n.entries)) * float64(added.Cost)
}

func (n *sweepNode[Value]) peekEntry() *Entry[Value] {
	if len(n.entries) == 0 {
		return nil
	}
	return n.entries[len(n.entries)-1]
}

func (n *sweepNode[Value]) removeEntry(entry *Entry[Value], isServed bool) {
	index := n.findIndex(entry)
	n.entries = slices.Delete(n.entries, index, index+1)
	if n.entryCounts[entry.Client]--; n.entryCounts[entry.Client] == 0 {
		delete(n.entryCounts, entry.Client)
	}
	if !isServed {
		return
	}
	if n.key = entry.Key; entry.sweepIndex != n.sweepIndex {
		n.sweepIndex, n.joinCount = entry.sweepIndex, len(n.entries)
	}
}
