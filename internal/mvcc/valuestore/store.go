// Package valuestore keeps immutable values in key order, so that a scan reads them sequentially.
//
// The store is a list of runs. A run is one sorted file that holds the versions of one interval of
// time, so a version's ID alone selects its run: there are no Bloom filters, merging iterators or
// tombstones. A merge combines adjacent runs, and drops the records that the caller no longer needs.
// docs/formats/store.md specifies the files.
package valuestore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/diskio"
)

const (
	// stepSizeBytes is the input of one paced step.
	stepSizeBytes = 1 << 20
)

// StepRunner calls step, a piece of bulk work of about 1 MiB, when pacing permits. An error
// abandons the operation.
type StepRunner func(step func() error) error

// Store is safe for concurrent use, except that calls of Append must not overlap.
type Store struct {
	fileSystem           vfs.FS
	directory            string
	cache                *nodeCache
	getWorkingSpaceBytes func() int64
	// bufferSizeBytes is the size of one write, and of one read of a merge.
	bufferSizeBytes int

	lastRunNumber atomic.Uint64
	writtenBytes  atomic.Int64

	// The lock order is mergeMutex, manifestMutex, runsMutex.
	// mergeMutex serializes merges, so the index of a run is stable while it is held.
	mergeMutex sync.Mutex
	// manifestMutex is held while the manifest changes, and protects progress.
	manifestMutex sync.Mutex
	progress      []byte
	// runsMutex is never held during I/O. Replacing runs, which is immutable, needs manifestMutex too.
	runsMutex sync.Mutex
	runs      []*run
}

