package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/transfer/snapshot/archive"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/changes"
	"levee.example/levee/internal/write/lease"
)

// maxDirtyOutputBytes is the part of Replay's output that may wait in the page cache before its write starts.
const maxDirtyOutputBytes = 8 << 20

// ReplayOptions describes the backup that results from a Levee backup and later changes.
type ReplayOptions struct {
	// BackupPath must be a Levee backup at BackupRevision.
	BackupPath     string
	BackupRevision mvcc.Revision
	// The directory of OutputPath also holds temporary files, which the caller deletes.
	OutputPath string
	// VisitLease receives each lease of the backup, before ReadChanges is called.
	VisitLease func(id mvcc.LeaseID, ttlSeconds int64)
	// ReadChanges passes the changes after BackupRevision to apply, and returns the revision that they lead to.
	ReadChanges func(ctx context.Context, apply func(changes.Change) error) (mvcc.Revision, error)
	// AddSkippedRevokes, unless it is nil, follows the last ReadChanges. It adds the leases that a change may have set although the backup has their revoke.
	AddSkippedRevokes func(PossibleRevokes)
	// RemoveDisprovedRevokes follows AddSkippedRevokes. It deletes each lease that has existed after its revision. The output lacks the others.
	RemoveDisprovedRevokes func(context.Context, PossibleRevokes) error
	// HighestRevision is one that the cluster has reached. A cluster that is restored from the output starts above it.
	HighestRevision mvcc.Revision
	// IndexBytes and ValueStoreBytes are as in mvcc.Options.
	IndexBytes, ValueStoreBytes int64
	ReportProgress              ProgressFunc
}

// Replay writes and syncs a backup that has the changes of options.ReadChanges, and neither history nor alarms.
func Replay(ctx context.Context, options ReplayOptions) error {
	file, err := openBackupFile(ctx, options.BackupPath, options.ReportProgress)
	if err != nil {
		return err
	}
	defer file.close()
	r := &restorer{}
	return r.replayFile(ctx, file, options, func(ctx context.Context) error {
		if err := options.checkRevision(r.store); err != nil {
			return err
		}
		return r.importChanges(ctx, options, &changeImporter{possibleRevokes: PossibleRevokes{}})
	})
}

func (o *ReplayOptions) checkRevision(backup *mvcc.Store) error {
	if revision, _ := backup.GetRevisions(); revision != o.BackupRevision {
		return fmt.Errorf("%w: it has revision %d, expected %d", ErrDamaged, revision, o.BackupRevision)
	}
	return nil
}

// replayFile saves the store that results from extractFile and fillStore.
func (r *restorer) replayFile(ctx context.Context, file *backupFile, options ReplayOptions, fillStore func(context.Context) error) error {
	r.options.FS, r.options.IndexBytes, r.options.ValueStoreBytes = vfs.Default, options.IndexBytes, options.ValueStoreBytes
	file.acceptsPartialLoad = true
	return r.editTemporaryCopy(ctx, file, filepath.Join(filepath.Dir(options.OutputPath), "replay"), func(ctx context.Context) error {
		if err := r.upgradeFormat(); err != nil {
			return err
		}
		if err := fillStore(ctx); err != nil {
			return err
		}
		if err := r.endReplayedLoad(); err != nil {
			return err
		}
		if err := r.removeAlarms(); err != nil {
			return err
		}
		return r.saveBackup(ctx, options.OutputPath)
	})
}

// removeAlarms is needed because no change records the end of an alarm. Export would take a fence for the proof that no later revision exists.
func (r *restorer) removeAlarms() error {
	writer := r.store.BeginWrite()
	defer writer.Abort()
	if err := apply.ClearAlarms(r.store, writer); err != nil {
		return err
	}
	return writer.Commit(r.store.GetAppliedState())
}

func (r *restorer) importChanges(ctx context.Context, options ReplayOptions, c *changeImporter) error {
	c.firstLogIndex, c.leaseOwners = r.log.GetLastIndex()+1, map[mvcc.LeaseID]string{}
	var err error
	c.authState, err = auth.LoadState(r.store)
	leasesErr := lease.VisitRecords(r.store, func(record lease.Record) { options.VisitLease(record.ID, record.TTLSeconds) })
	if err := errors.Join(err, leasesErr, c.tenants.LoadTenants(r.store), c.possibleRevokes.addQueuedRevokes(r.store)); err != nil {
		return err
	}
	i := r.newImporter()
	defer func() { i.writer.Abort() }()
	i.dropsHistory, i.possibleRevokes = true, c.possibleRevokes
	var revision mvcc.Revision
	err = i.importBatches(ctx, func(queue *importQueue) (err error) {
		c.queue = queue
		revision, err = options.ReadChanges(queue.ctx, c.addChange)
		return err
	})
	if err == nil {
		err = c.completePossibleRevokes(ctx, i, options)
	}
	if err == nil {
		err = i.endAtEarlierRevision(ctx, revision, options.HighestRevision)
	}
	if err == nil {
		err = i.startEmptySegment()
	}
	if err != nil {
		return err
	}
	return i.finishImport(ctx)
}

// startEmptySegment appends an entry without values to a new segment. The store and the output keep the segment of the
// last entry, so each would otherwise have the values of that segment twice.
func (i *importer) startEmptySegment() error {
	index := i.log.GetLastIndex()
	term, err := i.log.GetTerm(index)
	if err == nil {
		err = i.log.TruncateAfter(raftlog.EntryID{Index: index, Term: term}, raftlog.State{})
	}
	if err == nil {
		_, err = i.appendValues(nil)
	}
	return err
}

