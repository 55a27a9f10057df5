package history

import (
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// The live table may grow by 1/liveGrowthDivisor of the limit between two calls of ResizePreviousValues.
	liveGrowthDivisor = 16
	// The table of catch-up is freed after maxIdleResizeCount calls without a new value.
	maxIdleResizeCount = 20
)

// previousValues keeps the values that will be needed as previous values. Each would otherwise cost a random read of the log,
// whose pages lists displace from the page cache. A catch-up has its own table, so that it evicts nothing that current watchers need.
type previousValues struct {
	pool          *budget.Pool
	live, catchUp *valueTable
	// lastAddedCount is that of catchUp, which has not changed for idleResizeCount calls of ResizePreviousValues.
	lastAddedCount  uint64
	idleResizeCount int
}

// ResizePreviousValues lets the previous values take half of what their pool can get, so they yield to clients. That is about an
// eighth of the budget. It frees them all unless isNeeded is set. One goroutine calls it periodically.
func (r *Reader) ResizePreviousValues(isNeeded bool) {
	p := &r.previousValues
	if !isNeeded {
		p.live.setLimit(0)
		p.catchUp.setLimit(0)
	}
	if _, addedCount := p.catchUp.getUsage(); addedCount != p.lastAddedCount {
		p.lastAddedCount, p.idleResizeCount = addedCount, 0
	} else if p.idleResizeCount++; p.idleResizeCount == maxIdleResizeCount {
		p.catchUp.setLimit(0)
	}
	limitBytes := (p.pool.GetUsedBytes() + p.pool.GetAvailableBytes()) / 2
	liveBytes, _ := p.live.getUsage()
	liveLimitBytes := min(liveBytes+max(limitBytes/liveGrowthDivisor, 2*slabBytes), limitBytes)
	p.catchUp.setLimit(limitBytes - liveLimitBytes)
	p.live.setLimit(liveLimitBytes)
}

// takeValue searches first, and then the other table, which has the values of a watcher that has just become current or fallen behind.
func (p *previousValues) takeValue(first *valueTable, sequence mvcc.Sequence, buffer []byte) (_ []byte, exists bool) {
	if buffer, exists = first.takeValue(sequence, buffer); exists {
		return buffer, true
	}
	if first == p.live {
		return p.catchUp.takeValue(sequence, buffer)
	}
	return p.live.takeValue(sequence, buffer)
}

// encodeRetainedValues encodes the selected previous parts of b whose values are in a table, and removes them from the selection.
func (e *encoder) encodeRetainedValues(r *Reader, b *block) {
	b.mutex.RLock()
	events := b.events
	b.mutex.RUnlock()
	values := e.retainedValues[:0]
	encodeValues := func() {
		r.cache.updateBlock(b, func() {
			for _, index := range e.indexes {
				b.allocatePartLocked(index)
			}
		})
		b.mutex.Lock()
		defer b.mutex.Unlock()
		remaining := values
		for _, index := range e.indexes {
			sizeBytes := events[index/partsPerEvent].Previous.ValueSizeBytes
			e.encodePart(events, b.pages, index, &b.parts[index], remaining[:sizeBytes])
			e.selected[previousPart].removeIndex(index)
			remaining = remaining[sizeBytes:]
		}
		e.indexes, values = e.indexes[:0], values[:0]
	}
	for index := range e.selected[previousPart].getIndexes() {
		var exists bool
		if values, exists = r.previousValues.takeValue(e.previousValues, events[index/partsPerEvent].Previous.Sequence, values); exists {
			e.indexes = append(e.indexes, index)
		}
		if len(values) > maxRetainedBufferBytes-maxRetainedValueBytes {
			encodeValues()
		}
	}
	if len(e.indexes) > 0 {
		encodeValues()
	}
	e.retainedValues = values
}
