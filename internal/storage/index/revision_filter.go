package index

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// revisionPropertyName is stored in each table. A table without the property passes every filter.
const revisionPropertyName = "levee.revision"

// revisionMapper maps each row with its tag to the revision in the first 8 bytes of its suffix, big-endian.
// A Pebble tombstone has the revision of the row that it deletes.
type revisionMapper struct{ tag byte }

func (m revisionMapper) MapPointKey(key pebble.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if key.UserKey[0] != m.tag {
		return sstable.BlockInterval{}, nil
	}
	revision := binary.BigEndian.Uint64(key.UserKey[getPrefixSize(key.UserKey):])
	return sstable.BlockInterval{Lower: revision, Upper: revision + 1}, nil
}

func (revisionMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

func (m revisionMapper) newCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(revisionPropertyName, m, nil)
}

// NewRevisionFilters returns the PointKeyFilters of an iterator over the rows with Options.RevisionFilterTag. It skips the tables
// and blocks whose rows are all before minRevision. Such a row can still appear, even after its deletion.
func NewRevisionFilters(minRevision uint64) []pebble.BlockPropertyFilter {
	// Pebble appends a filter of its own.
	return append(make([]pebble.BlockPropertyFilter, 0, 2), sstable.NewBlockIntervalFilter(revisionPropertyName, minRevision, math.MaxUint64, nil))
}
