package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/lease"
)

// The batch limits decide the restored log's last index, so they do not depend on the memory budget.
const (
	importBatchSizeBytes  = 1 << 20
	importBatchEventCount = 4096
	queuedBatchCount      = 4
	importTerm            = 1
)

// An import holds one leaf of the database, and about ten values. Each may have this fraction of the memory budget.
const (
	leafBudgetDivisor  = 8
	valueBudgetDivisor = 32
)

// importBatch is the events whose encoded values form one log entry.
type importBatch struct {
	events []importedEvent
	// keys[i] is the key of events[i].
	keys         [][]byte
	keySizeBytes int
	values       []byte
	recordEdits  []func(*mvcc.Writer) error
}

type importedEvent struct {
	version  mvcc.Version
	isDelete bool
	// value.Position is an offset in importBatch.values.
	value mvcc.ValueReference
}

func (b *importBatch) addEvent(event etcdfile.Event) {
	keyValue, offset := event.KeyValue, len(b.values)
	if !event.IsDelete {
		b.values = mvcc.EncodeValue(b.values, keyValue.Value)
	}
	b.keys, b.keySizeBytes = append(b.keys, keyValue.Key), b.keySizeBytes+len(keyValue.Key)
	b.events = append(b.events, importedEvent{
		version: mvcc.Version{
			Key: keyValue.Key, Sequence: event.Sequence, CreateRevision: mvcc.Revision(keyValue.CreateRevision),
			VersionNumber: keyValue.Version, Lease: mvcc.LeaseID(keyValue.Lease),
		},
		isDelete: event.IsDelete,
		value: mvcc.ValueReference{
			Position: raftlog.Position(offset), EncodedSizeBytes: len(b.values) - offset, SizeBytes: len(keyValue.Value),
			Checksum: mvcc.GetEncodedValueChecksum(b.values[offset:]),
		},
	})
}

func (b *importBatch) isFull() bool {
	return len(b.values)+b.keySizeBytes >= importBatchSizeBytes || len(b.events)+len(b.recordEdits) >= importBatchEventCount
}

// importEtcd writes the history and the leases of an etcd snapshot through the ordinary write path.
func (r *restorer) importEtcd(ctx context.Context) (err error) {
	database, err := etcdfile.OpenWithLimit(r.options.SnapshotPath, r.getBudgetBytes()/leafBudgetDivisor)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	revision := cmp.Or(r.options.Revision, database.Revision)
	if err := checkInHistory(revision, database.CompactedRevision, database.Revision, nil); err != nil {
		return err
	}
	i := r.newImporter()
	defer func() { i.writer.Abort() }()
	i.reportProgress = func() {
		r.options.ReportProgress.reportProgress("importing revisions", int64(i.lastRevision), int64(revision))
	}
	err = i.importBatches(ctx, func(queue *importQueue) error {
		return database.VisitEvents(func(event etcdfile.Event) error {
			if event.Sequence.Revision > revision {
				return nil
			}
			return queue.addEvent(event)
		})
	})
	if err == nil {
		err = i.importEtcdRecords(ctx, database, revision)
	}
	if err == nil && r.options.Revision != 0 {
		err = i.endAtEarlierRevision(ctx, revision, database.Revision)
	}
	if err != nil {
		return err
	}
	return i.finishImport(ctx)
}

func (r *restorer) getBudgetBytes() int64 {
	return max(budget.GetTotalBytesForIndex(r.options.IndexBytes), budget.MinimumBytes)
}

// importQueue divides events and records into batches, and passes them to the goroutine that writes.
type importQueue struct {
	ctx           context.Context
	batches       chan *importBatch
	openBatch     *importBatch
	maxValueBytes int64
}

func (q *importQueue) addEvent(event etcdfile.Event) error {
	if sizeBytes := int64(len(event.KeyValue.Value)); sizeBytes > q.maxValueBytes {
		return fmt.Errorf("%w: the value of key %.200q has %d bytes, and needs a budget of %d",
			etcdfile.ErrValuesTooLarge, event.KeyValue.Key, sizeBytes, sizeBytes*valueBudgetDivisor)
	}
	q.openBatch.addEvent(event)
	return q.sendIfFull()
}

// addRecordEdit queues a change of records, which no event depends on. The last revision must be complete.
func (q *importQueue) addRecordEdit(edit func(*mvcc.Writer) error) error {
	q.openBatch.recordEdits = append(q.openBatch.recordEdits, edit)
	return q.sendIfFull()
}

func (q *importQueue) sendIfFull() error {
	if !q.openBatch.isFull() {
		return nil
	}
	return q.sendBatch()
}

func (q *importQueue) sendBatch() error {
	if len(q.openBatch.events)+len(q.openBatch.recordEdits) == 0 {
		return nil
	}
	select {
	case q.batches <- q.openBatch:
		q.openBatch = &importBatch{values: make([]byte, 0, importBatchSizeBytes+importBatchSizeBytes/8)}
		return nil
	case <-q.ctx.Done():
		return q.ctx.Err()
	}
}

type importer struct {
	log   *raftlog.Log
	store *mvcc.Store
	disk  mvcc.Disk
	// writer stays open between batches, because one revision can span many.
	writer          *mvcc.Writer
	lastRevision    mvcc.Revision
	longestKeyBytes int
	term            uint64
	maxValueBytes   int64
	// dropsHistory compacts at each commit, so that superseded values do not accumulate on the disk.
	dropsHistory bool
	// possibleRevokes is nil unless the import replays changes.
	possibleRevokes PossibleRevokes
	// reportProgress is called after each batch.
	reportProgress func()
}

