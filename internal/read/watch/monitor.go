package watch

import (
	"maps"
	"slices"
	"time"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// Reclamation waits for watchers that are at most this many monitor intervals behind: 5 s by default.
	pinIntervalCount = 20
	// A watcher that was current stays live while it is at most this many intervals behind: 20 s by default.
	liveIntervalCount = 80
	// A member counts as behind from 1/memberLagDivisor of the lag timeout on.
	memberLagDivisor = 8
)

// monitor is the state of the goroutine that samples the streams. It evicts those
// that lag, and keeps the history that current watchers need from being reclaimed.
type monitor struct {
	*Hub
	// pin is nil if the store refused it.
	pin *mvcc.Pin
	// recentRevisions holds the published revision of the last checks, oldest first.
	recentRevisions [liveIntervalCount]mvcc.Revision
	sampledStreams  []*Stream
}

func newMonitor(hub *Hub) *monitor {
	m := &monitor{Hub: hub}
	for i := range m.recentRevisions {
		m.recentRevisions[i] = hub.getPublishedRevision()
	}
	m.recentRevision.Store(int64(hub.getPublishedRevision() + 1))
	m.movePin(hub.getPublishedRevision() + 1)
	return m
}

func (m *monitor) run() {
	ticker := time.NewTicker(m.options.MonitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			m.checkStreams()
			m.updateBatchLimit()
		case <-m.ctx.Done():
			m.pin.Release()
			return
		}
	}
}

func (m *monitor) checkStreams() {
	m.mutex.Lock()
	m.sampledStreams = slices.AppendSeq(m.sampledStreams[:0], maps.Keys(m.streams))
	m.mutex.Unlock()
	defer clear(m.sampledStreams)

	published := m.getPublishedRevision()
	pinFloor, pinRevision := m.recentRevisions[liveIntervalCount-pinIntervalCount]+1, published+1
	m.liveRevision.Store(int64(m.recentRevisions[0]))
	m.recentRevisions = [liveIntervalCount]mvcc.Revision(append(m.recentRevisions[1:], published))
	m.recentRevision.Store(int64(pinFloor))
	for _, s := range m.sampledStreams {
		oldestRevision := s.getOldestRevision(0)
		// A backlog that began after the previous check does not count, which spares the transport of a current stream.
		if oldestRevision == 0 || oldestRevision > m.recentRevisions[liveIntervalCount-2] || m.isMemberBehind.Load() {
			s.lag = nil
		} else {
			m.checkLag(s, lagSample{oldestRevision: oldestRevision, publishedRevision: published})
		}
		if oldestRevision != 0 {
			if revision := s.getOldestRevision(pinFloor); revision != 0 {
				pinRevision = min(pinRevision, revision)
			}
		}
	}
	m.movePin(pinRevision)
}

// ObserveMemberLag records how far the member is behind its leader. While it catches up, it publishes
// revisions faster than they are written, so a stream that does not gain on it is not evicted.
func (h *Hub) ObserveMemberLag(lag time.Duration) {
	h.isMemberBehind.Store(lag >= h.options.LagTimeout/memberLagDivisor)
}

func (m *monitor) checkLag(s *Stream, sample lagSample) {
	if s.lag == nil {
		s.lag = new(lagHistory)
	}
	sample.observedDuration, sample.clientLimitedDuration = s.transport.GetFlowDurations()
	if s.lag.addSample(sample, m.options.LagTimeout) {
		s.evict(reasonLagging)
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
