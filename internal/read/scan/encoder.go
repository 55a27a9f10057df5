package scan

import (
	"cmp"
	"slices"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/storage/mvcc"
)

// An encoder reads and encodes a selection for one response. It is the pieceSource of
// the selections that the cache does not serve.
type encoder struct {
	reader    *reader
	selection *selection
	source    versionSource
	// pairCount key-values of encodedBytes in all are encoded so far.
	pairCount, encodedBytes int64
	nextPairBytes           int
}

// appendPairs runs one step, which appends key-value fields within the capacity of *output. It reports
// whether output is complete. nextPairBytes is then the size of the next field, or zero if there is none.
func (e *encoder) appendPairs(output *[]byte, batch *versionBatch) (isComplete bool, err error) {
	sizeBytes, freeBytes := 0, cap(*output)-len(*output)
	e.nextPairBytes = 0
	var sizeError error
	isDone, err := e.source.visitNext(batch, func(version *mvcc.Version) bool {
		pairBytes := getPairSizeBytes(version, e.selection.omit)
		if sizeBytes+pairBytes > freeBytes {
			e.nextPairBytes = pairBytes
			if e.selection.omit&mvcc.OmitValue == 0 {
				// The reservation for such a value would fail as retryable.
				sizeError = e.reader.scanner.store.CheckValueSize(version)
			}
		}
		if e.nextPairBytes > 0 || batch.isFull() {
			return false
		}
		sizeBytes += pairBytes
		batch.addVersion(version)
		return true
	})
	if err = cmp.Or(err, sizeError); err == nil && sizeBytes > 0 {
		*output, err = e.appendVersions(*output, batch.versions, sizeBytes)
		e.pairCount, e.encodedBytes = e.pairCount+int64(len(batch.versions)), e.encodedBytes+int64(sizeBytes)
		e.reader.scanner.metrics.privateBytes.Add(float64(sizeBytes))
	}
	if err == nil && e.selection.isMeasured && e.encodedBytes+int64(e.nextPairBytes) > e.selection.sizeBytes {
		err = errResultChanged
	}
	return isDone || e.nextPairBytes > 0, err
}

// appendVersions reads the values that the selection needs, and appends the key-value fields of versions, which have sizeBytes.
func (e *encoder) appendVersions(output []byte, versions []mvcc.Version, sizeBytes int) ([]byte, error) {
	field, omit := e.selection.field, e.selection.omit
	if omit&mvcc.OmitValue != 0 {
		for index := range versions {
			output = appendPair(output, field, &versions[index], nil, omit)
		}
		return output, nil
	}
	if e.selection.isReversed {
		// The store reads ascending keys sequentially, so the fields are written from the last to the first.
		slices.Reverse(versions)
		output = output[:len(output)+sizeBytes]
		offset := len(output)
		return output, e.reader.scanner.store.ReadValues(versions, func(index int, value []byte) {
			offset -= getPairSizeBytes(&versions[index], omit)
			appendPair(output[:offset], field, &versions[index], value, omit)
		})
	}
	err := e.reader.scanner.store.ReadValues(versions, func(index int, value []byte) {
		output = appendPair(output, field, &versions[index], value, omit)
	})
	return output, err
}

func (e *encoder) fillPiece(output *piece) (isLast bool, err error) {
	if e.selection.isMeasured {
		output.capacityBytes = getBufferSize(int(min(int64(output.capacityBytes), e.selection.sizeBytes-e.encodedBytes)))
	}
	startPairCount := e.pairCount
	var data []byte
	var compressed *compress.Segment
	err = e.reader.runSteps(func(batch *versionBatch) (bool, error) {
		if !output.tryReserve() {
			return true, nil
		}
		if data == nil {
			encoded := e.reader.scanner.buffers.allocateBuffer(output.capacityBytes)
			output.holdBuffer(encoded)
			data = encoded.data[:0]
		}
		isComplete, err := e.appendPairs(&data, batch)
		// The limit bounds the worker's memory for a piece that is one large value.
		if isComplete && output.encoding != compress.Identity && len(data) <= e.reader.scanner.chunkSizeBytes {
			compressed = e.reader.scanner.compressData(output.encoding, [][]byte{data}, len(data), compress.StoreIn(data))
		}
		return isComplete, err
	})
	if compressed != nil {
		output.appendSegmentRange(compressed, 0, len(data))
	} else {
		output.appendSlice(data)
	}
	output.pairCount, output.requiredBytes = e.pairCount-startPairCount, getBufferSize(e.nextPairBytes)
	return output.isReserved && e.nextPairBytes == 0, err
}

func (*encoder) suspendReading() {}

func (e *encoder) closeSource(bool) { e.source.releaseMemory() }
