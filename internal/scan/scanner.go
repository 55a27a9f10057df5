// Package scan reads key ranges from the store and sends them to clients in
// bounded memory.
//
// A Response is the state of one RPC. It measures each range in the index, and
// then sends it in one of three ways: a small response is encoded into one
// buffer; a large range in key order is sent from a cache of encoded blocks that
// all lists share; any other range is read and encoded piece by piece. Between
// two pieces a Response holds no iterator, lock or cache block.
package scan

import (
	"cmp"
	"context"
	"log/slog"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
)

const (
	// DefaultStallTimeout is the default of Options.StallTimeout.
	DefaultStallTimeout = 30 * time.Second

	maxChunkSizeBytes = 256 << 10
	minChunkSizeBytes = 64 << 10
	maxBlockSizeBytes = 1 << 20
	pagesPerChunk     = 8
	maxAdmittedCount  = 128
	// minCachedBlockCount leaves room for shared blocks beside the read-ahead of every list.
	minCachedBlockCount = 224
	// blocksPerAdmissionThreshold is the size, in blocks, above which a response needs admission.
	blocksPerAdmissionThreshold = 16
)

// Store is the part of mvcc.Store that a Scanner reads.
type Store interface {
	GetRevisions() (current, compacted mvcc.Revision)
	GetVersion(key []byte, at mvcc.Sequence) (mvcc.Version, bool, error)
	VisitVersionsInStep(keyRange mvcc.KeyRange, at mvcc.Sequence, maxKeyCount int, visit func(*mvcc.Version) bool) (keyCount int, nextKey []byte, err error)
	VisitVersionsAtPoints(keyRange mvcc.KeyRange, points []mvcc.Sequence, visit func(version *mvcc.Version, lastPointIndex int) bool) error
	VisitEvents(from mvcc.Sequence, through mvcc.Revision, visit func(*mvcc.Event) bool) error
	ReadValues(versions []mvcc.Version, consume func(index int, value []byte)) error
}

// Stream is the part of rpc.Stream that a Response writes to.
type Stream interface {
	Context() context.Context
	GetClientID() budget.ClientID
	BeginMessage(sizeBytes int)
	Write(buffers [][]byte, release func(isReusable bool)) error
	GetQueuedBytes() int64
	WaitQueuedAtMost(ctx context.Context, sizeBytes int64) error
}

// Options configures a Scanner.
type Options struct {
	Store Store
	// CacheSizeBytes covers the block cache, the count tables, sorting, and the
	// buffers of small responses.
	CacheSizeBytes int64
	// SendPool pays for the pieces of large responses until the transport releases them.
	SendPool                    *budget.Pool
	SmallResponsePool, SortPool *budget.Pool
	Pacer                       *budget.Pacer
	// StallTimeout is how long a client may accept nothing while others wait for its memory.
	StallTimeout time.Duration
	// ChunkSizeBytes, BlockSizeBytes and MaxListCount are derived from the memory
	// sizes when they are zero. They do not affect results.
	ChunkSizeBytes int
	BlockSizeBytes int
	MaxListCount   int

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Scanner holds what the range reads of one member share. It is safe for concurrent use.
type Scanner struct {
	store        Store
	pacer        *budget.Pacer
	logger       *slog.Logger
	metrics      *metrics
	stallTimeout time.Duration
	// chunkSizeBytes is a power of two.
	chunkSizeBytes          int
	admissionThresholdBytes int64

	// Small responses and sorts have their own pools, so that the former never
	// wait for lists, and the latter never hold memory of the pool that they wait for.
	sendPool, smallResponsePool, sortPool *budget.Pool

	buffers      bufferPool
	spareBatches chan *versionBatch
	admission    *admission
	cache        *cache
	counts       *countCache
	// getZeros returns read-only bytes for padding.
	getZeros func() []byte
}

// New returns a Scanner with an empty cache.
func New(options Options) *Scanner {
	smallResponseBytes := min(options.CacheSizeBytes/8, 16<<20)
	sortBytes := options.CacheSizeBytes / 16
	countBytes := options.CacheSizeBytes / 32
	spareBatchBytes := min(options.CacheSizeBytes/48, 6<<20)
	blockCacheBytes := options.CacheSizeBytes - smallResponseBytes - sortBytes - countBytes - spareBatchBytes

	// A list has one piece in the transport. Half of the pool is left for blocked lists and for pages.
	sendBytes := int(options.SendPool.GetLimitBytes())
	chunkSizeBytes := cmp.Or(options.ChunkSizeBytes, min(max(sendBytes/maxAdmittedCount, minChunkSizeBytes), maxChunkSizeBytes))
	chunkSizeBytes = 1 << (bits.Len(uint(max(chunkSizeBytes, pagesPerChunk))) - 1)
	blockSizeBytes := cmp.Or(options.BlockSizeBytes, min(max(int(blockCacheBytes/minCachedBlockCount), chunkSizeBytes), maxBlockSizeBytes))
	listCount := cmp.Or(options.MaxListCount, min(max(sendBytes/(2*chunkSizeBytes), 1), maxAdmittedCount))

	s := &Scanner{
		store:                   options.Store,
		pacer:                   options.Pacer,
		logger:                  cmp.Or(options.Logger, slog.Default()),
		metrics:                 newMetrics(options.Registerer),
		stallTimeout:            cmp.Or(options.StallTimeout, DefaultStallTimeout),
		chunkSizeBytes:          chunkSizeBytes,
		admissionThresholdBytes: int64(blocksPerAdmissionThreshold * blockSizeBytes),
		sendPool:                options.SendPool,
		smallResponsePool:       cmp.Or(options.SmallResponsePool, budget.NewPool("small_responses", smallResponseBytes)),
		sortPool:                cmp.Or(options.SortPool, budget.NewPool("range_sort", sortBytes)),
		spareBatches:            newSpareBatches(spareBatchBytes, chunkSizeBytes),
		counts:                  newCountCache(countBytes),
		getZeros:                sync.OnceValue(func() []byte { return make([]byte, paddingPieceBytes) }),
	}
	s.admission = newAdmission(listCount, s.metrics)
	s.cache = newCache(s, blockCacheBytes, blockSizeBytes, chunkSizeBytes/pagesPerChunk)
	return s
}

// GetPools returns the pools that the Scanner created from CacheSizeBytes.
func (s *Scanner) GetPools() []*budget.Pool {
	return []*budget.Pool{s.smallResponsePool, s.sortPool}
}

// ResizeCache implements budget.ResizeFunc for the block cache.
func (s *Scanner) ResizeCache(limitBytes int64) (usedBytes int64) {
	c := s.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.limitBytes = min(limitBytes, c.fullLimitBytes); c.usedBytes > c.limitBytes {
		c.evictLocked()
	}
	return c.usedBytes
}

// Close cancels the block loads and waits for them. Afterwards the Scanner
// accesses the Store only on behalf of responses that are still open.
func (s *Scanner) Close() { s.cache.close() }

// GetOldestListedRevision returns the lowest revision of the lists that make
// progress or are between two pages, and false if there is none.
func (s *Scanner) GetOldestListedRevision() (mvcc.Revision, bool) {
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	positions := s.cache.getPositionsLocked()
	if len(positions) == 0 {
		return 0, false
	}
	return slices.MinFunc(positions, func(a, b listPosition) int { return a.point.Compare(b.point) }).point.Revision, true
}
