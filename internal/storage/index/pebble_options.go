package index

import (
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/index/tablemask"
)

const (
	level0CompactionDepth = 14
	// level0StallDepth overlapping files stall apply. Back-pressure is complete well before.
	level0StallDepth = 64
	// A table's index has up to one whole row key for each data block, and its top level one for
	// each index block. So both kinds of block must be well above the default limit of a key.
	// A data block holds two such keys.
	dataBlockSizeBytes  = 16<<10 + 512
	indexBlockSizeBytes = 64 << 10
)

// newPebbleOptions returns Pebble's configuration. journal/storage-layout.md has the measurements behind it.
func (x *Index) newPebbleOptions() *pebble.Options {
	options, memtableBytes := &x.options, x.limits.memtableBytes
	pebbleOptions := &pebble.Options{
		FS:       tablemask.WrapFS(diskio.WithOrderedMarkers(options.FS)),
		Comparer: NewComparer(),
		// The Raft log is the write-ahead log.
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		Cache:                       options.Cache.blocks,
		MemTableSize:                uint64(memtableBytes),
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       level0CompactionDepth,
		L0StopWritesThreshold:       level0StallDepth,
		LBaseMaxBytes:               2 * memtableBytes,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		MaxOpenFiles:                options.MaxOpenFileCount,
		MaxManifestFileSize:         4 << 20,
		Logger:                      pebbleLogger{options},
		EventListener: &pebble.EventListener{
			BackgroundError: options.OnBackgroundError,
			// The read that met the corruption returns it too.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				options.Logger.Error("index file is corrupt", "path", info.Path, "error", info.Details)
			},
			FlushEnd:      func(pebble.FlushInfo) { x.tables.recordChange() },
			CompactionEnd: func(pebble.CompactionInfo) { x.tables.recordChange() },
		},
	}
	for level := range pebbleOptions.TargetFileSizes {
		pebbleOptions.TargetFileSizes[level] = x.limits.tableBytes
	}
	pebbleOptions.Levels[0] = pebble.LevelOptions{
		BlockSize:          dataBlockSizeBytes,
		BlockSizeThreshold: minBlockPercent,
		IndexBlockSize:     x.limits.indexBlockBytes,
		FilterPolicy:       bloom.FilterPolicy(10),
		Compression:        func() *sstable.CompressionProfile { return sstable.MinLZCompression },
	}
	if options.RevisionFilterTag != 0 {
		pebbleOptions.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{revisionMapper{options.RevisionFilterTag}.newCollector}
	}
	schema := newKeySchema()
	pebbleOptions.KeySchema, pebbleOptions.KeySchemas = schema.Name, sstable.MakeKeySchemas(schema)
	pebbleOptions.Experimental.ReadSamplingMultiplier = -1
	pebbleOptions.Experimental.TombstoneDenseCompactionThreshold = -1
	pebbleOptions.Experimental.FileCacheShards = 4
	pebbleOptions.Experimental.SpanPolicyFunc = options.SpanEndTags.getSpanPolicy
	return pebbleOptions
}

type pebbleLogger struct{ options *Options }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.options.Logger.Debug("pebble: " + fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.options.Logger.Error("pebble: " + fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. A full disk is no defect, so it ends the process without a stack trace. Nothing that the log has is lost.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf("pebble: "+format, arguments...)
	l.options.OnFatalError(err)
	if slices.ContainsFunc(arguments, func(argument any) bool { cause, _ := argument.(error); return diskio.IsDiskFull(cause) }) {
		fmt.Fprintf(os.Stderr, "levee: exiting, because the disk of %s is full; add space and start again: %v\n", l.options.Directory, err)
		os.Exit(1)
	}
	panic(err)
}
