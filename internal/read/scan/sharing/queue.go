package sharing

import (
	"bytes"
	"cmp"
	"slices"
)

// A Queue holds waiting readers in circular order: it sweeps from the lowest position to the
// highest, so readers that leave it together are neighbors. The zero value is empty.
type Queue[Reader any] struct {
	// entries is ordered from last to first.
	entries []*Entry[Reader]
	// The current sweep has reached position.
	sweep    uint64
	position []byte
	// joinCount more arrivals may join the current sweep. Without a limit they could keep it from ending.
	joinCount    int
	arrivalCount uint64
}

// An Entry is a reader in a Queue.
type Entry[Reader any] struct {
	reader         Reader
	position       []byte
	sweep, arrival uint64
}

func (q *Queue[Reader]) findEntry(entry *Entry[Reader]) (index int, isFound bool) {
	return slices.BinarySearchFunc(q.entries, entry, func(a, b *Entry[Reader]) int {
		return cmp.Or(cmp.Compare(b.sweep, a.sweep), bytes.Compare(b.position, a.position), cmp.Compare(b.arrival, a.arrival))
	})
}

// GetLength returns the number of waiting readers.
func (q *Queue[Reader]) GetLength() int { return len(q.entries) }

// PushReader adds a reader, and retains position. Readers at one position leave in arrival order.
func (q *Queue[Reader]) PushReader(reader Reader, position []byte) *Entry[Reader] {
	q.arrivalCount++
	entry := &Entry[Reader]{reader: reader, position: position, sweep: q.sweep + 1, arrival: q.arrivalCount}
	if q.joinCount > 0 && bytes.Compare(position, q.position) >= 0 {
		q.joinCount--
		entry.sweep = q.sweep
	}
	index, _ := q.findEntry(entry)
	q.entries = slices.Insert(q.entries, index, entry)
	return entry
}

// PopReader removes the next reader. The queue must not be empty.
func (q *Queue[Reader]) PopReader() Reader {
	next := q.entries[len(q.entries)-1]
	if q.RemoveEntry(next); next.sweep != q.sweep {
		q.sweep, q.joinCount = next.sweep, len(q.entries)
	}
	q.position = next.position
	return next.reader
}

// RemoveEntry reports whether entry was still in the queue.
func (q *Queue[Reader]) RemoveEntry(entry *Entry[Reader]) bool {
	index, isFound := q.findEntry(entry)
	if isFound {
		q.entries = slices.Delete(q.entries, index, index+1)
	}
	return isFound
}
