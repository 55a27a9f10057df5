package budget

import (
	"fmt"
	"slices"

	"github.com/KimMachineGun/automemlimit/memlimit"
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
	// surplusThresholdBytes is the budget above which fixed overheads leave memory over. Connections,
	// watch streams and watchers get a share of the surplus, and the scan cache shrinks while they use it.
	surplusThresholdBytes = 512 << 20
)

// Plan is the division of a budget. Sizes that are not pools are enforced by the
// component that receives them.
type Plan struct {
	TotalBytes int64

	IndexBytes      int64
	ValueStoreBytes int64
	ScanCacheBytes  int64
	WatchCacheBytes int64
	LogCacheBytes   int64
	RaftBytes       int64
	LeaseBytes      int64
	// SocketBytes limits the data that clients have not read, in kernel and connection buffers.
	SocketBytes int64
	// SocketBufferBytes is the size of one connection's write buffer, and of its unsent kernel data.
	SocketBufferBytes int

	Connections *Pool
	// ProbeConnections admits HTTP, and no gRPC, while Connections is full.
	ProbeConnections *Pool
	// Each class of RPC has its own pools, so that an overloaded class leaves the others working.
	Reads, Writes, Watches, Control RequestPools
	Watchers                        *Pool
	ListSend                        *Pool
	WatchSend                       *Pool
	// ComponentPools are those that components carve out of their own share. They
	// are added before the member serves.
	ComponentPools []*Pool
	// ShrinkScanCache, if not nil, makes the scan cache sizeBytes smaller than
	// planned. It is set before Enforce is called.
	ShrinkScanCache func(sizeBytes int64)
}

// RequestPools holds the memory of one class of RPC.
type RequestPools struct {
	// Streams pays for open streams, and for the bytes that they have received and not read.
	Streams *Pool
	// Messages pays for requests from the time they are read until they are answered.
	Messages *Pool
	// LargeMessages replaces Messages for a request that needs more than
	// SmallMessageBytes, so that no small request waits for one. All classes share it.
	LargeMessages *Pool
	// PausedInput, if not nil, pays for the unary calls that wait in their sockets while Streams is full.
	PausedInput *Pool
}

// GetDefaultBytes returns the memory limit of the process's cgroup, or
// DefaultBytes if it has none.
func GetDefaultBytes() int64 {
	limitBytes, err := memlimit.FromCgroup()
	if err != nil {
		return DefaultBytes
	}
	return int64(limitBytes)
}

// NewPlan divides totalBytes. maxMessageBytes is the size of the largest request.
func NewPlan(totalBytes, maxMessageBytes int64) (*Plan, error) {
	largestRequestBytes := maxMessageBytes*RequestExpansionFactor + 64<<10
	if minimumBytes := max(MinimumBytes, 20*largestRequestBytes); totalBytes < minimumBytes {
		return nil, fmt.Errorf("memory budget %s is too small: the minimum is %s (%d bytes) with messages of up to %s",
			humanize.IBytes(uint64(max(totalBytes, 0))), humanize.IBytes(uint64(minimumBytes)), minimumBytes, humanize.IBytes(uint64(maxMessageBytes)))
	}
	getShare := func(percent float64) int64 { return int64(float64(totalBytes) * percent / 100) }
	getSurplusShare := func(percent int64) int64 { return max(totalBytes-surplusThresholdBytes, 0) * percent / 100 }
	largeMessages := NewPool("large_messages", max(getShare(2), largestRequestBytes))
	newRequestPools := func(name string, streamBytes, messageBytes int64) RequestPools {
		return RequestPools{
			Streams:       NewPool(name+"_streams", streamBytes),
			Messages:      NewPool(name+"_messages", messageBytes),
			LargeMessages: largeMessages,
		}
	}
	writes := newRequestPools("write", getShare(3), getShare(1))
	writes.PausedInput = NewPool("paused_input", getShare(2))
	return &Plan{
		TotalBytes:        totalBytes,
		IndexBytes:        getShare(18),
		ValueStoreBytes:   getShare(6),
		ScanCacheBytes:    getShare(14),
		WatchCacheBytes:   getShare(6),
		LogCacheBytes:     getShare(2),
		RaftBytes:         getShare(4),
		LeaseBytes:        getShare(1),
		SocketBytes:       getShare(5),
		SocketBufferBytes: int(min(max(totalBytes>>14, 16<<10), 128<<10)),
		Connections:       NewPool("connections", getShare(6)+getSurplusShare(10)),
		ProbeConnections:  NewPool("probe_connections", getShare(0.5)),
		Reads:             newRequestPools("read", getShare(1.5), getShare(0.5)),
		Writes:            writes,
		Watches:           newRequestPools("watch", getShare(3)+getSurplusShare(15), getShare(0.25)),
		Control:           newRequestPools("control", getShare(1), getShare(0.25)),
		Watchers:          NewPool("watchers", getShare(1.5)+getSurplusShare(2)),
		ListSend:          NewPool("list_send", max(getShare(3), largestRequestBytes)),
		WatchSend:         NewPool("watch_send", max(getShare(3), largestRequestBytes)),
	}, nil
}

// GetPools returns every pool of the plan.
func (p *Plan) GetPools() []*Pool {
	return slices.Concat(p.getSheddablePools(), []*Pool{p.ProbeConnections, p.Control.Streams, p.Control.Messages}, p.ComponentPools)
}

// IsUnsentMemoryNeeded reports whether others lack memory that the ended streams
// of a class hold with their unsent responses.
func (p *Plan) IsUnsentMemoryNeeded(class RequestPools) bool {
	if class == p.Watches {
		return p.WatchSend.HasWaiters()
	}
	return class.Streams.IsNearlyFull() || p.ListSend.HasWaiters() || slices.ContainsFunc(p.ComponentPools, (*Pool).HasWaiters)
}

// getSheddablePools omits the control pools: health checks and lease renewals
// continue under memory pressure.
func (p *Plan) getSheddablePools() []*Pool {
	return []*Pool{
		p.Connections, p.Reads.Streams, p.Reads.Messages, p.Writes.Streams, p.Writes.Messages, p.Writes.PausedInput,
		p.Watches.Streams, p.Watches.Messages, p.Writes.LargeMessages, p.Watchers, p.ListSend, p.WatchSend,
	}
}
