package index

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/resource/budget"
)

const (
	// MinMemoryBytes is the lowest Options.MemoryBytes.
	MinMemoryBytes = 1 << 20
	// ReadOnlyCacheBytes is the size of a block cache that suffices for inspecting an index.
	ReadOnlyCacheBytes = 1 << 20
	// tableMetadataDivisor divides Options.MemoryBytes to give the limit of the table metadata.
	tableMetadataDivisor = 3
)

// Disk describes the free space of the file system.
type Disk interface {
	// GetMaxStepBytes is constant, and at most GetWorkingSpaceBytes while the disk accepts writes.
	GetMaxStepBytes() int64
	// GetWorkingSpaceBytes returns the space that one step of background work may take before it frees any.
	GetWorkingSpaceBytes() int64
}

// Options configures an Index. Only DataLimit, SpanEndTags, RevisionFilterTag, MaxOpenFileCount and IsReadOnly are optional.
type Options struct {
	FS        vfs.FS
	Directory string
	// MemoryBytes sizes the memtables, the tables and the blocks that iterators pin.
	MemoryBytes int64
	Cache       *Cache
	DataLimit   budget.DataLimit
	Disk        Disk
	SpanEndTags SpanEndTags
	// RevisionFilterTag selects the rows that NewRevisionFilters applies to.
	RevisionFilterTag byte
	// MaxOpenFileCount limits the tables that stay open. Zero means Pebble's default.
	MaxOpenFileCount int
	// IsReadOnly makes Open change no file. A missing Directory is then an empty index.
	IsReadOnly bool
	// OnBackgroundError receives the errors of flushes and compactions, which Pebble repeats. A panic follows
	// OnFatalError. Neither may block or call the Index.
	OnBackgroundError, OnFatalError func(error)
	Logger                          *slog.Logger
}

// limits holds the sizes that derive from Options.
type limits struct {
	memtableBytes int64
	// tableBytes is the target size of an index table. It is regularTableBytes, unless enlargeTables has raised it.
	tableBytes, regularTableBytes int64
	// Adjacent tables below smallTableBytes are merged.
	smallTableBytes int64
	indexBlockBytes int
	// Above tableMetadataBytes, CheckKeyCapacity fails.
	tableMetadataBytes int64
	// iteratorBytes limits the blocks that the admitted iterators pin.
	iteratorBytes int64
}

// GetMemtableBytes returns the size of one memtable for Options.MemoryBytes and Options.Disk.
func GetMemtableBytes(memoryBytes int64, disk Disk) int64 {
	// A flush is a step too: no measurement of the disk includes the rows that await it.
	return min(memoryBytes/10, 64<<20, max(disk.GetMaxStepBytes(), MinMemoryBytes))
}

func deriveLimits(memoryBytes int64, disk Disk) limits {
	memtableBytes := GetMemtableBytes(memoryBytes, disk)
	tableBytes := min(memtableBytes, 8<<20)
	return limits{
		memtableBytes:      memtableBytes,
		tableBytes:         tableBytes,
		regularTableBytes:  tableBytes,
		smallTableBytes:    tableBytes / smallTableDivisor,
		indexBlockBytes:    indexBlockSizeBytes,
		tableMetadataBytes: memoryBytes / tableMetadataDivisor,
		iteratorBytes:      memoryBytes / 6,
	}
}
