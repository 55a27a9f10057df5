package scan

import (
	"bytes"
	"slices"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/mvcc"
)

// A selection is a query at a read point, and what the index says about its result.
type selection struct {
	query
	point mvcc.Sequence

	// isMeasured is false if only stopKey and usesCache are set.
	isMeasured bool
	// pairCount key-values are returned, in fields of sizeBytes in all.
	pairCount, sizeBytes int64
	// keyCount and hasMore are the count and more fields of a RangeResponse.
	keyCount int64
	hasMore  bool
	// stopKey ends the part of keyRange that holds the candidates; nil is unbounded.
	stopKey []byte
	// versionBytes is the memory that the Versions of all candidates need, and valueBytes that of their values.
	versionBytes, valueBytes               int64
	largestVersionBytes, largestValueBytes int64
	// versions is the ordered result if hasVersions, which saves a second walk.
	versions    []mvcc.Version
	hasVersions bool
	// usesCache selects the block cache as the source.
	usesCache bool
}

// estimateRangeBytes extrapolates the size of a result that is not empty to the whole key range.
func (s *selection) estimateRangeBytes() int64 { return s.sizeBytes / s.pairCount * s.keyCount }

func getVersionSizeBytes(version *mvcc.Version) int {
	return int(unsafe.Sizeof(*version)) + len(version.Key)
}

// measureSelection computes the size and counts of a query's result. It returns
// nil as soon as the size is known to exceed maxSizeBytes.
func (r *Response) measureSelection(q query, point mvcc.Sequence, maxSizeBytes int64) (*selection, error) {
	s := &selection{query: q, point: point, stopKey: q.keyRange.End, isMeasured: true, hasVersions: true}
	if q.isCountOnly {
		var err error
		s.keyCount, err = r.countKeys(q.keyRange, point)
		return s, err
	}
	if q.limit < q.candidateLimit {
		// The size of the candidates says nothing about the size of the result.
		maxSizeBytes = noLimit
	}
	remaining, isStopped := q.keyRange, false
	if q.isCacheable() && q.isContinuation && !q.keyRange.IsSingleKey() {
		remaining, isStopped = r.walkCachedKeys(remaining, point, s.addCandidate)
		s.hasVersions = s.pairCount == 0
	}
	if !isStopped {
		retained := r.borrowedBatch
		if retained == nil {
			retained = &versionBatch{}
		}
		err := r.walkRange(remaining, point, func(version *mvcc.Version) bool {
			if !q.filter.matchesVersion(version) {
				s.keyCount++
				return true
			}
			if isStopped = !s.addCandidate(version.Key, getPairSizeBytes(version, s.omit)); isStopped {
				return false
			}
			s.valueBytes += int64(version.ValueSizeBytes)
			s.largestValueBytes = max(s.largestValueBytes, int64(version.ValueSizeBytes))
			s.largestVersionBytes = max(s.largestVersionBytes, int64(getVersionSizeBytes(version)))
			if s.hasVersions = s.hasVersions && s.versionBytes <= r.retainableBytes; s.hasVersions {
				retained.addVersion(version)
			}
			return s.sizeBytes <= maxSizeBytes
		})
		if err != nil {
			return nil, err
		}
		s.versions = retained.versions
	}
	if s.sizeBytes > maxSizeBytes {
		return nil, nil
	}
	s.hasMore = isStopped || s.pairCount > q.limit
	if s.hasVersions = s.hasVersions && (q.order.target != pb.RangeRequest_VALUE || s.pairCount <= 1); s.hasVersions {
		r.retainableBytes -= s.versionBytes
	} else {
		s.versions = nil
	}
	s.usesCache = q.isCacheable() && s.pairCount > 1 && (s.sizeBytes > int64(r.scanner.chunkSizeBytes) || q.isContinuation && s.hasMore)
	if isStopped {
		var err error
		if s.keyCount, err = r.countKeys(q.keyRange, point); err != nil {
			return nil, err
		}
	}
	if q.isSorted() {
		return s, r.measureSorted(s)
	}
	return s, nil
}

// addCandidate counts a version that passed the filter, or sets stopKey and returns false if the candidates are complete.
func (s *selection) addCandidate(key []byte, sizeBytes int) bool {
	if s.pairCount == s.candidateLimit {
		s.stopKey = bytes.Clone(key)
		return false
	}
	s.keyCount++
	s.pairCount++
	s.sizeBytes += int64(sizeBytes)
	s.versionBytes += int64(getVersionSizeBytes(&mvcc.Version{Key: key}))
	return true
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
	source, err := r.newVersionSource(s)
	if err != nil {
		return err
	}
	defer source.releaseMemory()
	var versions []mvcc.Version
	var sizeBytes, versionBytes int64
	_, err = source.visitRemaining(func(version *mvcc.Version) bool {
		sizeBytes += int64(getPairSizeBytes(version, s.omit))
		if versionBytes += int64(getVersionSizeBytes(version)); versionBytes <= r.retainableBytes {
			versions = append(versions, version.Clone())
		}
		return true
	})
	s.pairCount, s.sizeBytes = s.limit, sizeBytes
	if !s.hasVersions && versionBytes <= r.retainableBytes {
		s.versions, s.hasVersions = versions, true
		r.retainableBytes -= versionBytes
	}
	return err
}
