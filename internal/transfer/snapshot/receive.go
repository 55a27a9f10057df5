package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/migrate"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/transfer/snapshot/archive"
)

// ErrNoSpace reports a snapshot that does not fit on the disk.
var ErrNoSpace = consensus.ErrNoSnapshotSpace

// checkFreeSpace requires a tenth more than the files, for the writes that follow an installation.
func checkFreeSpace(directory *datadir.Directory, manifest *archive.Manifest, releasableBytes int64) error {
	freeBytes, err := directory.GetFreeBytes()
	if err != nil {
		return err
	}
	sizeBytes := manifest.GetContentSizeBytes()
	if requiredBytes := sizeBytes + sizeBytes/10; freeBytes < requiredBytes-releasableBytes {
		return fmt.Errorf("%w: it needs %s, and %s is free", ErrNoSpace, humanize.IBytes(uint64(requiredBytes)), humanize.IBytes(uint64(freeBytes+releasableBytes)))
	}
	return nil
}

// extractArchive reads one archive into staged, verifies and migrates it, and cuts its log after the applied entry.
func extractArchive(directory *datadir.Directory, staged datadir.Generation, reader *archive.Reader, releasableBytes int64, runStep archive.StepRunner, verifyState func() error) error {
	if err := checkFreeSpace(directory, reader.Manifest, releasableBytes); err != nil {
		return err
	}
	reader.VerifyFile = newIncomingVerifier(directory.GetFS(), staged.Path)
	if err := reader.Extract(directory.GetFS(), staged.Path, runStep); err != nil {
		return err
	}
	if err := verifyState(); err != nil {
		return markArchiveDamage(err)
	}
	if _, err := migrate.MigrateStore(migrate.Options{
		FS: directory.GetFS(), Generation: staged, Format: reader.Manifest.Format, Revision: mvcc.Revision(reader.Manifest.Revision), RunStep: runStep,
	}); err != nil {
		return markArchiveDamage(err)
	}
	return truncateStagedLog(directory, staged, getAppliedEntry(reader.Manifest), raftlog.State{})
}

// truncateStagedLog durably ends the log of staged at last, with state in place of the sender's.
func truncateStagedLog(directory *datadir.Directory, staged datadir.Generation, last raftlog.EntryID, state raftlog.State) error {
	log, err := raftlog.Open(raftlog.Options{FS: directory.GetFS(), Directory: staged.LogPath})
	if err != nil {
		return err
	}
	state.Commit = last.Index
	return errors.Join(log.TruncateAfter(last, state), log.Close())
}

type stagedSnapshot struct {
	manager    *Manager
	generation datadir.Generation
	manifest   *archive.Manifest
}

// Receive stages the stream of OutgoingSnapshot.Send, and reads no byte after
// it. The member keeps running on its own state meanwhile.
func (m *Manager) Receive(ctx context.Context, stream io.Reader) (consensus.StagedSnapshot, error) {
	reader, err := archive.NewReader(io.TeeReader(stream, newByteCounter(m.receivedBytes)))
	if err != nil {
		return nil, err
	}
	manifest := reader.Manifest
	m.options.Logger.Info("receiving a snapshot", "index", manifest.AppliedIndex, "revision", manifest.Revision, "size_bytes", manifest.GetContentSizeBytes())
	// A member that needs a snapshot appends no entries, so it would never reuse these files.
	if err := m.options.Log.DeleteFreeFiles(); err != nil {
		return nil, err
	}
	generation, err := m.options.Directory.CreateStagingGeneration()
	if err != nil {
		return nil, err
	}
	staged := &stagedSnapshot{manager: m, generation: generation, manifest: manifest}
	verifyState := func() error { return m.verifyState(generation.Path, manifest) }
	releasableBytes, runStep := m.options.GetReleasableBytes(), m.newStepRunner(ctx, admission.Replication)
	if err := extractArchive(m.options.Directory, generation, reader, releasableBytes, runStep, verifyState); err != nil {
		return nil, errors.Join(fmt.Errorf("receive the snapshot at index %d: %w", manifest.AppliedIndex, err), staged.Discard())
	}
	return staged, nil
}

// DrainReads implements consensus.Snapshots.
func (m *Manager) DrainReads(ctx context.Context) (endDrain func()) {
	return m.options.Store.DrainPins(ctx)
}

func (s *stagedSnapshot) GetMetadata() (raftlog.EntryID, []byte) {
	return getAppliedEntry(s.manifest), s.manifest.ClusterState
}

func (s *stagedSnapshot) Discard() error { return s.manager.options.Directory.Discard(s.generation) }

// Install switches to the snapshot with one rename. After an error the Store
// may be closed, and the next start finds either the old state or the new one.
func (s *stagedSnapshot) Install(state raftlog.State) error {
	options := &s.manager.options
	if err := s.activateGeneration(state); err != nil {
		return fmt.Errorf("install the snapshot at index %d: %w", s.manifest.AppliedIndex, err)
	}
	options.Logger.Info("installed a snapshot", "index", s.manifest.AppliedIndex, "revision", s.manifest.Revision)
	if err := options.Directory.RemoveOldGenerations(); err != nil {
		options.Logger.Warn("could not remove the replaced data; the next start tries again", "error", err)
	}
	if options.OnInstalled == nil {
		return nil
	}
	return options.OnInstalled()
}

func (s *stagedSnapshot) activateGeneration(state raftlog.State) error {
	options := &s.manager.options
	if err := truncateStagedLog(options.Directory, s.generation, getAppliedEntry(s.manifest), state); err != nil {
		return err
	}
	if s.manifest.Format >= version.Format3 {
		if err := options.Directory.MarkUnconfirmedCopy(s.generation, s.manifest.AppliedIndex); err != nil {
			return err
		}
	}
	if err := options.Directory.MarkUncomparedCopy(s.generation); err != nil {
		return err
	}
	s.manager.generationMutex.Lock()
	defer s.manager.generationMutex.Unlock()
	return options.Store.Replace(func() (string, error) {
		active, err := options.Directory.Activate(s.generation)
		if err != nil {
			return "", err
		}
		return active.StorePath, options.Log.Reopen(active.LogPath)
	})
}