// newImporter begins a write, which the caller must end.
func (r *restorer) newImporter() *importer {
	return &importer{
		log: r.log, store: r.store, disk: r.disk, writer: r.store.BeginWrite(), term: max(r.store.GetAppliedState().Term, importTerm),
		maxValueBytes: r.getBudgetBytes() / valueBudgetDivisor, reportProgress: func() {},
	}
}

// importBatches writes what produce adds to its queue. One goroutine reads and compresses, and another writes.
func (i *importer) importBatches(ctx context.Context, produce func(*importQueue) error) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := &importQueue{ctx: ctx, batches: make(chan *importBatch, queuedBatchCount), openBatch: &importBatch{}, maxValueBytes: i.maxValueBytes}
	group.Go(func() error {
		defer close(queue.batches)
		if err := produce(queue); err != nil {
			return err
		}
		return queue.sendBatch()
	})
	group.Go(func() error {
		for batch := range queue.batches {
			if err := i.writeBatch(ctx, batch); err != nil {
				return err
			}
			i.reportProgress()
		}
		return nil
	})
	return group.Wait()
}

func (i *importer) writeBatch(ctx context.Context, batch *importBatch) error {
	position, err := i.appendValues(batch.values)
	if err != nil {
		return err
	}
	isCommitDue := true
	for index, event := range batch.events {
		if isCommitDue && event.version.Sequence.Revision != i.lastRevision {
			isCommitDue = false
			if err := i.commitRevision(ctx); err != nil {
				return err
			}
			i.writer.Prefetch(batch.keys[index:])
		}
		if err := i.store.CheckKeyCapacity(len(event.version.Key)); err != nil {
			return err
		}
		i.longestKeyBytes = max(i.longestKeyBytes, len(event.version.Key))
		event.value.Position += position
		if err := i.possibleRevokes.addEvent(i.writer, event); err != nil {
			return err
		}
		if err := i.writer.Import(event.version, event.value, event.isDelete); err != nil {
			return err
		}
		i.lastRevision = event.version.Sequence.Revision
	}
	for _, edit := range batch.recordEdits {
		if err := edit(i.writer); err != nil {
			return err
		}
	}
	// Records stay in memory until a commit, and no revision spans an edit.
	if len(batch.events) == 0 {
		return i.commitRevision(ctx)
	}
	return i.store.CheckIndexCapacity()
}

// appendValues returns the position of values in the log. It syncs to bound the dirty pages.
func (i *importer) appendValues(values []byte) (raftlog.Position, error) {
	index := i.log.GetLastIndex() + 1
	entry := &raftpb.Entry{Index: &index, Term: &i.term, Data: values}
	if err := errors.Join(i.log.Append([]*raftpb.Entry{entry}, raftlog.State{}), i.log.Sync()); err != nil {
		return 0, err
	}
	stored, err := i.log.ReadEntries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return stored[0].DataPosition, nil
}

// commitRevision ends the open revision and opens the next write, once the copier has kept up.
func (i *importer) commitRevision(ctx context.Context) error {
	if revision := i.writer.EndRevision(); i.dropsHistory {
		if err := i.writer.SetRevisions(revision, revision); err != nil {
			return err
		}
	}
	if err := i.writer.Commit(i.getAppliedState()); err != nil {
		return err
	}
	// An import has no client to refuse, so it waits for as long as a merge takes.
	err := i.store.WaitForWriteCapacity(ctx)
	for errors.Is(err, budget.ErrExhausted) {
		err = i.store.WaitForWriteCapacity(ctx)
	}
	// A value is on the disk twice from its copy until its segment is deleted.
	if err == nil && i.log.GetSizeBytes() > i.disk.GetWorkingSpaceBytes() {
		err = i.store.Flush(ctx)
	}
	if err := errors.Join(err, i.deleteCopiedSegments()); err != nil {
		return err
	}
	i.writer = i.store.BeginWrite()
	return nil
}

func (i *importer) getAppliedState() mvcc.AppliedState {
	return mvcc.AppliedState{Index: i.log.GetLastIndex(), Term: i.term}
}

func (i *importer) deleteCopiedSegments() error {
	return i.log.DeleteSegmentsBefore(i.store.GetFirstNeededSegment())
}

// importEtcdRecords stores the leases, the users, the roles and the revisions.
func (i *importer) importEtcdRecords(ctx context.Context, database *etcdfile.File, revision mvcc.Revision) error {
	leaseCount := 0
	err := database.VisitLeases(func(imported etcdfile.Lease) error {
		lease.WriteRecord(i.writer, lease.Record{Grant: lease.Grant{ID: imported.ID}, TTLSeconds: imported.TTLSeconds})
		if leaseCount++; leaseCount%importBatchEventCount == 0 {
			return i.commitRevision(ctx)
		}
		return nil
	})
	if err != nil {
		return err
	}
	authDump, err := database.ReadAuth()
	if err != nil {
		return err
	}
	auth.WriteDump(i.writer, authDump)
	_, compacted := i.writer.GetRevisions()
	if database.CompactedRevision > 0 {
		compacted = database.CompactedRevision
	}
	return i.writer.SetRevisions(revision, compacted)
}

// finishImport ends the write, and moves the remaining values out of the log.
func (i *importer) finishImport(ctx context.Context) error {
	if err := i.writer.Commit(i.getAppliedState()); err != nil {
		return err
	}
	if err := i.store.Flush(ctx); err != nil {
		return err
	}
	return errors.Join(cmp.Or(i.store.CheckKeyCapacity(i.longestKeyBytes), i.store.CheckIndexCapacity()), i.deleteCopiedSegments())
}
