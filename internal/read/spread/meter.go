package spread

import (
	"context"
	"math"
	"sync"
	"time"

	"levee.example/levee/internal/read/scan"
	"levee.example/levee/internal/resource/budget"
)

const (
	// A delay is the time for which a list waits for its member while it receives unitBytes.
	unitBytes = 1 << 20
	// callBytes are added to each response, because a small one has a fixed cost.
	callBytes = 64 << 10
	// priorBytes keep a delay finite while nothing is sent, and let it fall to zero once nothing waits.
	priorBytes = unitBytes / 4
	// decayTime is the age at which a measurement has 1/e of its weight.
	decayTime = time.Second
)

// meter measures the lists of a member. It leaves out the time in which a list waits for its client.
type meter struct {
	// mutex protects the fields below. It is a leaf in the lock order.
	mutex sync.Mutex
	// waitingCount counts the lists that wait for the member. It has not changed since updateTime.
	waitingCount int
	updateTime   time.Time
	// These sums decay. waitSeconds integrates waitingCount, and busySeconds the time in which that is positive.
	waitSeconds, busySeconds, sentBytes float64
}

// load is a reading of a meter.
type load struct {
	waitingCount int
	// delay is the recent mean, and nextDelay what one more list would get of the recent throughput.
	delay, nextDelay time.Duration
	// isActive means that the member serves lists, or has just done so.
	isActive bool
}

func (m *meter) advanceLocked() {
	now := time.Now()
	weight := math.Exp(-float64(now.Sub(m.updateTime)) / float64(decayTime))
	addedSeconds := (1 - weight) * decayTime.Seconds()
	m.waitSeconds = weight*m.waitSeconds + float64(m.waitingCount)*addedSeconds
	m.busySeconds = weight*m.busySeconds + float64(min(m.waitingCount, 1))*addedSeconds
	m.sentBytes, m.updateTime = weight*m.sentBytes, now
}

func (m *meter) recordChange(addedWaitingCount, sentBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceLocked()
	m.waitingCount += addedWaitingCount
	m.sentBytes += float64(sentBytes)
}

func (m *meter) measureLoad() load {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceLocked()
	secondsToDelay := float64(time.Second) * unitBytes / (m.sentBytes + priorBytes)
	return load{
		waitingCount: m.waitingCount, isActive: m.waitingCount > 0 || m.sentBytes >= priorBytes,
		delay: time.Duration(m.waitSeconds * secondsToDelay), nextDelay: time.Duration(float64(m.waitingCount+1) * m.busySeconds * secondsToDelay),
	}
}

// MeteredStream is the stream of one list.
type MeteredStream struct {
	scan.Stream
	meter *meter
}

// MeterList returns the stream to which a list must be sent. The caller must call Close.
func (b *Balancer) MeterList(stream scan.Stream) MeteredStream {
	b.meter.recordChange(1, 0)
	return MeteredStream{stream, &b.meter}
}

// Close follows the end of the list.
func (s MeteredStream) Close() { s.meter.recordChange(-1, callBytes) }

// WaitWritable implements scan.Stream.
func (s MeteredStream) WaitWritable(ctx context.Context) error {
	s.meter.recordChange(-1, 0)
	defer s.meter.recordChange(1, 0)
	return s.Stream.WaitWritable(ctx)
}

// ReservePiece implements scan.Stream. It waits for the memory that unread responses hold.
func (s MeteredStream) ReservePiece(sizeBytes int64) (*budget.Reservation, error) {
	s.meter.recordChange(-1, 0)
	defer s.meter.recordChange(1, 0)
	return s.Stream.ReservePiece(sizeBytes)
}

// WritePiece implements scan.Stream.
func (s MeteredStream) WritePiece(buffers [][]byte, reservation *budget.Reservation, release func()) error {
	sizeBytes := 0
	for _, buffer := range buffers {
		sizeBytes += len(buffer)
	}
	s.meter.recordChange(-1, sizeBytes)
	defer s.meter.recordChange(1, 0)
	return s.Stream.WritePiece(buffers, reservation, release)
}
