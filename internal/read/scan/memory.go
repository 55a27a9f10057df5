package scan

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/budget"
)

// A buffer is recycled, reference-counted memory. Blocks consist of equally
// sized buffers, called pages, so a piece in the transport keeps alive only the
// pages that it refers to.
type buffer struct {
	data           []byte
	referenceCount atomic.Int32
	// pool is nil for a buffer that is too large to recycle.
	pool *sync.Pool
}

const (
	// A buffer above maxChunkSizeBytes holds one large value, and its size is a multiple of largeBufferUnitBytes.
	largeBufferUnitBytes = 64 << 10
	maxPooledBufferBytes = 2 << 20
	// A run is consecutive key-values of a block. runOverheadBytes is the memory that describes
	// one in a piece and in the transport. The first freeRunCount of a piece are not charged.
	runOverheadBytes = 96
	freeRunCount     = 32
)

// bufferPool recycles buffers by size class, so that reads create almost no garbage.
type bufferPool struct {
	// classes is indexed by the binary logarithm of the size, and largeClasses by the size in units.
	classes      [bits.UintSize]sync.Pool
	largeClasses [maxPooledBufferBytes/largeBufferUnitBytes + 1]sync.Pool
}

// getBufferSize returns the size of the buffer that allocateBuffer returns for sizeBytes.
func getBufferSize(sizeBytes int) int {
	if sizeBytes > maxChunkSizeBytes {
		return (sizeBytes + largeBufferUnitBytes - 1) &^ (largeBufferUnitBytes - 1)
	}
	return 1 << bits.Len(uint(max(sizeBytes, 1)-1))
}

// allocateBuffer returns a buffer with one reference and undefined contents.
func (p *bufferPool) allocateBuffer(sizeBytes int) *buffer {
	sizeBytes = getBufferSize(sizeBytes)
	var pool *sync.Pool
	var result *buffer
	if sizeBytes <= maxChunkSizeBytes {
		pool = &p.classes[bits.TrailingZeros(uint(sizeBytes))]
	} else if sizeBytes <= maxPooledBufferBytes {
		pool = &p.largeClasses[sizeBytes/largeBufferUnitBytes]
	}
	if pool != nil {
		result, _ = pool.Get().(*buffer)
	}
	if result == nil {
		result = &buffer{data: make([]byte, sizeBytes), pool: pool}
	}
	result.referenceCount.Store(1)
	return result
}

func (b *buffer) addReference() *buffer {
	b.referenceCount.Add(1)
	return b
}

func (b *buffer) removeReference() {
	switch count := b.referenceCount.Add(-1); {
	case count < 0:
		panic("scan: buffer referenceCount is negative")
	case count == 0 && b.pool != nil:
		b.pool.Put(b)
	}
}

// A piece is one write to the transport: whole key-value fields, the buffers
// that hold them, and the reservation that pays for those buffers.
type piece struct {
	stream Stream
	// reservation may be nil although isReserved.
	reservation *budget.Reservation
	isReserved  bool
	// heldBytes is the size of buffers, segments and runs; heldBytes <= capacityBytes, the reserved size.
	heldBytes, capacityBytes int
	// requiredBytes is the capacity that the next key-value needs, if not even that one fitted.
	requiredBytes int
	runCount      int

	buffers []*buffer
	// slices holds the bytes to send. The first is reserved for a prefix.
	slices [][]byte
	// segmentRanges go between the slices. They are in encoding.
	segmentRanges []segmentRange
	encoding      compress.Encoding
	// sizeBytes is the size of the decoded contents, and wireBytes about that of the encoded ones.
	sizeBytes, wireBytes int
	pairCount            int64
}

func newPiece(stream Stream, encoding compress.Encoding, capacityBytes int) *piece {
	return &piece{
		stream:        stream,
		encoding:      encoding,
		capacityBytes: capacityBytes,
		buffers:       make([]*buffer, 0, pagesPerChunk),
		slices:        make([][]byte, 1, 2*pagesPerChunk),
	}
}

// tryReserve reports whether capacityBytes are reserved. It does not wait.
func (p *piece) tryReserve() bool {
	if !p.isReserved {
		p.reservation, p.isReserved = p.stream.TryReservePiece(int64(p.capacityBytes))
	}
	return p.isReserved
}

func (p *piece) reserveMemory() (err error) {
	p.reservation, err = p.stream.ReservePiece(int64(p.capacityBytes))
	p.isReserved = err == nil
	return err
}

// holdBuffer takes over one reference to held.
func (p *piece) holdBuffer(held *buffer) {
	p.buffers = append(p.buffers, held)
	p.heldBytes += len(held.data)
}

// tryChargeRun reports whether one more run fits in capacityBytes.
func (p *piece) tryChargeRun() bool {
	if p.runCount >= freeRunCount {
		if p.heldBytes+runOverheadBytes > p.capacityBytes {
			return false
		}
		p.heldBytes += runOverheadBytes
	}
	p.runCount++
	return true
}

func (p *piece) appendSlice(data []byte) {
	p.slices = append(p.slices, data)
	p.sizeBytes, p.wireBytes = p.sizeBytes+len(data), p.wireBytes+len(data)
}

func (p *piece) setPrefix(data []byte) {
	p.slices[0] = data
	p.sizeBytes, p.wireBytes = p.sizeBytes+len(data), p.wireBytes+len(data)
}

// releaseBuffers is the transport's callback.
func (p *piece) releaseBuffers() {
	for _, held := range p.buffers {
		held.removeReference()
	}
}

// discardContents releases the buffers and the reservation of p.
func (p *piece) discardContents() {
	p.releaseBuffers()
	p.reservation.Release()
}
