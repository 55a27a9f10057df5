package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/storage/integrity"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/archive"
	"levee.example/levee/internal/write/lease"
)

// UnknownLeaseTTLSeconds is the TTL of a lease that a restored key has, and whose record the backup lacks because it had ended.
const UnknownLeaseTTLSeconds = 60

// ErrNotInHistory reports a revision that a backup cannot reproduce.
var ErrNotInHistory = errors.New("the revision is not in the file's history")

func checkInHistory(revision, compacted, current mvcc.Revision, gaps mvcc.RevisionGaps) error {
	if first := max(compacted, 1); revision < first || revision > current {
		return fmt.Errorf("%w: it has revisions %d to %d, and --revision is %d", ErrNotInHistory, first, current, revision)
	}
	if gap, isSkipped := gaps.Find(revision); isSkipped {
		return fmt.Errorf("%w: the cluster has skipped from revision %d to %d, and --revision is %d", ErrNotInHistory, gap.After, gap.End, revision)
	}
	return nil
}

// Contents is the keys of a Levee backup at Revision.
type Contents struct {
	Revision mvcc.Revision
	store    *mvcc.Store
}

// ReadContents verifies all of the Levee backup at path, and then calls read. A revision of zero selects the file's last.
func ReadContents(ctx context.Context, path string, revision mvcc.Revision, reportProgress ProgressFunc, read func(Contents) error) error {
	file, err := openBackupFile(ctx, path, reportProgress)
	if err != nil {
		return err
	}
	defer file.close()
	if file.format == FormatEtcd {
		return errors.New("the file is an etcd snapshot; expected a Levee backup")
	}
	if err := file.checkHasHash(); err != nil {
		return err
	}
	if _, err := file.finishHash(true); err != nil {
		return err
	}
	return file.readContents(revision, read)
}

// readContents reads the store inside f without extracting it. The caller has checked the final SHA-256.
func (f *backupFile) readContents(revision mvcc.Revision, read func(Contents) error) error {
	reader, err := archive.NewReader(io.NewSectionReader(f.body, 0, f.body.Size()))
	if err != nil {
		return err
	}
	fs, err := verifyArchiveInPlace(f, reader)
	if err != nil {
		return err
	}
	return integrity.InspectGeneration(fs, "", statusIndexBytes, func(store *mvcc.Store) error {
		current, compacted := store.GetRevisions()
		contents := Contents{Revision: cmp.Or(revision, current), store: store}
		if err := checkInHistory(contents.Revision, compacted, current, store.GetRevisionGaps()); err != nil {
			return err
		}
		return read(contents)
	})
}

// VisitKeys passes the keys of keyRange to visit in ascending order, in slices of about 1 MiB that it may keep.
func (c Contents) VisitKeys(ctx context.Context, keyRange mvcc.KeyRange, visit func([]*mvccpb.KeyValue) error) error {
	return c.visitVersions(ctx, keyRange, func(versions []mvcc.Version) error {
		keyValues := make([]*mvccpb.KeyValue, len(versions))
		err := c.store.ReadValues(versions, func(index int, value []byte) {
			keyValues[index] = newKeyValue(versions[index], bytes.Clone(value))
		})
		if err != nil {
			return err
		}
		return visit(keyValues)
	})
}

func newKeyValue(v mvcc.Version, value []byte) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{
		Key: v.Key, Value: value, Lease: int64(v.Lease), CreateRevision: int64(v.CreateRevision), ModRevision: int64(v.Sequence.Revision), Version: v.VersionNumber,
	}
}

func (c Contents) visitVersions(ctx context.Context, remaining mvcc.KeyRange, visit func([]mvcc.Version) error) error {
	for ctx.Err() == nil {
		var versions []mvcc.Version
		sizeBytes := 0
		err := c.store.VisitVersions(remaining, mvcc.AtRevision(c.Revision), func(version *mvcc.Version) bool {
			versions, sizeBytes = append(versions, version.Clone()), sizeBytes+len(version.Key)+version.ValueSizeBytes+versionOverheadBytes
			return sizeBytes < exportBatchBytes
		})
		if err != nil || len(versions) == 0 {
			return err
		}
		remaining.Start = mvcc.GetSuccessorKey(versions[len(versions)-1].Key)
		if err := visit(versions); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// ReadLeaseTTLs returns the TTL of each lease in seconds.
func (c Contents) ReadLeaseTTLs() (map[mvcc.LeaseID]int64, error) {
	ttlSeconds := map[mvcc.LeaseID]int64{}
	return ttlSeconds, lease.VisitRecords(c.store, func(record lease.Record) { ttlSeconds[record.ID] = record.TTLSeconds })
}
