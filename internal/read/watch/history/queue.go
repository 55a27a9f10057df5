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

// takeEntries removes the entry to serve next, with those that wait for the following revisionCount revisions. It appends them all to taken.
func (q *queue) takeEntries(taken []queueEntry, revisionCount mvcc.Revision) (selected queueEntry, _ []queueEntry) {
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
			return selected, q.removeEntriesLocked(taken, selected.from, mvcc.Sequence{Revision: selected.from.Revision + revisionCount})
		}
	}
	q.entries = nil
	return queueEntry{}, taken
}

// exchangeEntries returns the entries, of taken and of the queue, that wait for a sequence in [first, end). The others of taken return to the front of the queue.
func (q *queue) exchangeEntries(taken []queueEntry, first, end mvcc.Sequence) []queueEntry {
	var returned []queueEntry
	taken = slices.DeleteFunc(taken, func(entry queueEntry) bool {
		isReturned := !entry.isWaitingIn(first, end)
		if isReturned {
			returned = append(returned, entry)
		}
		return isReturned
	})
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.entries = slices.Insert(q.entries, 0, returned...)
	return q.removeEntriesLocked(taken, first, end)
}

func (e *queueEntry) isWaitingIn(first, end mvcc.Sequence) bool {
	return first.Compare(e.from) <= 0 && e.from.Compare(end) < 0
}

// removeEntriesLocked moves the entries that wait for a sequence in [first, end) to the end of removed, and wakes a worker for the others.
func (q *queue) removeEntriesLocked(removed []queueEntry, first, end mvcc.Sequence) []queueEntry {
	q.entries = slices.DeleteFunc(q.entries, func(entry queueEntry) bool {
		isRemoved := entry.isWaitingIn(first, end)
		if isRemoved {
			removed = append(removed, entry)
		}
		return isRemoved
	})
	if len(q.entries) > 0 {
		q.wakeup.Notify()
	}
	return removed
}
