package mvcc

import (
	"bytes"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc/keyindex"
)

// keyLayout says which keys package keyindex has. The others have key rows. It is immutable, and differs between members.
type keyLayout struct {
	// convertedEnd is the End of the converted keys. It is empty before the conversion, and nil after it.
	convertedEnd []byte
}

func (l *keyLayout) isConverted(key []byte) bool { return IsBeforeEnd(key, l.convertedEnd) }
func (l *keyLayout) isComplete() bool            { return l.convertedEnd == nil }
func (l *keyLayout) hasConvertedKeys() bool      { return l.isConverted(nil) }

// splitRange returns the first part of r in a direction whose keys have one layout, and the rest.
func (l *keyLayout) splitRange(r KeyRange, direction keyindex.Direction) (part, rest KeyRange, isConverted bool) {
	if !l.isConverted(r.Start) || CompareEnds(r.End, l.convertedEnd) <= 0 {
		return r, KeyRange{End: []byte{}}, l.isConverted(r.Start)
	}
	converted, unconverted := KeyRange{Start: r.Start, End: l.convertedEnd}, KeyRange{Start: l.convertedEnd, End: r.End}
	if direction == keyindex.Descending {
		return unconverted, converted, false
	}
	return converted, unconverted, true
}

// decodeKeyLayout takes the value of the layout row: nil if there is none, empty after the conversion, or else convertedEnd.
func decodeKeyLayout(rowValue []byte) *keyLayout {
	switch {
	case rowValue == nil:
		return &keyLayout{convertedEnd: []byte{}}
	case len(rowValue) == 0:
		return &keyLayout{}
	default:
		return &keyLayout{convertedEnd: bytes.Clone(rowValue)}
	}
}

func (e *engine) isConversionDue() bool {
	return e.published.Load().format >= version.Format6 && !e.layout.Load().isComplete() && len(e.deletions.getPending()) == 0
}

// convertKeyRows leaves the Writer at least half of the time.
func (e *engine) convertKeyRows(ctx context.Context) error {
	for e.isConversionDue() && !e.options.Disk.IsUsingReserve() {
		// The step completes the checkpoint of the few changes that follow.
		if err := e.keys.CheckpointThrough(ctx, afterAllEvents); err != nil {
			return err
		}
		if err := e.store.lockWriter(ctx); err != nil {
			return err
		}
		startTime, isWritable := time.Now(), e.store.writer.err == nil
		var err error
		if isWritable {
			err = e.convertNextKeys(ctx)
		}
		if e.store.writeMutex.Unlock(); err != nil || !isWritable {
			return err
		}
		if err := wait.SleepFor(ctx, time.Since(startTime)); err != nil {
			return err
		}
	}
	return nil
}

// lockWriter locks writeMutex unless ctx ends, because restartEngine holds it while it waits for the background tasks.
func (s *Store) lockWriter(ctx context.Context) error {
	acquired := make(chan struct{})
	go func() {
		s.writeMutex.Lock()
		select {
		case acquired <- struct{}{}:
		case <-ctx.Done():
			s.writeMutex.Unlock()
		}
	}()
	select {
	case <-acquired:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// convertNextKeys moves the next keys to package keyindex, atomically. The caller holds writeMutex, and every event is published.
func (e *engine) convertNextKeys(ctx context.Context) error {
	if !e.isConversionDue() {
		return nil
	}
	e.reclamationMutex.Lock()
	defer e.reclamationMutex.Unlock()
	batch := newIndexBatch(e)
	defer batch.close()
	start := e.layout.Load().convertedEnd
	var end []byte
	err := e.keys.Import(ctx, AtRevision(e.published.Load().revision), batch.batch, batch.commitChanges, func(importer *keyindex.Importer) (err error) {
		end, err = e.importKeyRows(importer, start)
		batch.setRow([]byte(layoutRowKey), end)
		return err
	})
	if err != nil {
		return err
	}
	// A reader that has the earlier layout notices the change before it can miss a key row.
	e.layout.Store(&keyLayout{convertedEnd: end})
	return e.deleteKeyRows(KeyRange{Start: start, End: end})
}

// importKeyRows adds the histories of about Options.conversionStepBytes from start on. It returns the next key, or nil.
func (e *engine) importKeyRows(importer *keyindex.Importer, start []byte) (nextKey []byte, err error) {
	iterator, err := e.index.NewIter(new(getKeyRowBounds(KeyRange{Start: start})))
	if err != nil {
		return nil, err
	}
	defer closeIterator(iterator, &err)
	var key []byte
	var stored keyindex.Version
	// The rows of a key are ordered newest first.
	for isValid, isSameKey, readBytes := iterator.First(), false, 0; isValid; {
		rowKey, sequence := decodeKeyRowKey(iterator.Key())
		if !isSameKey {
			if key = append(key[:0], rowKey...); readBytes >= e.options.conversionStepBytes {
				return key, nil
			}
			importer.BeginKey(key)
		}
		stored.Sequence, stored.Fields = sequence, append(stored.Fields[:0], iterator.Value()...)
		readBytes += len(iterator.Key()) + len(stored.Fields)
		if isValid, isSameKey = iterator.Next(), false; isValid {
			rowKey, _ = decodeKeyRowKey(iterator.Key())
			isSameKey = bytes.Equal(rowKey, key)
		}
		state, err := decodeKeyState(stored, e.generation)
		if err != nil {
			return nil, err
		}
		if kind, isChange := getChangeKind(isSameKey && len(iterator.Value()) > 0, state.isLive, state.version.VersionNumber); isChange {
			importer.AddChange(key, kind, stored)
		}
	}
	return nil, nil
}

// deleteKeyRows deletes the key rows of converted keys, if there are any. A crash can have left some.
func (e *engine) deleteKeyRows(r KeyRange) (err error) {
	if r.IsEmpty() {
		return nil
	}
	bounds := getKeyRowBounds(r)
	iterator, err := e.index.NewIter(&bounds)
	if err != nil {
		return err
	}
	defer closeIterator(iterator, &err)
	if !iterator.First() {
		return nil
	}
	return e.index.DeleteRange(bounds.LowerBound, bounds.UpperBound, pebble.NoSync)
}
