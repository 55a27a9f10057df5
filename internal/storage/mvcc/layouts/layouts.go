package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/keyindex"
	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// noLayout measures the driver and the event rows.
type noLayout struct{}

func (noLayout) addEvent(*event)                                  {}
func (noLayout) endBatch()                                        {}
func (noLayout) checkpoint()                                      {}
func (noLayout) reclaimEvents([]event, int64)                     {}
func (noLayout) findKey([]byte)                                   {}
func (noLayout) walkKeys(keyspace.KeyRange, int64, bool, visitor) {}

type rowLayout struct {
	db            *index.Index
	batch         *pebble.Batch
	finder        *pebble.Iterator
	rowKey, value []byte
}

func appendPrefix(buffer []byte, tag byte, key []byte) []byte {
	return append(append(append(buffer, tag), key...), 0)
}

func appendSuffixed(buffer []byte, tag byte, key []byte, suffix uint64) []byte {
	return append(binary.BigEndian.AppendUint64(appendPrefix(buffer, tag, key), suffix), 0, 0, 0, 0, 13)
}

func decodeSuffixed(rowKey []byte) ([]byte, uint64) {
	return rowKey[1 : len(rowKey)-14], binary.BigEndian.Uint64(rowKey[len(rowKey)-13:])
}

func getBounds(tag byte, r keyspace.KeyRange) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: appendPrefix(nil, tag, r.Start), UpperBound: appendPrefix(nil, tag, r.End)}
}

func (l *rowLayout) endBatch() {
	if l.finder != nil {
		check(l.finder.Close())
		l.finder = nil
	}
	if !l.batch.Empty() {
		commitBatch(l.db, l.batch)
	}
}

func (l *rowLayout) endFullBatch() {
	if l.batch.Len() >= 256<<10 {
		l.endBatch()
	}
}

func (l *rowLayout) seekRow(rowKey []byte) {
	if l.finder == nil {
		l.finder = must(l.db.NewIter(&pebble.IterOptions{UseL6Filters: true, LowerBound: []byte{rowKey[0], 0}, UpperBound: []byte{rowKey[0] + 1, 0}}))
	}
	if l.finder.SeekPrefixGE(rowKey) {
		l.finder.Value()
	}
}

func (l *rowLayout) deleteRows(rowKeys [][]byte) {
	slices.SortFunc(rowKeys, index.CompareRowKeys)
	for _, rowKey := range rowKeys {
		check(l.batch.Delete(rowKey, nil))
		l.endFullBatch()
	}
	l.endBatch()
}

// versionRowLayout has the key rows of format 5. With bufferBytes, it writes them at sorted checkpoints.
type versionRowLayout struct {
	rowLayout
	bufferBytes int
	buffer      []byte
	rows        [][]byte
}

func (l *versionRowLayout) addEvent(e *event) {
	if l.rowKey = appendSuffixed(l.rowKey[:0], 'k', e.key, ^uint64(e.revision)); l.bufferBytes == 0 {
		check(l.batch.Set(l.rowKey, e.fields, nil))
		return
	}
	if l.buffer == nil {
		l.buffer = make([]byte, 0, l.bufferBytes)
	}
	start := len(l.buffer)
	l.buffer = append(append(l.buffer, l.rowKey...), e.fields...)
	if l.rows = append(l.rows, l.buffer[start:start+len(l.rowKey):len(l.buffer)]); len(l.buffer)+24*len(l.rows) >= l.bufferBytes {
		l.checkpoint()
	}
}

func (l *versionRowLayout) checkpoint() {
	slices.SortFunc(l.rows, index.CompareRowKeys)
	for _, row := range l.rows {
		check(l.batch.Set(row, row[len(row):cap(row)], nil))
		l.endFullBatch()
	}
	l.rows, l.buffer = l.rows[:0], l.buffer[:0]
	l.endBatch()
}

func (l *versionRowLayout) reclaimEvents(events []event, _ int64) {
	var rowKeys [][]byte
	for _, e := range events {
		if e.previous != 0 {
			rowKeys = append(rowKeys, appendSuffixed(make([]byte, 0, len(e.key)+15), 'k', e.key, ^uint64(e.previous)))
		}
		if e.kind == keyindex.Deletion {
			rowKeys = append(rowKeys, appendSuffixed(nil, 'k', e.key, ^uint64(e.revision)))
		}
	}
	l.deleteRows(rowKeys)
}

