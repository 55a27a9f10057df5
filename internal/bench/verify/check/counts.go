package check

// Counter names something that a run exercised.
type Counter string

// The counters that CheckHistory derives from a history.
const (
	AcknowledgedWrites   Counter = "acknowledged writes"
	UnknownWrites        Counter = "writes with an unknown outcome"
	AppliedUnknownWrites Counter = "writes applied without an acknowledgement"
	RegisterOperations   Counter = "operations checked by Porcupine"
	Reads                Counter = "buffered reads"
	StreamedRanges       Counter = "streamed ranges"
	CompactedStreams     Counter = "ranges compacted in mid-stream"
	KeysRead             Counter = "keys read"
	WatchEvents          Counter = "watch events"
	ProgressResponses    Counter = "progress notifications"
	WatchCatchUps        Counter = "watches that caught up"
	CompactedWatches     Counter = "watches canceled by compaction"
	Evictions            Counter = "evicted watch streams"
	Refusals             Counter = "refusals"
	LeaseRenewals        Counter = "lease renewals"
	LeaseExpiries        Counter = "lease expiries"
	Backups              Counter = "backups"
	RefusedBackups       Counter = "refused backups"
	UndoneRevisions      Counter = "revisions undone by a recovery"
)

// Counts holds the value of each counter.
type Counts map[Counter]int64

// Add adds every counter of other.
func (c Counts) Add(other Counts) {
	for counter, count := range other {
		c[counter] += count
	}
}
