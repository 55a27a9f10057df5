package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/transfer/snapshot/archive"
	"levee.example/levee/internal/write/apply"
)

// editStopTimeout ends the wait for a canceled edit. On a full disk, a write to the index can block, and Pebble cannot cancel it.
const editStopTimeout = 10 * time.Second

// maxRevisionBump is far below the Unix time in microseconds, so the clock passes the sum of any bump and a revision that etcd has counted to.
const maxRevisionBump int64 = 1e15

// ErrDirectoryNotEmpty reports a restore into the data directory of a member.
var ErrDirectoryNotEmpty = errors.New("the data directory already has a member's data; remove it, or choose another --data-dir")

// RestoreOptions describes one member of the cluster that is founded from a backup.
type RestoreOptions struct {
	// SnapshotPath is a Levee backup or an etcd snapshot, on the operating system's file system.
	SnapshotPath  string
	FS            vfs.FS
	DataDirectory string
	// Member's Applied, Seed and SourceClusterState are set by Restore.
	Member consensus.RestoreOptions
	// SkipHashCheck accepts a missing or wrong final SHA-256. A Levee backup's own checksums are always verified.
	SkipHashCheck bool
	// Revision, unless it is zero, selects the keys of an earlier revision in the file's history.
	Revision mvcc.Revision
	// RevisionBump is apply.RevisionBump.ExtraCount. It requires MarkCompacted, which overrides Member.KeepsRevisions.
	RevisionBump  int64
	MarkCompacted bool
	// IndexBytes and ValueStoreBytes are as in mvcc.Options.
	IndexBytes, ValueStoreBytes int64
	ReportProgress              ProgressFunc
}

// RestoreResult describes the restored store.
type RestoreResult struct {
	Format                      Format
	Revision, CompactedRevision mvcc.Revision
	// PredecessorIDs has the cluster that the restored one replaces. It is empty for an etcd snapshot without Member.ReplacesClusterID.
	PredecessorIDs []uint64
}

func (o *RestoreOptions) validate() error {
	if o.RevisionBump < 0 || o.RevisionBump > maxRevisionBump {
		return fmt.Errorf("--bump-revision (%d) must be between 0 and %d", o.RevisionBump, maxRevisionBump)
	}
	if (o.RevisionBump > 0) != o.MarkCompacted {
		return errors.New("--bump-revision and --mark-compacted must be used together, because the skipped revisions have no events")
	}
	_, _, err := consensus.NewRestoredCluster(o.Member)
	return err
}

// Restore creates a member's data directory from a backup file. The members that
// are restored from one file with the same cluster and revision options form a
// new cluster. The data appears in the directory atomically, at the end.
func Restore(ctx context.Context, options RestoreOptions) (_ RestoreResult, err error) {
	if err := options.validate(); err != nil {
		return RestoreResult{}, err
	}
	directory, err := datadir.Open(options.FS, options.DataDirectory)
	if err != nil {
		return RestoreResult{}, err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if err := checkUnused(directory); err != nil {
		return RestoreResult{}, fmt.Errorf("%s: %w", options.DataDirectory, err)
	}
	// A member that starts after a failed restore must not found an empty cluster.
	if err := consensus.MarkIdentityLost(directory); err != nil {
		return RestoreResult{}, err
	}
	file, err := openBackupFile(ctx, options.SnapshotPath, options.ReportProgress)
	if err != nil {
		return RestoreResult{}, err
	}
	defer file.close()
	if err := file.checkHasHash(); err != nil && !options.SkipHashCheck {
		return RestoreResult{}, err
	}
	staged, err := directory.CreateStagingGeneration()
	if err != nil {
		return RestoreResult{}, err
	}
	r := &restorer{options: options, directory: directory, staged: staged, result: RestoreResult{Format: file.format}}
	if err := r.restoreFile(ctx, file); err != nil {
		return RestoreResult{}, errors.Join(err, directory.Discard(staged))
	}
	return r.result, directory.RemoveOldGenerations()
}

// checkUnused accepts a new directory, and what an unfinished restore leaves.
func checkUnused(directory *datadir.Directory) error {
	identity, err := directory.ReadIdentity()
	if err != nil {
		return err
	}
	names, err := directory.GetFS().List(directory.GetGeneration().Path)
	if err != nil || identity == nil && len(names) == 0 {
		return err
	}
	isNewlyRestored, err := consensus.IsNewlyRestored(directory)
	if len(names) > 0 || !isNewlyRestored {
		return errors.Join(ErrDirectoryNotEmpty, err)
	}
	return nil
}

// restorer fills one staging generation.
type restorer struct {
	options   RestoreOptions
	directory *datadir.Directory
	staged    datadir.Generation
	// log and store are open during editStore.
	log   *raftlog.Log
	store *mvcc.Store
	disk  mvcc.Disk

	identity []byte
	result   RestoreResult
}

// extractFile reads all of file, and stages the contents of a Levee backup unless options.Revision is set.
func (r *restorer) extractFile(file *backupFile) (digest []byte, err error) {
	if file.format == FormatLevee && r.options.Revision == 0 {
		reader, err := archive.NewReader(file)
		if err != nil {
			return nil, err
		}
		verifyState := func() error {
			return verifyBackupContents(file, r.options.FS, r.staged.Path, reader.Manifest, r.options.IndexBytes)
		}
		if err := extractArchive(r.directory, r.staged, reader, 0, func(step func() error) error { return step() }, verifyState); err != nil {
			return nil, err
		}
	}
	return file.finishHash(!r.options.SkipHashCheck)
}

func (r *restorer) restoreFile(ctx context.Context, file *backupFile) error {
	digest, err := r.extractFile(file)
	if err != nil {
		return err
	}
	err = r.editStore(ctx, func(ctx context.Context) error {
		if err := r.upgradeFormat(); err != nil {
			return err
		}
		var err error
		if file.format == FormatEtcd {
			err = r.importEtcd(ctx)
		} else if r.options.Revision != 0 {
			err = r.importEarlierRevision(ctx, file)
		}
		if err != nil {
			return err
		}
		if err := r.initializeCluster(digest); err != nil {
			return err
		}
		// No log entry could repeat these changes.
		return r.store.FlushIndex(ctx)
	})
	if err != nil {
		return err
	}
	// With only the identity, a member recovers from its peers like one whose disk was wiped.
	if err := r.directory.WriteIdentity(r.identity); err != nil {
		return err
	}
	_, err = r.directory.Activate(r.staged)
	return err
}

// editTemporaryCopy calls extractFile in a new data directory at path, and then editStore.
func (r *restorer) editTemporaryCopy(ctx context.Context, file *backupFile, path string, edit func(context.Context) error) (err error) {
	if err := file.checkHasHash(); err != nil {
		return err
	}
	if r.directory, err = datadir.Open(r.options.FS, path); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.directory.Close()) }()
	if r.staged, err = r.directory.CreateStagingGeneration(); err != nil {
		return err
	}
	if _, err := r.extractFile(file); err != nil {
		return err
	}
	return r.editStore(ctx, edit)
}