func (l *versionRowLayout) findKey(key []byte) {
	l.rowKey = appendSuffixed(l.rowKey[:0], 'k', key, 0)
	l.seekRow(l.rowKey)
}

// walkKeys makes the iterator calls of release 0.5.0.
func (l *versionRowLayout) walkKeys(r keyspace.KeyRange, revision int64, isDescending bool, visit visitor) {
	rows := must(l.db.NewIter(getBounds('k', r)))
	defer rows.Close()
	var lastKey, fields []byte
	for isValid := !isDescending && rows.First(); isValid; {
		key, suffix := decodeSuffixed(rows.Key())
		if int64(^suffix) <= revision {
			if len(rows.Value()) > 0 && !visit(key, int64(^suffix), rows.Value()) {
				return
			}
			isValid = rows.NextPrefix()
		} else if bytes.Equal(key, lastKey) {
			l.rowKey = appendSuffixed(l.rowKey[:0], 'k', key, ^uint64(revision))
			isValid = rows.SeekGE(l.rowKey)
		} else {
			lastKey = append(lastKey[:0], key...)
			isValid = rows.Next()
		}
	}
	for isValid := isDescending && rows.Last(); isValid; isValid = rows.Valid() {
		key, _ := decodeSuffixed(rows.Key())
		lastKey, fields = append(lastKey[:0], key...), fields[:0]
		var found int64
		readRow := func() bool {
			if !rows.Valid() {
				return false
			}
			key, suffix := decodeSuffixed(rows.Key())
			isSameKey := bytes.Equal(key, lastKey)
			if isSameKey && int64(^suffix) <= revision {
				found, fields = int64(^suffix), append(fields[:0], rows.Value()...)
			}
			return isSameKey
		}
		for stepCount := 1; readRow(); stepCount++ {
			if stepCount < 16 {
				rows.Prev()
			} else {
				rows.SeekGE(appendSuffixed(nil, 'k', lastKey, ^uint64(revision)))
				readRow()
				rows.SeekLT(appendPrefix(nil, 'k', lastKey))
			}
		}
		if len(fields) > 0 && !visit(lastKey, found, fields) {
			return
		}
	}
}

// A plain row is the revision, a mask of intervals, and the fields.
func appendPlainRow(buffer []byte, revision int64, mask uint64, fields []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(revision)), mask), fields...)
}

func decodePlainRow(row []byte) (revision int64, mask uint64, fields []byte) {
	value, size := binary.Uvarint(row)
	mask, maskSize := binary.Uvarint(row[size:])
	return int64(value), mask, row[size+maskSize:]
}

// walkCurrentRows merges the current rows with deletedKeys, which are sorted in the walk's order.
func (l *rowLayout) walkCurrentRows(r keyspace.KeyRange, isDescending bool, deletedKeys []string, visit func(key, row []byte) bool) {
	rows := must(l.db.NewIter(getBounds('C', r)))
	defer rows.Close()
	start, step, order := rows.First, rows.Next, 1
	if isDescending {
		start, step, order = rows.Last, rows.Prev, -1
	}
	for isValid := start(); isValid || len(deletedKeys) > 0; {
		var key, row []byte
		if isValid {
			key, row = rows.Key()[1:len(rows.Key())-1], rows.Value()
		}
		if len(deletedKeys) > 0 {
			if comparison := bytes.Compare(key, []byte(deletedKeys[0])); !isValid || comparison == order {
				key, row, deletedKeys = []byte(deletedKeys[0]), nil, deletedKeys[1:]
			} else if comparison == 0 {
				deletedKeys = deletedKeys[1:]
			}
		}
		if !visit(key, row) {
			return
		}
		if row != nil {
			isValid = step()
		}
	}
}

