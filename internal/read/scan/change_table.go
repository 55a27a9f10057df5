package scan

import (
	"bytes"
	"slices"
	"sync/atomic"

	"levee.example/levee/internal/storage/mvcc"
)

// A changeTable holds the recent versions of a key range, so that a list with min_mod_revision need not walk the older ones.
// It is immutable once cached, apart from the endRevision of its entries.
type changeTable struct {
	keyRange mvcc.KeyRange
	// entries has each version from minModRevision on that is live at a revision in [firstRevision, lastRevision], in key order.
	entries                                     []*changeEntry
	minModRevision, firstRevision, lastRevision mvcc.Revision
	sizeBytes                                   int64
}

// A changeEntry is shared by a table and its extensions.
type changeEntry struct {
	version mvcc.Version
	// endRevision replaced or deleted the version. It is zero if no extension has reached that revision.
	endRevision atomic.Int64
}

// changeEntryOverheadBytes covers endRevision, the pointers to an entry, and the rounding of its two allocations.
const changeEntryOverheadBytes = 56

func (e *changeEntry) getSizeBytes() int64 {
	return int64(getVersionSizeBytes(&e.version) + len(e.version.Key)/8 + changeEntryOverheadBytes)
}

func (e *changeEntry) isLiveAt(revision mvcc.Revision) bool {
	endRevision := mvcc.Revision(e.endRevision.Load())
	return e.version.Sequence.Revision <= revision && (endRevision == 0 || revision < endRevision)
}

// findFirstEntry returns the index of the first entry whose key is not below key.
func findFirstEntry(entries []*changeEntry, key []byte) int {
	index, _ := slices.BinarySearchFunc(entries, key, func(entry *changeEntry, key []byte) int { return bytes.Compare(entry.version.Key, key) })
	return index
}

func (t *changeTable) appendVersion(version *mvcc.Version) {
	if version.Sequence.Revision >= t.minModRevision {
		entry := &changeEntry{version: version.Clone()}
		t.entries, t.sizeBytes = append(t.entries, entry), t.sizeBytes+entry.getSizeBytes()
	}
}

// limitSize raises minModRevision past the oldest quarter of the entries until the table fits in maxBytes.
func (t *changeTable) limitSize(maxBytes int64) {
	const sampleCount = 64
	for t.sizeBytes > maxBytes {
		var samples [sampleCount]mvcc.Revision
		for index := range samples {
			samples[index] = t.entries[index*len(t.entries)/sampleCount].version.Sequence.Revision
		}
		slices.Sort(samples[:])
		t.minModRevision = samples[sampleCount/4] + 1
		t.entries = slices.DeleteFunc(t.entries, func(entry *changeEntry) bool {
			if entry.version.Sequence.Revision >= t.minModRevision {
				return false
			}
			t.sizeBytes -= entry.getSizeBytes()
			return true
		})
	}
}

func (r *reader) buildChangeTable(keyRange mvcc.KeyRange, revision mvcc.Revision, maxBytes int64) (*changeTable, error) {
	table := &changeTable{keyRange: mvcc.KeyRange{Start: bytes.Clone(keyRange.Start), End: bytes.Clone(keyRange.End)}, firstRevision: revision, lastRevision: revision}
	return table, r.walkRange(keyRange, mvcc.AtRevision(revision), func(version *mvcc.Version) bool {
		table.appendVersion(version)
		table.limitSize(maxBytes)
		return true
	})
}

// extendChangeTable returns a copy of source that reaches revision, or nil if the events alone exceed maxBytes.
func (r *reader) extendChangeTable(source *changeTable, revision mvcc.Revision, maxBytes int64) (*changeTable, error) {
	// A deletion is an entry with a VersionNumber of zero.
	var events changeTable
	if err := r.walkEvents(source.keyRange, source.lastRevision+1, revision, func(event *mvcc.Event) bool {
		if source.keyRange.Contains(event.Version.Key) {
			events.appendVersion(&event.Version)
		}
		return events.sizeBytes <= maxBytes
	}); err != nil || events.sizeBytes > maxBytes {
		return nil, err
	}
	slices.SortStableFunc(events.entries, func(a, b *changeEntry) int { return bytes.Compare(a.version.Key, b.version.Key) })
	table, unmerged := *source, source.entries
	table.entries, table.lastRevision = make([]*changeEntry, 0, len(unmerged)+len(events.entries)), revision
	for _, event := range events.entries {
		endIndex := findFirstEntry(unmerged, mvcc.GetSuccessorKey(event.version.Key))
		table.entries, unmerged = append(table.entries, unmerged[:endIndex]...), unmerged[endIndex:]
		if last := len(table.entries) - 1; last >= 0 && bytes.Equal(table.entries[last].version.Key, event.version.Key) {
			table.entries[last].endRevision.CompareAndSwap(0, int64(event.version.Sequence.Revision))
		}
		if event.version.VersionNumber != 0 {
			table.entries, table.sizeBytes = append(table.entries, event), table.sizeBytes+event.getSizeBytes()
		}
	}
	table.entries = append(table.entries, unmerged...)
	table.limitSize(maxBytes)
	return &table, nil
}

// skippedEntriesPerRow entries that a walk does not select cost as much as one row of the index.
const skippedEntriesPerRow = 8

// advanceInChangeTable is advanceWalk for a table that serves w.
func (r *reader) advanceInChangeTable(table *changeTable, w *walk, visit func(*mvcc.Version) bool) (isDone bool, err error) {
	for index, entry := range table.entries[findFirstEntry(table.entries, w.remaining.Start):] {
		if index%skippedEntriesPerRow == 0 {
			r.rowCount++
		}
		switch version := &entry.version; {
		case version.Sequence.Revision < w.minModRevision || !entry.isLiveAt(w.point.Revision):
		case !mvcc.IsBeforeEnd(version.Key, w.remaining.End):
			return true, nil
		case r.rowCount >= r.rowLimit && !bytes.Equal(version.Key, w.remaining.Start):
			w.resumeAt(version.Key)
			return false, r.state.reserveKey(len(version.Key))
		default:
			if r.rowCount += getRowCost(version.Key); !visit(version) {
				return true, nil
			}
		}
	}
	return true, nil
}
