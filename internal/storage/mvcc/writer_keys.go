package mvcc

import "fmt"

// Put adds a version of key to the open revision. It returns the version that it supersedes,
// whose Key is key.
func (w *Writer) Put(key []byte, value ValueReference, lease LeaseID) (previous Version, existed bool, err error) {
	latest, err := w.getLatest(key)
	if err != nil {
		return Version{}, false, err
	}
	previous, existed = latest.getVersion(key), latest.isLive
	return previous, existed, w.putVersion(w.newVersion(key, latest, lease), value, latest)
}

// PutKeepingValue is Put with the current value of key, which must be live. Before version.Format3,
// the value goes into the index, because the log entry does not contain it.
func (w *Writer) PutKeepingValue(key []byte, lease LeaseID) (previous Version, err error) {
	latest, err := w.getLatest(key)
	if err != nil {
		return Version{}, err
	}
	if !latest.isLive {
		return Version{}, fmt.Errorf("keep the value of key %q: the key does not exist", key)
	}
	previous = latest.getVersion(key)
	if w.canShareValues() && previous.ValueSizeBytes > 0 {
		return previous, w.putSharedValue(w.newVersion(key, latest, lease), latest)
	}
	value, err := w.ReadValue(&previous)
	if err != nil {
		return Version{}, err
	}
	return previous, w.putInlineValue(w.newVersion(key, latest, lease), EncodeValue(nil, value), len(value), latest)
}

// putInlineValue stores encoded, the result of EncodeValue for sizeBytes, in the index.
func (w *Writer) putInlineValue(version Version, encoded []byte, sizeBytes int, latest *keyState) error {
	event := storedEvent{Event: Event{Version: version}}
	event.Version.ValueSizeBytes = sizeBytes
	event.Version.address = valueAddress{encodedSizeBytes: uint32(len(encoded)), generation: w.engine.generation}
	if err := w.addEvent(&event, latest); err != nil {
		return err
	}
	if event.Version.hasInlineValue() {
		w.batch.setSequenceRow(inlineRowTag, event.Version.Sequence, encoded)
	}
	return w.flushFullBatch()
}

func (w *Writer) newVersion(key []byte, latest *keyState, lease LeaseID) Version {
	sequence := w.getNextSequence()
	version := Version{Key: key, Sequence: sequence, CreateRevision: sequence.Revision, VersionNumber: 1, Lease: lease}
	if latest.isLive {
		version.CreateRevision, version.VersionNumber = latest.version.CreateRevision, latest.version.VersionNumber+1
	}
	return version
}

func (w *Writer) putVersion(version Version, value ValueReference, latest *keyState) error {
	if value.SizeBytes > 0 && value.Position == 0 {
		return w.recordError(fmt.Errorf("put key %q: the value of %d bytes has no log position", version.Key, value.SizeBytes))
	}
	if err := w.engine.checkAppliedKey(len(version.Key)); err != nil {
		return w.recordError(err)
	}
	w.hashChange(changeValue, nil, uint64(value.Checksum))
	version.ValueSizeBytes = value.SizeBytes
	version.address = valueAddress{position: value.Position, encodedSizeBytes: uint32(value.EncodedSizeBytes), generation: w.engine.generation}
	if w.canStoreChecksums() && version.hasLoggedValue() {
		version.address.checksum = value.Checksum
	}
	if err := w.addEvent(&storedEvent{Event: Event{Version: version}}, latest); err != nil {
		return err
	}
	return w.flushFullBatch()
}

// Import adds an event with the explicit fields of version, to load the history of another store.
// Sequences must ascend, and may have gaps. A deletion needs only Key and Sequence, and its key
// need not be live. Commit ends a revision, so it must not be called between the events of one.
func (w *Writer) Import(version Version, value ValueReference, isDelete bool) error {
	latest, err := w.beginImport(version)
	if err != nil {
		return err
	}
	if isDelete {
		return w.deleteVersion(version.Key, latest)
	}
	return w.putVersion(version, value, latest)
}

// ImportInline is Import of a Put whose value is in no log entry. encoded is the result of EncodeValue for sizeBytes.
func (w *Writer) ImportInline(version Version, encoded []byte, sizeBytes int) error {
	latest, err := w.beginImport(version)
	if err != nil {
		return err
	}
	if err := w.engine.checkAppliedKey(len(version.Key)); err != nil {
		return w.recordError(err)
	}
	w.hashChange(changeValue, nil, uint64(GetEncodedValueChecksum(encoded)))
	return w.putInlineValue(version, encoded, sizeBytes, latest)
}

// beginImport makes the sequence of version the next one, and returns the state of its key.
func (w *Writer) beginImport(version Version) (*keyState, error) {
	if version.Sequence.Compare(w.getNextSequence()) < 0 {
		return nil, fmt.Errorf("import key %q: sequence %s is before the next sequence %s", version.Key, version.Sequence, w.getNextSequence())
	}
	w.state.revision, w.nextSubRevision = version.Sequence.Revision-1, version.Sequence.SubRevision
	return w.getLatest(version.Key)
}

// SetRevisions ends the open revision, then raises the current and the compaction revision without
// adding events. A restore uses it to force clients to list again.
func (w *Writer) SetRevisions(current, compacted Revision) error {
	if w.EndRevision(); current < w.state.revision || compacted < w.state.compactedRevision || compacted > current {
		return fmt.Errorf("cannot change the current revision from %d to %d and the compaction revision from %d to %d",
			w.state.revision, current, w.state.compactedRevision, compacted)
	}
	w.state.revision, w.state.compactedRevision = current, compacted
	w.hashRevisions()
	return w.err
}