// findPageRange returns the part of r that has 501 current rows, so that a page collects only its own deleted keys. Its time is a cost of the prototype.
func (l *rowLayout) findPageRange(r keyspace.KeyRange, isDescending bool) (page, rest keyspace.KeyRange) {
	count := 0
	page, rest = r, keyspace.KeyRange{Start: r.End, End: r.End}
	l.walkCurrentRows(r, isDescending, nil, func(key, _ []byte) bool {
		if count++; count == 560 && isDescending {
			page.Start = bytes.Clone(key)
			rest = keyspace.KeyRange{Start: r.Start, End: page.Start}
		} else if count == 560 {
			page.End = bytes.Clone(key)
			rest = keyspace.KeyRange{Start: page.End, End: r.End}
		}
		return count < 560
	})
	return page, rest
}

// writeThroughLayout has no table in memory: each write sets the current row, and a row with the superseded version.
type writeThroughLayout struct {
	rowLayout
	lastDeletion int64
}

func getEndedTag(kind keyindex.Kind) byte {
	if kind == keyindex.Deletion {
		return 'D'
	}
	return 'H'
}

func (l *writeThroughLayout) addEvent(e *event) {
	if e.previous != 0 {
		l.rowKey, l.value = appendSuffixed(l.rowKey[:0], getEndedTag(e.kind), e.key, uint64(e.revision)), appendPlainRow(l.value[:0], e.previous, 0, e.previousFields)
		check(l.batch.Set(l.rowKey, l.value, nil))
	}
	if l.rowKey = appendPrefix(l.rowKey[:0], 'C', e.key); e.kind == keyindex.Deletion {
		l.lastDeletion = e.revision
		check(l.batch.Delete(l.rowKey, nil))
	} else {
		l.value = appendPlainRow(l.value[:0], e.revision, 0, e.fields)
		check(l.batch.Set(l.rowKey, l.value, nil))
	}
}

func (l *writeThroughLayout) checkpoint() {}

func (l *writeThroughLayout) reclaimEvents(events []event, _ int64) {
	var rowKeys [][]byte
	for _, e := range events {
		if e.previous != 0 {
			rowKeys = append(rowKeys, appendSuffixed(make([]byte, 0, len(e.key)+15), getEndedTag(e.kind), e.key, uint64(e.revision)))
		}
	}
	l.deleteRows(rowKeys)
}

func (l *writeThroughLayout) findKey(key []byte) {
	l.rowKey = appendPrefix(l.rowKey[:0], 'C', key)
	l.seekRow(l.rowKey)
}

// walkKeys reads the rows of chainedLayout with one version each, so only the current revision is implemented.
func (l *writeThroughLayout) walkKeys(r keyspace.KeyRange, _ int64, isDescending bool, visit visitor) {
	l.walkCurrentRows(r, isDescending, nil, func(key, row []byte) bool {
		revision, _, fields := decodePlainRow(row)
		return visit(key, revision, fields)
	})
}

// intervalLayout orders history rows and deleted keys by checkpoint, then key, and drops whole checkpoints. It never reads a row to write it.
// Each row has a mask of the 63 preceding checkpoints that changed its key, so a lookup goes straight to one history row.
type intervalLayout struct {
	rowLayout
	tableBytes, usedBytes int
	recent                map[string]*recentKey
	// keyMasks stands for a field of the Writer's cache.
	keyMasks map[string]*keyMask
	// ends has the last revision of each checkpoint.
	ends         []int64
	droppedCount int
	lastRevision int64
}

type keyMask struct {
	interval int
	mask     uint64
}

type recentKey struct {
	// versions starts with the preceding one. Each is a revision, a size and the fields.
	versions    []byte
	revision    int64
	fieldsBytes int
	wasDeleted  bool
	mask        *keyMask
}

func newIntervalLayout(rows rowLayout, tableBytes int) *intervalLayout {
	return &intervalLayout{rowLayout: rows, tableBytes: tableBytes, recent: map[string]*recentKey{}, keyMasks: map[string]*keyMask{}}
}

func appendSized(buffer []byte, revision int64, fields []byte) []byte {
	return append(append(binary.AppendUvarint(buffer, uint64(revision)), byte(len(fields))), fields...)
}

