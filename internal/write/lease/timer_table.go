package lease

import (
	"container/heap"
	"hash/maphash"
	"math/bits"

	"levee.example/levee/internal/storage/mvcc"
)

// slotsPerPage makes a page a whole number of the allocator's pages.
const slotsPerPage = 1024

// noTimer ends a hash chain.
const noTimer = -1

// timerSlot is element i of three parallel arrays: the timers, the hash buckets and the heap.
type timerSlot struct {
	timer timer
	// bucketHead is the index of the first timer in bucket i, and heapEntry that of the timer at heap index i.
	bucketHead, heapEntry int32
}

// timerTable finds timers by ID and by earliest deadline. Unlike a map, it shrinks with its contents, and the
// garbage collector does not scan it. It uses linear hashing with one bucket for each timer, so it never rehashes as a whole.
// A *timer is valid until the next removeTimer.
type timerTable struct {
	pages []*[slotsPerPage]timerSlot
	// The slots below count are in use.
	count int32
	seed  maphash.Seed
}

func newTimerTable() *timerTable { return &timerTable{seed: maphash.MakeSeed()} }

func (t *timerTable) getSlot(index int32) *timerSlot {
	return &t.pages[uint32(index)/slotsPerPage][uint32(index)%slotsPerPage]
}

// getBucket returns the head of the chain of id. count must be positive.
func (t *timerTable) getBucket(id mvcc.LeaseID) *int32 {
	mask := uint64(1)<<bits.Len32(uint32(t.count-1)) - 1
	index := maphash.Comparable(t.seed, id) & mask
	if index >= uint64(t.count) {
		index &= mask >> 1
	}
	return &t.getSlot(int32(index)).bucketHead
}

// findLink returns the link that holds the index of the timer of id, or else the noTimer that ends its chain.
func (t *timerTable) findLink(id mvcc.LeaseID) *int32 {
	link := t.getBucket(id)
	for *link != noTimer && t.getSlot(*link).timer.ID != id {
		link = &t.getSlot(*link).timer.nextIndex
	}
	return link
}

// findTimer returns nil if id has no timer.
func (t *timerTable) findTimer(id mvcc.LeaseID) *timer {
	if t.count > 0 {
		if index := *t.findLink(id); index != noTimer {
			return &t.getSlot(index).timer
		}
	}
	return nil
}

// linkChain puts each timer of the detached chain that starts at index into its bucket.
func (t *timerTable) linkChain(index int32) {
	for index != noTimer {
		linked := &t.getSlot(index).timer
		bucket := t.getBucket(linked.ID)
		index, linked.nextIndex, *bucket = linked.nextIndex, *bucket, index
	}
}

// addTimer requires that added.ID has no timer.
func (t *timerTable) addTimer(added timer) {
	index := t.count
	if int(index) == len(t.pages)*slotsPerPage {
		t.pages = append(t.pages, new([slotsPerPage]timerSlot))
	}
	t.count++
	added.heapIndex, added.nextIndex = index, noTimer
	if index > 0 {
		// The new bucket takes a part of the bucket whose index lacks the highest bit.
		split := t.getSlot(index &^ (1 << (bits.Len32(uint32(index)) - 1)))
		added.nextIndex, split.bucketHead = split.bucketHead, noTimer
	}
	*t.getSlot(index) = timerSlot{timer: added, bucketHead: noTimer, heapEntry: index}
	t.linkChain(index)
	heap.Fix(t, int(index))
}

// removeTimer requires that id has a timer. The last timer moves into its slot.
func (t *timerTable) removeTimer(id mvcc.LeaseID) {
	link, lastIndex := t.findLink(id), t.count-1
	index, last := *link, t.getSlot(lastIndex)
	removed := &t.getSlot(index).timer
	heapIndex := removed.heapIndex
	t.Swap(int(heapIndex), int(lastIndex))
	*link = removed.nextIndex
	if index != lastIndex {
		*t.findLink(last.timer.ID), t.getSlot(last.timer.heapIndex).heapEntry = index, index
		*removed = last.timer
	}
	t.count--
	t.linkChain(last.bucketHead)
	if heapIndex != lastIndex {
		heap.Fix(t, int(heapIndex))
	}
	// An empty page stays until half of the preceding one is empty, so that alternating calls do not allocate.
	if lastPage := len(t.pages) - 1; int(t.count) < lastPage*slotsPerPage-slotsPerPage/2 {
		t.pages[lastPage], t.pages = nil, t.pages[:lastPage]
	}
}

// getEarliestTimer requires a positive count.
func (t *timerTable) getEarliestTimer() *timer { return t.getHeapTimer(0) }

// reorderTimer must follow each change of a deadline.
func (t *timerTable) reorderTimer(changed *timer) { heap.Fix(t, int(changed.heapIndex)) }

// updateTimers lets update change every deadline. It rebuilds the heap in slot order, which reads memory sequentially.
func (t *timerTable) updateTimers(update func(*timer)) {
	for index := range t.count {
		slot := t.getSlot(index)
		update(&slot.timer)
		slot.timer.heapIndex, slot.heapEntry = index, index
	}
	heap.Init(t)
}

func (t *timerTable) listIDs() []mvcc.LeaseID {
	ids := make([]mvcc.LeaseID, t.count)
	for index := range t.count {
		ids[index] = t.getSlot(index).timer.ID
	}
	return ids
}

func (t *timerTable) getHeapTimer(heapIndex int) *timer {
	return &t.getSlot(t.getSlot(int32(heapIndex)).heapEntry).timer
}

// Len, Less and Swap implement heap.Interface for heap.Init and heap.Fix, which call neither Push nor Pop.
func (t *timerTable) Len() int { return int(t.count) }

func (t *timerTable) Less(i, j int) bool {
	return t.getHeapTimer(i).deadlineMilliseconds < t.getHeapTimer(j).deadlineMilliseconds
}

func (t *timerTable) Swap(i, j int) {
	first, second := t.getSlot(int32(i)), t.getSlot(int32(j))
	first.heapEntry, second.heapEntry = second.heapEntry, first.heapEntry
	t.getSlot(first.heapEntry).timer.heapIndex, t.getSlot(second.heapEntry).timer.heapIndex = int32(i), int32(j)
}

func (t *timerTable) Push(any) { panic("timerTable grows only by addTimer") }

func (t *timerTable) Pop() any { panic("timerTable shrinks only by removeTimer") }
