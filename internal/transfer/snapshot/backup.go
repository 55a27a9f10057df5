package snapshot

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/archive"
)

const (
	// maxConcurrentBackupCount bounds the memory and disk bandwidth of backups. Further ones wait.
	maxConcurrentBackupCount = 2
	// backupAlignmentBytes is the multiple to which a backup is padded before its
	// SHA-256. `etcdctl snapshot save` refuses any other size.
	backupAlignmentBytes = 512
	keysPerCountingStep  = 16 << 10
)

// Backup is the member's state at one revision, as a file for Restore.
type Backup struct {
	Revision mvcc.Revision
	// SizeBytes is the number of bytes that Write writes.
	SizeBytes int64
	// Aborted ends at Manager.AbortBackups. The caller must then close the Backup promptly.
	Aborted context.Context

	snapshot *outgoingSnapshot
	source   *archive.Source
}

// CreateBackup returns a backup that includes every entry applied before the call. The caller closes it.
func (m *Manager) CreateBackup(ctx context.Context) (*Backup, error) {
	if err := m.backupSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	m.backupStepCount.Add(1)
	snapshot, err := m.linkFilesAndCountKeys(ctx)
	// The pin expires if the member is paused or its disk stalls.
	for errors.Is(err, mvcc.ErrCompacted) && ctx.Err() == nil {
		snapshot, err = m.linkFilesAndCountKeys(ctx)
	}
	if err != nil {
		m.backupSlots.Release(1)
		return nil, err
	}
	backup := &Backup{Revision: mvcc.Revision(snapshot.manifest.Revision), snapshot: snapshot}
	if backup.source, err = snapshot.newSource(); err != nil {
		return nil, errors.Join(err, backup.Close())
	}
	var abort context.CancelFunc
	backup.Aborted, abort = context.WithCancel(context.Background())
	m.backupAborts.Store(backup, abort)
	backup.SizeBytes = getBackupSizeBytes(backup.source.GetSizeBytes())
	m.options.Logger.Info("sending a backup", "revision", backup.Revision, "key_count", snapshot.manifest.KeyCount, "size_bytes", backup.SizeBytes)
	return backup, nil
}

// AbortBackups asks the owners of all backups to release their disk space, and reports whether there are any.
func (m *Manager) AbortBackups() (hasAborted bool) {
	for backup, abort := range m.backupAborts.Range {
		if backup.(*Backup).Aborted.Err() == nil {
			m.options.Logger.Warn("aborting a backup, because it keeps disk space that this member needs")
		}
		abort.(context.CancelFunc)()
		hasAborted = true
	}
	return hasAborted
}

func getBackupSizeBytes(archiveSizeBytes int64) int64 {
	return (archiveSizeBytes+backupAlignmentBytes-1)/backupAlignmentBytes*backupAlignmentBytes + sha256.Size
}

func (m *Manager) linkFilesAndCountKeys(ctx context.Context) (*outgoingSnapshot, error) {
	current, _ := m.options.Store.GetRevisions()
	pin, err := m.options.Store.AcquirePin(current)
	if err != nil {
		return nil, err
	}
	defer pin.Release()
	snapshot, err := m.linkFiles(ctx)
	if err != nil {
		return nil, err
	}
	if snapshot.manifest.KeyCount, err = m.countKeys(ctx, mvcc.Revision(snapshot.manifest.Revision), pin); err != nil {
		return nil, errors.Join(err, snapshot.Close())
	}
	return snapshot, nil
}

// countKeys returns the number of live keys at revision, which pin protects from compaction.
func (m *Manager) countKeys(ctx context.Context, revision mvcc.Revision, pin *mvcc.Pin) (keyCount int64, err error) {
	// A checkpoint can have a revision just before the store publishes it.
	if err := m.options.Store.WaitForRevision(ctx, revision); err != nil {
		return 0, err
	}
	runStep := m.newBackupStepRunner(ctx)
	for start := []byte{}; start != nil && err == nil; pin.Renew() {
		err = runStep(func() (err error) {
			_, start, err = m.options.Store.VisitVersionsInStep(mvcc.KeyRange{Start: start}, mvcc.AtRevision(revision), keysPerCountingStep, func(*mvcc.Version) bool {
				keyCount++
				return true
			})
			return err
		})
	}
	return keyCount, err
}

// Write writes the archive, zeros up to a multiple of 512 bytes, and the SHA-256 of both.
func (b *Backup) Write(ctx context.Context, writer io.Writer) error {
	m := b.snapshot.manager
	writer = io.MultiWriter(m.options.Scheduler.NewWriter(ctx, admission.List, writer), newByteCounter(m.sentBytes))
	return m.classifySourceError(writeBackup(b.source, writer, m.newBackupStepRunner(ctx)))
}

func writeBackup(source *archive.Source, writer io.Writer, runStep archive.StepRunner) error {
	hash := sha256.New()
	hashed := io.MultiWriter(writer, hash)
	if err := source.Write(hashed, runStep); err != nil {
		return err
	}
	if _, err := hashed.Write(make([]byte, getBackupSizeBytes(source.GetSizeBytes())-sha256.Size-source.GetSizeBytes())); err != nil {
		return err
	}
	_, err := writer.Write(hash.Sum(nil))
	return err
}

// Close releases the backup's disk space. Call it once.
func (b *Backup) Close() error {
	defer b.snapshot.manager.backupSlots.Release(1)
	defer b.snapshot.manager.backupAborts.Delete(b)
	return b.snapshot.Close()
}
