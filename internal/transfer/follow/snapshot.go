package follow

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/changes"
)

// leafBudgetDivisor is the fraction of the memory budget that one leaf of etcd's database may have.
const leafBudgetDivisor = 8

// maxDirtyBytes is the part of a download that may wait in the page cache before its write starts.
const maxDirtyBytes = 8 << 20

// snapshotFile is an open snapshot of the source, in etcd's format.
type snapshotFile struct {
	*etcdfile.File
	path string
}

// readSnapshot calls read with a snapshot that has every write that the source has acknowledged before the call.
func (c *copier) readSnapshot(ctx context.Context, read func(context.Context, snapshotFile) error) (err error) {
	directory, err := os.MkdirTemp(c.directory, "snapshot-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	c.reporter.reportStepf("downloading a snapshot of the source")
	path := filepath.Join(directory, "download")
	err = c.source.downloadSnapshot(ctx, path)
	if err == nil && c.source.isLevee {
		backupPath := path
		path = filepath.Join(directory, "export")
		_, err = snapshot.Export(ctx, snapshot.ExportOptions{
			BackupPath: backupPath, OutputPath: path, IsFollowed: true, ReportProgress: c.reporter.reportFraction,
			IndexBytes: c.plan.IndexBytes, ValueStoreBytes: c.plan.ValueStoreBytes, BufferBytes: c.plan.ScanCache.GetMaxBytes(),
		})
		err = errors.Join(err, os.Remove(backupPath))
	} else if err == nil {
		err = checkEtcdMagic(path)
	}
	if err != nil {
		return fmt.Errorf("download a snapshot: %w", err)
	}
	sourceStatus, err := c.source.readStandbyStatus(ctx)
	if err != nil {
		return err
	}
	c.sourceUsersRevision = sourceStatus.UsersRevision
	return c.readSnapshotFile(ctx, path, read)
}

// checkEtcdMagic detects a Levee member that lacks the method by which identifySource recognizes one.
func checkEtcdMagic(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	var header [etcdfile.HeaderSizeBytes]byte
	if _, err = io.ReadFull(file, header[:]); err == nil && !etcdfile.HasMagic(header) {
		err = errors.New("--source-endpoints must name etcd, or a Levee cluster of release 0.5.0 or later")
	}
	return errors.Join(err, file.Close())
}

func (c *copier) readSnapshotFile(ctx context.Context, path string, read func(context.Context, snapshotFile) error) error {
	file, err := etcdfile.OpenWithLimit(path, c.plan.TotalBytes/leafBudgetDivisor)
	if err != nil {
		return err
	}
	return errors.Join(read(ctx, snapshotFile{File: file, path: path}), file.Close())
}

func (s *source) downloadSnapshot(ctx context.Context, path string) error {
	return s.retry(ctx, func(ctx context.Context, member *grpc.ClientConn) error {
		return s.downloadMemberSnapshot(ctx, member, path)
	})
}

func (s *source) downloadMemberSnapshot(ctx context.Context, member *grpc.ClientConn, path string) (err error) {
	if err := s.checkMemberHistory(ctx, member); err != nil {
		return err
	}
	stream, err := pb.NewMaintenanceClient(member).Snapshot(ctx, &pb.SnapshotRequest{})
	if err != nil {
		return err
	}
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: maxDirtyBytes, NoSyncOnClose: true})
	defer func() { err = cmp.Or(err, file.Close()) }()
	// unhashed is the last sha256.Size bytes so far. At the end, it is the digest of the others.
	var unhashed []byte
	for hash, sizeBytes := sha256.New(), uint64(0); ; {
		response, err := stream.Recv()
		switch {
		case errors.Is(err, io.EOF) && bytes.Equal(unhashed, hash.Sum(nil)):
			return nil
		case errors.Is(err, io.EOF):
			return fmt.Errorf("%w: the %d bytes that the source sent do not end with their SHA-256", snapshot.ErrDamaged, sizeBytes)
		case err != nil:
			return err
		}
		if _, err := file.Write(response.Blob); err != nil {
			return err
		}
		unhashed, sizeBytes = append(unhashed, response.Blob...), sizeBytes+uint64(len(response.Blob))
		hashedBytes, _ := hash.Write(unhashed[:max(len(unhashed)-sha256.Size, 0)]) // It never fails.
		unhashed = append(unhashed[:0], unhashed[hashedBytes:]...)
		s.reporter.reportProgressf("downloaded %s", humanize.Bytes(sizeBytes))
	}
}

