package history

import (
	"cmp"
	"slices"
	"sync"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

// queueEntry is a waiting load. Each block visits every entry, so an entry has what most visits need.
type queueEntry struct {
	load *Load
	// from replaces load.From while the load waits.
	from         mvcc.Sequence
	lastRevision mvcc.Revision
	generation   Generation
	keyHash      keyHash
}

// queue holds the loads that wait for a worker.
type queue struct {
	wakeup wait.Signal

	// mutex protects the fields below.
	mutex sync.Mutex
	// entries are in the order of their arrival.
	entries []queueEntry
	// canceledCount counts the cancellations since dropCanceledLocked.
	canceledCount int
	// nextGeneration is the lowest that has not had its turn.
	nextGeneration Generation
}

func (q *queue) addEntries(entries ...queueEntry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.entries = append(q.entries, entries...); len(entries) > 0 {
		q.wakeup.Notify()
	}
}

func (q *queue) recordCancellation() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.canceledCount++; q.canceledCount > len(q.entries)/8 {
		q.dropCanceledLocked()
	}
}

func (q *queue) dropCanceledLocked() {
	q.entries, q.canceledCount = slices.DeleteFunc(q.entries, func(entry queueEntry) bool { return entry.load.isCanceled.Load() }), 0
}

// selectEntry returns the entry to serve next, without removing it.
func (q *queue) selectEntry() (selected queueEntry, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; len(q.entries) > 0; q.dropCanceledLocked() {
		if selected = q.entries[0]; selected.generation != Live {
			// The difference wraps around for the generations that have had their turn.
			selected = slices.MinFunc(q.entries, func(a, b queueEntry) int {
				return cmp.Or(cmp.Compare(a.generation-q.nextGeneration, b.generation-q.nextGeneration), a.from.Compare(b.from))
			})
		}
		if !selected.load.isCanceled.Load() {
			q.nextGeneration = selected.generation + 1
			return selected, true
		}
	}
	q.entries = nil
	return selected, false
}

// removeEntries moves the entries that wait for a sequence in [first, end) to the end of removed.
func (q *queue) removeEntries(removed []queueEntry, first, end mvcc.Sequence) []queueEntry {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.entries = slices.DeleteFunc(q.entries, func(entry queueEntry) bool {
		isRemoved := first.Compare(entry.from) <= 0 && entry.from.Compare(end) < 0
		if isRemoved {
			removed = append(removed, entry)
		}
		return isRemoved
	})
	return removed
}