// editStore runs edit with the staged log and store open. A failure of the store's background work cancels edit.
func (r *restorer) editStore(ctx context.Context, edit func(context.Context) error) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r.disk = newRestoreDisk(r.options.FS, r.staged.Path)
	if r.log, err = raftlog.Open(raftlog.Options{FS: r.options.FS, Directory: r.staged.LogPath, SegmentSizeBytes: r.disk.GetMaxStepBytes()}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.log.Close()) }()
	// The store would repeat its background work until there is space.
	fs := diskio.WithSpaceWaiter(r.options.FS, func(cause error, _ bool) bool {
		fail(cause)
		return false
	})
	r.store, err = mvcc.Open(mvcc.Options{
		FS: fs, Directory: r.staged.StorePath, Log: r.log, Disk: r.disk, CopiesSupersededValues: true,
		IndexBytes: r.options.IndexBytes, ValueStoreBytes: r.options.ValueStoreBytes, OnFatalError: fail,
	})
	if err != nil {
		return err
	}
	err = wait.RunOrAbandon(ctx, editStopTimeout, func() error { return errors.Join(edit(ctx), r.store.Close()) })
	return cmp.Or(context.Cause(ctx), err)
}

// upgradeFormat gives the store the format of the restored cluster, so that all new rows have checksums, value files salts, and tables masks.
func (r *restorer) upgradeFormat() error {
	writer := r.store.BeginWrite()
	defer writer.Abort()
	if err := writer.UpgradeFormat(version.MaxFormat); err != nil {
		return err
	}
	return writer.Commit(r.store.GetAppliedState())
}

// initializeCluster replaces the membership, as if by one more entry that no log
// contains. A member that joins later therefore gets a snapshot, and never
// replays the entries of the old cluster.
func (r *restorer) initializeCluster(digest []byte) error {
	member := r.options.Member
	member.Applied = raftlog.EntryID{Index: r.log.GetLastIndex() + 1, Term: r.store.GetAppliedState().Term + 1}
	bump := apply.RevisionBump{KeepsHistory: member.KeepsRevisions && !r.options.MarkCompacted, ExtraCount: mvcc.Revision(r.options.RevisionBump)}
	member.Seed = fmt.Appendf(nil, "%x+%d,%t", digest, bump.ExtraCount, bump.KeepsHistory)
	if r.options.Revision != 0 {
		member.Seed = fmt.Appendf(member.Seed, "@%d", r.options.Revision)
	}
	member.SourceClusterState = r.store.GetAppliedState().ClusterState
	clusterState, identity, err := consensus.NewRestoredCluster(member)
	if err != nil {
		return err
	}
	cluster, err := membership.DecodeState(clusterState)
	if err != nil {
		return err
	}
	r.result.PredecessorIDs = cluster.GetPredecessorIDs()
	if err := r.log.SkipTo(member.Applied, raftlog.State{Term: member.Applied.Term, Commit: member.Applied.Index}); err != nil {
		return err
	}
	writer := r.store.BeginWrite()
	defer writer.Abort()
	if err := apply.ClearAlarms(r.store, writer); err != nil {
		return err
	}
	if err := bump.Schedule(writer); err != nil {
		return err
	}
	r.identity = identity
	r.result.Revision, r.result.CompactedRevision = writer.GetRevisions()
	return writer.Commit(mvcc.AppliedState{Index: member.Applied.Index, Term: member.Applied.Term, ClusterState: clusterState})
}
