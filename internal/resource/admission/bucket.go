package admission

import (
	"math"
	"time"
)

const (
	// burstDuration of tokens can be saved. It is short, because a burst waits in the queue that the rate must keep short.
	burstDuration = 5 * time.Millisecond
	// maxDeficitDuration limits how long one large step delays all other work.
	maxDeficitDuration  = 500 * time.Millisecond
	maxIntervalDuration = 2 * time.Second
)

// bucket holds the tokens of one resource. Work starts while they are not negative, and
// may leave a deficit, because the cost of a step is known only afterwards.
type bucket struct {
	controller controller
	tokens     float64
	refillTime time.Time
	// waitTime is when work last lacked tokens.
	waitTime time.Time
	// totalUsed only grows.
	totalUsed float64

	// The fields below describe the current control interval.
	startTime  time.Time
	startUsed  float64
	delay, lag time.Duration
	delayCount int
}

func (b *bucket) isLimited() bool { return !math.IsInf(b.controller.rate, 1) }

func (b *bucket) refillTokens(now time.Time) {
	if rate := b.controller.rate; b.isLimited() {
		b.tokens = min(max(b.tokens, -rate*maxDeficitDuration.Seconds())+rate*now.Sub(b.refillTime).Seconds(), rate*burstDuration.Seconds())
	} else {
		b.tokens = 0
	}
	b.refillTime = now
}

// takeTokens returns for how many seconds the tokens occupy the resource. They are negative for a refund.
func (b *bucket) takeTokens(tokens float64) (occupiedSeconds float64) {
	b.totalUsed += tokens
	if !b.isLimited() {
		return 0
	}
	b.tokens -= tokens
	return min(max(tokens/b.controller.rate, -maxDeficitDuration.Seconds()), maxDeficitDuration.Seconds())
}

// getDeficitDuration returns the time until the tokens are no longer negative.
func (b *bucket) getDeficitDuration() time.Duration {
	if b.tokens >= 0 {
		return 0
	}
	return time.Duration(math.Ceil(min(-b.tokens/b.controller.rate, maxDeficitDuration.Seconds()) * float64(time.Second)))
}

// endInterval adjusts the rate. An interval with bulk work lasts until it has a measurement. A resource
// that has had none for maxIntervalDuration has nothing to protect, and is not limited.
func (b *bucket) endInterval(now time.Time) {
	elapsed := now.Sub(b.startTime)
	if b.delayCount == 0 && b.totalUsed == b.startUsed {
		b.delay, b.delayCount = b.controller.baseline, 1
	}
	if b.delayCount == 0 && elapsed < maxIntervalDuration {
		return
	}
	b.refillTokens(now)
	if b.delayCount == 0 {
		b.controller.rate = math.Inf(1)
	} else {
		b.controller = b.controller.computeNext(sample{
			usedRate: (b.totalUsed - b.startUsed) / elapsed.Seconds(), delay: b.delay, lag: b.lag + max(elapsed-controlInterval, 0),
			hasWaited: !b.waitTime.Before(b.startTime), startTime: b.startTime, endTime: now,
		})
	}
	b.startTime, b.startUsed, b.delay, b.delayCount = now, b.totalUsed, 0, 0
}
