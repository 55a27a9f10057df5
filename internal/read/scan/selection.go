package scan

import (
	"bytes"
	"slices"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	versionStructBytes = int(unsafe.Sizeof(mvcc.Version{}))
	// maxSortedRetainedBytes limits the result of a sort that a response keeps, which saves it a second sort.
	maxSortedRetainedBytes = 64 << 10
)

// A selection is a query at a read point, and what the index says about its result.
type selection struct {
	query
	point mvcc.Sequence

	// isMeasured is false if only candidateCount, stopKey, usesCache and isShort are set.
	isMeasured bool
	// isShort marks a selection that is not measured, and was admitted as a short list.
	isShort bool
	// pairCount key-values are returned, in fields of sizeBytes in all.
	pairCount, sizeBytes int64
	// keyCount and hasMore are the count and more fields of a RangeResponse.
	keyCount int64
	hasMore  bool
	// The result is taken from the first candidateCount versions that pass the filter.
	candidateCount int64
	// versionBytes is the memory that the Versions of all candidates need, and valueBytes that of their values.
	versionBytes, valueBytes           int64
	longestKeyBytes, largestValueBytes int
	// versions is the ordered result if hasVersions, which saves a second walk. It is charged as retainedBytes.
	versions      []mvcc.Version
	retainedBytes int64
	hasVersions   bool
	// usesCache selects the block cache as the source. stopKey then ends the result; nil is unbounded.
	usesCache bool
	stopKey   []byte
}

// estimateRangeBytes extrapolates the size of a result that is not empty to the whole key range.
func (s *selection) estimateRangeBytes() int64 { return s.sizeBytes / s.pairCount * s.keyCount }

// exceedsSize is false for a whole stream of one key, which must not wait for admission.
func (s *selection) exceedsSize(maxSizeBytes int64) bool {
	return s.sizeBytes > maxSizeBytes && (s.pairCount > 1 || !s.isWholeStream)
}

func (s *selection) newWalk() walk {
	w := walk{remaining: s.keyRange, point: s.point, isReversed: s.isReversed}
	if s.isDifference {
		w.minModRevision = mvcc.Revision(s.filter.minMod)
	}
	return w
}

func getVersionSizeBytes(version *mvcc.Version) int { return versionStructBytes + len(version.Key) }

// measureSelection computes the size and counts of a query's result. It returns
// nil as soon as the size is known to exceed maxSizeBytes.
func (r *Response) measureSelection(q query, point mvcc.Sequence, maxSizeBytes int64) (_ *selection, err error) {
	s := &selection{query: q, point: point, stopKey: q.keyRange.End, isMeasured: true}
	if q.isCountOnly {
		s.keyCount, err = r.countKeys(q.keyRange, point)
		return s, err
	}
	if q.isDifference {
		return r.measureDifference(s, maxSizeBytes)
	}
	if q.limit < q.candidateLimit {
		// The size of the candidates says nothing about the size of the result.
		maxSizeBytes = noLimit
	}
	if err := r.measureCandidates(s, maxSizeBytes); err != nil || s.exceedsSize(maxSizeBytes) {
		return nil, err
	}
	if s.hasMore {
		if s.keyCount, err = r.countKeys(q.keyRange, point); err != nil {
			return nil, err
		}
	}
	if s.hasMore = s.hasMore || s.pairCount > q.limit; q.isSorted() {
		return s, r.measureSorted(s)
	}
	return s, nil
}