func (l *intervalLayout) addEvent(e *event) {
	recent := l.recent[string(e.key)]
	if recent == nil {
		key := string(e.key)
		recent = &recentKey{versions: appendSized(make([]byte, 0, 96), e.previous, e.previousFields), mask: l.keyMasks[key]}
		if recent.mask == nil {
			recent.mask = &keyMask{interval: -1000}
			l.keyMasks[key] = recent.mask
		}
		l.recent[key], l.usedBytes = recent, l.usedBytes+len(key)+40
	}
	recent.versions, recent.revision, recent.fieldsBytes = appendSized(recent.versions, e.revision, e.fields), e.revision, len(e.fields)
	recent.wasDeleted, l.lastRevision = recent.wasDeleted || e.kind == keyindex.Deletion, e.revision
	if l.usedBytes += 27 + len(e.fields) + 10; l.usedBytes >= l.tableBytes {
		l.checkpoint()
	}
}

func appendIntervalKey(buffer []byte, tag byte, interval int, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32(append(buffer, tag), uint32(interval)), key...), 0)
}

func (l *intervalLayout) checkpoint() {
	interval, history := len(l.ends), l.db.NewBatch()
	for _, key := range slices.Sorted(maps.Keys(l.recent)) {
		recent := l.recent[key]
		// Bit i is checkpoint interval-i.
		*recent.mask = keyMask{interval, recent.mask.mask<<min(interval-recent.mask.interval, 64) | 1}
		if l.rowKey = appendPrefix(l.rowKey[:0], 'C', []byte(key)); recent.fieldsBytes == 0 {
			check(l.batch.Delete(l.rowKey, nil))
		} else {
			l.value = appendPlainRow(l.value[:0], recent.revision, recent.mask.mask, recent.versions[len(recent.versions)-recent.fieldsBytes:])
			check(l.batch.Set(l.rowKey, l.value, nil))
		}
		l.rowKey, l.value = appendIntervalKey(l.rowKey[:0], 'U', interval, []byte(key)), append(binary.AppendUvarint(l.value[:0], recent.mask.mask), recent.versions...)
		if check(history.Set(l.rowKey, l.value, nil)); recent.wasDeleted {
			check(history.Set(appendIntervalKey(nil, 'T', interval, []byte(key)), nil, nil))
		}
		if l.endFullBatch(); history.Len() >= 256<<10 {
			commitBatch(l.db, history)
		}
	}
	commitBatch(l.db, history)
	l.endBatch()
	clear(l.recent)
	l.ends, l.usedBytes = append(l.ends, l.lastRevision), 0
}

func (l *intervalLayout) reclaimEvents(_ []event, floor int64) {
	for ; l.droppedCount < len(l.ends) && l.ends[l.droppedCount] <= floor; l.droppedCount++ {
		for _, tag := range []byte{'T', 'U'} {
			check(l.batch.DeleteRange(appendIntervalKey(nil, tag, l.droppedCount, nil), appendIntervalKey(nil, tag, l.droppedCount+1, nil), nil))
		}
	}
	l.endBatch()
}

func (l *intervalLayout) findKey(key []byte) {
	l.rowKey = appendPrefix(l.rowKey[:0], 'C', key)
	l.seekRow(l.rowKey)
}

func (l *intervalLayout) findInterval(revision int64) int {
	return sort.Search(len(l.ends), func(interval int) bool { return l.ends[interval] >= revision })
}

