package mvcc

import (
	"levee.example/levee/internal/storage/mvcc/keyindex"
)

// maxSummaryBytes limits the result of one ReadSummariesInStep, which then covers about a million keys.
const maxSummaryBytes = 384 << 10

// ReadSummariesInStep returns adjacent summaries of the keys that are live at a read point, from the start of r, which is not
// empty. The last one can end before r does. The caller walks those that are not counted, or whose bounds isCandidate accepts.
// With a nil isCandidate, the bounds mean nothing.
func (s *Store) ReadSummariesInStep(r KeyRange, at Sequence, isCandidate func(*keyindex.Bounds) bool) (_ []keyindex.Summary, err error) {
	e, err := s.acquireEngineAt(at.Revision)
	if err != nil {
		return nil, err
	}
	defer s.releaseEngine(&err)
	defer e.index.ReleaseIterator(e.index.AdmitIterator(keyIndexTables))
	return e.readSummaries(r, at, isCandidate)
}

// ReadSummariesInStep is that of the Store, with all events of w.
func (w *Writer) ReadSummariesInStep(r KeyRange, isCandidate func(*keyindex.Bounds) bool) ([]keyindex.Summary, error) {
	if err := w.flushBatch(); err != nil {
		return nil, err
	}
	summaries, err := w.engine.readSummaries(r, w.GetSequence(), isCandidate)
	return summaries, w.recordError(err)
}

func (e *engine) readSummaries(r KeyRange, at Sequence, isCandidate func(*keyindex.Bounds) bool) ([]keyindex.Summary, error) {
	pending, checkFloor := e.deletions.getPending(), func() error { return checkRetained(at, e.getStateFloor()) }
	r, _, isConverted := e.layout.Load().splitRange(r, keyindex.Ascending)
	if !isConverted {
		return []keyindex.Summary{{Range: r, Bounds: keyindex.GetWidestBounds(at)}}, checkFloor()
	}
	summaries, err := e.keys.ReadSummaries(keyindex.SummaryQuery{Range: r, At: at, IsCandidate: isCandidate, MaxBytes: maxSummaryBytes, CheckFloor: checkFloor})
	for _, d := range pending {
		for index := range summaries {
			if summary := &summaries[index]; d.start.Compare(at) <= 0 && summary.Range.Overlaps(d.keyRange) {
				summary.IsCounted = false
			}
		}
	}
	return summaries, err
}
