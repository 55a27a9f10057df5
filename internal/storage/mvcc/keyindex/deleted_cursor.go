package keyindex

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/keyspace"
)

const (
	// maxReverseStepCount steps over the rows of one key cost about as much as the two seeks that skip them.
	maxReverseStepCount = 16
	// hiddenRowsPerKey rows that Pebble skips cost as much as one examined key.
	hiddenRowsPerKey = 4
)

// deletedCursor enumerates the keys that were deleted after a read point. Pebble skips the tables and
// blocks without such a deletion. The zero value is at its end.
type deletedCursor struct {
	rows      *pebble.Iterator
	direction Direction
	// key is nil at the end. row is its first deleted row that ends after the read point, at end. rows is one key ahead.
	key []byte
	end keyspace.Sequence
	row versionRow
}

func (c *deletedCursor) open(source *pebble.Iterator, walk *Walk) (err error) {
	at, hiddenRowCount := walk.Points[0], 0
	options := getRowBounds(DeletedRowTag, walk.Range)
	options.PointKeyFilters = index.NewRevisionFilters(uint64(at.GetSuccessor().Revision))
	options.SkipPoint = func(rowKey []byte) bool {
		if _, end := decodeEndedRowKey(rowKey); end.Compare(at) > 0 {
			return false
		}
		if hiddenRowCount++; hiddenRowCount%hiddenRowsPerKey == 0 && *walk.KeyBudget > 1 {
			*walk.KeyBudget--
		}
		return true
	}
	if c.rows, err = source.Clone(pebble.CloneOptions{IterOptions: options}); err != nil {
		return err
	}
	if c.direction = walk.Direction; c.direction == Descending {
		c.rows.Last()
	} else {
		c.rows.First()
	}
	if err = c.advance(); err != nil {
		closeIterator(c.rows, &err)
	}
	return err
}

// advance copies the row at c.rows, and moves c.rows to the next key.
func (c *deletedCursor) advance() error {
	if !c.rows.Valid() {
		c.key = nil
		return index.ClassifyError(c.rows.Error())
	}
	key, _ := decodeEndedRowKey(c.rows.Key())
	if c.key = append(c.key[:0], key...); c.key == nil {
		c.key = []byte{}
	}
	if c.direction == Ascending {
		c.copyRow()
		c.rows.NextPrefix()
		return index.ClassifyError(c.rows.Error())
	}
	for stepCount := 1; c.rows.Valid() && c.copyRow(); stepCount++ {
		if stepCount < maxReverseStepCount {
			c.rows.Prev()
		} else if prefix := appendRowKey(nil, DeletedRowTag, c.key); c.rows.SeekGE(prefix) {
			c.copyRow()
			c.rows.SeekLT(prefix)
		}
	}
	return index.ClassifyError(c.rows.Error())
}

// copyRow reports whether c.rows is at a row of c.key.
func (c *deletedCursor) copyRow() bool {
	key, end := decodeEndedRowKey(c.rows.Key())
	if !bytes.Equal(key, c.key) {
		return false
	}
	c.end, c.row = end, append(c.row[:0], c.rows.Value()...)
	return true
}
