// Package valuestore keeps immutable values in key order, so that a scan reads them sequentially.
//
// The store is a list of runs. A run holds the versions of one interval of time, in files that
// partition it by key range. A version's ID selects its run and its key selects the file: there are no
// Bloom filters, merging iterators or tombstones. A merge combines adjacent runs, and drops the
// records that the caller no longer needs. It commits one file at a time and deletes the input files
// that it has passed, so it needs little free space. docs/internals/formats/store.md specifies the files.
package valuestore

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/resource/budget"
)

// stepSizeBytes is the input of one paced step.
const stepSizeBytes = 1 << 20

// StepRunner calls step, a piece of bulk work of about 1 MiB, when pacing permits. An error
// abandons the operation.
type StepRunner func(step func() error) error

// Options configures a Store. All fields are required.
type Options struct {
	FS        vfs.FS
	Directory string
	// MemoryBytes covers the cache and the buffers of one Append and one merge, but no Batch or Reader.
	// A merge of large records can hold as much again, plus two records.
	MemoryBytes int64
	// DataLimit makes each read of a larger block fail. Merges copy an oversized block in pieces.
	DataLimit budget.DataLimit
	// MaxOpenFileCount limits the files that stay open between reads.
	MaxOpenFileCount int
	// FileSizeBytes is the size after which a file ends.
	FileSizeBytes int64
	// IsReadOnly makes Open change no file. A missing Directory is then an empty store. The caller neither appends nor merges.
	IsReadOnly bool
}

// Store is safe for concurrent use, except that calls of Append must not overlap, and neither must
// those of MergeDueRuns, MergeAllRuns and EstimateGarbage. So only the running merge changes the index of a run.
type Store struct {
	options Options
	nodes   *nodeCache
	files   *diskio.FileCache
	// bufferSizeBytes is the size of one write, and of one read of a merge.
	bufferSizeBytes int

	lastFileNumber atomic.Uint64
	writtenBytes   atomic.Int64

	// The lock order is manifestMutex, layoutMutex.
	// manifestMutex is held while the manifest changes, and protects the two fields below it.
	manifestMutex sync.Mutex
	progress      []byte
	// checkpointDirectories may include deleted ones.
	checkpointDirectories []string
	// layoutMutex is never held during I/O. Replacing layout needs manifestMutex too.
	layoutMutex sync.Mutex
	layout      *layout
}

