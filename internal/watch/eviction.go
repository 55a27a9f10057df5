package watch

import (
	"cmp"
	"slices"
	"time"

	"levee.example/levee/internal/mvcc"
)

const (
	// drainTimeout is how long an evicted stream may stay in the middle of a revision without reading.
	drainTimeout = 10 * time.Minute
	// pressureStallTimeout replaces the other timeouts while streams wait for send memory.
	pressureStallTimeout = time.Second
	// A lagging stream is evicted only if the sender waited for the client in this share of the samples.
	minimumBlockedPercent = 75
)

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

// streamSample is one periodic observation of a stream.
type streamSample struct {
	time         time.Time
	queuedBytes  int64
	releaseCount uint64
	// isBlocked means that the server had a response ready and waited for the client.
	isBlocked bool
	// oldestRevision is the lowest revision that a watcher still needs, or 0.
	oldestRevision    mvcc.Revision
	publishedRevision mvcc.Revision
}

func (s streamSample) getBacklog() mvcc.Revision { return s.publishedRevision - s.oldestRevision }

// streamHistory summarizes the earlier samples of a stream.
type streamHistory struct {
	// releaseCount and oldestRevision are those of the previous sample.
	releaseCount   uint64
	oldestRevision mvcc.Revision
	// acceptTime is when the stream was last seen to accept data, or to have none queued.
	acceptTime time.Time
	// lagStart is the first sample of a period with a continuous backlog.
	lagStart                  streamSample
	sampleCount, blockedCount int
}

// evaluateStream is the eviction policy. A stream is stalled if it accepts
// nothing for stallTimeout while a response is ready. It is lagging if, after
// lagTimeout, it still lacks a revision that was published before that period,
// its backlog has not shrunk, and the client was the bottleneck.
func evaluateStream(history streamHistory, sample streamSample, stallTimeout, lagTimeout time.Duration) (streamHistory, evictionReason) {
	if sample.queuedBytes == 0 || sample.releaseCount != history.releaseCount || history.acceptTime.IsZero() {
		history.releaseCount, history.acceptTime = sample.releaseCount, sample.time
	}
	if sample.isBlocked && sample.time.Sub(history.acceptTime) >= stallTimeout {
		return history, reasonStalled
	}

	start, previousRevision := history.lagStart, history.oldestRevision
	history.oldestRevision = sample.oldestRevision
	// The oldest revision decreases when a new watcher starts further back.
	if start.oldestRevision != 0 && sample.oldestRevision >= previousRevision {
		history.sampleCount++
		if sample.isBlocked {
			history.blockedCount++
		}
		if sample.time.Sub(start.time) < lagTimeout {
			return history, reasonNone
		}
		if sample.oldestRevision <= start.publishedRevision && sample.getBacklog() >= start.getBacklog() &&
			sample.publishedRevision > start.publishedRevision && history.blockedCount*100 >= history.sampleCount*minimumBlockedPercent {
			return history, reasonLagging
		}
	}
	history.lagStart, history.sampleCount, history.blockedCount = sample, 0, 0
	return history, reasonNone
}

// stalledStream is a stream whose queued responses the client is not reading.
type stalledStream struct {
	stream      *stream
	stallTime   time.Duration
	queuedBytes int64
	isEvicted   bool
}

// selectConnectionsToClose reorders streams, and returns those whose connections
// must close: evicted streams after drainTimeout, and then as many of the longest
// stalled as release neededBytes.
func selectConnectionsToClose(streams []stalledStream, neededBytes int64) (selected []stalledStream) {
	if neededBytes > 0 {
		slices.SortFunc(streams, func(a, b stalledStream) int { return cmp.Compare(b.stallTime, a.stallTime) })
	}
	for _, candidate := range streams {
		if candidate.isEvicted && candidate.stallTime >= drainTimeout || neededBytes > 0 && candidate.stallTime >= pressureStallTimeout {
			selected = append(selected, candidate)
			neededBytes -= candidate.queuedBytes
		}
	}
	return selected
}
