package http2

import (
	"time"

	"golang.org/x/net/http2"
)

const (
	// grpc-go raises its windows only if it receives two thirds of one between two acknowledgements.
	// It also sends a window update for each quarter, which the next ping can then join.
	bandwidthPingsPerWindow = 4
	maxBandwidthPingDelay   = 10 * time.Second
)

// bandwidthPingPayload identifies the ping with which grpc-go estimates the bandwidth-delay product. It has no timeout.
var bandwidthPingPayload = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

// bandwidthPing delays the acknowledgement of that ping while its result cannot change the client's windows.
// The client sends the next ping with the first DATA frame after the acknowledgement, so a prompt one would
// make each small response cost three writes instead of one. journal/bandwidth-pings.md has the measurements.
type bandwidthPing struct {
	// deadline is zero unless an acknowledgement is delayed.
	deadline time.Time
	// sampleStartBytes was frameWriter.sentDataBytes at the last acknowledgement.
	sampleStartBytes int64
}

// acknowledgePingLocked keeps the acknowledgements in the order of their pings.
func (w *frameWriter) acknowledgePingLocked(payload [8]byte, now time.Time) {
	w.flushBandwidthPingLocked()
	if payload != bandwidthPingPayload {
		w.connection.control.addPing(http2.FlagPingAck, payload)
		return
	}
	w.bandwidthPing.deadline = now.Add(maxBandwidthPingDelay)
	w.flushCompleteSampleLocked()
}

func (w *frameWriter) flushCompleteSampleLocked() {
	if w.sentDataBytes-w.bandwidthPing.sampleStartBytes >= w.initialStreamWindowBytes/bandwidthPingsPerWindow {
		w.flushBandwidthPingLocked()
	}
}

// flushBandwidthPingLocked queues the delayed acknowledgement, if there is one.
func (w *frameWriter) flushBandwidthPingLocked() {
	if !w.bandwidthPing.deadline.IsZero() {
		w.bandwidthPing = bandwidthPing{sampleStartBytes: w.sentDataBytes}
		w.connection.control.addPing(http2.FlagPingAck, bandwidthPingPayload)
	}
}
