// Package admission decides when bulk work may use the CPUs, the disk and the network link.
//
// Each resource has a token bucket. A controller learns the bucket's rate from the
// resource's queueing delay, which is what writes, point reads and live watches suffer.
// Those never wait here. Bulk work that lacks tokens waits in one weighted fair queue.
package admission

import (
	"time"

	"levee.example/levee/internal/resource/budget"
)

// Class is a kind of bulk work.
type Class int

// The classes of bulk work.
const (
	// List is range reads, lease listings and backups.
	List Class = iota
	// ShortList is the sends and block loads of short lists. In List, each would wait for one turn of every long list.
	ShortList
	WatchCatchUp
	// Replication is Raft catch-up and snapshots.
	Replication
	// Maintenance is copying, merging, compaction and hashing.
	Maintenance
	// PointRead is not bulk work, and waits for no tokens. Its workers only bound the working memory of short reads.
	PointRead
	// ShortRangeRead is a PointRead of a key range, which can take a thousand times longer. It leaves a third of the workers to single keys.
	ShortRangeRead
	// CachedRead is a PointRead that is not expected to need the disk. It has workers of its own.
	CachedRead
	classCount = PointRead
)

// NoClient is the client of work that serves many clients, or none.
const NoClient budget.ClientID = 0

func (c Class) String() string {
	return [...]string{"list", "short_list", "watch_catch_up", "replication", "maintenance"}[c]
}

// Resource is something that bulk work competes for.
type Resource int

// The resources. Their tokens are CPU seconds, bytes read or written, and bytes sent.
const (
	CPU Resource = iota
	Disk
	Link
	resourceCount
)

func (r Resource) String() string { return [...]string{"cpu", "disk", "link"}[r] }

// FreeBytes is what a watch stream may send before it calls WaitToSend.
const FreeBytes = 64 << 10

// cost is a number of tokens of each resource.
type cost [resourceCount]float64

const (
	// controlInterval is how often the rates are adjusted.
	controlInterval = 50 * time.Millisecond
	// linkProbeInterval is how often the link's delay is measured while bulk bytes are sent.
	linkProbeInterval = 10 * time.Millisecond
)

// delayTargets holds the queueing delay that bulk work may add to each resource. A write crosses
// some twenty goroutines, waits for two to four rounds of the log, and passes outgoing queues about ten times.
// targetController raises that of the CPUs.
var delayTargets = [resourceCount]time.Duration{CPU: minCPUDelayTarget, Disk: 20 * time.Millisecond, Link: 5 * time.Millisecond}

// GetShortReadClass returns the class of a read that is not bulk work.
func GetShortReadClass(hasRange bool) Class {
	if hasRange {
		return ShortRangeRead
	}
	return PointRead
}
