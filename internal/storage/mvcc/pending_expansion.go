package mvcc

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc/keyindex"
	"levee.example/levee/internal/storage/mvcc/valuestore"
)

// deletionExpander writes the rows of pending deletions, exactly as the Writer would have.
type deletionExpander struct {
	engine *engine
	signal wait.Signal
	// slot admits one expandChunk, and protects chunk and spaceCheck.
	slot       *semaphore.Weighted
	chunk      deletionChunk
	spaceCheck spaceCheck
	// attachmentMutex is held while the Writer commits a batch, and from the decision to delete a lease row until its commit.
	attachmentMutex sync.Mutex
}

func newDeletionExpander(e *engine) *deletionExpander {
	return &deletionExpander{engine: e, signal: wait.NewSignal(), slot: semaphore.NewWeighted(1)}
}

// expandThrough expands the deletions up to a published revision, in paced steps.
func (x *deletionExpander) expandThrough(ctx context.Context, revision Revision) error {
	for {
		pending := x.engine.deletions.getPending()
		if len(pending) == 0 || pending[0].start.Revision > revision {
			return nil
		}
		// The empty ranges pass the deletion while few of its events are stored.
		if err := x.engine.emptyRanges.followEvents(ctx); err != nil {
			return err
		}
		if err := x.expandChunk(ctx, pending[0], x.engine.newStepRunner(ctx)); err != nil {
			return err
		}
	}
}

func (x *deletionExpander) expandPublished(ctx context.Context) error {
	return x.expandThrough(ctx, x.engine.published.Load().revision)
}

// expandChunk writes the next rows of d, and removes d after its last ones. Only the Writer may pass an uncommitted deletion.
func (x *deletionExpander) expandChunk(ctx context.Context, d *pendingDeletion, runStep valuestore.StepRunner) error {
	if err := x.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer x.slot.Release(1)
	e, position := x.engine, d.getExpandedPosition()
	if position.key == nil {
		return nil
	}
	if err := x.spaceCheck.freeCompactedSpace(ctx, e, func() {}); err != nil {
		return err
	}
	// ApplyLateDeletions would wait for this while it holds attachmentMutex, and so stop the Writer.
	if err := e.keys.CheckpointThrough(ctx, d.start); err != nil {
		return err
	}
	earlierBytes := x.spaceCheck.deletedBytes
	err := runStep(func() error {
		if err := e.generateChunk(d, position, &x.chunk); err != nil {
			return err
		}
		return x.writeChunk(ctx, d)
	})
	if err != nil {
		return err
	}
	e.store.metrics.expandedKeys.Add(float64(x.chunk.next.sequence.SubRevision - position.sequence.SubRevision))
	if x.chunk.next.key == nil {
		e.deletions.removeDeletion(d)
		e.reclamationSignal.Notify()
	}
	return x.spaceCheck.limitUnflushedRows(ctx, e, x.spaceCheck.deletedBytes-earlierBytes)
}

// writeChunk commits the rows of x.chunk, atomically with the progress of d.
func (x *deletionExpander) writeChunk(ctx context.Context, d *pendingDeletion) (err error) {
	e, next := x.engine, x.chunk.next
	batch := newIndexBatch(e)
	defer batch.close()
	var event storedEvent
	var leased []Version
	var converted []keyindex.LateDeletion
	eventRow := x.chunk.events
	for decoder := (rowDecoder{data: eventRow}); len(decoder.data) > 0; {
		decoder.readEvent(&event, e.generation)
		if e.layout.Load().isConverted(event.Version.Key) {
			converted = append(converted, keyindex.LateDeletion{Key: event.Version.Key, Sequence: event.Version.Sequence})
		} else {
			batch.setKeyRow(&event.Event)
		}
		if rowBytes := len(eventRow) - len(decoder.data); rowBytes >= eventRowSizeBytes || len(decoder.data) == 0 {
			batch.setSequenceRow(eventRowTag, event.Version.Sequence, eventRow[:rowBytes])
			eventRow = decoder.data
		}
		var lease LeaseID
		if err := e.visitSuperseded(&event, func(superseded *Version) { lease = superseded.Lease }); err != nil {
			return err
		}
		x.spaceCheck.deletedBytes += GetDeletionSizeBytes(event.Version.Key, lease)
		if d.lease != NoLease {
			// The Writer attaches no key to this lease before d is expanded.
			batch.detachKey(lease, event.Version.Key)
		} else if lease != NoLease {
			leased = append(leased, Version{Key: event.Version.Key, Lease: lease})
		}
	}
	if next.key == nil {
		batch.deleteRow(d.encodeRowKey())
	} else if d.start.Revision <= e.published.Load().revision {
		batch.setRow(d.encodeRowKey(), d.encodeRowValue(next))
	}
	if len(leased) > 0 {
		x.attachmentMutex.Lock()
		defer x.attachmentMutex.Unlock()
		if err := x.detachKeys(batch, leased, d.start); err != nil {
			return err
		}
	}
	commitChunk := func() error { return d.commitChunk(batch, next) }
	if len(converted) == 0 {
		return commitChunk()
	}
	return e.keys.ApplyLateDeletions(ctx, d.start, converted, batch.batch, commitChunk)
}

// afterAllEvents is the read point that also sees the events that are not published.
var afterAllEvents = AtRevision(math.MaxInt64)

// detachKeys deletes the lease row of each of versions, unless a Put from start on has attached the key to the same lease, and
// is the latest one or awaits a later deletion. The row then belongs to that Put, and whatever supersedes it deletes the row.
func (x *deletionExpander) detachKeys(batch *indexBatch, versions []Version, start Sequence) (err error) {
	finder, err := x.engine.newKeyFinder()
	if err != nil {
		return err
	}
	defer finder.close(&err)
	points := []Sequence{afterAllEvents}
	for _, later := range finder.pending {
		if later.start.Compare(start) > 0 {
			points = append(points, later.start.GetPredecessor())
		}
	}
	finder.pending = nil
	for _, deleted := range versions {
		isAttachedAt := func(at Sequence) bool {
			state, findError := finder.findKey(deleted.Key, at)
			err = cmp.Or(err, findError)
			return state.version.Lease == deleted.Lease && state.version.Sequence.Compare(start) >= 0
		}
		if !slices.ContainsFunc(points, isAttachedAt) {
			batch.detachKey(deleted.Lease, deleted.Key)
		}
	}
	return err
}

// GetExpandedIndex returns an applied index up to which all deletions have written their rows. It takes no lock.
func (s *Store) GetExpandedIndex() uint64 {
	e := s.engine.Load()
	appliedIndex := e.published.Load().appliedIndex
	if pending := e.deletions.getPending(); len(pending) > 0 {
		return pending[0].earlierIndex
	}
	return appliedIndex
}

// HasDeletionBacklog reports whether a further large deletion should wait, so that the Writer need not expand one. It takes no lock.
func (s *Store) HasDeletionBacklog() bool {
	return len(s.engine.Load().deletions.getPending()) >= maxPendingDeletionCount/4
}

// HasPendingRevoke reports whether the Writer would expand a deletion before it attaches a key to lease. It takes no lock.
func (s *Store) HasPendingRevoke(lease LeaseID) bool {
	return s.engine.Load().deletions.getPending().findRevoke(lease) != nil
}
