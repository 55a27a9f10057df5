package budget

import (
	"fmt"
	"sync/atomic"

	"github.com/dustin/go-humanize"
)

const (
	// MinimumBytes is the smallest budget in which a member can work.
	MinimumBytes = 128 << 20
	// DefaultBytes is the budget of a member that has no cgroup limit.
	DefaultBytes = 2 << 30
	// RequestExpansionFactor is the memory that a request needs per byte of its
	// encoding: the received frames, the decoded message and the log command.
	RequestExpansionFactor = 3
	// SmallMessageBytes is the largest reservation from RequestPools.Messages.
	SmallMessageBytes = 128 << 10
	// BytesPerKeyByte is the budget that each byte of the largest key needs, for the copies that the index makes before it can refuse more.
	BytesPerKeyByte = 1024

	// processPercent is the share of the budget for the Go runtime and the C allocator together.
	// It shrinks if the kernel's memory would take the sum past totalPercent.
	processPercent = 76
	totalPercent   = 79
	// garbagePercent is the part of processPercent that is not on the ledger. The cost of garbage collection is inverse to it.
	garbagePercent = 11
	// Pools may borrow 1/overdraftDivisor of the room for garbage before the caches have evicted.
	overdraftDivisor = 3
	indexPercent     = 18
	// idleProcessBytes is the memory of a process without data or clients.
	idleProcessBytes = 8 << 20
	// readClassCount classes with WorkerCount workers read for clients: long lists, short lists, watch catch-up and cached keys.
	readClassCount = 4
	// largePieceDivisor is the inverse of the fraction of the budget in Plan.ListSend up to which pieces may be large.
	largePieceDivisor = 24
)

// Plan is the ledger of a member. Sizes that are neither pools nor caches are
// constant, and enforced by the component that receives them.
type Plan struct {
	*Ledger
	// TotalBytes is the budget for which the plan was made. The constant sizes and the floors derive from it.
	TotalBytes int64
	// budgetBytes is the budget that Enforce has last applied.
	budgetBytes atomic.Int64
	// unshrinkableBytes is the sum of the constant sizes and the floors.
	unshrinkableBytes int64
	// fixedBytes is the sum of the constant sizes.
	fixedBytes int64
	// socketQueueBytes is the argument of SetSocketQueueBytes.
	socketQueueBytes atomic.Int64
	// replacementBudgets has room for one element. See GetReplacementBudgets.
	replacementBudgets chan int64

	// IndexBytes includes the maximum of IndexCache.
	IndexBytes      int64
	ValueStoreBytes int64
	LogCacheBytes   int64
	RaftBytes       int64
	LeaseBytes      int64
	// WorkerCount is the number of workers for each class of bulk work. WorkerBytes is the working memory of
	// each one that reads for clients. That of the others is part of the constant sizes.
	WorkerCount int
	WorkerBytes int64
	// MaxDecodedRequestBytes limits the memory of one decoded request, which every member needs to apply it.
	MaxDecodedRequestBytes int64
	// SocketBytes limits the data that clients have not read, in kernel and connection buffers.
	SocketBytes int64
	// SocketBufferBytes is the largest size of one connection's write buffer, and of its unsent kernel data.
	SocketBufferBytes int
	Descriptors       Descriptors

	Connections *Pool
	// ProbeConnections admits HTTP, and no gRPC, while Connections is full.
	ProbeConnections *Pool
	// Each class of RPC has its own pools, so that an overloaded class leaves the others working.
	Reads, Writes, Watches, Control, Renewals, Health, Logins RequestPools
	Watchers, PreviousValues, WatchSegments                   *Pool
	ListSend                                                  *Pool
	WatchSend                                                 *Pool
	// RangeSort is apart from ListSend, so that a sort never holds memory of the pool that it waits for.
	// It also holds the scratch memory of list compression.
	RangeSort *Pool
	// NestedMessages takes over a request whose nested operations exceed its reservation, and do not fit in that reservation's pool.
	NestedMessages *Pool
	// WriteBuffers holds the input and the output of sockets that exceed SocketBytes.
	WriteBuffers *Pool

	IndexCache, ScanCache, WatchCache *Cache
	// IndexTables is the metadata of the index's tables. It cannot be evicted, so it comes out of the shared memory.
	IndexTables *Cache
	// ExcessLeases holds the timers above LeaseBytes. They borrow shared memory as a Resident pool does.
	ExcessLeases *Cache
	// Auth is like IndexTables, for users, roles and verified credentials.
	Auth *Cache
}

