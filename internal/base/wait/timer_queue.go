package wait

import (
	"container/heap"
	"sync"
	"time"
)

// TimerQueue runs the callbacks of many timers in turn, on one goroutine. time.AfterFunc starts a goroutine for each,
// so timers that expire together, as after a pause of the process, take one stack each. The zero value is an empty queue.
type TimerQueue struct {
	// mutex protects the fields below, and those of the timers. It is a leaf in the lock order.
	mutex  sync.Mutex
	timers timerHeap
	// runtimeTimer starts runDueTimers at the earliest dueTime, or before it. It is nil before the first timer.
	runtimeTimer *time.Timer
	isRunning    bool
}

// Timer is a time.Timer of a TimerQueue.
type Timer struct {
	queue    *TimerQueue
	callback func()
	dueTime  time.Time
	// heapIndex is -1 unless the timer is pending.
	heapIndex int
}

// AfterFunc is time.AfterFunc for a callback that does not block.
func (q *TimerQueue) AfterFunc(delay time.Duration, callback func()) *Timer {
	timer := &Timer{queue: q, callback: callback, heapIndex: -1}
	timer.Reset(delay)
	return timer
}

// Reset makes the callback run after delay, and not at an earlier due time.
func (t *Timer) Reset(delay time.Duration) {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if t.dueTime = time.Now().Add(delay); t.heapIndex < 0 {
		heap.Push(&q.timers, t)
	} else {
		heap.Fix(&q.timers, t.heapIndex)
	}
	switch {
	case q.runtimeTimer == nil:
		q.runtimeTimer = time.AfterFunc(delay, q.runDueTimers)
	case t.heapIndex == 0:
		q.runtimeTimer.Reset(delay)
	}
}

// Stop cancels a pending timer. It does not wait for a callback that has started.
func (t *Timer) Stop() {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if t.heapIndex >= 0 {
		heap.Remove(&q.timers, t.heapIndex)
	}
	if len(q.timers) == 0 {
		q.runtimeTimer.Stop()
	}
}

func (q *TimerQueue) runDueTimers() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRunning {
		return
	}
	for len(q.timers) > 0 {
		if delay := time.Until(q.timers[0].dueTime); delay > 0 {
			q.runtimeTimer.Reset(delay)
			return
		}
		due := heap.Pop(&q.timers).(*Timer)
		q.isRunning = true
		q.mutex.Unlock()
		due.callback()
		q.mutex.Lock()
		q.isRunning = false
	}
}

// timerHeap implements heap.Interface, with the earliest dueTime first.
type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].dueTime.Before(h[j].dueTime) }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(value any) {
	timer := value.(*Timer)
	timer.heapIndex = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	timer := (*h)[lastIndex]
	(*h)[lastIndex], *h, timer.heapIndex = nil, (*h)[:lastIndex], -1
	return timer
}
