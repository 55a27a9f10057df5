package watch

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

// handleStall runs when the client has accepted nothing for Options.StallTimeout. An eviction is a status of the whole stream, so a
// shared stream is not evicted, and neither is one that another stream of its connection may have blocked.
// Its sender encodes nothing while it is blocked, and each watcher continues from its cursor or is compacted.
func (s *Stream) handleStall() {
	s.hub.metrics.stalls.Inc()
	if !s.isShared.Load() && !s.transport.IsBlockedWithOthers() {
		s.evict(reasonStalled)
	}
}

// evict makes the sender end the stream before its next revision.
func (s *Stream) evict(reason evictionReason) {
	if s.getError() == nil && s.evictionReason.CompareAndSwap(nil, &reason) {
		s.hub.metrics.evictions.WithLabelValues(string(reason)).Inc()
		s.wakeSender()
	}
}
