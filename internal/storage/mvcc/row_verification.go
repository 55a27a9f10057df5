package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"reflect"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// rowDigest summarizes a set of rows, in any order.
type rowDigest struct{ rowCount, hashSum uint64 }

func (d *rowDigest) addVersion(key []byte, v *Version) {
	var buffer [256]byte
	encoded := appendUvarints(appendVarintSequence(buffer[:0], v.Sequence), uint64(v.CreateRevision), uint64(v.VersionNumber), uint64(v.Lease), uint64(v.ValueSizeBytes))
	d.rowCount++
	d.hashSum += xxhash.Sum64(append(encoded, key...))
}

// rowVerifier computes two digests for each fact that the index stores twice.
type rowVerifier struct {
	engine             *engine
	current, compacted Revision
	// No digest covers a version after current: the rows of an interrupted write reach the index in any order, and recoverState undoes them.
	// The version digests cover the versions after compacted, and the earlier ones that those supersede.
	keyRowVersions, eventRowVersions rowDigest
	leasedKeys, attachments          rowDigest
	// hasUnpublishedRow is true if a crash has interrupted a write. Its attachments are committed with its event rows, and have no revision.
	hasUnpublishedRow bool
	// lastKey and lastSequence are those of the preceding published key row. The rows of one key are ordered newest first.
	lastKey      []byte
	lastSequence Sequence
}

// VerifyRows reads the whole index of a store that does not change meanwhile. It returns ErrCorrupt if the key rows
// contradict the event rows or the lease attachments, as they can after a stale block has passed its checksum.
func (s *Store) VerifyRows() error {
	v := &rowVerifier{engine: s.engine.Load()}
	v.current, v.compacted = s.GetRevisions()
	if v.engine.layout.Load().hasConvertedKeys() {
		return v.verifyByLookups()
	}
	for tag, addRow := range map[byte]func(rowKey, rowValue []byte) error{eventRowTag: v.addEventRow, keyRowTag: v.addKeyRow, leaseRowTag: v.addLeaseRow} {
		if err := v.scanRows(tag, addRow); err != nil {
			return err
		}
	}
	if v.keyRowVersions != v.eventRowVersions {
		return fmt.Errorf("%w: after revision %d, the %d versions in key rows differ from the %d in event rows", ErrCorrupt, v.compacted, v.keyRowVersions.rowCount, v.eventRowVersions.rowCount)
	}
	return v.compareAttachments()
}

func (v *rowVerifier) compareAttachments() error {
	if v.leasedKeys != v.attachments && !v.hasUnpublishedRow {
		return fmt.Errorf("%w: the %d leased keys differ from the %d lease attachments", ErrCorrupt, v.leasedKeys.rowCount, v.attachments.rowCount)
	}
	return nil
}

func (v *rowVerifier) scanRows(tag byte, addRow func(rowKey, rowValue []byte) error) (err error) {
	iterator, err := v.engine.index.NewIter(&pebble.IterOptions{LowerBound: getUpperBound(tag - 1), UpperBound: getUpperBound(tag)})
	if err != nil {
		return err
	}
	defer closeIterator(iterator, &err)
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		err = addRow(iterator.Key(), iterator.Value())
	}
	return err
}

func (v *rowVerifier) addEventRow(_, rowValue []byte) error {
	decoder := rowDecoder{data: rowValue}
	var event storedEvent
	for len(decoder.data) > 0 {
		if decoder.readEvent(&event, v.engine.generation); event.Version.Sequence.Revision <= v.compacted {
			continue
		}
		if event.Version.Sequence.Revision > v.current {
			v.hasUnpublishedRow = true
			continue
		}
		v.eventRowVersions.addVersion(event.Version.Key, &event.Version)
		if event.superseded.Revision != 0 && event.superseded.Revision <= v.compacted {
			v.eventRowVersions.addVersion(event.Version.Key, &event.Previous)
		}
	}
	return decoder.getError("event")
}

func (v *rowVerifier) addKeyRow(rowKey, rowValue []byte) (err error) {
	key, sequence := decodeKeyRowKey(rowKey)
	if sequence.Revision > v.current {
		return nil
	}
	version, isLatest := Version{Sequence: sequence}, !bytes.Equal(key, v.lastKey)
	if len(rowValue) > 0 {
		err = decodeKeyRowValue(rowValue, &version, v.engine.generation)
	}
	if sequence.Revision > v.compacted || (len(rowValue) > 0 && !isLatest && v.lastSequence.Revision > v.compacted && !v.lacksTombstone(key, &version)) {
		v.keyRowVersions.addVersion(key, &version)
	}
	if isLatest && version.Lease != NoLease {
		v.addAttachment(&v.leasedKeys, key, version.Lease)
	}
	v.lastKey, v.lastSequence = append(v.lastKey[:0], key...), sequence
	return err
}

func (v *rowVerifier) addLeaseRow(rowKey, _ []byte) error {
	v.addAttachment(&v.attachments, rowKey[leaseRowHeaderSizeBytes:len(rowKey)-1], LeaseID(binary.BigEndian.Uint64(rowKey[1:])))
	return nil
}

// addAttachment omits a key whose lease row a pending deletion may have yet to delete.
func (v *rowVerifier) addAttachment(digest *rowDigest, key []byte, lease LeaseID) {
	if !v.engine.deletions.getPending().coversKey(key, lease) {
		digest.addVersion(key, &Version{Lease: lease})
	}
}

// lacksTombstone reports whether a pending deletion, and not the preceding key row, supersedes version.
func (v *rowVerifier) lacksTombstone(key []byte, version *Version) bool {
	deletion := v.engine.deletions.getPending().findDeletion(key, version, v.lastSequence)
	return deletion != nil && !IsBeforeEnd(key, deletion.getExpandedPosition().key)
}

// verifyByLookups is VerifyRows for any layout. It finds the version of each event and its predecessor, and the leases of the live keys.
func (v *rowVerifier) verifyByLookups() (err error) {
	e := v.engine
	finder, err := e.newKeyFinder()
	if err != nil {
		return err
	}
	defer finder.close(&err)
	walkError := e.walkStoredEvents(Sequence{Revision: v.compacted + 1}, afterAllEvents, nil, func(event *storedEvent) bool {
		key, sequence := event.Version.Key, event.Version.Sequence
		if v.hasUnpublishedRow = sequence.Revision > v.current; v.hasUnpublishedRow {
			return false
		}
		after, afterError := finder.findKey(key, sequence)
		before, beforeError := finder.findKey(key, AtRevision(sequence.Revision-1))
		isEqual := after.isLive != event.IsDelete && (event.IsDelete || reflect.DeepEqual(after.getVersion(key), event.Version)) && reflect.DeepEqual(before.getVersion(key), event.Previous)
		if err = cmp.Or(afterError, beforeError); err == nil && !isEqual {
			err = fmt.Errorf("%w: the versions of key %q differ from its event %s", ErrCorrupt, key, sequence)
		}
		return err == nil
	})
	err = cmp.Or(err, walkError, v.scanRows(leaseRowTag, v.addLeaseRow))
	for remaining := (KeyRange{Start: []byte{}}); remaining.Start != nil && err == nil; {
		remaining.Start, err = e.walkVersions(remaining, []Sequence{AtRevision(v.current)}, new(maxKeysPerIterator), func(live *Version, _ int) bool {
			if live.Lease != NoLease {
				v.addAttachment(&v.leasedKeys, live.Key, live.Lease)
			}
			return true
		})
	}
	return cmp.Or(err, v.compareAttachments())
}
