package snapshot

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/storage/integrity"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/archive"
)

// verifyState checks that the files of manifest, which are below directory, are a complete generation with the manifest's state.
func (m *Manager) verifyState(directory string, manifest *archive.Manifest) error {
	m.inspectionMutex.Lock()
	defer m.inspectionMutex.Unlock()
	fs := archive.NewSourceFS(m.options.Directory.GetFS(), directory, manifest)
	return integrity.InspectGeneration(fs, directory, m.options.Store.GetIndexLimitBytes(), func(store *mvcc.Store) error { return compareState(store, manifest) })
}

func compareState(store *mvcc.Store, manifest *archive.Manifest) error {
	revision, _ := store.GetRevisions()
	if appliedIndex := store.GetAppliedState().Index; appliedIndex != manifest.AppliedIndex || int64(revision) != manifest.Revision {
		return fmt.Errorf("%w: the index is at entry %d and revision %d, expected %d and %d", mvcc.ErrCorrupt, appliedIndex, revision, manifest.AppliedIndex, manifest.Revision)
	}
	return nil
}

// verifyBackupContents is verifyState that also reads every retained value. A backup has no peer to
// recover from, and a member of an earlier release can have lost values long before it sent the backup.
func verifyBackupContents(file *backupFile, fs vfs.FS, directory string, manifest *archive.Manifest, indexBytes int64) error {
	return markArchiveDamage(integrity.InspectGeneration(fs, directory, indexBytes, func(store *mvcc.Store) error {
		if err := compareState(store, manifest); err != nil {
			return err
		}
		if !file.acceptsPartialLoad {
			if err := checkNotLoading(store); err != nil {
				return err
			}
		}
		if file.skipsValues {
			return nil
		}
		return store.VerifyValues(file.ctx, func(readBytes int64) {
			totalBytes := manifest.GetContentSizeBytes()
			file.reportProgress.reportProgress("verifying values", min(readBytes, totalBytes), totalBytes)
		})
	}))
}
