package mvcc

import "errors"

// maxInsertionCount concurrent insertions exceed the rate at which the Writer produces key rows.
const maxInsertionCount = 4

// keyRowInserter commits batches of key rows on other goroutines. A key row goes to a random position of the
// memtable, which costs more than the rest of a Put. No two have the same row key, so their order has no effect.
type keyRowInserter struct {
	// openBatch collects the rows of the next insertion.
	openBatch *indexBatch
	// Every other batch is running, in finishedBatches, or in idleBatches.
	idleBatches     []*indexBatch
	finishedBatches chan *indexBatch
}

func newKeyRowInserter(e *engine) *keyRowInserter {
	i := &keyRowInserter{openBatch: newIndexBatch(e), finishedBatches: make(chan *indexBatch, maxInsertionCount)}
	for range maxInsertionCount {
		i.idleBatches = append(i.idleBatches, newIndexBatch(e))
	}
	return i
}

// startInsertion commits openBatch in the background, and replaces it. It returns the error of an earlier insertion.
// The event rows of its key rows must be in the index or in openBatch.
func (i *keyRowInserter) startInsertion() error {
	batch := i.openBatch
	if lastIndex := len(i.idleBatches) - 1; lastIndex >= 0 {
		i.openBatch, i.idleBatches = i.idleBatches[lastIndex], i.idleBatches[:lastIndex]
	} else {
		i.openBatch = <-i.finishedBatches
	}
	go func() {
		_ = batch.commitChanges() // The error stays in batch.err.
		i.finishedBatches <- batch
	}()
	return i.openBatch.err
}

// isSaturated reports whether startInsertion would wait.
func (i *keyRowInserter) isSaturated() bool {
	return len(i.idleBatches) == 0 && len(i.finishedBatches) == 0
}

// hasInsertions reports whether an insertion has started since the last waitForInsertions.
func (i *keyRowInserter) hasInsertions() bool { return len(i.idleBatches) < maxInsertionCount }

func (i *keyRowInserter) waitForInsertions() (err error) {
	for i.hasInsertions() {
		batch := <-i.finishedBatches
		i.idleBatches, err = append(i.idleBatches, batch), errors.Join(err, batch.err)
	}
	return err
}

// close requires that no insertion is running. It discards the rows of openBatch.
func (i *keyRowInserter) close() {
	for _, batch := range append(i.idleBatches, i.openBatch) {
		batch.close()
	}
}