// measureCandidates sets hasMore if a candidate follows the first candidateLimit.
func (r *Response) measureCandidates(s *selection, maxSizeBytes int64) error {
	chunkSizeBytes := int64(r.scanner.chunkSizeBytes)
	isForCache := func() bool {
		return s.isCacheable() && s.pairCount > 1 && (s.sizeBytes > chunkSizeBytes || s.isContinuation && s.hasMore)
	}
	addCandidate := func(key []byte, sizeBytes int) bool {
		if s.hasMore = s.pairCount == s.candidateLimit; s.hasMore {
			if s.usesCache = isForCache() && r.state.tryReserve(int64(len(key))); s.usesCache {
				s.stopKey = bytes.Clone(key)
			}
			return false
		}
		s.keyCount++
		s.pairCount++
		s.sizeBytes += int64(sizeBytes)
		s.versionBytes += int64(versionStructBytes + len(key))
		s.longestKeyBytes = max(s.longestKeyBytes, len(key))
		return !s.exceedsSize(maxSizeBytes)
	}
	w, isStopped := s.newWalk(), false
	if s.isCacheable() && s.isContinuation && !s.keyRange.IsSingleKey() {
		w.remaining, isStopped = r.walkSharedKeys(w.remaining, s.point, addCandidate)
	}
	if !isStopped {
		if err := r.runSteps(func(batch *versionBatch) (bool, error) {
			isRetainable := s.pairCount == 0
			isDone, err := r.advanceWalk(&w, func(version *mvcc.Version) bool {
				if !s.filter.matchesVersion(version) {
					s.keyCount++
					return true
				}
				if !addCandidate(version.Key, getPairSizeBytes(version, s.omit)) {
					return false
				}
				s.valueBytes += int64(version.ValueSizeBytes)
				s.largestValueBytes = max(s.largestValueBytes, version.ValueSizeBytes)
				isRetainable = isRetainable && !batch.isFull() && r.insertedBytes <= chunkSizeBytes &&
					(s.pairCount == 1 || s.order.target != pb.RangeRequest_VALUE && s.sizeBytes <= chunkSizeBytes)
				if isRetainable {
					batch.addVersion(version)
				}
				return true
			})
			if isDone && isRetainable && !s.usesCache && r.state.tryReserve(batch.getSizeBytes()) {
				s.versions, s.retainedBytes, s.hasVersions = batch.cloneVersions(), batch.getSizeBytes(), true
			}
			return isDone, err
		}); err != nil {
			return err
		}
	}
	s.candidateCount, s.usesCache = s.pairCount, s.usesCache || !s.hasMore && isForCache()
	if s.hasVersions {
		return nil
	}
	// A refusal must come before the first byte of the response.
	return r.state.reserveKey(s.longestKeyBytes + 1)
}

// measureSorted turns the measurements of the candidates into those of the sorted and limited result.
func (r *Response) measureSorted(s *selection) error {
	if s.hasVersions {
		slices.SortFunc(s.versions, func(a, b mvcc.Version) int { return s.order.compareVersions(&a, &b, nil, nil) })
		s.versions = s.versions[:min(s.pairCount, s.limit)]
	}
	if s.pairCount <= s.limit {
		return nil
	}
	if !s.hasVersions && r.heldCost == 0 {
		// Thousands of sorts that advance together would all end late.
		defer func(previous admissionState) {
			r.releaseSlot()
			r.admissionState = previous
		}(r.admissionState)
		if err := r.admitResponse(s, s.sizeBytes); err != nil {
			return err
		}
	}
	source, err := r.newVersionSource(s)
	if err != nil {
		return err
	}
	defer source.releaseMemory()
	var versions []mvcc.Version
	if sizeBytes := s.limit * int64(versionStructBytes+s.longestKeyBytes); !s.hasVersions &&
		r.state.sizeBytes+sizeBytes <= maxSortedRetainedBytes && r.state.tryReserve(sizeBytes) {
		versions, s.retainedBytes = make([]mvcc.Version, 0, s.limit), sizeBytes
	}
	s.pairCount, s.sizeBytes = s.limit, 0
	err = r.runSteps(func(batch *versionBatch) (bool, error) {
		return source.visitNext(batch, func(version *mvcc.Version) bool {
			if s.sizeBytes += int64(getPairSizeBytes(version, s.omit)); versions != nil {
				versions = append(versions, version.Clone())
			}
			return true
		})
	})
	if versions != nil {
		s.versions, s.hasVersions = versions, true
	}
	return err
}

// dropVersions frees what a walk can read again. A response calls it before it waits for its client or for other lists.
func (r *Response) dropVersions() {
	for _, inserted := range r.insertions {
		if s := inserted.selection; s.hasVersions && !s.isSorted() && r.state.sizeBytes > coveredStateBytes {
			r.state.releaseBytes(s.retainedBytes)
			s.versions, s.retainedBytes, s.hasVersions = nil, 0, false
		}
	}
}