// RequestPools holds the memory of one class of RPC.
type RequestPools struct {
	// Streams holds running calls, and the bytes that they have received and not read.
	Streams *Pool
	// SmallCallStreams, if not nil, replaces a full Streams for a client whose recent calls were small.
	SmallCallStreams *Pool
	// IdleStreams, if not nil, holds what a streaming call keeps between its requests.
	IdleStreams *Pool
	// Responses holds the bytes that the transport has not yet sent.
	Responses *Pool
	// Messages pays for requests from the time they are read until they are answered.
	Messages *Pool
	// LargeMessages replaces Messages for a request that needs more than
	// SmallMessageBytes, so that no small request waits for one. All classes share it.
	LargeMessages *Pool
	// PausedInput, if not nil, pays for the unary calls that wait in their sockets while Streams is full.
	PausedInput *Pool
}

// GetIndexCacheBytes returns the part of indexBytes that goes to Pebble's block cache and memtables.
// The rest is for allocator overhead, compactions, table metadata and the caches of the index's writer.
func GetIndexCacheBytes(indexBytes int64) int64 { return indexBytes * 68 / 100 }

// GetIndexBytes returns the Plan.IndexBytes of a budget.
func GetIndexBytes(totalBytes int64) int64 { return totalBytes * indexPercent / 100 }

// GetAuthStateBytes returns the part of Plan.Auth that users and roles may take in a budget.
func GetAuthStateBytes(totalBytes int64) int64 { return totalBytes / 100 }

// GetCredentialCacheBytes returns the part of Plan.Auth that verified credentials may take in a budget.
func GetCredentialCacheBytes(totalBytes int64) int64 { return totalBytes / 200 }

// GetTotalBytesForIndex returns the budget whose Plan.IndexBytes is indexBytes.
func GetTotalBytesForIndex(indexBytes int64) int64 { return indexBytes * 100 / indexPercent }

// GetPointReadWorkerCount returns how many short reads may run at once. They outnumber the threads, because they wait for the disk.
func GetPointReadWorkerCount(workerCount int) int { return 3 * workerCount }

// AllowsLargePieces reports whether ListSend holds so little that lists may send more than they must at one time.
func (p *Plan) AllowsLargePieces() bool {
	return p.ListSend.GetUsedBytes() < p.budgetBytes.Load()/largePieceDivisor
}

func getLargestRequestBytes(maxMessageBytes int64) int64 {
	return maxMessageBytes*RequestExpansionFactor + 64<<10
}

// GetMinimumBytes returns the smallest budget for requests of up to maxMessageBytes.
func GetMinimumBytes(maxMessageBytes int64) int64 {
	return max(MinimumBytes, 20*getLargestRequestBytes(maxMessageBytes))
}

