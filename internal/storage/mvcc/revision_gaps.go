package mvcc

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// TableRevisions holds the RevisionGaps, and a restore's instructions for the next one.
const TableRevisions Table = 6

const revisionGapsKey = "gaps"

// RevisionGap is the revisions strictly between After and End. This store has skipped them, because a
// predecessor cluster may have assigned them to changes that this store lacks. See journal/revision-bump.md.
type RevisionGap struct {
	After, End Revision
}

// RevisionGaps is in ascending order, and immutable.
type RevisionGaps []RevisionGap

// Find returns the gap that contains revision.
func (g RevisionGaps) Find(revision Revision) (_ RevisionGap, isFound bool) {
	for _, gap := range g {
		if gap.After < revision && revision < gap.End {
			return gap, true
		}
	}
	return RevisionGap{}, false
}

func (s *indexState) getRevisionGaps() RevisionGaps {
	if s.revisionGaps == nil {
		return nil
	}
	return *s.revisionGaps
}

func (e *engine) readRevisionGaps() (*RevisionGaps, error) {
	encoded, err := readRow(e.index, encodeRecordRowKey(TableRevisions, []byte(revisionGapsKey)))
	if err != nil || encoded == nil {
		return nil, err
	}
	gaps := make(RevisionGaps, len(encoded)/binary.Size(RevisionGap{}))
	if sizeBytes, err := binary.Decode(encoded, binary.BigEndian, gaps); err != nil || sizeBytes != len(encoded) {
		return nil, fmt.Errorf("%w: the record of revision gaps has %d bytes", ErrCorrupt, len(encoded))
	}
	return &gaps, nil
}

// GetRevisionGaps returns the skipped revisions. The last gap can lie above the current revision.
func (s *Store) GetRevisionGaps() RevisionGaps {
	return s.engine.Load().published.Load().getRevisionGaps()
}

// GetRevisionGaps is Store.GetRevisionGaps with the changes of w.
func (w *Writer) GetRevisionGaps() RevisionGaps { return w.state.getRevisionGaps() }

// AddRevisionGap records a gap from the current revision to end, in place of any that starts there.
// The current revision does not change until CrossRevisionGap.
func (w *Writer) AddRevisionGap(end Revision) error {
	current := w.EndRevision()
	gaps := slices.DeleteFunc(slices.Clone(w.GetRevisionGaps()), func(gap RevisionGap) bool {
		return gap.After == current || gap.End <= w.state.compactedRevision
	})
	gaps = append(gaps, RevisionGap{After: current, End: end})
	encoded, err := binary.Append(nil, binary.BigEndian, gaps)
	w.SetRecord(TableRevisions, []byte(revisionGapsKey), encoded)
	w.state.revisionGaps = &gaps
	return err
}

// CrossRevisionGap raises the current revision to the end of the gap that starts there, if there is one.
// It must precede every change that can add an event.
func (w *Writer) CrossRevisionGap() error {
	if gaps := w.GetRevisionGaps(); len(gaps) > 0 && gaps[len(gaps)-1].After == w.state.revision {
		return w.SetRevisions(gaps[len(gaps)-1].End, w.state.compactedRevision)
	}
	return nil
}
