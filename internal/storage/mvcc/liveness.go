package mvcc

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/mvcc/keyindex"
	"levee.example/levee/internal/storage/mvcc/valuestore"
)

// After failedStepLimit consecutive steps to another row, a livenessChecker only seeks until its Reset.
const failedStepLimit = 16

// livenessChecker considers a value live while the flushed index has its version at the floor or later, or an inline row that marks it as shared.
type livenessChecker struct {
	engine               *engine
	iterator, inlineRows *pebble.Iterator
	// layout, floor and converted describe the rows of iterator.
	layout          *keyLayout
	floor           Revision
	converted       *keyindex.Finder
	rowKey, limit   []byte
	failedStepCount int
}

func (c *livenessChecker) IsLive(key *valuestore.RecordKey) (bool, error) {
	// Young runs are sparse in the index, so looking up their records would read all of it.
	sequence := decodeSequence(key.ID[:])
	if sequence.Revision > c.engine.getStateFloor() {
		return true, nil
	}
	if c.iterator == nil {
		if err := c.openIterators(); err != nil {
			return false, err
		}
	}
	if isLive, err := c.hasVersion(key.Key, sequence); isLive || err != nil {
		return isLive, err
	}
	c.rowKey = appendSequenceRowKey(c.rowKey[:0], inlineRowTag, sequence)
	return c.inlineRows.SeekPrefixGE(c.rowKey), c.inlineRows.Error()
}

func (c *livenessChecker) openIterators() (err error) {
	if c.iterator, err = c.engine.index.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true}); err != nil {
		return err
	}
	if c.inlineRows, err = c.iterator.Clone(pebble.CloneOptions{}); err != nil {
		return err
	}
	readValue := func(rowKey string) []byte {
		if c.inlineRows.SeekPrefixGE([]byte(rowKey)) {
			return append([]byte{}, c.inlineRows.Value()...)
		}
		err = cmp.Or(err, c.inlineRows.Error())
		return nil
	}
	reclamation, decodeError := decodeReclamationState(readValue(reclamationRowKey))
	c.layout, c.floor = decodeKeyLayout(readValue(layoutRowKey)), max(reclamation.floor, reclamation.stateFloor)
	if err = cmp.Or(err, decodeError); err == nil {
		c.converted, err = c.engine.keys.NewDurableFinder(c.iterator)
	}
	return err
}

func (c *livenessChecker) hasVersion(key []byte, sequence Sequence) (bool, error) {
	if c.layout.isConverted(key) {
		if sequence.Revision > c.floor {
			return true, nil
		}
		found, err := c.converted.FindNextVersion(key, AtRevision(c.floor))
		return found.IsLive() && found.Sequence == sequence, err
	}
	// The limit stops the seek from stepping over all the Pebble tombstones that follow a deleted row.
	c.rowKey = appendKeyRowKey(c.rowKey[:0], key, sequence)
	c.limit = appendKeyRowKey(c.limit[:0], key, sequence.GetPredecessor())
	// A seek would clear the error of the step.
	isLive := c.stepToRow() || c.iterator.Error() == nil && c.isAtRow(c.iterator.SeekGEWithLimit(c.rowKey, c.limit))
	return isLive, c.iterator.Error()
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
	if c.converted != nil {
		err = c.converted.Close()
	}
	for _, iterator := range []*pebble.Iterator{c.iterator, c.inlineRows} {
		if iterator != nil {
			closeIterator(iterator, &err)
		}
	}
	c.iterator, c.inlineRows, c.converted, c.failedStepCount = nil, nil, nil, 0
	return err
}
