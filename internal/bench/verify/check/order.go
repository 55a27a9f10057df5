package check

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// timeline gives the highest revision that was recorded before a given time.
type timeline struct{ points []timelinePoint }

type timelinePoint struct {
	time     time.Duration
	revision int64
}

func newTimeline(points []timelinePoint) *timeline {
	slices.SortFunc(points, func(a, b timelinePoint) int { return cmp.Compare(a.time, b.time) })
	for i := 1; i < len(points); i++ {
		points[i].revision = max(points[i].revision, points[i-1].revision)
	}
	return &timeline{points}
}

func (t *timeline) getRevisionBefore(limit time.Duration) int64 {
	count := sort.Search(len(t.points), func(i int) bool { return t.points[i].time >= limit })
	if count == 0 {
		return 0
	}
	return t.points[count-1].revision
}

// buildTimelines counts serializable reads and watch responses as observations
// too: they may be old, but they never show an uncommitted revision.
func (c *checker) buildTimelines() {
	var observed, requested, acknowledged []timelinePoint
	for _, revision := range c.history.Revisions {
		observed = append(observed, timelinePoint{revision.ReceiveTime, revision.Number})
	}
	for _, write := range c.history.Writes {
		observed = append(observed, timelinePoint{write.EndTime, write.HeaderRevision})
	}
	for _, read := range c.history.Reads {
		observed = append(observed, timelinePoint{read.EndTime, read.GetHeaderRevision()})
	}
	for _, stream := range c.history.WatchStreams {
		for _, response := range stream.Responses {
			observed = append(observed, timelinePoint{response.ReceiveTime, response.HeaderRevision})
		}
	}
	for _, compaction := range c.history.Compactions {
		requested = append(requested, timelinePoint{compaction.StartTime, compaction.Revision})
		if compaction.Error == nil {
			acknowledged = append(acknowledged, timelinePoint{compaction.EndTime, compaction.Revision})
		}
	}
	c.floor, c.requestedCompaction, c.acknowledgedCompaction = newTimeline(observed), newTimeline(requested), newTimeline(acknowledged)
}

// checkRealTimeOrder checks that no operation is ordered before a revision that
// a client had seen when the operation started. With the replay of the writes
// and the comparison of the reads, this proves the whole history linearizable,
// across all keys, in revision order.
func (c *checker) checkRealTimeOrder() {
	getFloor := func(startTime time.Duration) int64 {
		return max(c.history.InitialRevision, c.floor.getRevisionBefore(startTime))
	}
	for i := range c.history.Writes {
		write := &c.history.Writes[i]
		floor := getFloor(write.StartTime)
		if applied := c.appliedWrites[write]; applied != nil && applied.Number <= floor {
			c.reportViolation(Linearizability, "the write %v took revision %d, but revision %d was visible before it started", write.Call, applied.Number, floor)
		} else if write.Error == nil && write.HeaderRevision < floor {
			c.reportViolation(Linearizability, "the write %v returned revision %d, but revision %d was visible before it started", write.Call, write.HeaderRevision, floor)
		}
	}
	for _, read := range c.history.Reads {
		if floor := getFloor(read.StartTime); !read.IsSerializable && len(read.HeaderRevisions) > 0 && read.GetHeaderRevision() < floor {
			c.reportViolation(Linearizability, "stale read of %q %v: it returned revision %d, but revision %d was visible before it started",
				read.Keys, read.Call, read.GetHeaderRevision(), floor)
		}
	}
}
