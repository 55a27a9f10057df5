package watch

import "levee.example/levee/internal/base/compress"

// minCompressedBatchBytes is the size below which a batch repeats too little of itself.
const minCompressedBatchBytes = 2 << 10

// shouldCompress requires a slow network, because no other stream shares the work: a block of
// the history holds the keys of all watchers. Gzip costs so much that only paced work may use it.
func (s *Stream) shouldCompress(sizeBytes int, isCatchUp bool) bool {
	return (s.encoding == compress.Masked || s.encoding == compress.Gzip && isCatchUp) && sizeBytes >= minCompressedBatchBytes && s.transport.HasSlowPath()
}

// compressPiece compresses the whole message in p, unless it is incompressible or memory is short.
func (s *Stream) compressPiece(p *piece) {
	if p.reservation == nil || !p.reservation.TryGrow(int64(compress.GetScratchBytes(s.encoding, len(p.data)))) {
		return
	}
	// The framing has about the size of the piece's other overhead.
	defer p.reservation.Shrink(computePieceCostBytes(len(p.data)) + pieceOverheadBytes)
	segment := compress.Compress(s.encoding, [][]byte{p.data}, compress.StoreIn(p.data))
	if segment == nil {
		return
	}
	message := compress.NewMessage(s.encoding)
	message.AppendSegment(segment)
	p.compressed, p.messageBytes = message.Finish(nil)
}
