package lease

import (
	"hash/maphash"
	"math"
	"math/bits"
	"slices"

	"levee.example/levee/internal/storage/mvcc"
)

// slotsPerPage makes a page a whole number of the allocator's pages.
const slotsPerPage = 1024

// noTimer ends a hash chain.
const noTimer = -1

// timerSlot is element i of two parallel arrays: the timers and the hash buckets.
type timerSlot struct {
	timer timer
	// bucketHead is the index of the first timer in bucket i.
	bucketHead int32
}

// timerTable finds timers by ID and by earliest deadline. Unlike a map, it shrinks with its contents, and the
// garbage collector does not scan it. It uses linear hashing with one bucket for each timer, so it never rehashes as a whole.
// A *timer is valid until the next removeTimer.
type timerTable struct {
	pages []*[slotsPerPage]timerSlot
	// No timer of pages[i] has a deadline below deadlineBounds[i].
	deadlineBounds []int64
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
		t.pages, t.deadlineBounds = append(t.pages, new([slotsPerPage]timerSlot)), append(t.deadlineBounds, math.MaxInt64)
	}
	t.count++
	added.nextIndex = noTimer
	if index > 0 {
		// The new bucket takes a part of the bucket whose index lacks the highest bit.
		split := t.getSlot(index &^ (1 << (bits.Len32(uint32(index)) - 1)))
		added.nextIndex, split.bucketHead = split.bucketHead, noTimer
	}
	*t.getSlot(index) = timerSlot{timer: added, bucketHead: noTimer}
	t.linkChain(index)
	t.lowerBound(index)
}

// removeTimer requires that id has a timer. The last timer moves into its slot.
func (t *timerTable) removeTimer(id mvcc.LeaseID) {
	link, lastIndex := t.findLink(id), t.count-1
	index, last := *link, t.getSlot(lastIndex)
	removed := &t.getSlot(index).timer
	*link = removed.nextIndex
	if index != lastIndex {
		*t.findLink(last.timer.ID) = index
		*removed = last.timer
		t.lowerBound(index)
	}
	t.count--
	t.linkChain(last.bucketHead)
	// An empty page stays until half of the preceding one is empty, so that alternating calls do not allocate.
	if lastPage := len(t.pages) - 1; int(t.count) < lastPage*slotsPerPage-slotsPerPage/2 {
		t.pages[lastPage], t.pages, t.deadlineBounds = nil, t.pages[:lastPage], t.deadlineBounds[:lastPage]
	}
}

// findOverdueTimer returns the timer with the earliest deadline if that is before nowMilliseconds, or else nil.
func (t *timerTable) findOverdueTimer(nowMilliseconds int64) *timer {
	for len(t.deadlineBounds) > 0 {
		bound := slices.Min(t.deadlineBounds)
		if bound >= nowMilliseconds {
			break
		}
		pageIndex := int32(slices.Index(t.deadlineBounds, bound))
		earliest := int64(math.MaxInt64)
		for index := pageIndex * slotsPerPage; index < min(t.count, (pageIndex+1)*slotsPerPage); index++ {
			candidate := &t.getSlot(index).timer
			if candidate.deadlineMilliseconds == bound {
				return candidate
			}
			earliest = min(earliest, candidate.deadlineMilliseconds)
		}
		t.deadlineBounds[pageIndex] = earliest
	}
	return nil
}

func (t *timerTable) lowerBound(index int32) {
	bound := &t.deadlineBounds[index/slotsPerPage]
	*bound = min(*bound, t.getSlot(index).timer.deadlineMilliseconds)
}

// recordDeadline must follow each change that can lower the deadline of a timer.
func (t *timerTable) recordDeadline(changed *timer) { t.lowerBound(*t.findLink(changed.ID)) }

// updateTimers lets update change every deadline.
func (t *timerTable) updateTimers(update func(*timer)) {
	for index := range t.count {
		update(&t.getSlot(index).timer)
		t.lowerBound(index)
	}
}

func (t *timerTable) listIDs() []mvcc.LeaseID {
	ids := make([]mvcc.LeaseID, t.count)
	for index := range t.count {
		ids[index] = t.getSlot(index).timer.ID
	}
	return ids
}