// loadSnapshot sends the part of file that the target lacks. It does not need the source.
func (c *copier) loadSnapshot(ctx context.Context, file snapshotFile) error {
	if c.lastRevision > 1 {
		if err := c.checkEtcdNotRestored(file.File); err != nil {
			return err
		}
		return c.reloadSnapshot(ctx, file)
	}
	if err := c.beginSnapshot(ctx, file.File); err != nil {
		return err
	}
	return c.sendSnapshotEvents(ctx, file.File, c.lastRevision)
}

func (c *copier) beginSnapshot(ctx context.Context, file *etcdfile.File) error {
	c.reporter.reportStepf("loading the snapshot of revision %d", file.Revision)
	// The access rules must precede the data that they protect.
	if err := c.copyAuth(ctx, file); err != nil {
		return err
	}
	// A load that ends without its source gets no later tenants and no later record of the history.
	if err := c.setTenants(ctx, c.snapshotTenants); err != nil {
		return err
	}
	if c.feed != nil {
		if err := cmp.Or(c.recordEtcdProcesses(), c.recordHistoryID(ctx)); err != nil {
			return err
		}
	}
	return c.batcher.AddChange(ctx, changes.Change{Kind: changes.BeginSnapshot, Revision: file.CompactedRevision})
}

// sendSnapshotEvents sends the events of file after loadedRevision, and ends the snapshot.
func (c *copier) sendSnapshotEvents(ctx context.Context, file *etcdfile.File, loadedRevision mvcc.Revision) error {
	var sizeBytes, reportedBytes uint64
	err := file.VisitEvents(func(event etcdfile.Event) error {
		revision := event.Sequence.Revision
		if revision <= loadedRevision {
			return nil
		}
		if revision != c.lastRevision && c.maxReloadCompaction > 0 && c.lastRevision <= loadedRevision+2 {
			// The reload's deletions have loadedRevision+1. Only a compaction at a later revision frees the quota of their tombstones.
			if err := c.skipThrough(ctx, min(revision-1, c.maxReloadCompaction)); err != nil {
				return err
			} else if err := c.batcher.Flush(ctx); err != nil {
				return err
			}
		}
		if revision != c.lastRevision && revision-1 > max(c.lastRevision, file.CompactedRevision) {
			if err := c.skipThrough(ctx, revision-1); err != nil {
				return err
			}
		}
		if sizeBytes += uint64(len(event.KeyValue.Key) + len(event.KeyValue.Value)); sizeBytes-reportedBytes > 1<<20 {
			reportedBytes = sizeBytes
			c.reporter.reportProgressf("loaded %s, up to revision %d of %d", humanize.Bytes(sizeBytes), revision, file.Revision)
		}
		event.KeyValue.ModRevision = int64(revision)
		return c.addEvent(ctx, event.KeyValue, event.IsDelete)
	})
	if err == nil {
		err = c.endSnapshot(ctx, file)
	}
	return err
}

func (c *copier) endSnapshot(ctx context.Context, file *etcdfile.File) error {
	var gapEnd mvcc.Revision
	if file.Revision > file.CompactedRevision {
		gapEnd = file.Revision
	}
	if err := c.skipThrough(ctx, gapEnd); err != nil {
		return err
	}
	if err := c.leases.replaceLeases(ctx, file); err != nil {
		return err
	}
	c.lastRevision = file.Revision
	if err := c.batcher.AddChange(ctx, changes.Change{Kind: changes.EndSnapshot, Revision: file.Revision}); err != nil {
		return err
	}
	return c.batcher.Flush(ctx)
}
