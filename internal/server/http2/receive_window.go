package http2

import (
	"cmp"
	"time"
)

// maxReceiveWindowBytes is the largest window, with its extension. It equals etcd's, and bounds a receive buffer that the kernel tunes.
const maxReceiveWindowBytes = 16 << 20

// UnlimitedWindowBytes is credit that no backlog exhausts. It leaves room for other credit below HTTP/2's maximum.
const UnlimitedWindowBytes = 1 << 30

var measurementPing = [8]byte{'w', 'i', 'n', 'd', 'o', 'w'}

// receiveWindow is the flow control of a connection's input. It bounds no heap, so it is replenished on receipt, and no stream
// blocks another. It does bound what a proxy queues for a paused server, so it follows the bandwidth-delay product.
type receiveWindow struct {
	sizeBytes int
	// extensionBytes are added to sizeBytes during pacing.
	extensionBytes int
	// consumedBytes have arrived since the last update. It is negative while the client has credit from an earlier extension.
	consumedBytes int
	// pingTime is when the unanswered measurementPing was queued, or zero. sampleBytes have arrived since.
	pingTime    time.Time
	sampleBytes int
	// growthBytesPerSecond is the rate of the sample that last grew the window.
	growthBytesPerSecond float64
	// minRoundTrip is zero before the first sample.
	minRoundTrip time.Duration
	// hasUnlimitedCredit means that the client has UnlimitedWindowBytes more than the other fields imply.
	hasUnlimitedCredit bool
}

// recordData returns the increment of a WINDOW_UPDATE frame that is due, or zero.
func (w *receiveWindow) recordData(sizeBytes int) (incrementBytes int) {
	w.sampleBytes += sizeBytes
	if w.consumedBytes += sizeBytes; w.consumedBytes >= (w.sizeBytes+w.extensionBytes)/4 {
		incrementBytes, w.consumedBytes = w.consumedBytes, 0
	}
	return incrementBytes
}

// tryStartSample reports whether the caller must send measurementPing.
func (w *receiveWindow) tryStartSample(now time.Time) bool {
	if !w.pingTime.IsZero() || w.extensionBytes > 0 || w.sizeBytes >= maxReceiveWindowBytes {
		return false
	}
	w.pingTime, w.sampleBytes = now, 0
	return true
}

// finishSample doubles a window of which one round trip used half. If the rate has not risen since
// the last growth, the data was waiting in a queue, which a larger window would only lengthen.
func (w *receiveWindow) finishSample(now time.Time) (incrementBytes int) {
	const minRateGain = 1.2
	if w.pingTime.IsZero() {
		return 0
	}
	roundTrip := max(now.Sub(w.pingTime), time.Microsecond)
	w.minRoundTrip = min(cmp.Or(w.minRoundTrip, roundTrip), roundTrip)
	bytesPerSecond := float64(w.sampleBytes) / roundTrip.Seconds()
	if w.pingTime = (time.Time{}); w.sampleBytes < w.sizeBytes/2 || bytesPerSecond < minRateGain*w.growthBytesPerSecond {
		return 0
	}
	w.growthBytesPerSecond = bytesPerSecond
	return w.growTo(2 * w.sizeBytes)
}

func (w *receiveWindow) growTo(sizeBytes int) (incrementBytes int) {
	incrementBytes = max(0, min(sizeBytes, maxReceiveWindowBytes-w.extensionBytes)-w.sizeBytes)
	w.sizeBytes += incrementBytes
	// Credit that remains from an extension counts first.
	remainingBytes := min(incrementBytes, max(0, -w.consumedBytes))
	w.consumedBytes += remainingBytes
	return incrementBytes - remainingBytes
}

// setExtension returns the increment of a WINDOW_UPDATE frame that is due, or zero. Credit cannot be revoked, so a reduction withholds later updates.
func (w *receiveWindow) setExtension(sizeBytes int) (incrementBytes int) {
	sizeBytes = min(sizeBytes, maxReceiveWindowBytes-w.sizeBytes)
	w.consumedBytes += sizeBytes - w.extensionBytes
	w.extensionBytes = sizeBytes
	return w.recordData(0)
}
