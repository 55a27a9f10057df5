package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxEmptyRangeCount = 32
	// maxEmptyRangeKeyCount limits the estimate, which counts the keys of overlapping ranges twice.
	maxEmptyRangeKeyCount = 1 << 24
	// maxEmptyRangeKeyBytes limits the two bounds of an emptyRange together.
	maxEmptyRangeKeyBytes = 4 << 10
	// maxEmptyRangeEventCount limits the events that one read checks, to about 10 ms.
	maxEmptyRangeEventCount = 128 << 10
	// emptyRangeLifetime ends the checks of events. Kubernetes has compacted the deleted keys by then.
	emptyRangeLifetime = 10 * time.Minute
)

// emptyRange has no live key from the end of revision first to the end of revision last.
type emptyRange struct {
	KeyRange
	first, last Revision
	// keyCount estimates the deleted keys that a walk would examine.
	keyCount int
	deadline time.Time
}

// emptyRangeSet lets walks skip long runs of deleted keys, before and after their compaction. The Writer does
// not maintain it: whoever needs a range at a later revision first checks the events in between.
type emptyRangeSet struct {
	engine *engine
	// mutex serializes the changes of list.
	mutex sync.Mutex
	list  atomic.Pointer[[]emptyRange]
}

// getRanges returns an immutable slice.
func (s *emptyRangeSet) getRanges() []emptyRange {
	if list := s.list.Load(); list != nil {
		return *list
	}
	return nil
}

