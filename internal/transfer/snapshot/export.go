package snapshot

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/lease"
)

const (
	exportBatchBytes = 1 << 20
	// versionOverheadBytes is the memory of a version in a batch, apart from its key and value.
	versionOverheadBytes = 256
	maxTransactionBytes  = 32 << 20
)

// ErrNotFenced reports an export that would let etcd reuse revisions.
var ErrNotFenced = errors.New("--keep-revisions needs a backup that was taken after `levee migrate fence`, " +
	"because etcd would reuse the revisions of any later write or lease expiry")

// ExportOptions describes the conversion of a Levee backup to an etcd snapshot.
type ExportOptions struct {
	// The directory of OutputPath also holds the temporary files.
	BackupPath, OutputPath string
	// KeepsRevisions keeps the revision and the history, so that watchers resume. It is off by default, because it needs
	// the backup of a fenced cluster. Use it for a planned migration. See journal/revision-bump.md.
	KeepsRevisions bool
	// IsFollowed keeps them without a fence, because the caller copies the later revisions too.
	IsFollowed bool
	// IndexBytes and ValueStoreBytes are as in mvcc.Options. BufferBytes is the memory for sorting and writing.
	IndexBytes, ValueStoreBytes, BufferBytes int64
	ReportProgress                           ProgressFunc
}

// ExportResult describes the etcd snapshot.
type ExportResult struct {
	Revision                 mvcc.Revision
	VersionCount, LeaseCount int64
}

// Export writes a file for `etcdutl snapshot restore` with the keys, leases, users and roles of a backup.
// The file appears atomically, at the end.
func Export(ctx context.Context, options ExportOptions) (_ ExportResult, err error) {
	if _, err := os.Lstat(options.OutputPath); err == nil {
		return ExportResult{}, fmt.Errorf("%s: %w", options.OutputPath, fs.ErrExist)
	}
	file, err := openBackupFile(ctx, options.BackupPath, options.ReportProgress)
	if err != nil {
		return ExportResult{}, err
	}
	defer file.close()
	if file.format == FormatEtcd {
		return ExportResult{}, errors.New("the file is an etcd snapshot already; expected a Levee backup")
	}
	outputDirectory := filepath.Dir(options.OutputPath)
	e := &exporter{options: options}
	if e.temporaryPath, err = os.MkdirTemp(outputDirectory, filepath.Base(options.OutputPath)+".export-"); err != nil {
		return ExportResult{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(e.temporaryPath)) }()
	databasePath := filepath.Join(e.temporaryPath, "db")
	r := &restorer{options: RestoreOptions{FS: vfs.Default, IndexBytes: options.IndexBytes, ValueStoreBytes: options.ValueStoreBytes}}
	if err := r.editTemporaryCopy(ctx, file, filepath.Join(e.temporaryPath, "backup"), func(ctx context.Context) error {
		e.store = r.store
		return e.writeDatabase(ctx, databasePath)
	}); err != nil {
		return ExportResult{}, err
	}
	if err := appendHash(databasePath); err != nil {
		return ExportResult{}, err
	}
	return e.result, errors.Join(os.Rename(databasePath, options.OutputPath), diskio.SyncDirectory(vfs.Default, outputDirectory))
}

