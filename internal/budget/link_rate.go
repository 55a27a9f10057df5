package budget

import (
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// See journal/separate-machines.md for the measurements behind these values.
const (
	// linkDelayTarget is the queueing delay above which bulk responses slow down.
	// A write passes the outgoing queues of members about ten times, counting the rounds that it waits for.
	linkDelayTarget = 5 * time.Millisecond
	// linkDrainTime is the time in which a reduced rate should empty the queue.
	linkDrainTime = 400 * time.Millisecond
	// A delay that remains below linkPeakFraction of the recent peak rate has another cause, such as jitter.
	linkPeakFraction = 0.6
	// linkMemoryFactor lets the peak rate and the tolerated delay decay in about 100 s.
	linkMemoryFactor = 0.9995
	// minimumLinkRate keeps lists moving when other traffic fills the link.
	minimumLinkRate = 32 << 20
	// linkBurstBytes is small, because a burst waits in the queue that the limit must keep short.
	linkBurstBytes    = 1 << 20
	linkProbeInterval = 10 * time.Millisecond
	// noLinkDelay stands for an interval without a measurement.
	noLinkDelay = time.Duration(math.MaxInt64)
)

// linkControl is the state of the policy that finds the rate of the member's network link.
type linkControl struct {
	// limit is in bytes per second, and infinite until the link has a queue.
	limit float64
	// delay is that of the previous interval, and shortQueueCount counts the consecutive intervals below the target.
	delay           time.Duration
	shortQueueCount int
	// averageRate covers about a second, and peakRate is its recent maximum.
	averageRate, peakRate float64
	// toleratedDelay is added to the target. It grows while lower rates do not end the delay.
	toleratedDelay time.Duration
}

// computeNext returns the state after an interval. The queue empties regularly,
// which lets the peers' connections keep their estimate of the delay without a queue.
func (c linkControl) computeNext(measuredRate float64, delay time.Duration) linkControl {
	next := linkControl{
		limit: c.limit, delay: delay, averageRate: 0.95*c.averageRate + 0.05*measuredRate,
		toleratedDelay: time.Duration(float64(c.toleratedDelay) * linkMemoryFactor),
	}
	next.peakRate = max(c.peakRate*linkMemoryFactor, next.averageRate)
	switch {
	case delay <= linkDelayTarget+c.toleratedDelay:
		// The increase is gentle near the last rate that caused a queue, and fast later.
		next.shortQueueCount = c.shortQueueCount + 1
		if next.limit *= 1 + min(0.004*float64(next.shortQueueCount), 0.25); next.limit > 4*max(measuredRate, minimumLinkRate) {
			next.limit = math.Inf(1)
		}
	case delay >= c.delay:
		// One interval's rate can be far too low, as after a pause of the machine, so it lowers a limit only a little.
		base := measuredRate
		if !math.IsInf(c.limit, 1) {
			base = min(max(measuredRate, 0.95*c.limit), c.limit)
		}
		next.limit = max(base*max(1-delay.Seconds()/linkDrainTime.Seconds(), 0.85), minimumLinkRate)
		if next.limit <= max(linkPeakFraction*c.peakRate, minimumLinkRate) {
			next.toleratedDelay = min(2*c.toleratedDelay+linkDelayTarget, delay)
			next.averageRate, next.peakRate = next.limit, next.limit
		}
	}
	return next
}

// linkLimiter keeps bulk responses from filling the member's outgoing network
// queue, in which Raft messages and the responses to writes would wait too.
type linkLimiter struct {
	limiter       *rate.Limiter
	probeRequests chan struct{}

	// mutex protects the fields below.
	mutex     sync.Mutex
	control   linkControl
	probeTime time.Time
	// startTime, sentBytes and minimumDelay describe the current interval.
	startTime    time.Time
	sentBytes    int
	minimumDelay time.Duration
}

func newLinkLimiter() *linkLimiter {
	return &linkLimiter{limiter: rate.NewLimiter(rate.Inf, linkBurstBytes), probeRequests: make(chan struct{})}
}

// GetLinkProbeRequests returns a channel for the connections to other machines.
// The one that receives measures its delay, and calls ObserveLinkDelay.
func (p *Pacer) GetLinkProbeRequests() <-chan struct{} { return p.link.probeRequests }

// ObserveLinkDelay records how long a message to another member waited in queues.
// Only the lowest delay of an interval counts, because that part is common to all destinations.
func (p *Pacer) ObserveLinkDelay(delay time.Duration) {
	p.link.mutex.Lock()
	defer p.link.mutex.Unlock()
	p.link.minimumDelay = min(p.link.minimumDelay, delay)
}

// ReserveLink returns how long sizeBytes of a bulk response must wait. That is zero unless the member's network link is full.
func (p *Pacer) ReserveLink(sizeBytes int) time.Duration {
	l := p.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(l.probeTime) >= linkProbeInterval {
		l.probeTime = now
		select {
		case l.probeRequests <- struct{}{}:
		default: // No member is on another machine.
		}
	}
	l.sentBytes += sizeBytes
	// An interval lasts until it has a measurement. After a pause, or without peers, there is no limit.
	if elapsed := now.Sub(l.startTime); elapsed >= time.Second {
		l.startIntervalLocked(now, linkControl{limit: math.Inf(1)})
	} else if elapsed >= sendControlInterval && l.minimumDelay != noLinkDelay {
		l.startIntervalLocked(now, l.control.computeNext(float64(l.sentBytes)/elapsed.Seconds(), l.minimumDelay))
	}
	return l.limiter.ReserveN(now, min(sizeBytes, linkBurstBytes)).DelayFrom(now)
}

func (l *linkLimiter) startIntervalLocked(now time.Time, control linkControl) {
	l.limiter.SetLimitAt(now, min(rate.Limit(control.limit), rate.Inf))
	l.control, l.startTime, l.sentBytes, l.minimumDelay = control, now, 0, noLinkDelay
}

// getControl returns no limit while no bulk response is being sent.
func (l *linkLimiter) getControl() linkControl {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.startTime) >= time.Second {
		return linkControl{limit: math.Inf(1)}
	}
	return l.control
}
