package scan

import (
	"container/list"
	"slices"
	"time"

	"levee.example/levee/internal/resource/fairqueue"
)

// maxExaminedLoadCount is how many of the oldest loads of each queue compete for the next start.
// It covers the read-ahead of all slots. Only later pages, which overdraw their slots, exceed it.
const maxExaminedLoadCount = maxAdmittedCount * maxReadAheadCount

// loadQueueID separates the requesters whose loads must not keep each other from being examined.
type loadQueueID struct {
	tenant          fairqueue.Tenant
	isLong, wasLong bool
	rank            listRank
}

func (c *cursor) getLoadQueueID() loadQueueID {
	return loadQueueID{c.tenant, c.position.isLong, c.position.wasLong, c.rank}
}

// loadQueues holds each *slot with a queued load in the queues of all its requesters, in the order of arrival. No queue is empty.
type loadQueues map[loadQueueID]*list.List

func (q loadQueues) addEntry(id loadQueueID, target *slot) {
	if q[id] == nil {
		q[id] = list.New()
	}
	if target.load.queueEntries[id] == nil {
		target.load.queueEntries[id] = q[id].PushBack(target)
	}
}

func (q loadQueues) removeEntry(id loadQueueID, target *slot) {
	if q[id].Remove(target.load.queueEntries[id]); q[id].Len() == 0 {
		delete(q, id)
	}
	delete(target.load.queueEntries, id)
}

// countExaminedSlots returns the number of visits of visitExaminedSlots.
func (q loadQueues) countExaminedSlots() (slotCount int) {
	for _, queue := range q {
		slotCount += min(queue.Len(), maxExaminedLoadCount)
	}
	return slotCount
}

// visitExaminedSlots is an iterator over the first maxExaminedLoadCount slots of each queue.
func (q loadQueues) visitExaminedSlots(visit func(*slot) bool) {
	for _, queue := range q {
		for index, entry := 0, queue.Front(); entry != nil && index < maxExaminedLoadCount; index, entry = index+1, entry.Next() {
			if !visit(entry.Value.(*slot)) {
				return
			}
		}
	}
}

// queueLoadLocked gives target a load whose first requester is requester.
func (c *cache) queueLoadLocked(target *slot, requester *cursor) {
	target.load = &load{requestTime: time.Now(), requestIndex: c.startedLoadCount, queueEntries: map[loadQueueID]*list.Element{}, done: make(chan struct{})}
	c.addRequesterLocked(target, requester)
	if requester.position.isLong {
		c.countPeersLocked(target, target.load.requestTime)
	}
	c.queuedLoadCount++
}

func (c *cache) addRequesterLocked(target *slot, requester *cursor) {
	if target.load.requesters = append(target.load.requesters, requester); !target.load.isStarted {
		requester.queuedSlots = append(requester.queuedSlots, target)
		c.loadQueues.addEntry(requester.getLoadQueueID(), target)
	}
}

// dequeueLoadLocked is called when the load of target starts, is absorbed, or is dropped.
func (c *cache) dequeueLoadLocked(target *slot) {
	for id := range target.load.queueEntries {
		c.loadQueues.removeEntry(id, target)
	}
	for _, requester := range target.load.requesters {
		requester.queuedSlots = slices.DeleteFunc(requester.queuedSlots, func(queued *slot) bool { return queued == target })
	}
	c.queuedLoadCount--
}

// cancelRequestsLocked removes requester from its queued loads, and drops those that have no other.
func (c *cache) cancelRequestsLocked(requester *cursor) {
	id := requester.getLoadQueueID()
	for _, target := range requester.queuedSlots {
		pending := target.load
		pending.requesters = slices.DeleteFunc(pending.requesters, func(other *cursor) bool { return other == requester })
		if len(pending.requesters) == 0 {
			c.dequeueLoadLocked(target)
			c.removeLoadLocked(target)
		} else if !slices.ContainsFunc(pending.requesters, func(other *cursor) bool { return other.getLoadQueueID() == id }) {
			c.loadQueues.removeEntry(id, target)
		}
	}
	requester.queuedSlots = nil
}
