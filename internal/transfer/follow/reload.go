package follow

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/changes"
)

// quotaOverheadBytes is what a target's quota counts for a version besides its key and its compressed value. See docs/internals/space.md.
const quotaOverheadBytes = 32

// errSnapshotOutdated reports a snapshot that precedes what the target has loaded.
var errSnapshotOutdated = fmt.Errorf("%w: its snapshot is older than the target", ErrHistoryDiverged)

// getReloadPath returns where the snapshot of an unfinished reload is kept. Unlike a session's directory, it outlasts the command.
func (m *migration) getReloadPath() string {
	return filepath.Join(m.workDirectory, fmt.Sprintf("levee-migrate-%016x-snapshot", m.targetClusterID))
}

// reloadSnapshot is loadSnapshot for a target that has keys. Such a target cannot be promoted until the load has ended, so the load
// starts only once file is known to continue the target's history and to fit, and is stored durably.
func (c *copier) reloadSnapshot(ctx context.Context, file snapshotFile) error {
	loadedRevision := c.lastRevision
	// The history is complete only from baseRevision on.
	baseRevision := max(loadedRevision, file.CompactedRevision, c.status.FirstCompleteRevision)
	if baseRevision > file.Revision {
		return errSnapshotOutdated
	}
	// A target that is loading has no complete revision that a refusal would keep.
	members, err := c.target.readMemberSpaces(ctx, c.status.Phase != changes.Loading)
	if err != nil {
		return err
	}
	if err := c.checkReloadLimits(ctx, file.File, members); err != nil {
		return err
	}
	fitsBesideOldKeys, freeBytes, err := c.checkReloadSpace(ctx, file, members)
	if err != nil {
		return err
	}
	deletions := &spool{directory: c.directory}
	defer deletions.close()
	c.reporter.reportStepf("comparing the target with the snapshot of revision %d", file.Revision)
	deletionBytes, err := c.findReloadDeletions(ctx, file.File, baseRevision, !fitsBesideOldKeys, deletions)
	if err != nil {
		return err
	}
	if err := c.checkReloadDisk(ctx, file, deletionBytes, members); err != nil {
		return err
	}
	if err := c.keepSnapshot(file.path); err != nil {
		return fmt.Errorf("--work-dir: %w", err)
	}
	if err := c.beginSnapshot(ctx, file.File); err != nil {
		return err
	}
	// The quota is suspended only for the batches after this one.
	if err := c.batcher.Flush(ctx); err != nil {
		return err
	}
	if err := c.sendReloadDeletions(ctx, deletions); err != nil {
		return err
	}
	// A compaction makes DiscardReload impossible.
	if !fitsBesideOldKeys || deletionBytes > freeBytes/4 {
		// The history that the source still has fits the quota.
		c.maxReloadCompaction = max(file.CompactedRevision, c.status.FirstCompleteRevision, 1)
	}
	err = c.sendSnapshotEvents(ctx, file.File, loadedRevision)
	if c.maxReloadCompaction = 0; err != nil {
		return err
	}
	return c.removeKeptSnapshot()
}