// NewPlan divides totalBytes. maxMessageBytes is the size of the largest request.
func NewPlan(totalBytes, maxMessageBytes int64) (*Plan, error) {
	largestRequestBytes := getLargestRequestBytes(maxMessageBytes)
	if minimumBytes := GetMinimumBytes(maxMessageBytes); totalBytes < minimumBytes {
		return nil, fmt.Errorf("memory budget %s is too small: the minimum is %s (%d bytes) with messages of up to %s",
			humanize.IBytes(uint64(max(totalBytes, 0))), humanize.IBytes(uint64(minimumBytes)), minimumBytes, humanize.IBytes(uint64(maxMessageBytes)))
	}
	descriptors, err := planDescriptors()
	if err != nil {
		return nil, err
	}
	getShare := func(percent float64) int64 { return int64(float64(totalBytes) * percent / 100) }
	p := &Plan{
		TotalBytes:             totalBytes,
		replacementBudgets:     make(chan int64, 1),
		Descriptors:            descriptors,
		IndexBytes:             GetIndexBytes(totalBytes),
		ValueStoreBytes:        getShare(6),
		LogCacheBytes:          getShare(2),
		RaftBytes:              getShare(4),
		LeaseBytes:             totalBytes / 100,
		WorkerCount:            int(max(minimumThreadCount, totalBytes/bytesPerThread)),
		WorkerBytes:            min(max(totalBytes>>11, 128<<10), 512<<10),
		MaxDecodedRequestBytes: max(getShare(2), largestRequestBytes),
		SocketBytes:            getShare(5),
		SocketBufferBytes:      int(min(max(totalBytes>>14, 16<<10), 128<<10)),
	}
	p.fixedBytes = idleProcessBytes + p.IndexBytes - GetIndexCacheBytes(p.IndexBytes) + p.ValueStoreBytes + p.LogCacheBytes + p.RaftBytes + p.LeaseBytes +
		int64(readClassCount*p.WorkerCount+GetPointReadWorkerCount(p.WorkerCount))*p.WorkerBytes
	p.Ledger = NewLedger(getShare(processPercent-garbagePercent)-p.fixedBytes, getShare(garbagePercent)/overdraftDivisor)

	addCache := func(name string, floorBytes, maxBytes, weight int64) *Cache {
		p.sharedBytes.Add(-floorBytes)
		return p.AddCache(name, floorBytes, maxBytes, weight)
	}
	// Pebble takes its memtables, up to 5.4% of the budget, out of its cache.
	p.IndexCache = addCache("index", getShare(6.5), GetIndexCacheBytes(p.IndexBytes), 1)
	p.IndexCache.hasFixedMax = true
	p.IndexTables = addCache("index_tables", 0, 0, 1)
	p.ExcessLeases = addCache("excess_leases", 0, 0, 1)
	p.ExcessLeases.isBorrower = true
	p.Auth = addCache("auth", 0, 0, 1)
	p.ScanCache = addCache("scan", getShare(2), getShare(24), 2)
	p.WatchCache = addCache("watch", getShare(2), getShare(8), 1)

	// A floor holds the pool's largest reservation, so that every request can complete.
	addPool := func(name string, kind PoolKind, floorPercent float64, largestBytes int64) *Pool {
		floorBytes, expressBytes := max(getShare(floorPercent), largestBytes), max(getShare(0.04), 128<<10)
		p.sharedBytes.Add(-floorBytes - expressBytes)
		return p.AddPool(name, kind, floorBytes, expressBytes)
	}
	largeMessages := addPool("large_messages", Transient, 0.25, largestRequestBytes)
	addRequestPools := func(name string, kind PoolKind) RequestPools {
		return RequestPools{
			Streams:       addPool(name+"_streams", kind, 0.2, 512<<10),
			Messages:      addPool(name+"_messages", kind, 0.05, SmallMessageBytes),
			LargeMessages: largeMessages,
		}
	}
	p.Connections = addPool("connections", ResidentConnection, 0.2, 512<<10)
	p.ProbeConnections = addPool("probe_connections", ResidentConnection, 0.1, 512<<10)
	p.Reads = addRequestPools("read", Transient)
	p.Writes = addRequestPools("write", Transient)
	p.Reads.SmallCallStreams = addPool("small_call_streams", Transient, 0.05, 128<<10)
	p.Writes.SmallCallStreams = p.Reads.SmallCallStreams
	p.Writes.PausedInput = addPool("paused_input", Transient, 0.2, 0)
	p.Watches = addRequestPools("watch_request", Transient)
	p.Watches.IdleStreams = addPool("watch_streams", Resident, 0.1, 0)
	p.Control = addRequestPools("control", Essential)
	p.Renewals, p.Health = p.Control, p.Control
	p.Health.Streams = addPool("health_streams", Essential, 0.02, 0)
	p.Renewals.Streams, p.Renewals.Responses = addPool("lease_renewals", Essential, 0.1, 0), p.Control.Messages
	p.Renewals.IdleStreams = addPool("lease_streams", Resident, 0.1, 0)
	p.Watchers = addPool("watchers", Resident, 0.1, 0)
	p.ListSend = addPool("list_send", Transient, 0.25, maxMessageBytes+512<<10)
	// An event may have a value and its previous value.
	p.WatchSend = addPool("watch_send", Transient, 0.25, 2*maxMessageBytes+128<<10)
	p.PreviousValues = p.AddPool("previous_values", Resident, 0, 0)
	p.WatchSegments = p.AddPool("watch_segments", Resident, 0, 0)
	p.WriteBuffers = p.AddPool("write_buffers", Transient, 0, 0)
	p.NestedMessages = p.AddPool("nested_messages", Transient, 0, 0)
	p.RangeSort = addPool("range_sort", Transient, 0.1, 1<<20)
	p.Reads.Responses, p.Writes.Responses, p.Watches.Responses, p.Control.Responses = p.ListSend, p.ListSend, p.WatchSend, p.Control.Messages
	// A login precedes a renewal stream. It needs no credentials and can wait for bcrypt, so its pool is not Essential.
	p.Logins = p.Reads
	p.Logins.Streams, p.Logins.Responses = addPool("login_streams", Transient, 0.05, 0), p.Control.Messages
	p.unshrinkableBytes = getShare(processPercent-garbagePercent) - p.sharedBytes.Load()
	p.budgetBytes.Store(totalBytes)
	return p, nil
}
