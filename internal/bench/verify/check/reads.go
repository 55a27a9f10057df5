package check

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/bench/verify/history"
)

// checkReads compares every buffered and streamed read with the model, which
// also shows that two reads of one revision are identical.
func (c *checker) checkReads() {
	for i := range c.history.Reads {
		read := &c.history.Reads[i]
		c.countRead(read)
		promise := RangeConsistency
		if read.IsFinal {
			promise = Convergence
		} else if read.Keys.End == "" {
			promise = Linearizability
		}
		if problem := cmp.Or(c.findRevisionProblem(read), c.findContentProblem(read)); problem != "" {
			c.reportViolation(promise, "the read %+v %v with header revisions %v: %s", read.ReadRequest, read.Call, read.HeaderRevisions, problem)
		}
	}
}

func (c *checker) countRead(read *history.Read) {
	c.result.Counts[KeysRead] += int64(len(read.KeyValues))
	switch {
	case read.Error.IsCompacted() && len(read.KeyValues) > 0:
		c.result.Counts[CompactedStreams]++
	case read.Error == nil && read.IsStream:
		c.result.Counts[StreamedRanges]++
	case read.Error == nil:
		c.result.Counts[Reads]++
	}
}

// getLowestRevision returns a lower bound of the revision that a read used.
func (c *checker) getLowestRevision(read *history.Read) int64 {
	if revision := cmp.Or(read.Revision, read.GetHeaderRevision()); revision != 0 || read.IsSerializable {
		return revision
	}
	return c.floor.getRevisionBefore(read.StartTime)
}

// findRevisionProblem checks the headers, and that a read fails as compacted or
// as future only if its revision was, and always if it certainly was compacted.
func (c *checker) findRevisionProblem(read *history.Read) string {
	revision, headerRevision := c.getLowestRevision(read), read.GetHeaderRevision()
	switch {
	case slices.ContainsFunc(read.HeaderRevisions, func(other int64) bool { return other != headerRevision }):
		return "the headers differ"
	case read.Error.IsCompacted() && revision >= c.requestedCompaction.getRevisionBefore(read.EndTime):
		return fmt.Sprintf("it failed as compacted, but no compaction above revision %d was requested", revision)
	case read.Error.Matches(rpctypes.ErrGRPCFutureRev) && !read.IsSerializable && read.Revision <= c.floor.getRevisionBefore(read.StartTime):
		return "it failed as a future revision, but that revision was visible before it started"
	case read.Error != nil:
		return ""
	case headerRevision == 0 || headerRevision < read.Revision:
		return "the header is missing or older than the requested revision"
	case headerRevision > c.model.revision:
		return fmt.Sprintf("the history ends at revision %d", c.model.revision)
	case !read.IsSerializable && revision < c.acknowledgedCompaction.getRevisionBefore(read.StartTime):
		return "it succeeded although its revision was compacted before it started"
	}
	return ""
}

func (c *checker) findContentProblem(read *history.Read) string {
	if read.Error != nil && len(read.KeyValues) == 0 {
		return ""
	}
	if revision := cmp.Or(read.Revision, read.GetHeaderRevision()); revision != 0 {
		if !c.model.hasRevision(revision) {
			return "" // A serializable read of the previous round, or a violation that is reported elsewhere.
		}
		return c.compareWithRevision(read, revision)
	}
	// A stream failed before its header. Its keys must begin the range at some
	// revision, which is the newest among them or a later one that deletes a key.
	lowest := max(c.getLowestRevision(read), c.model.initialRevision)
	for _, keyValue := range read.KeyValues {
		lowest = max(lowest, keyValue.ModRevision)
	}
	problem := c.compareWithRevision(read, lowest)
	for _, event := range c.model.getEventsFrom(read.Keys, lowest+1) {
		if problem == "" || event.IsDelete && read.Keys.Contains(event.KeyValue.Key) && c.compareWithRevision(read, event.KeyValue.ModRevision) == "" {
			return ""
		}
	}
	return problem
}

func (c *checker) compareWithRevision(read *history.Read, revision int64) string {
	expected := c.model.readRange(read.Keys, revision)
	expectedCount := int64(len(expected))
	isLimited := !read.IsCountOnly && 0 < read.Limit && read.Limit < expectedCount
	if read.IsCountOnly {
		expected = nil
	} else if isLimited {
		expected = expected[:read.Limit]
	}
	if read.IsKeysOnly {
		for i := range expected {
			expected[i].ValueHash, expected[i].Lease = 0, 0
		}
	}
	if read.Error != nil {
		expected = expected[:min(len(expected), len(read.KeyValues))]
	}
	if difference := describeDifference(expected, read.KeyValues); difference != "" {
		return fmt.Sprintf("the keys differ from revision %d: %s", revision, difference)
	}
	if read.Error == nil && (read.Count != expectedCount || read.HasMore != isLimited) {
		return fmt.Sprintf("expected count=%d more=%t, actual count=%d more=%t", expectedCount, isLimited, read.Count, read.HasMore)
	}
	return ""
}

// checkHashes compares the members' hashes of the same span of revisions.
func (c *checker) checkHashes() {
	type span struct{ compactRevision, revision int64 }
	firstHashes := map[span]history.Hash{}
	for _, hash := range c.history.Hashes {
		if hash.Error != nil {
			continue
		}
		hashedSpan := span{hash.CompactRevision, hash.Revision}
		if first, isPresent := firstHashes[hashedSpan]; !isPresent {
			firstHashes[hashedSpan] = hash
		} else if first.Value != hash.Value {
			c.reportViolation(Convergence, "HashKV at revision %d is %x on %s and %x on %s", hash.Revision, first.Value, first.Endpoint, hash.Value, hash.Endpoint)
		}
		if acknowledged := c.acknowledgedCompaction.getRevisionBefore(hash.StartTime); max(0, hash.CompactRevision) < acknowledged {
			c.reportViolation(Convergence, "%s has compaction revision %d after the compaction at %d", hash.Endpoint, hash.CompactRevision, acknowledged)
		}
	}
}