// Open opens or creates the store in directory, and deletes files that a crash left behind.
// memoryBytes covers the cache and the buffers of one Append and one merge, but no Batch or Reader.
// Nested merges can add a further 40% of it. getWorkingSpaceBytes limits the output of a merge.
func Open(fileSystem vfs.FS, directory string, memoryBytes int64, getWorkingSpaceBytes func() int64) (*Store, error) {
	if err := diskio.CreateDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	// An earlier process may have stopped between the rename of the manifest and its sync.
	if err := diskio.SyncDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	fileNames, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	m, err := readManifest(fileSystem, directory)
	if errors.Is(err, fs.ErrNotExist) {
		if slices.ContainsFunc(fileNames, func(name string) bool { return strings.HasSuffix(name, runFileSuffix) }) {
			return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		fileNames, err = nil, writeManifest(fileSystem, directory, m)
	}
	if err != nil {
		return nil, err
	}
	const bufferCount = maxMergeWidth + 2
	bufferSizeBytes := diskio.AlignUp(min(memoryBytes/3/bufferCount+1, stepSizeBytes))
	s := &Store{
		fileSystem: fileSystem, directory: directory, progress: m.progress, getWorkingSpaceBytes: getWorkingSpaceBytes,
		cache: newNodeCache(memoryBytes * 2 / 3), bufferSizeBytes: int(bufferSizeBytes),
	}
	for _, descriptor := range m.runs {
		opened, err := openRun(fileSystem, directory, descriptor)
		if err != nil {
			s.Close()
			return nil, err
		}
		s.runs = append(s.runs, opened)
		s.lastRunNumber.Store(max(s.lastRunNumber.Load(), descriptor.Number))
	}
	for _, name := range fileNames {
		if name == manifestFileName || slices.ContainsFunc(m.runs, func(d runDescriptor) bool { return d.getFileName() == name }) {
			continue
		}
		if err := fileSystem.Remove(fileSystem.PathJoin(directory, name)); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, nil
}

// Close releases the files. No other call may be in progress.
func (s *Store) Close() {
	releaseRuns(s.runs)
	s.runs = nil
}

// GetProgress returns the progress argument of the last successful Append, or no bytes.
func (s *Store) GetProgress() []byte {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	return s.progress
}

// RunUsage is the disk usage of one run. GarbageBytes is an estimate.
type RunUsage struct{ SizeBytes, GarbageBytes int64 }

// GetUsage describes the runs, oldest first.
func (s *Store) GetUsage() []RunUsage {
	s.runsMutex.Lock()
	defer s.runsMutex.Unlock()
	usage := make([]RunUsage, len(s.runs))
	for index, current := range s.runs {
		usage[index] = RunUsage{SizeBytes: current.getSizeBytes(), GarbageBytes: current.garbageBytes.Load()}
	}
	return usage
}

// GetWrittenBytes returns the total size of the runs written since Open, merges included.
func (s *Store) GetWrittenBytes() int64 { return s.writtenBytes.Load() }

func (s *Store) acquireRuns() []*run {
	s.runsMutex.Lock()
	defer s.runsMutex.Unlock()
	for _, current := range s.runs {
		current.referenceCount.Add(1)
	}
	return s.runs
}

func releaseRuns(runs []*run) {
	for _, current := range runs {
		current.releaseReference()
	}
}

// Append durably and atomically adds the records of batch, which may be empty, and stores
// progress. The records' IDs must be after the lastID of every earlier call, and at most lastID.
func (s *Store) Append(batch *Batch, lastID VersionID, progress []byte, runStep StepRunner) error {
	var added []*run
	if remaining := batch.records; len(remaining) > 0 {
		slices.SortFunc(remaining, func(a, b record) int { return a.compareKey(&b.RecordKey) })
		var err error
		added, err = s.writeRun(lastID, runStep, func(writer *runWriter) (bool, error) {
			for endOffset := writer.offset + stepSizeBytes; len(remaining) > 0 && writer.offset < endOffset; remaining = remaining[1:] {
				writer.addRecord(&remaining[0])
			}
			return len(remaining) > 0, nil
		})
		if err != nil {
			return err
		}
	}
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	return s.replaceRunsLocked(len(s.runs), len(s.runs), added, progress)
}

// writeRun calls addRecords in paced steps while it reports more records. It returns the new run,
// or none if there were no records.
func (s *Store) writeRun(lastID VersionID, runStep StepRunner, addRecords func(*runWriter) (hasMore bool, err error)) ([]*run, error) {
	descriptor := runDescriptor{Number: s.lastRunNumber.Add(1), LastID: lastID}
	path := s.fileSystem.PathJoin(s.directory, descriptor.getFileName())
	file, err := s.fileSystem.Create(path, diskio.WriteCategoryOptional)
	if err != nil {
		return nil, err
	}
	writer := newRunWriter(diskio.NewDirectFile(file), s.bufferSizeBytes)
	for hasMore := true; hasMore && err == nil; {
		err = runStep(func() (err error) {
			hasMore, err = addRecords(writer)
			return errors.Join(err, writer.err)
		})
	}
	height := 0
	if err == nil {
		descriptor.Root, height, err = writer.finishFile()
	}
	if err = errors.Join(err, file.Close()); err != nil || height == 0 {
		return nil, errors.Join(err, s.fileSystem.Remove(path))
	}
	descriptor.Height = uint32(height)
	s.writtenBytes.Add(descriptor.getSizeBytes())
	written, err := openRun(s.fileSystem, s.directory, descriptor)
	if err != nil {
		return nil, errors.Join(err, s.fileSystem.Remove(path))
	}
	return []*run{written}, nil
}

// replaceRunsLocked replaces runs[start:end] with added, whose references it takes over, and
// deletes the replaced files. The caller holds manifestMutex.
func (s *Store) replaceRunsLocked(start, end int, added []*run, progress []byte) error {
	replaced, runs := s.runs[start:end], slices.Concat(s.runs[:start], added, s.runs[end:])
	if err := writeManifest(s.fileSystem, s.directory, newManifest(runs, progress)); err != nil {
		// Either manifest may be on disk now, so the files of both stay until the next Open.
		releaseRuns(added)
		return err
	}
	s.runsMutex.Lock()
	s.runs, s.progress = runs, progress
	s.runsMutex.Unlock()
	var err error
	for _, current := range replaced {
		err = errors.Join(err, s.fileSystem.Remove(s.fileSystem.PathJoin(s.directory, current.getFileName())))
	}
	releaseRuns(replaced)
	return err
}

func newManifest(runs []*run, progress []byte) manifest {
	m := manifest{progress: progress}
	for _, current := range runs {
		m.runs = append(m.runs, current.runDescriptor)
	}
	return m
}

// CreateCheckpoint creates a store in directory from hard links. No Append or merge takes effect between
// the checkpoint and the end of whileUnchanged.
func (s *Store) CreateCheckpoint(directory string, whileUnchanged func() error) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	if err := diskio.CreateDirectory(s.fileSystem, directory); err != nil {
		return err
	}
	for _, current := range s.runs {
		name := current.getFileName()
		if err := vfs.LinkOrCopy(s.fileSystem, s.fileSystem.PathJoin(s.directory, name), s.fileSystem.PathJoin(directory, name)); err != nil {
			return err
		}
	}
	if err := writeManifest(s.fileSystem, directory, newManifest(s.runs, s.progress)); err != nil {
		return err
	}
	return whileUnchanged()
}