// changeImporter translates changes for an importQueue.
type changeImporter struct {
	queue        *importQueue
	lastSequence mvcc.Sequence
	// lastEvents is nil unless the store lacks the keys that it has.
	lastEvents *lastEventTable
	// firstLogIndex is above every index in the backup, and below those of a cluster that is restored from the output.
	firstLogIndex uint64
	// The fields below belong to the goroutine that writes.
	possibleRevokes PossibleRevokes
	authState       *auth.State
	tenants         tenant.Registry
	// leaseOwners has the tenant of each lease that a SetLease has given one.
	leaseOwners map[mvcc.LeaseID]string
}

// getNextSequence returns the sequence of event, which follows the event at previous.
func getNextSequence(previous mvcc.Sequence, event changes.Change) mvcc.Sequence {
	if previous.Revision != event.Revision {
		return mvcc.Sequence{Revision: event.Revision}
	}
	return previous.GetSuccessor()
}

func (c *changeImporter) addChange(change changes.Change) error {
	id, ttlSeconds := change.Lease, change.TTLSeconds
	switch change.Kind {
	case changes.Put, changes.Delete:
		if c.lastSequence = getNextSequence(c.lastSequence, change); c.lastEvents != nil && !c.lastEvents.isNeeded(change, c.lastSequence) {
			return nil
		}
		return c.queue.addEvent(etcdfile.Event{Sequence: c.lastSequence, IsDelete: change.Kind == changes.Delete, KeyValue: &mvccpb.KeyValue{
			Key: bytes.Clone(change.Key), Value: change.Value, CreateRevision: int64(change.CreateRevision), Version: change.Version, Lease: int64(id),
		}})
	case changes.SetLease:
		tenantName := string(change.Key)
		return c.queue.addRecordEdit(func(writer *mvcc.Writer) error {
			lease.WriteRecord(writer, lease.Record{Grant: lease.Grant{ID: id}, TTLSeconds: ttlSeconds})
			if tenantName == "" {
				return nil
			}
			c.leaseOwners[id] = tenantName
			return c.tenants.RestoreLeaseOwner(writer, tenantName, id, c.firstLogIndex)
		})
	case changes.RemoveLease:
		revision := c.lastSequence.Revision
		return c.queue.addRecordEdit(func(writer *mvcc.Writer) error {
			c.possibleRevokes.removeLease(id, revision)
			return c.removeLease(writer, id)
		})
	case changes.SetTenants:
		settingsList := bytes.Clone(change.Value)
		return cmp.Or(c.queue.addRecordEdit(func(writer *mvcc.Writer) error {
			return c.restoreTenants(writer, settingsList)
		}), c.queue.sendBatch())
	case changes.SetAuth:
		dump, err := change.DecodeAuth()
		if err != nil {
			return err
		}
		// A batch holds at most one dump, because each can have a hundredth of the memory budget.
		return cmp.Or(c.queue.addRecordEdit(func(writer *mvcc.Writer) error {
			c.replaceAuth(writer, dump)
			return nil
		}), c.queue.sendBatch())
	default:
		return fmt.Errorf("%w: a change has kind %d", changes.ErrMalformed, change.Kind)
	}
}

func (c *changeImporter) removeLease(writer *mvcc.Writer, id mvcc.LeaseID) error {
	lease.DeleteRecord(writer, id)
	delete(c.leaseOwners, id)
	return c.tenants.RemoveLease(writer, id)
}

// restoreTenants removes the leases from each tenant that it deletes, because a later tenant of that name can have the same CreationIndex.
func (c *changeImporter) restoreTenants(writer *mvcc.Writer, settingsList []byte) error {
	previous := *c.tenants.GetTenants()
	if err := c.tenants.RestoreTenants(writer, settingsList, c.firstLogIndex); err != nil {
		return err
	}
	current := *c.tenants.GetTenants()
	var ownerlessIDs []mvcc.LeaseID
	for id, name := range c.leaseOwners {
		if previous[name] != nil && previous[name].CreationIndex == c.firstLogIndex && current[name] == nil {
			ownerlessIDs = append(ownerlessIDs, id)
		}
	}
	// The state hash depends on the order.
	slices.Sort(ownerlessIDs)
	for _, id := range ownerlessIDs {
		delete(c.leaseOwners, id)
		if err := c.tenants.RemoveLease(writer, id); err != nil {
			return err
		}
	}
	return nil
}

// replaceAuth ignores a dump from before the backup. Only AuthEnable changes the state without raising its revision.
func (c *changeImporter) replaceAuth(writer *mvcc.Writer, dump auth.Dump) {
	if revision := c.authState.GetRevision(); dump.Revision > revision || dump.Revision == revision && dump.IsEnabled && !c.authState.IsEnabled() {
		next := c.authState.Replace(dump)
		next.WriteChanges(writer, c.authState)
		c.authState = next
	}
}

// saveBackup writes the open store, which must not change meanwhile, to a new file at path.
func (r *restorer) saveBackup(ctx context.Context, path string) error {
	if err := r.store.Defragment(ctx); err != nil {
		return err
	}
	links, err := r.directory.CreateStagingGeneration()
	if err != nil {
		return err
	}
	manifest, err := linkGeneration(ctx, r.options.FS, r.store, r.log, r.staged, links)
	if err != nil {
		return err
	}
	err = r.store.VisitVersions(mvcc.KeyRange{}, mvcc.AtRevision(mvcc.Revision(manifest.Revision)), func(*mvcc.Version) bool {
		manifest.KeyCount++
		return true
	})
	if err != nil {
		return err
	}
	source, err := archive.NewSource(r.options.FS, links.Path, &manifest)
	if err != nil {
		return err
	}
	file, err := r.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: maxDirtyOutputBytes})
	err = writeBackup(source, file, func(step func() error) error { return cmp.Or(ctx.Err(), step()) })
	return errors.Join(err, file.Sync(), file.Close())
}
