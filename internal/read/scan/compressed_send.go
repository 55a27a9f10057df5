package scan

import (
	"errors"

	"levee.example/levee/internal/base/compress"
)

const (
	// maxExpansionFactor limits the decoded size of a compressed chunk, relative to the chunk size.
	maxExpansionFactor = 2
	// A compressed page is complete before its first byte is sent. It holds at most maxPageChunkCount chunks
	// of memory, which its first sampleChunkCount chunks predict.
	maxPageChunkCount = 48
	sampleChunkCount  = 8
)

var errPageNotCompressed = errors.New("the compressed page does not fit in its memory")

// A segmentRange is the decoded bytes [start, end) of a segment. It precedes the slice of its piece that has sliceIndex.
type segmentRange struct {
	segment                *compress.Segment
	start, end, sliceIndex int
}

func (p *piece) appendSegmentRange(source *compress.Segment, start, end int) {
	if len(p.segmentRanges) == 0 || p.segmentRanges[len(p.segmentRanges)-1].segment != source {
		p.wireBytes += source.EncodedBytes
	}
	p.segmentRanges = append(p.segmentRanges, segmentRange{source, start, end, len(p.slices)})
	p.sizeBytes += end - start
}

func (p *piece) appendToMessage(message *compress.Message) {
	nextIndex := 0
	appendSlices := func(endIndex int) {
		for ; nextIndex < endIndex; nextIndex++ {
			message.AppendLiteral(p.slices[nextIndex])
		}
	}
	for _, part := range p.segmentRanges {
		appendSlices(part.sliceIndex)
		message.AppendRange(part.segment, part.start, part.end)
	}
	appendSlices(len(p.slices))
}

// selectEncoding returns the encoding of the next message. On a fast network, Gzip costs a client more time than it saves.
func (r *Response) selectEncoding() compress.Encoding {
	if !r.isStarted {
		r.acceptedEncoding = r.stream.SelectEncoding()
	}
	if r.acceptedEncoding == compress.Gzip && !r.stream.HasSlowPath() {
		return compress.Identity
	}
	return r.acceptedEncoding
}

// writeMessage sends pieces as one message, which is compressed if any of them has a segment.
func (r *Response) writeMessage(encoding compress.Encoding, pieces ...*piece) error {
	var buffers [][]byte
	sizeBytes, isCompressed := 0, false
	for _, part := range pieces {
		sizeBytes, isCompressed = sizeBytes+part.sizeBytes, isCompressed || len(part.segmentRanges) > 0
	}
	if r.isStarted = true; isCompressed {
		message := compress.NewMessage(encoding)
		for _, part := range pieces {
			part.appendToMessage(message)
		}
		decodedBytes := sizeBytes
		buffers, sizeBytes = message.Finish(nil)
		r.scanner.metrics.savedBytes.Add(float64(max(decodedBytes-sizeBytes, 0)))
		r.stream.BeginCompressedMessage(sizeBytes)
	} else {
		buffers = pieces[0].slices
		for _, part := range pieces[1:] {
			buffers = append(buffers, part.slices...)
		}
		r.stream.BeginMessage(sizeBytes)
	}
	return r.stream.WritePiece(buffers, nil, func() {
		for _, part := range pieces {
			part.discardContents()
		}
	})
}

// sendCompressedPage sends a response whose only insertion is selected. If it returns errPageNotCompressed, nothing was sent.
func (r *Response) sendCompressedPage(selected *selection, encoding compress.Encoding) error {
	if err := r.admitResponse(selected, r.getSizeBytes()); err != nil {
		return err
	}
	var pieces []*piece
	var heldBytes, sizeBytes float64
	chunkSizeBytes := float64(r.scanner.chunkSizeBytes)
	err := r.readPieces(selected, func() compress.Encoding { return encoding }, func(output *piece, isLast bool) error {
		pieces, r.holdsPieces = append(pieces, output), true
		heldBytes, sizeBytes = heldBytes+float64(output.heldBytes), sizeBytes+float64(output.sizeBytes)
		switch {
		case isLast && int64(sizeBytes) != selected.sizeBytes:
			return errResultChanged
		case !isLast && sizeBytes >= sampleChunkCount*chunkSizeBytes &&
			(heldBytes >= sizeBytes || heldBytes/sizeBytes*float64(selected.sizeBytes) > maxPageChunkCount*chunkSizeBytes):
			return errPageNotCompressed
		}
		return nil
	})
	if r.holdsPieces = false; err != nil {
		for _, part := range pieces {
			part.discardContents()
		}
		// The tokens of the discarded pieces pay for the next ones.
		r.sentBytes = 0
		return err
	}
	offset := r.insertions[0].offset
	pieces[0].setPrefix(r.literal[:offset])
	pieces[len(pieces)-1].appendSlice(r.literal[offset:])
	return r.writeMessage(encoding, pieces...)
}
