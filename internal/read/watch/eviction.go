package watch

import (
	"time"

	"levee.example/levee/internal/storage/mvcc"
)

// A lagging stream is evicted only if its client limited it for this share of the time.
const minimumClientLimitedPercent = 75

// evictionReason is also the label of the eviction metric.
type evictionReason string

const (
	reasonNone              evictionReason = ""
	reasonStalled           evictionReason = "stalled"
	reasonLagging           evictionReason = "lagging"
	reasonOversizedRevision evictionReason = "oversized_revision"
)

func (r evictionReason) getDescription() string {
	switch r {
	case reasonStalled:
		return "the client is too slow: it stopped reading responses"
	case reasonLagging:
		return "the client is too slow: it reads more slowly than events occur"
	default:
		return "the next revision exceeds the 2 GiB limit of a gRPC message, and needs a watch with fragment=true"
	}
}

// lagSample is one periodic observation of a stream with a backlog.
type lagSample struct {
	// The durations are the result of Transport.GetFlowDurations.
	observedDuration, clientLimitedDuration time.Duration
	// oldestRevision is the lowest revision that a watcher still needs.
	oldestRevision    mvcc.Revision
	publishedRevision mvcc.Revision
}

func (s lagSample) getBacklog() mvcc.Revision { return s.publishedRevision - s.oldestRevision }

// lagHistory summarizes the samples of a continuous backlog.
type lagHistory struct {
	// start is the first sample of the current period.
	start lagSample
	// oldestRevision is that of the previous sample.
	oldestRevision mvcc.Revision
}

// addSample reports whether the stream is lagging: after lagTimeout, it still lacks a revision
// that was published before that period, its backlog has not shrunk, and the client was the bottleneck.
func (h *lagHistory) addSample(sample lagSample, lagTimeout time.Duration) (isLagging bool) {
	start, previousRevision := h.start, h.oldestRevision
	h.oldestRevision = sample.oldestRevision
	// The oldest revision decreases when a new watcher starts further back.
	if start.oldestRevision != 0 && sample.oldestRevision >= previousRevision {
		duration := sample.observedDuration - start.observedDuration
		if duration < lagTimeout {
			return false
		}
		isLagging = sample.oldestRevision <= start.publishedRevision && sample.getBacklog() >= start.getBacklog() &&
			sample.publishedRevision > start.publishedRevision &&
			(sample.clientLimitedDuration-start.clientLimitedDuration)*100 >= duration*minimumClientLimitedPercent
	}
	h.start = sample
	return isLagging
}
