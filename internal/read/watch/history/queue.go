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
	cohort       Cohort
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
	// nextCohort is the lowest that has not had its turn.
	nextCohort Cohort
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

func (q *queue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.entries)
}

// takeEntries selects the entry to serve next. It moves those for which isRelated is true, as it must be for that one, to the end of taken.
func (q *queue) takeEntries(taken []queueEntry, isRelated func(selected, other *queueEntry) bool) (selected queueEntry, _ []queueEntry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; len(q.entries) > 0; q.dropCanceledLocked() {
		if selected = q.entries[0]; selected.cohort != Live {
			// The difference wraps around for the cohorts that have had their turn.
			selected = slices.MinFunc(q.entries, func(a, b queueEntry) int {
				return cmp.Or(cmp.Compare(a.cohort-q.nextCohort, b.cohort-q.nextCohort), a.from.Compare(b.from))
			})
		}
		if !selected.load.isCanceled.Load() {
			q.nextCohort = selected.cohort + 1
			return selected, q.removeEntriesLocked(taken, func(entry *queueEntry) bool { return isRelated(&selected, entry) })
		}
	}
	q.entries = nil
	return queueEntry{}, taken
}

// returnEntries moves those of taken that wait for a sequence outside [first, end) back to the front of the queue, and returns the rest.
func (q *queue) returnEntries(taken []queueEntry, first, end mvcc.Sequence) []queueEntry {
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
	if q.entries = slices.Insert(q.entries, 0, returned...); len(returned) > 0 {
		q.wakeup.Notify()
	}
	return taken
}

// removeEntries moves the entries that wait for a sequence in [first, end) to the end of removed.
func (q *queue) removeEntries(removed []queueEntry, first, end mvcc.Sequence) []queueEntry {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.removeEntriesLocked(removed, func(entry *queueEntry) bool { return entry.isWaitingIn(first, end) })
}

func (e *queueEntry) isWaitingIn(first, end mvcc.Sequence) bool {
	return first.Compare(e.from) <= 0 && e.from.Compare(end) < 0
}

// removeEntriesLocked wakes a worker for the entries that remain.
func (q *queue) removeEntriesLocked(removed []queueEntry, isRemoved func(*queueEntry) bool) []queueEntry {
	remainingCount := 0
	for index := range q.entries {
		if entry := &q.entries[index]; isRemoved(entry) {
			removed = append(removed, *entry)
		} else {
			q.entries[remainingCount] = *entry
			remainingCount++
		}
	}
	if q.entries = slices.Delete(q.entries, remainingCount, len(q.entries)); len(q.entries) > 0 {
		q.wakeup.Notify()
	}
	return removed
}