func (l *intervalLayout) walkKeys(r keyspace.KeyRange, revision int64, isDescending bool, visit visitor) {
	firstInterval, isStopped := l.findInterval(revision+1), false
	iterators := map[int]*pebble.Iterator{}
	defer func() {
		for _, iterator := range iterators {
			check(iterator.Close())
		}
	}()
	// The first checkpoints serve the hot keys in order, so each has its own iterator.
	getIterator := func(interval int) *pebble.Iterator {
		slot := min(interval-firstInterval, 4)
		if iterators[slot] == nil {
			iterators[slot] = must(l.db.NewIter(&pebble.IterOptions{LowerBound: []byte{'T', 0}, UpperBound: []byte{'V', 0}}))
		}
		return iterators[slot]
	}
	findVersion := func(key []byte, interval int, mask uint64) (found int64, fields []byte) {
		for {
			if distance := interval - firstInterval; distance < 63 {
				mask &= 1<<(distance+1) - 1
			}
			interval -= max(bits.Len64(mask)-1, 0)
			l.rowKey = appendIntervalKey(l.rowKey[:0], 'U', interval, key)
			rows := getIterator(interval)
			if !rows.SeekPrefixGE(l.rowKey) {
				panic("no history row")
			}
			row := rows.Value()
			var size int
			mask, size = binary.Uvarint(row)
			preceding, _ := binary.Uvarint(row[size:])
			if int64(preceding) > revision {
				interval, mask = l.findInterval(int64(preceding)), mask>>min(interval-l.findInterval(int64(preceding)), 64)
				continue
			}
			if earlier := bits.TrailingZeros64(mask &^ 1); preceding == 0 && earlier < 64 && interval-earlier >= firstInterval {
				interval, mask = interval-earlier, mask>>earlier
				continue
			}
			for row = row[size:]; len(row) > 0; {
				next, size := binary.Uvarint(row)
				if int64(next) > revision {
					break
				}
				found, fields, row = int64(next), row[size+1:size+1+int(row[size])], row[size+1+int(row[size]):]
			}
			return found, fields
		}
	}
	for !r.IsEmpty() && !isStopped {
		page, deletedIn := r, map[string]int{}
		if r.Start = r.End; firstInterval < len(l.ends) {
			page, r = l.findPageRange(page, isDescending)
		}
		for interval := firstInterval; interval < len(l.ends); interval++ {
			rows, end := getIterator(firstInterval+4), appendIntervalKey(nil, 'T', interval, page.End)
			for state := rows.SeekGEWithLimit(appendIntervalKey(nil, 'T', interval, page.Start), end); state == pebble.IterValid && index.CompareRowKeys(rows.Key(), end) < 0; state = rows.NextWithLimit(end) {
				if key := string(rows.Key()[5 : len(rows.Key())-1]); deletedIn[key] == 0 {
					deletedIn[key] = interval + 1
				}
			}
		}
		deletedKeys := slices.Sorted(maps.Keys(deletedIn))
		if isDescending {
			slices.Reverse(deletedKeys)
		}
		l.walkCurrentRows(page, isDescending, deletedKeys, func(key, row []byte) bool {
			found, mask, fields := int64(math.MaxInt64), uint64(1), []byte(nil)
			if row != nil {
				found, mask, fields = decodePlainRow(row)
			}
			if found > revision {
				if interval := deletedIn[string(key)]; interval > 0 {
					found, fields = findVersion(key, interval-1, 1)
				} else {
					found, fields = findVersion(key, l.findInterval(found), mask)
				}
			}
			isStopped = len(fields) > 0 && !visit(key, found, fields)
			return !isStopped
		})
	}
}

// chainedLayout is package keyindex.
type chainedLayout struct {
	rowLayout
	keys    *keyindex.Index
	changes keyindex.Batch
	lookups *keyindex.Finder
	floor   int64
	isDue   bool
}

func newChainedLayout(rows rowLayout, tableBytes int) *chainedLayout {
	l := &chainedLayout{rowLayout: rows}
	l.keys = must(keyindex.Open(keyindex.Options{
		Rows: rows.db, TableBytes: tableBytes, BatchBytes: 256 << 10, GetFloor: func() keyspace.Revision { return keyspace.Revision(l.floor) },
		HasPendingDeletions: func() bool { return false }, OnCheckpointDue: func() { l.isDue = true }, OnWalkEnd: func(*pebble.Iterator, []byte, []byte) {},
		DecodeAttributes: func(v keyindex.Version) keyindex.Attributes {
			distance, size := binary.Uvarint(v.Fields)
			number, _ := binary.Uvarint(v.Fields[size:])
			return keyindex.Attributes{int64(v.Sequence.Revision), int64(v.Sequence.Revision) - int64(distance), int64(number), 0}
		},
	}))
	return l
}

func getSequence(revision int64) keyspace.Sequence {
	return keyspace.Sequence{Revision: keyspace.Revision(revision)}
}

