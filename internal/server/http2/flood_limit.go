package http2

import (
	"time"

	"golang.org/x/net/http2"
)

const (
	// baseFrameAllowance is the number of frames without useful work that a client may send in each sampleInterval.
	baseFrameAllowance = 256
	// usefulFrameAllowance covers a useful frame, and the window updates, ping and reset that it can cause.
	usefulFrameAllowance = 5
	// maxEarlyPingCount is the value of gRPC's keepalive specification.
	maxEarlyPingCount = 2
)

// floodLimit keeps a client's frames proportional to its useful work: new streams, request bytes and response frames.
type floodLimit struct {
	allowedFrameCount int64
	// lastPingTime is zero if a response has followed the last ping.
	lastPingTime   time.Time
	earlyPingCount int
}

func (l *floodLimit) refillAllowance() {
	l.allowedFrameCount = max(l.allowedFrameCount, baseFrameAllowance)
}

func (l *floodLimit) recordUsefulFrame() { l.allowedFrameCount += usefulFrameAllowance }

// recordResponseFrame also permits a ping, with which clients measure the bandwidth-delay product.
func (l *floodLimit) recordResponseFrame() {
	l.recordUsefulFrame()
	l.lastPingTime, l.earlyPingCount = time.Time{}, 0
}

func (l *floodLimit) admitFrames(frameCount int) error {
	if l.allowedFrameCount -= int64(frameCount); l.allowedFrameCount < 0 {
		return newConnectionError(http2.ErrCodeEnhanceYourCalm, "more than %d frames in %s that belong to no request or response", baseFrameAllowance, sampleInterval)
	}
	return nil
}

func (l *floodLimit) admitPing(now time.Time, minInterval time.Duration) error {
	if now.Sub(l.lastPingTime) < minInterval {
		l.earlyPingCount++
	}
	if l.lastPingTime = now; l.earlyPingCount > maxEarlyPingCount {
		// At this text, gRPC clients double their keepalive interval.
		return newConnectionError(http2.ErrCodeEnhanceYourCalm, "too_many_pings")
	}
	return nil
}
