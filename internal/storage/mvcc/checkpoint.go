package mvcc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/index/tablemask"
	"levee.example/levee/internal/storage/mvcc/valuestore"
	"levee.example/levee/internal/storage/raftlog"
)

// Checkpoint describes a directory that Open accepts, together with the log from FirstNeededSegment
// through the entry AppliedState.Index.
type Checkpoint struct {
	AppliedState                AppliedState
	Revision, CompactedRevision Revision
	FirstNeededSegment          raftlog.SegmentID

	releaseSegments func()
}

// CreateCheckpoint creates directory, which must not exist, mostly from hard links. It includes every
// Commit before the call, and does not block the Writer: Open undoes the rows of an unfinished write.
// GetFirstNeededSegment does not advance until the Checkpoint is closed. The caller deletes
// directory, also after an error. A damaged file gives ErrCorrupt, and the Store continues.
func (s *Store) CreateCheckpoint(ctx context.Context, directory string) (*Checkpoint, error) {
	var checkpoint *Checkpoint
	var writeError error
	err := s.runTask(ctx, func(ctx context.Context, e *engine) error {
		// The receiver then has few events to keep in memory.
		if err := e.keys.CheckpointThrough(ctx, afterAllEvents); err != nil {
			return err
		}
		if err := e.flushIndex(ctx); err != nil {
			return err
		}
		checkpoint = e.holdSegments()
		if err := e.writeCheckpoint(directory, checkpoint); err != nil {
			writeError = errors.Join(index.ClassifyOpenError(err), checkpoint.Close())
		}
		return nil
	})
	if err := errors.Join(err, writeError); err != nil {
		return nil, fmt.Errorf("create checkpoint in %s: %w", directory, err)
	}
	return checkpoint, nil
}

// Close lets GetFirstNeededSegment advance again. It leaves the directory, and always returns nil.
func (c *Checkpoint) Close() error {
	c.releaseSegments()
	return nil
}

func (e *engine) holdSegments() *Checkpoint {
	e.getFirstNeededSegment()
	e.segmentMutex.Lock()
	defer e.segmentMutex.Unlock()
	e.checkpointCount++
	return &Checkpoint{FirstNeededSegment: e.firstNeededSegment, releaseSegments: sync.OnceFunc(func() {
		e.segmentMutex.Lock()
		defer e.segmentMutex.Unlock()
		e.checkpointCount--
	})}
}

// writeCheckpoint links the flushed files of the index while the value store is unchanged. The pair
// is then what a crash at that moment would have left.
func (e *engine) writeCheckpoint(directory string, checkpoint *Checkpoint) error {
	indexPath, flushedIndex := e.options.FS.PathJoin(directory, IndexDirectoryName), e.durable.Load().appliedIndex
	err := e.values.CreateCheckpoint(e.options.FS.PathJoin(directory, ValueDirectoryName), func() error { return e.index.Checkpoint(indexPath) })
	if err != nil {
		return err
	}
	// An open index has its own copy of the table metadata, and the ledger is charged for one.
	e.checkpointReadMutex.Lock()
	defer e.checkpointReadMutex.Unlock()
	db, err := index.OpenUnverified(e.newIndexOptions(directory))
	if err != nil {
		return err
	}
	state, stateError := readDurableState(db)
	// Pebble takes the damaged end of a manifest for a torn write.
	if stateError == nil && state.appliedIndex < flushedIndex {
		stateError = fmt.Errorf("the manifest of the index ends at entry %d, expected at least %d", state.appliedIndex, flushedIndex)
	}
	clusterState, clusterError := readRow(db, []byte(clusterRowKey))
	checkpoint.AppliedState = AppliedState{Index: state.appliedIndex, Term: state.appliedTerm, ClusterState: clusterState}
	checkpoint.Revision, checkpoint.CompactedRevision = state.revision, state.compactedRevision
	return errors.Join(stateError, clusterError, db.Close())
}

// VerifyCheckpointFile returns ErrCorrupt if the table or run at path fails its checksums. It reads a
// run from the sizeBytes of content, and a table from fs, because its blocks are found through its index.
func VerifyCheckpointFile(fs vfs.FS, path string, content io.Reader, sizeBytes int64) error {
	if !tablemask.IsTable(path) {
		return classifyError(valuestore.VerifyFile(path, content, sizeBytes))
	}
	return index.VerifyTable(fs, path)
}