func (l *chainedLayout) addEvent(e *event) {
	l.changes.Add(e.key, e.kind, keyindex.Version{Sequence: getSequence(e.revision), Fields: e.fields})
}

func (l *chainedLayout) endBatch() {
	if l.lookups != nil {
		check(l.lookups.Close())
		l.lookups = nil
	}
	if check(l.keys.Apply(ctx, &l.changes)); l.isDue {
		check(l.keys.CheckpointSealedTables(ctx))
		l.isDue = false
	}
}

// checkpoint leaves the recent table to the lists of the traffic scenario.
func (l *chainedLayout) checkpoint() {
	if *scenario != "traffic" {
		check(l.keys.CheckpointThrough(ctx, getSequence(math.MaxInt64)))
	}
}

func (l *chainedLayout) reclaimEvents(events []event, floor int64) {
	check(l.keys.CheckpointThrough(ctx, getSequence(floor)))
	l.floor = floor
	var rowKeys [][]byte
	for _, e := range events {
		if rowKey, exists := keyindex.AppendObsoleteRowKey(nil, e.key, e.kind, getSequence(e.revision)); exists {
			rowKeys = append(rowKeys, rowKey)
		}
	}
	l.deleteRows(rowKeys)
}

func (l *chainedLayout) findKey(key []byte) {
	if l.lookups == nil {
		l.lookups = must(l.keys.NewFinder())
	}
	must(l.lookups.FindVersion(key, getSequence(math.MaxInt64)))
}

func (l *chainedLayout) walkKeys(r keyspace.KeyRange, revision int64, isDescending bool, visit visitor) {
	direction := keyindex.Ascending
	if isDescending {
		direction = keyindex.Descending
	}
	must(l.keys.WalkVersions(keyindex.Walk{
		Range: r, Points: []keyspace.Sequence{keyspace.AtRevision(keyspace.Revision(revision))}, Direction: direction, KeyBudget: new(math.MaxInt), CheckFloor: func() error { return nil },
		Visit: func(key []byte, v keyindex.Version, _ int) (bool, error) {
			return visit(key, int64(v.Sequence.Revision), v.Fields), nil
		},
	}))
}

// measureSummaries prints the microseconds of a count, and of a filter for the changes of the last 20 revisions, over a quarter of the objects.
func (l *chainedLayout) measureSummaries(d *driver) {
	r := getPrefixRange("/registry/kind1/")
	for _, query := range []struct {
		name         string
		age          int
		minModOffset int64
	}{{"count0", 0, 0}, {"count30", 30, 0}, {"countOld", *historySeconds, 0}, {"filter", 0, 20}} {
		revision, minMod, count, expectedCount := d.getRevision()-int64(query.age**writeRate), int64(0), 0, 0
		if query.minModOffset > 0 {
			minMod = revision - query.minModOffset
		}
		countKey := func(_ []byte, modRevision int64, _ []byte) bool {
			if modRevision >= minMod {
				count++
			}
			return true
		}
		var isCandidate func(*keyindex.Bounds) bool
		if minMod > 0 {
			isCandidate = func(b *keyindex.Bounds) bool { return b.Max[keyindex.ModRevision] >= minMod }
		}
		l.walkKeys(r, revision, false, countKey)
		expectedCount, startTime := count, getCPUTime()
		for range 50 {
			count = 0
			for _, summary := range must(l.keys.ReadSummaries(keyindex.SummaryQuery{
				Range: r, At: keyspace.AtRevision(keyspace.Revision(revision)), IsCandidate: isCandidate, MaxBytes: 4 << 20, CheckFloor: func() error { return nil },
			})) {
				if minMod == 0 && summary.IsCounted {
					count += summary.KeyCount
				} else if minMod == 0 || summary.Bounds.Max[keyindex.ModRevision] >= minMod {
					l.walkKeys(summary.Range, revision, false, countKey)
				}
			}
			if count != expectedCount {
				panic(fmt.Sprintf("%s: %d keys, expected %d", query.name, count, expectedCount))
			}
		}
		fmt.Printf(" %s-us=%d", query.name, (getCPUTime()-startTime).Microseconds()/50)
	}
}
