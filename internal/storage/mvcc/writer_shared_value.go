package mvcc

import "levee.example/levee/internal/base/version"

func (w *Writer) canShareValues() bool { return w.state.format >= version.Format3 }

// putSharedValue adds next with the address of latest's value, so its cost does not depend on that value's size.
// An inline row keeps the value after the version that stored it is reclaimed. That row is empty unless it holds the value.
func (w *Writer) putSharedValue(next Version, latest *keyState) error {
	next.ValueSizeBytes, next.address = latest.version.ValueSizeBytes, latest.version.address
	next.address.origin = latest.version.getValueSequence()
	w.hashChange(changeSharedValue, nil, uint64(next.address.origin.Revision), uint64(next.address.origin.SubRevision), uint64(next.address.checksum))
	needsInlineRow := !latest.version.hasInlineRow()
	if err := w.addEvent(&storedEvent{Event: Event{Version: next}}, latest); err != nil {
		return err
	}
	if needsInlineRow {
		w.batch.setSequenceRow(inlineRowTag, next.address.origin, nil)
	}
	return w.flushFullBatch()
}

// hasCreatedInlineRow reports whether the version of event has an inline row that the preceding revision did not have.
func hasCreatedInlineRow(event *Event) bool {
	return event.Version.hasInlineRow() && (!event.Previous.hasInlineRow() || event.Previous.getValueSequence() != event.Version.getValueSequence())
}

func (v *Version) hasInlineRow() bool { return v.hasInlineValue() || v.hasSharedValue() }
