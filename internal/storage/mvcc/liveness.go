package mvcc

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/mvcc/valuestore"
)

// After failedStepLimit consecutive steps to another row, a livenessChecker only seeks until its Reset.
const failedStepLimit = 16

// livenessChecker considers a value live while the flushed index has its key row, or an inline row that marks it as shared.
type livenessChecker struct {
	engine               *engine
	iterator, inlineRows *pebble.Iterator
	rowKey, limit        []byte
	failedStepCount      int
}

func (c *livenessChecker) IsLive(key *valuestore.RecordKey) (bool, error) {
	// Young runs are sparse in the index, so looking up their records would read all of it.
	sequence := decodeSequence(key.ID[:])
	if sequence.Revision > c.engine.getStateFloor() {
		return true, nil
	}
	if c.iterator == nil {
		iterator, err := c.engine.index.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
		if err != nil {
			return false, err
		}
		c.iterator = iterator
		if c.inlineRows, err = iterator.Clone(pebble.CloneOptions{}); err != nil {
			return false, err
		}
	}
	// The limit stops the seek from stepping over all the Pebble tombstones that follow a deleted row.
	c.rowKey = appendKeyRowKey(c.rowKey[:0], key.Key, sequence)
	c.limit = appendKeyRowKey(c.limit[:0], key.Key, sequence.GetPredecessor())
	// A seek would clear the error of the step.
	if c.stepToRow() || c.iterator.Error() == nil && c.isAtRow(c.iterator.SeekGEWithLimit(c.rowKey, c.limit)) {
		return true, nil
	}
	c.rowKey = appendSequenceRowKey(c.rowKey[:0], inlineRowTag, sequence)
	return c.inlineRows.SeekPrefixGE(c.rowKey), cmp.Or(c.iterator.Error(), c.inlineRows.Error())
}

// stepToRow reports whether the next row is c.rowKey. In a large run it usually is, and a step costs a fifth of a seek.
func (c *livenessChecker) stepToRow() bool {
	if c.failedStepCount == failedStepLimit || !c.iterator.Valid() {
		return false
	}
	if c.failedStepCount++; c.isAtRow(c.iterator.NextWithLimit(c.limit)) {
		c.failedStepCount = 0
	}
	return c.failedStepCount == 0
}

func (c *livenessChecker) isAtRow(state pebble.IterValidityState) bool {
	return state == pebble.IterValid && bytes.Equal(c.iterator.Key(), c.rowKey)
}

func (c *livenessChecker) Reset() (err error) {
	for _, iterator := range []*pebble.Iterator{c.iterator, c.inlineRows} {
		if iterator != nil {
			closeIterator(iterator, &err)
		}
	}
	c.iterator, c.inlineRows, c.failedStepCount = nil, nil, 0
	return err
}
