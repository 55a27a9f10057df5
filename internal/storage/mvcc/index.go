package mvcc

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/index/tablemask"
	"levee.example/levee/internal/storage/mvcc/valuestore"
	"levee.example/levee/internal/storage/raftlog"
)

// The subdirectories of a store.
const (
	IndexDirectoryName = "index"
	ValueDirectoryName = "values"
)

const (
	level0CompactionDepth = 14
	// level0StallDepth overlapping files stall apply. Back-pressure is complete well before.
	level0StallDepth = 64
	// maxIdleSublevelCount is the number of level 0 sublevels at which flattenIndex intervenes.
	maxIdleSublevelCount = 24
	// A table's index has up to one whole row key for each data block, and its top level one for
	// each index block. So both kinds of block must be well above the default limit of a key.
	// A data block holds two such keys.
	dataBlockSizeBytes  = 16<<10 + 512
	indexBlockSizeBytes = 64 << 10
)

// newIndexOptions returns Pebble's configuration. journal/storage-layout.md has the measurements behind it.
func (e *engine) newIndexOptions() *pebble.Options {
	options, memtableBytes := e.options, e.limits.memtableBytes
	indexOptions := &pebble.Options{
		FS:       tablemask.WrapFS(diskio.WithOrderedMarkers(options.FS)),
		Comparer: newComparer(),
		// The Raft log is the write-ahead log.
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		Cache:                       e.store.indexCache.blocks,
		MemTableSize:                uint64(memtableBytes),
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       level0CompactionDepth,
		L0StopWritesThreshold:       level0StallDepth,
		LBaseMaxBytes:               2 * memtableBytes,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		MaxOpenFiles:                options.MaxIndexFileCount,
		MaxManifestFileSize:         4 << 20,
		Logger:                      pebbleLogger{options},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { e.reportBackgroundError("index flush or compaction", err) },
			// The read that met the corruption returns it too.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				options.Logger.Error("index file is corrupt", "path", info.Path, "error", info.Details)
			},
			TableCreated:  e.delayFlush,
			FlushEnd:      func(pebble.FlushInfo) { e.tables.changed.Notify() },
			CompactionEnd: func(pebble.CompactionInfo) { e.tables.changed.Notify() },
		},
	}
	for level := range indexOptions.TargetFileSizes {
		indexOptions.TargetFileSizes[level] = e.limits.tableBytes
	}
	indexOptions.Levels[0] = pebble.LevelOptions{
		BlockSize:          dataBlockSizeBytes,
		BlockSizeThreshold: minBlockPercent,
		IndexBlockSize:     e.limits.indexBlockBytes,
		FilterPolicy:       bloom.FilterPolicy(10),
		Compression:        func() *sstable.CompressionProfile { return sstable.MinLZCompression },
	}
	schema := newKeySchema()
	indexOptions.KeySchema, indexOptions.KeySchemas = schema.Name, sstable.MakeKeySchemas(schema)
	indexOptions.Experimental.ReadSamplingMultiplier = -1
	indexOptions.Experimental.TombstoneDenseCompactionThreshold = -1
	indexOptions.Experimental.FileCacheShards = 4
	indexOptions.Experimental.SpanPolicyFunc = getSpanPolicy
	return indexOptions
}

// getSpanPolicy keeps each tableKind in separate files. Event rows are written in order, so their files
// can then move between levels without being rewritten. No iterator over other rows loads an inline value.
func getSpanPolicy(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	policy := pebble.SpanPolicy{DisableValueSeparationBySuffix: true}
	if kind := getTableKind(startKey); kind != inlineTables {
		return policy, getUpperBound(lastTags[kind]), nil
	}
	return policy, nil, nil
}

func (e *engine) compactIndex(ctx context.Context) error {
	e.reclaimedRowBytes.Store(0)
	return e.compactIndexRange(ctx, []byte{prefixTerminator}, getUpperBound(inlineRowTag))
}

// flattenIndex compacts a level 0 that Pebble ignores. Pebble counts the files that overlap at one
// key. With a short history, each file of event rows overlaps only its neighbors, yet adds a
// sublevel, and every iterator pays for every sublevel.
func (e *engine) flattenIndex(ctx context.Context) error {
	if statistics := e.statistics.Load(); statistics.sublevelCount < maxIdleSublevelCount || statistics.isIndexBusy {
		return nil
	}
	defer e.refreshStatistics()
	return e.compactIndex(ctx)
}

