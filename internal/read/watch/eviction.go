package watch

import (
	"sync/atomic"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// evictionDelayIntervalCount monitor intervals, 1 s by default, pass between the last response of a stalled stream and its status.
	evictionDelayIntervalCount = 4
	// Each evictionsPerDelayInterval pending evictions add an interval, up to a total of maxEvictionDelayIntervalCount. They can belong to one
	// process that is still reading its backlog, and clientv3 drops the last events and the status if its caller does not take them in time.
	evictionsPerDelayInterval, maxEvictionDelayIntervalCount = 100, 40
)

// evictionReason is also the label of the eviction metric.
type evictionReason string

const (
	reasonStalled           evictionReason = "stalled"
	reasonOversizedRevision evictionReason = "oversized_revision"
)

func (r evictionReason) getDescription() string {
	if r == reasonStalled {
		return "the client is too slow: it stopped reading responses"
	}
	return "the next revision exceeds the 2 GiB limit of a gRPC message, and needs a watch with fragment=true"
}

// pendingEviction follows a stall, and the stream gets no further revision meanwhile. Its status would also end a watch that the
// client creates before it has read it, so the status is withheld until the client reads again, and a create request withdraws it.
type pendingEviction struct {
	// timer makes the eviction final. The sender owns it.
	timer *wait.Timer
}

// evictionState is the part of a stream that decides its eviction.
type evictionState struct {
	pendingEviction atomic.Pointer[pendingEviction]
	// canceledRevision is the position of a watch that was canceled during a pending eviction, which the status still names. The sender owns it.
	canceledRevision *mvcc.Revision
	// evictionReason is not nil once the eviction is final.
	evictionReason atomic.Pointer[evictionReason]
}

// handleStall runs when the client has accepted nothing for Options.StallTimeout. An eviction is a status of the whole stream, so a
// shared stream is not evicted, and neither is one that another stream of its connection may have blocked.
// Its sender encodes nothing while it is blocked, and each watcher continues from its cursor or is compacted.
func (s *Stream) handleStall() {
	s.hub.metrics.stalls.Inc()
	if !s.isShared.Load() && !s.transport.IsBlockedWithOthers() && s.getError() == nil && s.pendingEviction.CompareAndSwap(nil, new(pendingEviction)) {
		s.hub.metrics.evictions.WithLabelValues(string(reasonStalled)).Inc()
		s.wakeSender()
	}
}

// startEvictionTimer follows a round. It has no effect until the transport has sent every piece.
func (s *Stream) startEvictionTimer() {
	pending := s.pendingEviction.Load()
	if pending == nil || pending.timer != nil || s.heldBytes.Load() > 0 {
		return
	}
	pending.timer = s.hub.timers.AfterFunc(s.hub.getEvictionDelay(), func() {
		if reason := reasonStalled; s.pendingEviction.Load() == pending && s.evictionReason.CompareAndSwap(nil, &reason) {
			s.wakeSender()
		}
	})
}

func (h *Hub) getEvictionDelay() time.Duration {
	intervalCount := min(evictionDelayIntervalCount+h.pendingEvictionCount.Load()/evictionsPerDelayInterval, maxEvictionDelayIntervalCount)
	return time.Duration(intervalCount) * h.options.MonitorInterval
}

// evict makes the sender end the stream before its next revision.
func (s *Stream) evict(reason evictionReason) {
	if s.getError() == nil && s.evictionReason.CompareAndSwap(nil, &reason) {
		s.hub.metrics.evictions.WithLabelValues(string(reason)).Inc()
		s.wakeSender()
	}
}
