package scan

import (
	"levee.example/levee/internal/storage/mvcc"
)

// A versionSource yields the versions of a selection in the order of the response.
type versionSource interface {
	// visitNext calls accept until it returns false, or the versions or the current step end. The
	// refused version is the first of the next call. The argument of accept is valid only during the call.
	// batch is empty, and is scratch space of a call that does not call accept.
	visitNext(batch *versionBatch, accept func(*mvcc.Version) bool) (isDone bool, err error)
	releaseMemory()
}

func (r *Response) newVersionSource(s *selection) (versionSource, error) {
	switch {
	case s.hasVersions:
		return &retainedSource{versions: s.versions}, nil
	case s.isSorted():
		return r.newSortedSource(s)
	}
	return r.newCandidateSource(s), nil
}

// retainedSource yields versions that are in memory.
type retainedSource struct{ versions []mvcc.Version }

func (s *retainedSource) visitNext(_ *versionBatch, accept func(*mvcc.Version) bool) (bool, error) {
	for len(s.versions) > 0 && accept(&s.versions[0]) {
		s.versions = s.versions[1:]
	}
	return len(s.versions) == 0, nil
}

func (*retainedSource) releaseMemory() {}

// candidateSource yields the versions that pass the filter, in the order of the walk.
type candidateSource struct {
	reader         *reader
	filter         revisionFilter
	walk           walk
	remainingCount int64
	// skippedCount versions precede the first one that is yielded.
	skippedCount int64
}

func (r *reader) newCandidateSource(s *selection) *candidateSource {
	return &candidateSource{reader: r, filter: s.filter, walk: s.newWalk(), remainingCount: s.candidateCount}
}

func (s *candidateSource) visitNext(_ *versionBatch, accept func(*mvcc.Version) bool) (bool, error) {
	isRefused, keyBytes := false, 0
	isDone, err := s.reader.advanceWalk(&s.walk, func(version *mvcc.Version) bool {
		if !s.filter.matchesVersion(version) {
			return true
		}
		if s.skippedCount > 0 {
			s.skippedCount--
		} else if !accept(version) {
			s.walk.resumeAt(version.Key)
			isRefused, keyBytes = true, len(version.Key)
			return false
		}
		s.remainingCount--
		return s.remainingCount > 0
	})
	if !isRefused || err != nil {
		return isDone, err
	}
	return false, s.reader.state.reserveKey(keyBytes)
}

func (*candidateSource) releaseMemory() {}

// A versionBatch holds copies of versions, with their keys in shared arrays.
type versionBatch struct {
	versions []mvcc.Version
	keys     []byte
}

// maxBatchBytes is the size of a batch at which its step ends.
const maxBatchBytes = 256 << 10

func (b *versionBatch) addVersion(version *mvcc.Version) {
	b.keys = append(b.keys, version.Key...)
	b.versions = append(b.versions, *version)
	b.versions[len(b.versions)-1].Key = b.keys[len(b.keys)-len(version.Key):]
}

func (b *versionBatch) getSizeBytes() int64 {
	return int64(len(b.versions)*versionStructBytes + len(b.keys))
}

func (b *versionBatch) isFull() bool { return b.getSizeBytes() >= maxBatchBytes }

// cloneVersions returns a copy that needs exactly getSizeBytes.
func (b *versionBatch) cloneVersions() []mvcc.Version {
	clone := versionBatch{versions: make([]mvcc.Version, 0, len(b.versions)), keys: make([]byte, 0, len(b.keys))}
	for index := range b.versions {
		clone.addVersion(&b.versions[index])
	}
	return clone.versions
}

func (b *versionBatch) clearVersions() {
	// A stale Key would keep an outgrown array alive.
	clear(b.versions)
	b.versions, b.keys = b.versions[:0], b.keys[:0]
}
