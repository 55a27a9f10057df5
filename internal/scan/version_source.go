package scan

import (
	"bytes"

	"levee.example/levee/internal/mvcc"
)

// A versionSource yields the versions of a selection in the order of the response.
type versionSource interface {
	// visitRemaining calls accept until it returns false or the versions end. The
	// refused version is the first of the next call. Its argument is valid only
	// during the call, and it must not block.
	visitRemaining(accept func(*mvcc.Version) bool) (isDone bool, err error)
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

func (s *retainedSource) visitRemaining(accept func(*mvcc.Version) bool) (bool, error) {
	for len(s.versions) > 0 && accept(&s.versions[0]) {
		s.versions = s.versions[1:]
	}
	return len(s.versions) == 0, nil
}

func (*retainedSource) releaseMemory() {}

// candidateSource yields the versions that pass the filter, in key order.
type candidateSource struct {
	reader    *reader
	selection *selection
	remaining mvcc.KeyRange
}

func (r *reader) newCandidateSource(s *selection) *candidateSource {
	return &candidateSource{reader: r, selection: s, remaining: mvcc.KeyRange{Start: s.keyRange.Start, End: s.stopKey}}
}

func (s *candidateSource) visitRemaining(accept func(*mvcc.Version) bool) (bool, error) {
	isDone := true
	err := s.reader.walkRange(s.remaining, s.selection.point, func(version *mvcc.Version) bool {
		if s.selection.filter.matchesVersion(version) && !accept(version) {
			s.remaining.Start, isDone = bytes.Clone(version.Key), false
		}
		return isDone
	})
	return isDone, err
}

func (*candidateSource) releaseMemory() {}

// A versionBatch holds copies of versions, with their keys in shared arrays.
type versionBatch struct {
	versions []mvcc.Version
	keys     []byte
}

func (b *versionBatch) addVersion(version *mvcc.Version) {
	b.keys = append(b.keys, version.Key...)
	b.versions = append(b.versions, *version)
	b.versions[len(b.versions)-1].Key = b.keys[len(b.keys)-len(version.Key):]
}

// appendPairs reads the values that the selection needs, and appends the key-value fields of versions.
func (r *reader) appendPairs(output []byte, s *selection, versions []mvcc.Version) ([]byte, error) {
	startSizeBytes := len(output)
	var err error
	if s.omit&mvcc.OmitValue != 0 {
		for index := range versions {
			output = appendPair(output, s.field, &versions[index], nil, s.omit)
		}
	} else if len(versions) > 0 {
		err = r.scanner.store.ReadValues(versions, func(index int, value []byte) {
			output = appendPair(output, s.field, &versions[index], value, s.omit)
		})
	}
	r.scanner.metrics.privateBytes.Add(float64(len(output) - startSizeBytes))
	return output, err
}

// An encoder is the pieceSource of selections that the cache cannot serve.
type encoder struct {
	reader    *reader
	selection *selection
	source    versionSource
}

func (e *encoder) fillPiece(output *piece) (isLast bool, err error) {
	var batch versionBatch
	var sizeBytes, versionBytes int
	isLast, err = e.source.visitRemaining(func(version *mvcc.Version) bool {
		pairBytes := getPairSizeBytes(version, e.selection.omit)
		versionBytes += getVersionSizeBytes(version)
		if output.requiredBytes = getBufferSize(sizeBytes+pairBytes) + versionBytes; output.requiredBytes > output.capacityBytes {
			return false
		}
		sizeBytes += pairBytes
		batch.addVersion(version)
		return true
	})
	if err != nil || sizeBytes == 0 {
		return isLast, err
	}
	encoded := e.reader.scanner.buffers.allocateBuffer(sizeBytes)
	output.holdBuffer(encoded)
	output.appendSlice(encoded.data[:sizeBytes])
	output.pairCount = int64(len(batch.versions))
	return isLast, e.reader.runPaced(func() error {
		_, err := e.reader.appendPairs(encoded.data[:0], e.selection, batch.versions)
		return err
	})
}

func (*encoder) suspendReading() {}

func (e *encoder) holdsContendedMemory() bool {
	_, isSorting := e.source.(*sortedSource)
	return isSorting && e.reader.scanner.sortPool.HasWaiters()
}

func (e *encoder) closeSource(bool) { e.source.releaseMemory() }
