package http2

import "time"

// ShortenBandwidthPingDelay requires a delayed acknowledgement, and makes it due after delay.
func (c *Connection) ShortenBandwidthPingDelay(delay time.Duration) {
	c.mutex.Lock()
	defer c.unlock()
	c.writer.bandwidthPing.deadline = time.Now().Add(delay)
	c.monitor.requestSampleLocked()
}
