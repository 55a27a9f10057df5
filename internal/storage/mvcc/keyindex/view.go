package keyindex

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// view is one state of the rows, with the tables that complete it. It serves every read point from the floor
// through the last change that Apply had received before its creation.
type view struct {
	*tableSet
	// rows has the bounds of its user. Every other iterator is a clone of it.
	rows *pebble.Iterator
	// endedRows is nil until a lookup needs a history row or a deleted row.
	endedRows    *pebble.Iterator
	lastDeletion keyspace.Sequence
	isDurable    bool
	rowKey       []byte
}

// openView loads the tables before the rows, so that no change is in neither.
func (x *Index) openView(options *pebble.IterOptions) (v view, err error) {
	v.tableSet = x.tables.Load()
	v.rows, err = x.options.Rows.NewIter(options)
	v.lastDeletion = *x.lastDeletion.Load()
	return v, err
}

func (v *view) close(err *error) {
	closeIterator(v.endedRows, err)
	closeIterator(v.rows, err)
}

// findRecentVersion returns the last change of key at or before a read point.
func (s *tableSet) findRecentVersion(key []byte, at keyspace.Sequence) (_ Version, isFound bool) {
	if len(s.tables) == 0 || at.Compare(s.tables[0].first) < 0 {
		return Version{}, false
	}
	hash := hashKey(key)
	for tableIndex := len(s.tables) - 1; tableIndex >= 0; tableIndex-- {
		if table := s.tables[tableIndex]; table.first.Compare(at) <= 0 {
			if version, isFound := table.findVersion(key, hash, at); isFound {
				return version, true
			}
		}
	}
	return Version{}, false
}

// findEndedVersion looks in the first row of key with tag that ends after a read point. The rows of a key cover disjoint intervals.
func (v *view) findEndedVersion(tag byte, key []byte, at keyspace.Sequence) (_ Version, err error) {
	if v.endedRows == nil {
		options := getLookupOptions()
		options.OnlyReadGuaranteedDurable = v.isDurable
		if v.endedRows, err = v.rows.Clone(pebble.CloneOptions{IterOptions: options}); err != nil {
			return Version{}, err
		}
	}
	if v.rowKey = appendEndedRowKey(v.rowKey[:0], tag, key, at.GetSuccessor()); !v.endedRows.SeekPrefixGE(v.rowKey) {
		return Version{}, index.ClassifyError(v.endedRows.Error())
	}
	version, _, _, err := versionRow(v.endedRows.Value()).findVersion(at)
	return version, err
}

// findStoredVersion returns the zero Version if the key is not live. mayBeDeleted is false if no deleted row of key ends after the read point.
func (v *view) findStoredVersion(key []byte, at keyspace.Sequence, current versionRow, mayBeDeleted bool) (version Version, err error) {
	if version, _, _, err = current.findVersion(at); version.IsLive() || err != nil {
		return version, err
	}
	if current.continuesHistory() || mayBeDeleted {
		if version, err = v.findEndedVersion(HistoryRowTag, key, at); version.IsLive() || err != nil || !mayBeDeleted {
			return version, err
		}
		return v.findEndedVersion(DeletedRowTag, key, at)
	}
	return Version{}, nil
}

// After maxFailedStepCount consecutive steps to another row, FindNextVersion only seeks.
const maxFailedStepCount = 16

// Finder looks up single keys in one state of the rows. It belongs to one goroutine.
type Finder struct {
	view
	limit           []byte
	failedStepCount int
}

// NewFinder returns a Finder for the changes that Apply has received. The caller checks its floor afterwards.
func (x *Index) NewFinder() (*Finder, error) {
	v, err := x.openView(getLookupOptions())
	return &Finder{view: v}, err
}

// NewDurableFinder returns a Finder for the rows of an iterator with OnlyReadGuaranteedDurable. It reads no
// recent table, so the read points must not be after the checkpoint that those rows have.
func (x *Index) NewDurableFinder(durable *pebble.Iterator) (*Finder, error) {
	rows, err := durable.Clone(pebble.CloneOptions{})
	return &Finder{view: view{tableSet: &tableSet{}, rows: rows, lastDeletion: *x.lastDeletion.Load(), isDurable: true}}, err
}

// FindVersion returns the version of key at a read point. Its Fields are valid until the next call.
func (f *Finder) FindVersion(key []byte, at keyspace.Sequence) (Version, error) {
	return f.findVersion(key, at, f.rows.SeekPrefixGE)
}

// FindNextVersion is FindVersion for ascending keys that are often neighbors. It must not be mixed with FindVersion.
func (f *Finder) FindNextVersion(key []byte, at keyspace.Sequence) (Version, error) {
	return f.findVersion(key, at, f.stepToRow)
}

// stepToRow tries the present row and the next one, because a step costs a fifth of a seek. Its limit keeps it from stepping over Pebble tombstones.
func (f *Finder) stepToRow(rowKey []byte) bool {
	isAtRow := func() bool { return f.rows.Valid() && bytes.Equal(f.rows.Key(), rowKey) }
	if f.limit = append(append(f.limit[:0], rowKey...), index.PrefixTerminator); isAtRow() {
		return true
	}
	if f.rows.Valid() && f.failedStepCount < maxFailedStepCount {
		if f.rows.NextWithLimit(f.limit); isAtRow() || f.rows.Error() != nil {
			f.failedStepCount = 0
			return f.rows.Valid()
		}
		f.failedStepCount++
	}
	f.rows.SeekGEWithLimit(rowKey, f.limit)
	return isAtRow()
}

func (f *Finder) findVersion(key []byte, at keyspace.Sequence, seekRow func(rowKey []byte) bool) (Version, error) {
	if version, isFound := f.findRecentVersion(key, at); isFound {
		return version, nil
	}
	var current versionRow
	if f.rowKey = appendRowKey(f.rowKey[:0], CurrentRowTag, key); seekRow(f.rowKey) {
		current = f.rows.Value()
	} else if err := f.rows.Error(); err != nil {
		return Version{}, index.ClassifyError(err)
	}
	version, err := f.findStoredVersion(key, at, current, at.Compare(f.lastDeletion) < 0)
	if !version.IsLive() {
		version.Sequence = keyspace.GetEarlierSequence(at, f.lastDeletion)
	}
	return version, err
}

// Close returns the first error of the rows.
func (f *Finder) Close() (err error) {
	f.close(&err)
	return err
}
