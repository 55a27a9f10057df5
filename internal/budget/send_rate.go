package budget

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"levee.example/levee/internal/wait"
)

const (
	sendControlInterval = 50 * time.Millisecond
	// minimumSendRate keeps lists moving when other processes occupy the CPUs. It costs about a quarter of a core.
	minimumSendRate = 256 << 20
	// sendRateIncrement makes members that share CPUs converge to similar rates, although they measure different loads.
	sendRateIncrement = 96 << 20
	sendBurstBytes    = 4 << 20
	// peakRateDecay per interval keeps the limit from following every gap in demand. Pages arrive at a member in bursts.
	peakRateDecay = 0.95
	// minimumLimitingLoad is the CPU load below which the CPUs do not limit the send rate.
	minimumLimitingLoad = 0.25
	// maxMeasurementAge is the pause in sending after which the last CPU load no longer applies.
	maxMeasurementAge = time.Second
)

// computeSendRate returns the limit for the next interval, in bytes per second.
// It settles where the CPU load is above 1: at 1.3 for 3 GB/s, and higher for lower rates.
func computeSendRate(limit, measuredRate, load float64) float64 {
	if load < minimumLimitingLoad {
		return max(2*min(limit, 2*measuredRate), minimumSendRate)
	}
	factor := max(1+0.1*(1-load), 0.6)
	return max(min(limit, 1.25*measuredRate)*factor+sendRateIncrement, minimumSendRate)
}

// sendLimiter bounds the rate of list responses. Sending is most of a list's CPU
// cost, and happens on transport goroutines that no worker limit covers.
type sendLimiter struct {
	limiter *rate.Limiter

	// mutex protects the fields below, which describe the current interval.
	mutex       sync.Mutex
	startTime   time.Time
	sentBytes   int
	startTotals schedulingTotals
	// lastLoad is the CPU load of the previous interval.
	lastLoad float64
	// peakRate is the highest recent send rate, in bytes per second.
	peakRate float64
}

// WaitToSend delays sizeBytes of a large response while the CPUs are oversubscribed, or the network link has a queue.
func (p *Pacer) WaitToSend(ctx context.Context, sizeBytes int) error {
	p.sends.recordSend(sizeBytes)
	delay := p.sends.limiter.ReserveN(time.Now(), min(sizeBytes, sendBurstBytes)).Delay()
	if err := wait.SleepFor(ctx, delay); err != nil {
		return err
	}
	return wait.SleepFor(ctx, p.ReserveLink(sizeBytes))
}

// AreSendsCPULimited reports whether large responses are being sent, at a rate that the CPUs limit.
func (p *Pacer) AreSendsCPULimited() bool {
	p.sends.mutex.Lock()
	defer p.sends.mutex.Unlock()
	return time.Since(p.sends.startTime) < maxMeasurementAge && p.sends.lastLoad >= minimumLimitingLoad
}

func (l *sendLimiter) recordSend(sizeBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sentBytes += sizeBytes
	now := time.Now()
	elapsed := now.Sub(l.startTime)
	if elapsed < sendControlInterval {
		return
	}
	totals := readSchedulingTotals()
	limit := math.MaxFloat64
	// After a pause there is no recent measurement, and the first list starts at full speed.
	if elapsed < maxMeasurementAge {
		l.lastLoad = computeCPULoad(l.startTotals, totals)
		l.peakRate = max(float64(l.sentBytes)/elapsed.Seconds(), l.peakRate*peakRateDecay)
		limit = computeSendRate(float64(l.limiter.Limit()), l.peakRate, l.lastLoad)
	}
	l.limiter.SetLimitAt(now, rate.Limit(limit))
	l.startTime, l.sentBytes, l.startTotals = now, 0, totals
}
