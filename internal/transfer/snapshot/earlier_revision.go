package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/lease"
)

// sortBudgetDivisor is the fraction of the memory budget that orders the keys of an earlier revision.
const sortBudgetDivisor = 8

// unversionedTables has the records that a restore to an earlier revision takes from the backup's last.
var unversionedTables = append(tenant.GetTables(), mvcc.TableLeases, mvcc.TableAuthSettings, mvcc.TableUsers, mvcc.TableRoles)

// importEarlierRevision fills the empty store with the keys that the Levee backup in file has at options.Revision.
func (r *restorer) importEarlierRevision(ctx context.Context, file *backupFile) error {
	return file.readContents(r.options.Revision, func(contents Contents) error {
		i := r.newImporter()
		defer func() { i.writer.Abort() }()
		i.reportProgress = func() {
			r.options.ReportProgress.reportProgress("importing revisions", int64(i.lastRevision), int64(contents.Revision))
		}
		err := r.importContents(ctx, i, contents, func([]byte) bool { return true })
		if err == nil {
			err = i.completeQueuedRevokes(ctx, contents.store)
		}
		if err == nil {
			err = i.endAtEarlierRevision(ctx, contents.Revision, contents.getHighestRevision())
		}
		if err == nil {
			err = i.finishImport(ctx)
		}
		if err != nil {
			return err
		}
		applied := r.store.GetAppliedState()
		applied.ClusterState = contents.store.GetAppliedState().ClusterState
		return r.store.BeginWrite().Commit(applied)
	})
}

// importContents imports the records of contents, and its keys for which isSelected is true.
func (r *restorer) importContents(ctx context.Context, i *importer, contents Contents, isSelected func(key []byte) bool) error {
	sortPath := r.options.FS.PathJoin(r.staged.Path, "sort")
	err := i.importBatches(ctx, func(queue *importQueue) error {
		err := contents.visitInRevisionOrder(queue.ctx, sortPath, r.getBudgetBytes()/sortBudgetDivisor, isSelected, func(event etcdfile.Event) error {
			if event.Sequence.Revision == contents.Revision {
				return nil
			}
			return queue.addEvent(event)
		})
		if err != nil {
			return err
		}
		return contents.visitLastEvents(func(event etcdfile.Event) error {
			if !isSelected(event.KeyValue.Key) {
				return nil
			}
			return queue.addEvent(event)
		})
	})
	for _, table := range unversionedTables {
		if err == nil {
			err = i.copyTable(ctx, contents.store, table)
		}
	}
	return err
}

// getHighestRevision returns the highest revision that the backup's cluster or its predecessor can have assigned.
func (c Contents) getHighestRevision() mvcc.Revision {
	highest, _ := c.store.GetRevisions()
	if gap, isUncrossed := c.store.GetRevisionGaps().Find(highest + 1); isUncrossed {
		return gap.End
	}
	return highest
}

func (c Contents) visitInRevisionOrder(ctx context.Context, sortPath string, memoryBytes int64, isSelected func(key []byte) bool, visit func(etcdfile.Event) error) error {
	addKeys := func(addRow rowFunc) error {
		return c.readValuesSequentially(ctx, memoryBytes/2, isSelected, func(version *mvcc.Version, value []byte) error {
			sequence, err := binary.Append(nil, binary.BigEndian, version.Sequence)
			return cmp.Or(err, addRow(sequence, version.AppendKeyValue(nil, value, 0)))
		})
	}
	return sortRows(ctx, sortPath, memoryBytes, addKeys, func(sequence, keyValue []byte) error {
		event := etcdfile.Event{KeyValue: &mvccpb.KeyValue{}}
		_, err := binary.Decode(sequence, binary.BigEndian, &event.Sequence)
		if err := errors.Join(err, proto.Unmarshal(keyValue, event.KeyValue)); err != nil {
			return err
		}
		return visit(event)
	})
}

// visitLastEvents visits the events of c.Revision. A watch may start at a compaction's revision, so it needs the deletions too.
func (c Contents) visitLastEvents(visit func(etcdfile.Event) error) (visitErr error) {
	err := c.store.VisitEvents(mvcc.Sequence{Revision: c.Revision}, c.Revision, func(event *mvcc.Event) bool {
		var value []byte
		if !event.IsDelete {
			value, visitErr = c.store.ReadValue(&event.Version)
		}
		if visitErr == nil {
			visitErr = visit(etcdfile.Event{Sequence: event.Version.Sequence, IsDelete: event.IsDelete, KeyValue: newKeyValue(event.Version.Clone(), value)})
		}
		return visitErr == nil
	})
	return errors.Join(err, visitErr)
}

func (i *importer) copyTable(ctx context.Context, source *mvcc.Store, table mvcc.Table) (commitErr error) {
	recordCount := 0
	err := source.VisitRecords(table, func(key, value []byte) bool {
		i.writer.SetRecord(table, bytes.Clone(key), value)
		if recordCount++; recordCount%importBatchEventCount == 0 {
			commitErr = i.commitRevision(ctx)
		}
		return commitErr == nil
	})
	return errors.Join(err, commitErr)
}

// endAtEarlierRevision compacts at revision, and gives each key its lease. The revisions up to highest, which clients can
// have seen, become a gap that the restored cluster skips.
func (i *importer) endAtEarlierRevision(ctx context.Context, revision, highest mvcc.Revision) error {
	if err := i.writer.SetRevisions(revision, revision); err != nil {
		return err
	}
	if _, isCovered := i.writer.GetRevisionGaps().Find(highest); highest > revision && !isCovered {
		if err := i.writer.AddRevisionGap(highest + 1); err != nil {
			return err
		}
	}
	if err := i.commitRevision(ctx); err != nil {
		return err
	}
	missingIDs := map[mvcc.LeaseID]bool{}
	err := i.store.VisitVersions(mvcc.KeyRange{}, mvcc.AtRevision(revision), func(version *mvcc.Version) bool {
		missingIDs[version.Lease] = true
		return true
	})
	delete(missingIDs, mvcc.NoLease)
	if err := errors.Join(err, lease.VisitRecords(i.store, func(record lease.Record) { delete(missingIDs, record.ID) })); err != nil {
		return err
	}
	// The state hash depends on the order.
	for _, id := range slices.Sorted(maps.Keys(missingIDs)) {
		lease.WriteRecord(i.writer, lease.Record{Grant: lease.Grant{ID: id}, TTLSeconds: UnknownLeaseTTLSeconds})
	}
	return nil
}