// addRange records that keyRange is empty from the end of revision on, apart from Puts after checkedRevision, and joins it with its neighbors.
func (s *emptyRangeSet) addRange(keyRange KeyRange, revision, checkedRevision Revision, keyCount int) {
	if keyCount < s.engine.limits.minEmptyKeyCount || keyRange.IsEmpty() {
		return
	}
	added := emptyRange{keyRange.Clone(), revision, checkedRevision, keyCount, time.Now().Add(emptyRangeLifetime)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ranges := slices.DeleteFunc(slices.Clone(s.getRanges()), func(known emptyRange) bool {
		if known.first <= revision && known.last < revision && added.ContainsRange(known.KeyRange) {
			return true
		}
		if revision < known.first || revision > known.last || !known.Overlaps(added.KeyRange) && !isFollowedBy(known, added) && !isFollowedBy(added, known) {
			return false
		}
		added.Start = slices.MinFunc([][]byte{added.Start, known.Start}, bytes.Compare)
		added.End, added.keyCount = slices.MaxFunc([][]byte{added.End, known.End}, CompareEnds), added.keyCount+known.keyCount
		return true
	})
	added.keyCount = min(added.keyCount, maxEmptyRangeKeyCount)
	s.list.Store(new(s.selectLargest(append(ranges, added))))
}

// countKeysWithin estimates the deleted keys of the ranges that r contains.
func (s *emptyRangeSet) countKeysWithin(r KeyRange) (keyCount int) {
	for _, known := range s.getRanges() {
		if r.ContainsRange(known.KeyRange) {
			keyCount += known.keyCount
		}
	}
	return keyCount
}

func isFollowedBy(lower, upper emptyRange) bool {
	return lower.End != nil && bytes.Equal(lower.End, upper.Start)
}

func (s *emptyRangeSet) getSizeBytes() int64 {
	return int64(len(s.getRanges())) * maxEmptyRangeKeyBytes
}

func (s *emptyRangeSet) selectLargest(ranges []emptyRange) []emptyRange {
	ranges = slices.DeleteFunc(ranges, func(r emptyRange) bool {
		return r.IsEmpty() || r.keyCount < s.engine.limits.minEmptyKeyCount || len(r.Start)+len(r.End) > maxEmptyRangeKeyBytes || time.Now().After(r.deadline)
	})
	slices.SortFunc(ranges, func(a, b emptyRange) int { return cmp.Compare(b.keyCount, a.keyCount) })
	return ranges[:min(len(ranges), maxEmptyRangeCount)]
}

// extendRanges returns the parts of ranges that no Put up to through has entered. After maxEventCount events it extends them less far.
func (s *emptyRangeSet) extendRanges(ranges []emptyRange, through Sequence, maxEventCount int) ([]emptyRange, error) {
	ranges = slices.DeleteFunc(s.selectLargest(slices.Clone(ranges)), func(r emptyRange) bool { return r.last < s.engine.getFloor() })
	last, from := through.Revision, through.Revision+1
	for _, r := range ranges {
		from = min(from, r.last+1)
	}
	if from > last {
		return ranges, nil
	}
	// Only Puts matter, and none of them is pending.
	checkFloor := func() error { return checkRetained(AtRevision(from-1), s.engine.getFloor()) }
	err := s.engine.walkStoredEvents(Sequence{Revision: from}, through, checkFloor, func(event *storedEvent) bool {
		put := &event.Version
		if maxEventCount--; maxEventCount < 0 {
			last = put.Sequence.Revision - 1
			return false
		}
		isEntered := func(r emptyRange) bool { return r.last < put.Sequence.Revision && r.Contains(put.Key) }
		for !event.IsDelete && slices.ContainsFunc(ranges, isEntered) {
			before := &ranges[slices.IndexFunc(ranges, isEntered)]
			before.keyCount /= 2
			after := *before
			before.End, after.Start = bytes.Clone(put.Key), GetSuccessorKey(put.Key)
			ranges = s.selectLargest(append(ranges, after))
		}
		return len(ranges) > 0
	})
	if errors.Is(err, ErrCompacted) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for index := range ranges {
		ranges[index].last = max(ranges[index].last, last)
	}
	return ranges, nil
}

// updateRanges extends the ranges towards a published revision, and returns them.
func (s *emptyRangeSet) updateRanges(revision Revision) ([]emptyRange, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ranges, err := s.extendRanges(s.getRanges(), AtRevision(revision), maxEmptyRangeEventCount)
	// A range that is too far behind would make each later update check the same events.
	ranges = slices.DeleteFunc(ranges, func(r emptyRange) bool { return r.last < revision })
	s.list.Store(&ranges)
	return ranges, err
}

// followEvents runs periodically, so that a read has few events to check.
func (s *emptyRangeSet) followEvents(context.Context) error {
	_, err := s.updateRanges(s.engine.published.Load().revision)
	return err
}

// removeFromRange returns the ascending parts of r that may have a live key at one of points. There is at least one, which may be empty.
func (s *emptyRangeSet) removeFromRange(r KeyRange, points []Sequence) (parts []KeyRange, err error) {
	ranges, lastPoint := s.getRanges(), points[len(points)-1]
	isUseful := func(known emptyRange) bool {
		return points[0].Compare(AtRevision(known.first)) >= 0 && known.Overlaps(r)
	}
	isBehind := func(revision Revision) bool {
		return slices.ContainsFunc(ranges, func(known emptyRange) bool { return known.last < revision && isUseful(known) })
	}
	if published := s.engine.published.Load().revision; isBehind(min(published, lastPoint.Revision)) {
		ranges, err = s.updateRanges(published)
	}
	if err == nil && isBehind(lastPoint.Revision) {
		// The Writer reads its own events, which may not be committed.
		ranges, err = s.extendRanges(ranges, lastPoint, maxEmptyRangeEventCount/16)
	}
	var found []KeyRange
	for _, known := range ranges {
		if known.last >= lastPoint.Revision && isUseful(known) {
			found = append(found, known.KeyRange)
		}
	}
	for _, empty := range MergeRanges(found) {
		if parts = append(parts, KeyRange{Start: r.Start, End: append([]byte{}, empty.Start...)}); empty.End == nil {
			return parts, err
		}
		r.Start = empty.End
	}
	return append(parts, r), err
}

// walkSkippingEmptyRanges is walkVersions for one step of a longer walk. It records the deleted keys at the step's start if they are many.
func (e *engine) walkSkippingEmptyRanges(r KeyRange, points []Sequence, keyBudget *int, visit func(*Version, int) bool) (nextKey []byte, err error) {
	parts, err := e.emptyRanges.removeFromRange(r, points)
	for isStopped := false; len(parts) > 0 && err == nil && !isStopped && nextKey == nil; parts = parts[1:] {
		nextKey, isStopped, err = e.walkRecordingEmptyRange(parts[0], points, keyBudget, visit)
	}
	return nextKey, err
}

func (e *engine) walkRecordingEmptyRange(r KeyRange, points []Sequence, keyBudget *int, visit func(*Version, int) bool) (nextKey []byte, isStopped bool, err error) {
	initialBudget, earlierSparseRange := *keyBudget, e.sparseRange.Load()
	var firstKey []byte
	deletedCount, hasVisited := 0, false
	nextKey, err = e.walkVersions(r, points, keyBudget, func(version *Version, pointIndex int) bool {
		if !hasVisited {
			firstKey, deletedCount, hasVisited = append([]byte{}, version.Key...), initialBudget-*keyBudget-1, true
		}
		isStopped = !visit(version, pointIndex)
		return !isStopped
	})
	if hasVisited {
		r.End = firstKey
	} else if deletedCount = initialBudget - *keyBudget; nextKey != nil {
		r.End = nextKey
	}
	if sparse := e.sparseRange.Load(); sparse != earlierSparseRange && sparse != nil {
		deletedCount += maxKeysPerIterator
	}
	if at := points[len(points)-1]; err == nil {
		e.emptyRanges.addRange(r, at.Revision, at.GetSuccessor().Revision-1, deletedCount)
	}
	return nextKey, isStopped, err
}
