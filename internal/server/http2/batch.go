package http2

import (
	"sync"
	"unsafe"

	"golang.org/x/net/http2"
)

const (
	// maxCopiedBytes is the size up to which a copy costs less than an element of the vector.
	maxCopiedBytes = 256
	// maxVectorLength is below IOV_MAX.
	maxVectorLength  = 256
	scratchBytes     = 8 << 10
	batchMemoryBytes = int(unsafe.Sizeof(batch{}))
)

// batch is the frames of one write. It references large buffers, and joins frame headers and small buffers in scratch.
type batch struct {
	vector  [][]byte
	scratch []byte
	// bulkBytes of sizeBytes are data of PriorityBulk.
	sizeBytes, bulkBytes int
	// endsInScratch means that the last element of vector ends where scratch does.
	endsInScratch bool
	// completedItems are released after the write.
	completedItems *outputItem
	// referencesItems means that vector has a buffer of an item. isDetached is set by TryDetachWrite.
	referencesItems, isDetached bool

	vectorArray  [maxVectorLength][]byte
	scratchArray [scratchBytes]byte
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func acquireBatch() *batch {
	b := batches.Get().(*batch)
	b.vector, b.scratch, b.sizeBytes, b.endsInScratch = b.vectorArray[:0], b.scratchArray[:0], 0, false
	return b
}

func releaseBatch(b *batch) {
	clear(b.vector)
	b.completedItems, b.bulkBytes, b.referencesItems, b.isDetached = nil, 0, false, false
	batches.Put(b)
}

// hasCapacity reports whether a frame header and one more buffer fit.
func (b *batch) hasCapacity() bool {
	return len(b.vector)+2 <= maxVectorLength && len(b.scratch)+frameHeaderBytes+maxCopiedBytes <= scratchBytes
}

func (b *batch) addBuffer(buffer []byte) {
	b.sizeBytes += len(buffer)
	if len(buffer) > maxCopiedBytes {
		b.vector, b.endsInScratch = append(b.vector, buffer), false
		return
	}
	copy(b.extendScratch(len(buffer)), buffer)
}

// extendScratch adds the next sizeBytes of scratch to the vector, and returns them.
func (b *batch) extendScratch(sizeBytes int) []byte {
	offset := len(b.scratch)
	if !b.endsInScratch {
		b.vector, b.endsInScratch = append(b.vector, b.scratch[offset:]), true
	}
	last := &b.vector[len(b.vector)-1]
	*last, b.scratch = (*last)[:len(*last)+sizeBytes], b.scratch[:offset+sizeBytes]
	return b.scratch[offset:]
}

// addHeaders adds the frames of item. With needsReset, it then tells the client to stop sending.
func (b *batch) addHeaders(item *outputItem, needsReset bool) {
	// Frames that addBuffer copies are encoded at their destination.
	var frames []byte
	if len(item.headers) <= maxCopiedBytes/2 {
		frames = b.scratch[len(b.scratch):]
	}
	if frames = appendHeaderFrames(frames, item.stream.id, item.headers, item.endsStream); needsReset {
		frames = appendReset(frames, item.stream.id, http2.ErrCodeNo)
	}
	b.addBuffer(frames)
}

// addData moves between 1 and limitBytes bytes of item into one DATA frame.
func (b *batch) addData(item *outputItem, limitBytes int) (payloadBytes int) {
	header := b.extendScratch(frameHeaderBytes)
	b.sizeBytes += frameHeaderBytes
	for payloadBytes == 0 || !item.separatesBuffers && payloadBytes < limitBytes && len(item.buffers) > 0 && b.hasCapacity() {
		sizeBytes := min(len(item.buffers[0]), limitBytes-payloadBytes)
		b.addBuffer(item.buffers[0][:sizeBytes])
		b.referencesItems = b.referencesItems || !b.endsInScratch
		item.buffers = skipBytes(item.buffers, sizeBytes)
		payloadBytes += sizeBytes
	}
	appendFrameHeader(header[:0], http2.FrameData, 0, item.stream.id, payloadBytes)
	return payloadBytes
}

func (b *batch) addCompletedItem(item *outputItem) {
	item.next, b.completedItems = b.completedItems, item
}