// Open opens or creates the store, and deletes files that a crash left behind.
func Open(options Options) (*Store, error) {
	fileSystem, directory := options.FS, options.Directory
	fileNames, err := prepareDirectory(options)
	if err != nil {
		return nil, err
	}
	m, err := readManifest(fileSystem, directory)
	if errors.Is(err, fs.ErrNotExist) {
		if slices.ContainsFunc(fileNames, func(name string) bool { return strings.HasSuffix(name, runFileSuffix) }) {
			return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if fileNames, err = nil, nil; !options.IsReadOnly {
			err = writeManifest(fileSystem, directory, m)
		}
	}
	if err != nil {
		return nil, err
	}
	const bufferCount = maxMergeWidth + 2
	s := &Store{
		options: options, progress: m.progress, layout: &layout{runs: m.runs}, nodes: newNodeCache(options.MemoryBytes * 2 / 3),
		files:           diskio.NewFileCache(fileSystem, options.MaxOpenFileCount, vfs.RandomReadsOption),
		bufferSizeBytes: int(diskio.AlignUp(min(options.MemoryBytes/3/bufferCount+1, stepSizeBytes))),
	}
	if err := s.recoverFiles(fileNames); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// recoverFiles verifies the files of the manifest, and deletes the others of fileNames.
func (s *Store) recoverFiles(fileNames []string) error {
	for _, file := range listFiles(s.layout.runs...) {
		s.attachFile(file, false)
		if err := file.verifySizeAndHeader(); err != nil {
			return err
		}
		s.lastFileNumber.Store(max(s.lastFileNumber.Load(), file.getSerialNumber()))
	}
	if err := verifyFirstRecords(s.layout.runs, &VersionID{}); err != nil || s.options.IsReadOnly {
		return err
	}
	return removeUnlistedFiles(s.options.FS, s.options.Directory, fileNames, s.layout.runs)
}

func (s *Store) getPath(name string) string { return s.options.FS.PathJoin(s.options.Directory, name) }

// attachFile completes file. One that was written with the size limit is never oversized, although its last record can be large.
func (s *Store) attachFile(file *runFile, hadSizeLimit bool) {
	file.store, file.path = s, s.getPath(file.getFileName())
	file.isOversized = !hadSizeLimit && file.getSizeBytes()/2 > s.options.FileSizeBytes
}

// Close releases the files. No other call may be in progress.
func (s *Store) Close() {
	for _, file := range listFiles(s.layout.runs...) {
		s.files.RetireFile(&file.entry)
	}
}

// GetProgress returns the progress argument of the last successful Append, or no bytes.
func (s *Store) GetProgress() []byte {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	return s.progress
}

// GetUsage describes the current files.
func (s *Store) GetUsage() Usage { return measureRuns(s.getRuns()...) }

// GetWrittenBytes returns the total size of the files written since Open, merges included.
func (s *Store) GetWrittenBytes() int64 { return s.writtenBytes.Load() }

// getRuns returns runs whose files the next merge can delete.
func (s *Store) getRuns() []*run {
	s.layoutMutex.Lock()
	defer s.layoutMutex.Unlock()
	return s.layout.runs
}

// acquireLayout returns the current layout. The caller must call readers.Done on it soon.
func (s *Store) acquireLayout() *layout {
	s.layoutMutex.Lock()
	defer s.layoutMutex.Unlock()
	s.layout.readers.Add(1)
	return s.layout
}

// Append durably and atomically adds the records of batch, which may be empty, and stores
// progress. The records' IDs must be after the lastID of every earlier call, and at most lastID.
func (s *Store) Append(batch *Batch, lastID VersionID, progress []byte, runStep StepRunner) error {
	added, remaining := &run{lastID: lastID}, batch.records
	slices.SortFunc(remaining, func(a, b record) int { return a.compareKey(&b.RecordKey) })
	for len(remaining) > 0 {
		written, err := s.writeFile(true, runStep, func(writer *fileWriter) (bool, error) {
			for endOffset := writer.offset + stepSizeBytes; len(remaining) > 0 && writer.offset < endOffset && !writer.isFull(); remaining = remaining[1:] {
				if value, isStreamed := batch.streamedValues[remaining[0].ID]; !isStreamed {
					writer.addRecord(&remaining[0])
				} else if err := writer.addStreamedRecord(&remaining[0].RecordKey, value); err != nil {
					return false, err
				}
			}
			return len(remaining) > 0, nil
		})
		if err != nil {
			return errors.Join(err, s.deleteFiles(added.files))
		}
		added.files = append(added.files, written...)
	}
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	return s.replaceRunsLocked(len(s.layout.runs), len(s.layout.runs), added, progress)
}

// writeFile calls addRecords in paced steps while it reports more records and the file is not full.
// It returns the new file, or none if there were no records.
func (s *Store) writeFile(hasSizeLimit bool, runStep StepRunner, addRecords func(*fileWriter) (hasMore bool, err error)) ([]*runFile, error) {
	descriptor := fileDescriptor{Number: addRandomSalt(s.lastFileNumber.Add(1))}
	path := s.getPath(descriptor.getFileName())
	file, err := s.options.FS.Create(path, diskio.WriteCategoryOptional)
	if err != nil {
		return nil, err
	}
	writer := newFileWriter(diskio.NewDirectFile(file), descriptor.getSalt(), s.bufferSizeBytes)
	if writer.limitBytes = math.MaxInt64; hasSizeLimit {
		writer.limitBytes = s.options.FileSizeBytes
	}
	for hasMore := true; hasMore && err == nil && !writer.isFull(); {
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
		return nil, errors.Join(err, s.options.FS.Remove(path))
	}
	descriptor.Height = uint32(height)
	s.writtenBytes.Add(descriptor.getSizeBytes())
	written := &runFile{fileDescriptor: descriptor, firstKey: *writer.firstKey}
	s.attachFile(written, hasSizeLimit)
	return []*runFile{written}, nil
}

func (s *Store) replaceRuns(start, end int, replacement *run) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	return s.replaceRunsLocked(start, end, replacement, s.progress)
}

// replaceRunsLocked durably replaces the runs [start, end) with replacement, or with none if that is
// empty, and deletes the files that are no longer used. The caller holds manifestMutex.
func (s *Store) replaceRunsLocked(start, end int, replacement *run, progress []byte) error {
	previous, keptFiles := s.layout, listFiles(replacement)
	runs := slices.Concat(previous.runs[:start], previous.runs[end:])
	if len(keptFiles) > 0 {
		runs = slices.Insert(runs, start, replacement)
	}
	if err := writeManifest(s.options.FS, s.options.Directory, manifest{runs: runs, progress: progress}); err != nil {
		// Either manifest may be on disk now, so the files of both stay until the next Open.
		return err
	}
	s.layoutMutex.Lock()
	s.layout, s.progress = &layout{runs: runs}, progress
	s.layoutMutex.Unlock()
	// Every replacement waits, so no earlier layout has readers either.
	previous.readers.Wait()
	isKept := map[*runFile]bool{}
	for _, file := range keptFiles {
		isKept[file] = true
	}
	return s.deleteFiles(slices.DeleteFunc(listFiles(previous.runs[start:end]...), func(file *runFile) bool { return isKept[file] }))
}

func (s *Store) deleteFiles(files []*runFile) (err error) {
	for _, file := range files {
		s.files.RetireFile(&file.entry)
		err = errors.Join(err, s.options.FS.Remove(file.path))
	}
	return err
}

// CreateCheckpoint creates a store in directory from hard links. No Append or merge takes effect between
// the checkpoint and the end of whileUnchanged.
func (s *Store) CreateCheckpoint(directory string, whileUnchanged func() error) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	fileSystem := s.options.FS
	if err := diskio.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	s.checkpointDirectories = append(s.listCheckpointsLocked(), directory)
	for _, file := range listFiles(s.layout.runs...) {
		if err := vfs.LinkOrCopy(fileSystem, file.path, fileSystem.PathJoin(directory, file.getFileName())); err != nil {
			return err
		}
	}
	if err := writeManifest(fileSystem, directory, manifest{runs: s.layout.runs, progress: s.progress}); err != nil {
		return err
	}
	return whileUnchanged()
}

func (s *Store) listCheckpointsLocked() []string {
	return slices.DeleteFunc(slices.Clone(s.checkpointDirectories), func(directory string) bool {
		_, err := s.options.FS.Stat(directory)
		return err != nil
	})
}

// hasCheckpoint reports whether hard links can keep the space of the files that a merge deletes.
func (s *Store) hasCheckpoint() bool {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	return len(s.listCheckpointsLocked()) > 0
}
