package scan

// maxRetainedBytes limits the Versions that a response keeps from measuring until
// sending, which saves it a second index walk. The stream's fixed cost covers them.
const maxRetainedBytes = 8 << 10

// newSpareBatches returns as many batches for one chunk of Versions as fit in
// sizeBytes. A batch's slices can have twice the capacity that they need.
func newSpareBatches(sizeBytes int64, chunkSizeBytes int) chan *versionBatch {
	batches := make(chan *versionBatch, sizeBytes/int64(2*max(chunkSizeBytes, maxRetainedBytes)))
	for range cap(batches) {
		batches <- &versionBatch{}
	}
	return batches
}

// borrowBatch lets the response's only selection retain a chunk of Versions, if a batch is free.
func (r *Response) borrowBatch() {
	select {
	case r.borrowedBatch = <-r.scanner.spareBatches:
		r.retainableBytes = int64(max(r.scanner.chunkSizeBytes, maxRetainedBytes))
	default:
	}
}

// returnBatch invalidates the Versions that were retained since borrowBatch.
func (r *Response) returnBatch() {
	if batch := r.borrowedBatch; batch != nil {
		// A stale Key would keep an outgrown array alive.
		clear(batch.versions)
		batch.versions, batch.keys = batch.versions[:0], batch.keys[:0]
		r.borrowedBatch, r.retainableBytes = nil, maxRetainedBytes
		r.scanner.spareBatches <- batch
	}
}

// returnBatchUnlessSmall keeps a borrowed batch from a response that waits for admission or for its client.
func (r *Response) returnBatchUnlessSmall(selected *selection) {
	if r.borrowedBatch == nil || selected != nil && selected.hasVersions && !selected.usesCache && selected.sizeBytes <= int64(r.scanner.chunkSizeBytes) {
		return
	}
	if selected != nil {
		selected.versions, selected.hasVersions = nil, false
	}
	r.returnBatch()
}