func appendHash(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	hash := sha256.New()
	if _, err = io.Copy(hash, file); err == nil {
		_, err = file.Write(hash.Sum(nil))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

type exporter struct {
	options       ExportOptions
	temporaryPath string
	store         *mvcc.Store
	result        ExportResult
}

// rowFunc receives a row of etcd's key bucket, and may keep its arguments.
type rowFunc func(eventKey, keyValue []byte) error

// preventRevisionReuse raises the extracted store's revision to the clock and compacts there, or checks that the backup is fenced.
func (e *exporter) preventRevisionReuse() error {
	if e.options.IsFollowed {
		return nil
	}
	if e.options.KeepsRevisions {
		if isFenced, err := apply.IsFenced(e.store); err != nil || !isFenced {
			return cmp.Or(err, ErrNotFenced)
		}
		return e.compactRevisionGaps()
	}
	writer := e.store.BeginWrite()
	defer writer.Abort()
	if err := new(apply.RevisionBump).ApplyTo(writer, mvcc.Revision(time.Now().UnixMicro())); err != nil {
		return err
	}
	return writer.Commit(e.store.GetAppliedState())
}

func (e *exporter) writeDatabase(ctx context.Context, path string) (err error) {
	if err := e.preventRevisionReuse(); err != nil {
		return err
	}
	current, compacted := e.store.GetRevisions()
	e.result.Revision, compacted = current, max(compacted, 0)
	database, err := etcdfile.Create(path, compacted, min(e.options.BufferBytes/8, maxTransactionBytes))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	var writtenCount int64
	err = sortRows(ctx, filepath.Join(e.temporaryPath, "sort"), e.options.BufferBytes/2,
		func(addRow rowFunc) error { return e.readCompactedState(ctx, compacted, addRow) },
		func(eventKey, keyValue []byte) error {
			writtenCount++
			e.options.ReportProgress.reportProgress("writing keys", writtenCount, e.result.VersionCount)
			return database.AddEvent(eventKey, keyValue)
		})
	if err != nil {
		return err
	}
	if err := e.readHistory(ctx, compacted, database.AddEvent); err != nil {
		return err
	}
	if err := e.addRevisionRow(database.AddEvent); err != nil {
		return err
	}
	authState, err := auth.LoadState(e.store)
	if err != nil {
		return err
	}
	revokes, err := findKeylessRevokes(e.store, e.store)
	if err != nil {
		return err
	}
	writeErr := database.AddAuth(authState.Dump())
	err = lease.VisitRecords(e.store, func(record lease.Record) {
		if _, mayBeRevoked := revokes[record.ID]; mayBeRevoked {
			return
		}
		if e.result.LeaseCount++; writeErr == nil {
			writeErr = database.AddLease(etcdfile.Lease{ID: record.ID, TTLSeconds: record.TTLSeconds})
		}
	})
	return errors.Join(err, writeErr)
}

// readCompactedState reads, in key order, the versions that are live at compacted and older than it.
func (e *exporter) readCompactedState(ctx context.Context, compacted mvcc.Revision, addRow rowFunc) error {
	return e.readBatches(ctx, addRow, func(batch *exportBatch, previous *mvcc.Version) error {
		var remaining mvcc.KeyRange
		if previous != nil {
			remaining.Start = mvcc.GetSuccessorKey(previous.Key)
		}
		if compacted == 0 {
			return nil
		}
		return e.store.VisitVersions(remaining, mvcc.AtRevision(compacted), func(version *mvcc.Version) bool {
			return version.Sequence.Revision == compacted || batch.addEvent(version, false)
		})
	})
}

// readHistory reads the events from compacted on.
func (e *exporter) readHistory(ctx context.Context, compacted mvcc.Revision, addRow rowFunc) error {
	return e.readBatches(ctx, addRow, func(batch *exportBatch, previous *mvcc.Version) error {
		from := mvcc.Sequence{Revision: max(compacted, 1)}
		if previous != nil {
			from = previous.Sequence.GetSuccessor()
		}
		e.options.ReportProgress.reportProgress("writing history", int64(from.Revision-compacted), int64(e.result.Revision-compacted))
		return e.store.VisitEvents(from, e.result.Revision, func(event *mvcc.Event) bool { return batch.addEvent(&event.Version, event.IsDelete) })
	})
}

// addRevisionRow adds an empty row if the current revision has no event, as `etcdutl snapshot restore --bump-revision`
// does. That command adds its bump to the revision of the last row, and ignores the compaction revision.
func (e *exporter) addRevisionRow(addRow rowFunc) error {
	current, hasEvent := mvcc.Sequence{Revision: e.result.Revision}, false
	err := e.store.VisitEvents(current, current.Revision, func(*mvcc.Event) bool {
		hasEvent = true
		return false
	})
	if err != nil || hasEvent || current.Revision == 1 {
		return err
	}
	return addRow(etcdfile.EncodeEventKey(current, false), []byte{})
}

// exportBatch is the events whose values are read together.
type exportBatch struct {
	events    []mvcc.Event
	sizeBytes int
}

// addEvent reports whether the batch has room for more.
func (b *exportBatch) addEvent(version *mvcc.Version, isDelete bool) bool {
	b.events = append(b.events, mvcc.Event{Version: version.Clone(), IsDelete: isDelete})
	b.sizeBytes += len(version.Key) + version.ValueSizeBytes + versionOverheadBytes
	return b.sizeBytes < exportBatchBytes
}

// readBatches calls fillBatch, with the last version of the previous batch, until it adds nothing.
func (e *exporter) readBatches(ctx context.Context, addRow rowFunc, fillBatch func(batch *exportBatch, previous *mvcc.Version) error) error {
	for previous := (*mvcc.Version)(nil); ctx.Err() == nil; {
		var batch exportBatch
		if err := fillBatch(&batch, previous); err != nil || len(batch.events) == 0 {
			return err
		}
		previous = new(batch.events[len(batch.events)-1].Version)
		if err := e.dropCompactedPuts(&batch); err != nil {
			return err
		}
		keyValues, err := e.encodeEvents(batch.events)
		if err != nil {
			return err
		}
		for index, event := range batch.events {
			if err := addRow(etcdfile.EncodeEventKey(event.Version.Sequence, event.IsDelete), keyValues[index]); err != nil {
				return err
			}
		}
		e.result.VersionCount += int64(len(batch.events))
	}
	return ctx.Err()
}

// dropCompactedPuts removes the Puts that were superseded within the compaction revision, as etcd's
// compaction does. A defragmentation has deleted their values.
func (e *exporter) dropCompactedPuts(batch *exportBatch) (err error) {
	_, compacted := e.store.GetRevisions()
	batch.events = slices.DeleteFunc(batch.events, func(event mvcc.Event) bool {
		if event.IsDelete || event.Version.Sequence.Revision != compacted {
			return false
		}
		last, isLive, readError := e.store.GetVersion(event.Version.Key, mvcc.AtRevision(compacted))
		err = errors.Join(err, readError)
		return !isLive || last.Sequence != event.Version.Sequence
	})
	return err
}

// encodeEvents returns the mvccpb.KeyValue of each event.
func (e *exporter) encodeEvents(events []mvcc.Event) (keyValues [][]byte, err error) {
	var (
		puts       []mvcc.Version
		putIndexes []int
	)
	keyValues = make([][]byte, len(events))
	for index, event := range events {
		if !event.IsDelete {
			puts, putIndexes = append(puts, event.Version), append(putIndexes, index)
		} else if keyValues[index], err = proto.Marshal(&mvccpb.KeyValue{Key: event.Version.Key}); err != nil {
			return nil, err
		}
	}
	return keyValues, e.store.ReadValues(puts, func(index int, value []byte) {
		keyValues[putIndexes[index]] = puts[index].AppendKeyValue(nil, value, 0)
	})
}