type pebbleLogger struct{ options *Options }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.options.Logger.Debug("pebble: " + fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.options.Logger.Error("pebble: " + fmt.Sprintf(format, arguments...))
}

// Fatalf must not return.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf("pebble: "+format, arguments...)
	l.options.OnFatalError(err)
	panic(err)
}

// reportBackgroundError ends the process, unless the work can be retried once there is disk space.
func (e *engine) reportBackgroundError(work string, err error) {
	if diskio.IsDiskFull(err) {
		e.diskFullWarning.Do(func() { e.options.Logger.Warn("disk is full; retrying", "work", work, "error", err) })
		return
	}
	e.options.OnFatalError(fmt.Errorf("%s: %w", work, classifyError(err)))
}

// classifyError marks the corruption errors of the lower layers with ErrCorrupt.
func classifyError(err error) error {
	if err != nil && !errors.Is(err, ErrCorrupt) &&
		(pebble.IsCorruptionError(err) || errors.Is(err, valuestore.ErrCorrupt) || errors.Is(err, raftlog.ErrCorrupt)) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// classifyOpenError marks as ErrCorrupt every failure of pebble.Open that is not the operating
// system's. Pebble reports most damaged or missing files without marking them. The value store's
// manifest has already ruled out an unknown format.
func classifyOpenError(err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// closeIterator closes iterator, and stores the iterator's error in *err. That error takes
// precedence, because a failed iterator looks like an exhausted one.
func closeIterator(iterator *pebble.Iterator, err *error) {
	if closeError := iterator.Close(); closeError != nil {
		*err = classifyError(closeError)
	}
}

// readRow returns a copy of a row's value, or nil if the row does not exist.
func readRow(index *pebble.DB, rowKey []byte) ([]byte, error) {
	value, closer, err := index.Get(rowKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, classifyError(err)
	}
	return append([]byte{}, value...), closer.Close()
}

// visitRows calls visit for each row from startKey on whose key starts with the first headerSize
// bytes of startKey. name is the rest of the row key, without the terminator.
func visitRows(index *pebble.DB, startKey []byte, headerSize int, visit func(name, value []byte) bool) (err error) {
	iterator, err := index.NewIter(&pebble.IterOptions{LowerBound: startKey, UpperBound: getUpperBound(startKey[:headerSize]...)})
	if err != nil {
		return err
	}
	defer closeIterator(iterator, &err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if rowKey := iterator.Key(); !visit(rowKey[headerSize:len(rowKey)-1:len(rowKey)-1], iterator.Value()) {
			break
		}
	}
	return nil
}

// durableState is the part of the index that survives a crash.
type durableState struct {
	indexState
	reclamation reclamationState
}

func readDurableState(index *pebble.DB) (state durableState, err error) {
	iterator, err := index.NewIter(&pebble.IterOptions{LowerBound: getUpperBound(metaRowTag - 1), UpperBound: getUpperBound(metaRowTag), OnlyReadGuaranteedDurable: true})
	if err != nil {
		return state, err
	}
	defer closeIterator(iterator, &err)
	readValue := func(rowKey string) []byte {
		if iterator.SeekPrefixGE([]byte(rowKey)) {
			return iterator.Value()
		}
		err = errors.Join(err, iterator.Error())
		return nil
	}
	var stateError, reclamationError error
	state.indexState, stateError = decodeIndexState(readValue(stateRowKey))
	state.reclamation, reclamationError = decodeReclamationState(readValue(reclamationRowKey))
	return state, classifyError(errors.Join(err, stateError, reclamationError))
}

// verifyIndexFormat refuses an unknown format. The format row of a new index becomes durable
// together with its first other rows.
func verifyIndexFormat(index *pebble.DB) error {
	stored, err := readRow(index, []byte(formatRowKey))
	switch {
	case err != nil:
		return err
	case stored == nil:
		if err := index.Set([]byte(formatRowKey), encodeFormatRow(version.Format1), pebble.NoSync); !errors.Is(err, pebble.ErrReadOnly) {
			return err
		}
	case !decodeFormatRow(stored).IsSupported():
		return fmt.Errorf("index has format version %q, but this build reads at most version %d", stored, version.MaxFormat)
	}
	return nil
}