func (c *copier) sendReloadDeletions(ctx context.Context, deletions *spool) error {
	for file, _ := deletions.takeResponse(); file != nil; file, _ = deletions.takeResponse() {
		response, err := file.readResponse()
		if err != nil {
			return err
		}
		for _, event := range response.Events {
			if err := c.addEvent(ctx, event.Kv, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkReloadSpace returns an error if one of members has no room for the contents of file. Otherwise it reports whether they also fit beside the target's,
// and the least space that a member's quota has left during the reload.
func (c *copier) checkReloadSpace(ctx context.Context, file snapshotFile, members []memberSpace) (fitsBesideOldKeys bool, freeBytes int64, _ error) {
	alarms, err := callUnary(ctx, c.target, func(ctx context.Context, member *grpc.ClientConn) (*pb.AlarmResponse, error) {
		return pb.NewMaintenanceClient(member).Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET})
	})
	if err != nil {
		return false, 0, err
	}
	quotaBytes, freeBytes := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, member := range members {
		quotaBytes, freeBytes = min(quotaBytes, member.usage.DbSizeQuota), min(freeBytes, member.usage.DbSizeQuota-member.usage.DbSize)
	}
	// A member suspends its quota while the status has a ReloadBaseRevision.
	if c.status.ReloadBaseRevision > 0 || c.status.Phase != changes.Loading {
		freeBytes = math.MaxInt64 // checkReloadDisk does not count on a compaction.
	}
	hasAlarm := slices.ContainsFunc(alarms.Alarms, func(alarm *pb.AlarmMember) bool { return alarm.Alarm == pb.AlarmType_NOSPACE })
	if hasAlarm && c.status.Phase != changes.Loading {
		return false, 0, errors.New("database space exceeded: the target has a NOSPACE alarm; give it more space, and run `etcdctl alarm disarm`")
	} else if hasAlarm && c.status.ReloadBaseRevision == 0 {
		// The tombstones of the interrupted reload may have raised it, so this one must compact them and disarm it.
		// A ReloadBaseRevision is never compacted: it is the target's only complete revision, and appendBatch disarms the alarm.
		freeBytes = -1
	}
	// The file is larger than what a quota counts for its contents.
	if info, err := os.Stat(file.path); err != nil || info.Size() <= min(freeBytes, quotaBytes) {
		return true, freeBytes, err
	}
	var (
		totalBytes, addedBytes int64
		encoded                []byte
	)
	err = file.VisitEvents(func(event etcdfile.Event) error {
		encoded = mvcc.EncodeValue(encoded[:0], event.KeyValue.Value)
		sizeBytes := int64(len(event.KeyValue.Key) + len(encoded) + quotaOverheadBytes)
		if totalBytes += sizeBytes; event.Sequence.Revision > c.lastRevision {
			addedBytes += sizeBytes
		}
		return context.Cause(ctx)
	})
	if err == nil && totalBytes > quotaBytes {
		err = fmt.Errorf("database space exceeded: the source's snapshot needs %s, and the target's quota or disk allows %s; the target stays at revision %d",
			humanize.IBytes(uint64(totalBytes)), humanize.IBytes(uint64(quotaBytes)), c.lastRevision)
	}
	// The other half is for the deletions, and for the batches in flight.
	return 2*addedBytes <= freeBytes, freeBytes, err
}

// keepSnapshot moves the file at path to getReloadPath, durably.
func (c *copier) keepSnapshot(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Chmod(0o600), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(path, c.getReloadPath()), diskio.SyncDirectory(vfs.Default, c.workDirectory))
}

func (m *migration) removeKeptSnapshot() error {
	if err := os.Remove(m.getReloadPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--work-dir: %w", err)
	}
	return nil
}

// reportOtherKeptSnapshots uses none of them, because one may belong to another target, and to another history.
func (m *migration) reportOtherKeptSnapshots() {
	names, _ := fs.Glob(os.DirFS(m.workDirectory), "levee-migrate-*-snapshot") // Only a malformed pattern is an error.
	for _, name := range names {
		m.reporter.reportStepf("%s is the snapshot of a reload of another cluster ID; if that was the target's before --force-new-cluster, rename it to %s, and run this command again",
			filepath.Join(m.workDirectory, name), m.getReloadPath())
	}
}

// finishReload completes an interrupted reload from its kept snapshot, without the source. It returns the target's new status.
func (m *migration) finishReload(ctx context.Context, previous changes.Status) (changes.Status, error) {
	if previous.Phase != changes.Loading {
		return previous, m.removeKeptSnapshot()
	} else if _, err := os.Stat(m.getReloadPath()); errors.Is(err, fs.ErrNotExist) {
		m.reportOtherKeptSnapshots()
		return previous, nil
	}
	status, err := m.replaceSession(ctx, previous, previous.SourceClusterID)
	if err == nil {
		err = m.runCopier(ctx, status, func(ctx context.Context, c *copier) error {
			if err := c.leases.loadTargetLeases(ctx, c.target); err != nil {
				return err
			}
			return c.readSnapshotFile(ctx, m.getReloadPath(), c.reloadSnapshot)
		})
	}
	switch {
	case err == nil:
		m.reporter.reportStepf("the target has finished its interrupted reload, and can be promoted")
	case errors.Is(err, ErrHistoryDiverged) || errors.Is(err, etcdfile.ErrDamaged) || errors.Is(err, errSessionReplaced):
		m.reporter.reportStepf("cannot finish the reload from %s: %v", m.getReloadPath(), err)
	default:
		return status, err
	}
	return m.target.readStatus(ctx)
}
