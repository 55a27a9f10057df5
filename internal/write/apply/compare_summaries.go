package apply

import (
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/keyindex"
)

// minSummarizedKeyCount keys take as long to walk as the summaries of a small range take to read.
const minSummarizedKeyCount = 256

var comparedAttributes = map[pb.Compare_CompareTarget]keyindex.Attribute{
	pb.Compare_VERSION: keyindex.VersionNumber, pb.Compare_CREATE: keyindex.CreateRevision, pb.Compare_MOD: keyindex.ModRevision, pb.Compare_LEASE: keyindex.Lease,
}

// proveRangeCompare returns true if c holds for a large range of the Writer, and then adds the cost of a walk over all its keys.
// It walks only the keys whose summaries leave a doubt. Those differ between members, but the result and the cost do not.
func (e *evaluator) proveRangeCompare(c *compare) (holds bool, err error) {
	attribute, isKnown := comparedAttributes[c.target]
	writer, isWriter := e.state.(*mvcc.Writer)
	if !isWriter || !isKnown {
		return false, nil
	}
	var totals keyindex.KeyTotals
	remaining := mvcc.NewKeyRange(c.key, c.rangeEnd)
	checkVersion := func(version *mvcc.Version) bool {
		holds, totals.KeyCount, totals.KeyBytes = c.holdsForMetadata(version), totals.KeyCount+1, totals.KeyBytes+len(version.Key)
		return holds
	}
	err = writer.VisitVersions(remaining, func(version *mvcc.Version) bool {
		if totals.KeyCount == minSummarizedKeyCount {
			remaining.Start = version.Clone().Key
			return false
		}
		remaining.Start = nil
		return checkVersion(version)
	})
	mayFail := func(bounds *keyindex.Bounds) bool {
		return !c.holdsForInterval(bounds.Min[attribute], bounds.Max[attribute])
	}
	for holds && err == nil && remaining.Start != nil {
		var summaries []keyindex.Summary
		summaries, err = writer.ReadSummariesInStep(remaining, mayFail)
		for index := 0; index < len(summaries) && holds && err == nil; index++ {
			summary := &summaries[index]
			if summary.IsCounted && !mayFail(&summary.Bounds) {
				totals.KeyCount, totals.KeyBytes = totals.KeyCount+summary.KeyCount, totals.KeyBytes+summary.KeyBytes
			} else {
				err = writer.VisitVersions(summary.Range, checkVersion)
			}
			if remaining.Start = summary.Range.End; remaining.IsEmpty() {
				remaining.Start = nil
			}
		}
	}
	if holds = holds && err == nil; holds {
		e.compareCostBytes += int64(totals.KeyBytes + totals.KeyCount*versionOverheadBytes)
	}
	return holds, err
}

// holdsForInterval reports whether c holds for every number from low through high.
func (c *compare) holdsForInterval(low, high int64) bool {
	if c.result == pb.Compare_NOT_EQUAL {
		return c.number < low || high < c.number
	}
	return low > high || c.holdsForOrder(cmp.Compare(low, c.number)) && c.holdsForOrder(cmp.Compare(high, c.number))
}
