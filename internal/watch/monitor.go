package watch

import (
	"maps"
	"slices"
	"time"

	"levee.example/levee/internal/mvcc"
)

const (
	// Reclamation waits for watchers that are at most this many monitor intervals behind: 5 s by default.
	pinIntervalCount = 20
	// A watcher that was current stays live while it is at most this many intervals behind: 20 s by default.
	liveIntervalCount = 80
	// Under memory pressure, one check frees 1/pressureReleaseDivisor of the send pool.
	pressureReleaseDivisor = 4
)

// monitor is the state of the goroutine that samples the streams. It applies the
// eviction policy, and keeps the history that current watchers need from being reclaimed.
type monitor struct {
	*Hub
	// pin is nil if the store refused it.
	pin *mvcc.Pin
	// recentRevisions holds the published revision of the last checks, oldest first.
	recentRevisions [liveIntervalCount]mvcc.Revision
	sampledStreams  []*stream
}

func newMonitor(hub *Hub) *monitor {
	m := &monitor{Hub: hub}
	for i := range m.recentRevisions {
		m.recentRevisions[i] = hub.getPublishedRevision()
	}
	m.movePin(hub.getPublishedRevision() + 1)
	return m
}

func (m *monitor) run() {
	ticker := time.NewTicker(m.options.MonitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			m.checkStreams(time.Now())
		case <-m.ctx.Done():
			m.pin.Release()
			return
		}
	}
}

func (m *monitor) checkStreams(now time.Time) {
	m.mutex.Lock()
	m.sampledStreams = slices.AppendSeq(m.sampledStreams[:0], maps.Keys(m.streams))
	m.mutex.Unlock()
	defer clear(m.sampledStreams)

	published := m.getPublishedRevision()
	pinFloor, pinRevision := m.recentRevisions[liveIntervalCount-pinIntervalCount]+1, published+1
	m.liveRevision.Store(int64(m.recentRevisions[0]))
	m.recentRevisions = [liveIntervalCount]mvcc.Revision(append(m.recentRevisions[1:], published))
	m.catchUpRevision.Store(int64(pinFloor))
	var stalled []stalledStream
	for _, s := range m.sampledStreams {
		sample := streamSample{
			time: now, queuedBytes: s.queuedBytes.Load(), releaseCount: s.releaseCount.Load(), isBlocked: s.isBlocked.Load(),
			oldestRevision: s.getOldestRevision(0), publishedRevision: published,
		}
		var reason evictionReason
		if s.history, reason = evaluateStream(s.history, sample, m.options.StallTimeout, m.options.LagTimeout); reason != reasonNone {
			s.evict(reason)
		}
		if stallTime := now.Sub(s.history.acceptTime); stallTime > 0 {
			stalled = append(stalled, stalledStream{s, stallTime, sample.queuedBytes + s.readAhead.sizeBytes.Load(), s.evictionReason.Load() != nil})
		}
		if sample.oldestRevision != 0 {
			if revision := s.getOldestRevision(pinFloor); revision != 0 {
				pinRevision = min(pinRevision, revision)
			}
		}
	}
	m.movePin(pinRevision)

	var neededBytes int64
	if m.options.SendPool.HasWaiters() {
		neededBytes = m.options.SendPool.GetUsedBytes() / pressureReleaseDivisor
	}
	for _, selected := range selectConnectionsToClose(stalled, neededBytes) {
		m.options.Logger.Warn("closing the connection of a stalled watch stream", "client_id", selected.stream.transport.GetClientID(),
			"stall_time", selected.stallTime, "queued_bytes", selected.queuedBytes, "has_memory_pressure", neededBytes > 0)
		m.metrics.closedConnections.Inc()
		selected.stream.transport.CloseConnection()
	}
}

// movePin takes a new pin before it releases the old one. That also replaces a
// pin that expired, or that a snapshot installation invalidated.
func (m *monitor) movePin(revision mvcc.Revision) {
	if pin, err := m.options.Store.AcquirePin(revision); err == nil {
		m.pin.Release()
		m.pin = pin
	}
}
