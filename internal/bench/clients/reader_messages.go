package clients

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"levee.example/levee/internal/bench/history"
)

// Share assigns part of a run's watchers, controllers or heartbeats to a process.
type Share struct {
	Config Config
	// The process runs share Index of Count equal shares.
	Index, Count int
	// AfterRevision is the revision after which the watchers start.
	AfterRevision int64
	// SendTime is the coordinator's time before the call, and StartTime is when the controllers begin to arrive.
	SendTime, StartTime time.Duration
}

// selectShare returns the elements of share, and the index of the first.
func selectShare[T any](share Share, elements []T) (selected []T, firstIndex int) {
	firstIndex = share.Index * len(elements) / share.Count
	return elements[firstIndex : (share.Index+1)*len(elements)/share.Count], firstIndex
}

// ReaderPoll asks a process for its readers' progress towards RequiredRevision.
type ReaderPoll struct {
	RequiredRevision int64
	// SendTime is the coordinator's time before the call.
	SendTime time.Duration
}

// ReaderUpdate is the progress of a group of watchers or controllers. Its counters are cumulative.
type ReaderUpdate struct {
	// ListedCount of them have listed all their ranges, the last at LastListTime.
	ListedCount  int
	LastListTime time.Duration
	// CurrentCount of them have reached the required revision with all their watches.
	CurrentCount int
	// Members is indexed like the readers' endpoints. A further, last element has the calls to any other address.
	Members []MemberCalls
	// ListedBytes counts the keys and values of all lists, failed ones too.
	ListedBytes int64
	// ResynchronizationCount is the number of compacted checkpoints and watches that requested their difference.
	ResynchronizationCount int
	// ListWireBytes and WatchWireBytes count the controllers' gRPC messages before decompression.
	ListWireBytes, WatchWireBytes int64
	// RestartedListCount is the number of lists whose received keys were discarded.
	RestartedListCount int
	CompactedListCount int
	// RelistCount is the number of watches that compaction ended.
	RelistCount       int
	ExpiredLeaseCount int
	CPUTime           time.Duration
}

func (u *ReaderUpdate) addUpdate(other ReaderUpdate) {
	u.ListedCount += other.ListedCount
	u.LastListTime = max(u.LastListTime, other.LastListTime)
	u.CurrentCount += other.CurrentCount
	for index, calls := range other.Members {
		if index == len(u.Members) {
			u.Members = append(u.Members, MemberCalls{})
		}
		u.Members[index].addCalls(calls)
	}
	u.ResynchronizationCount += other.ResynchronizationCount
	u.ListedBytes += other.ListedBytes
	u.ListWireBytes += other.ListWireBytes
	u.WatchWireBytes += other.WatchWireBytes
	u.RestartedListCount += other.RestartedListCount
	u.CompactedListCount += other.CompactedListCount
	u.RelistCount += other.RelistCount
	u.ExpiredLeaseCount += other.ExpiredLeaseCount
	u.CPUTime += other.CPUTime
}

// ReaderResult holds the records of a group of readers.
type ReaderResult struct {
	Lists           []history.List
	Watches         []history.Watch
	ConsistentReads []TimedRead
	// RelistCount is the number of watches that compaction ended.
	RelistCount int
	// LagBySecond[i] holds the lag, in microseconds, of the events whose values
	// were sent in second i of the run. Only watchers measure it.
	LagBySecond map[int]*hdrhistogram.Snapshot
	Problems    Problems
}

func (r *ReaderResult) addResult(other ReaderResult) {
	r.Lists = append(r.Lists, other.Lists...)
	r.Watches = append(r.Watches, other.Watches...)
	r.ConsistentReads = append(r.ConsistentReads, other.ConsistentReads...)
	r.RelistCount += other.RelistCount
	r.Problems.AddProblems(other.Problems)
	if r.LagBySecond == nil {
		r.LagBySecond = map[int]*hdrhistogram.Snapshot{}
	}
	for second, snapshot := range other.LagBySecond {
		r.LagBySecond[second] = mergeSnapshots(r.LagBySecond[second], snapshot)
	}
}

// mergeSnapshots accepts a nil earlier.
func mergeSnapshots(earlier, added *hdrhistogram.Snapshot) *hdrhistogram.Snapshot {
	if earlier == nil {
		return added
	}
	merged := hdrhistogram.Import(earlier)
	merged.Merge(hdrhistogram.Import(added))
	return merged.Export()
}

// NewLatencyHistogram returns a histogram of microseconds, with an error of at most 1%.
func NewLatencyHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, (48 * time.Hour).Microseconds(), 2)
}
