package peer

import (
	"net"
	"sync"
	"time"
)

// baseDelayWindow is how long a lowest delay is remembered, at least. A longer
// route counts as a queue for at most twice this time.
const baseDelayWindow = 15 * time.Second

// windowedMinimum is the lowest value of the current and the previous window.
type windowedMinimum struct {
	current, previous time.Duration
	// windowEnd is zero before the first value.
	windowEnd time.Duration
}

// addValue returns by how much value exceeds the minimum.
func (m *windowedMinimum) addValue(now, value time.Duration) (excess time.Duration) {
	switch {
	case m.windowEnd == 0:
		*m = windowedMinimum{current: value, previous: value, windowEnd: now + baseDelayWindow}
	case now >= m.windowEnd:
		*m = windowedMinimum{current: value, previous: m.current, windowEnd: now + baseDelayWindow}
	default:
		m.current = min(m.current, value)
	}
	return value - min(m.current, m.previous)
}

// sharedMinimum is a windowedMinimum for concurrent use. Its first use must be discardSamples.
type sharedMinimum struct {
	mutex     sync.Mutex
	startTime time.Time
	minimum   windowedMinimum
}

func (m *sharedMinimum) discardSamples() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startTime, m.minimum = time.Now(), windowedMinimum{}
}

// addSample returns the minimum, which includes sample.
func (m *sharedMinimum) addSample(sample time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return sample - m.minimum.addValue(time.Since(m.startTime), sample)
}

// delayEstimator finds how long the pings of one connection wait in queues on their way out.
type delayEstimator struct{ oneWay, roundTrip windowedMinimum }

// addEcho takes the times at which a ping was sent and its echo arrived, and the
// peer's time in between. The two clocks need not agree: their offset is part of
// the minimum. The round trip, which uses one clock, bounds the error from their drift.
func (e *delayEstimator) addEcho(sendTime, peerTime, receiveTime time.Duration) (queueDelay time.Duration) {
	return min(e.oneWay.addValue(receiveTime, peerTime-sendTime), e.roundTrip.addValue(receiveTime, receiveTime-sendTime))
}

// crossesNetwork is false if both ends are on one machine, where a delay is a wait for CPUs.
func crossesNetwork(connection net.Conn) bool {
	local, isLocalTCP := connection.LocalAddr().(*net.TCPAddr)
	remote, isRemoteTCP := connection.RemoteAddr().(*net.TCPAddr)
	return isLocalTCP && isRemoteTCP && !remote.IP.IsLoopback() && !remote.IP.Equal(local.IP)
}
