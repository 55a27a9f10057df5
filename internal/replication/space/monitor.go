package space

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	checkInterval = 100 * time.Millisecond
	// A disk with less than nearlyFullBytes free can fill within a few checkIntervals.
	nearlyFullCheckInterval = 10 * time.Millisecond
	nearlyFullBytes         = 1 << 30
)

// Node is the part of consensus.Node that a Monitor uses.
type Node interface {
	GetHeader() (clusterID uint64, id consensus.NodeID, term uint64)
	ReportDiskSpace(space consensus.DiskSpace, credit capacity.Credit, replacementBytes int64) (voterUsingReserve consensus.NodeID)
	GetNeededSnapshotBytes() int64
	DeleteUnneededSegments() error
	WaitLinearizable(context.Context) error
	ConfirmLeadership(ctx context.Context, term uint64) error
}

// Store is the part of mvcc.Store that a Monitor uses.
type Store interface {
	GetExpandedIndex() uint64
	GetRevisions() (current, compacted mvcc.Revision)
	Defragment(context.Context) error
	MeasureDataSizeBytes(context.Context) (int64, error)
	MeasureDeletionSizes(context.Context) (mvcc.DeletionSizes, error)
}

// Options configures a Monitor. Only QuotaBytes, IsQuotaSuspended, CheckIndexCapacity and Registerer may be zero.
type Options struct {
	Node  Node
	Disk  *Disk
	Store Store
	// GetStoredBytes returns the disk space of the log and of Store.
	GetStoredBytes func() int64
	// QuotaBytes limits Store.MeasureDataSizeBytes if it is positive.
	QuotaBytes int64
	// IsQuotaSuspended is true while the store has the data from before and after a standby's reload, whose end compacts one of them.
	IsQuotaSuspended func() bool
	// CheckIndexCapacity fails while this member has no memory for a larger index.
	CheckIndexCapacity func() error
	Registerer         prometheus.Registerer
}

// Monitor decides when the cluster is out of space. It is safe for concurrent use.
type Monitor struct {
	options Options
	// quotaBalanceBytes is the free quota at the last measurement, minus the writes admitted since.
	quotaBalanceBytes atomic.Int64
	// diskSpace and voterUsingReserve are the argument and the result of the last Node.ReportDiskSpace.
	diskSpace         atomic.Uint32
	voterUsingReserve atomic.Uint64
}

// NewMonitor returns a Monitor. The caller calls Run for as long as it is in use.
func NewMonitor(options Options) *Monitor {
	m := &Monitor{options: options}
	options.Disk.hasStarted.Store(true)
	promauto.With(options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "levee_disk_space_state", Help: "0 while the disk has room, 1 while the member writes to its reserve, 2 while it accepts no entries.",
	}, func() float64 { return float64(m.diskSpace.Load()) })
	return m
}

// ReserveBytes admits a command that adds sizeBytes. If the cluster has no room for it, the result is
// the member that the NOSPACE alarm must name.
func (m *Monitor) ReserveBytes(ctx context.Context, sizeBytes int64) (fullMember consensus.NodeID, err error) {
	if voter, err := m.confirmVoterUsingReserve(ctx); voter != 0 || err != nil {
		return voter, err
	}
	// The other members would commit the command, but this one could not answer.
	if consensus.DiskSpace(m.diskSpace.Load()) == consensus.DiskSpaceExhausted {
		return 0, fmt.Errorf("%w: the disk of this member is full", budget.ErrExhausted)
	}
	if m.quotaBalanceBytes.Add(-sizeBytes) >= 0 && !m.isIndexFull() {
		return 0, nil
	}
	return m.checkQuota(ctx, sizeBytes)
}

// confirmVoterUsingReserve returns a non-zero voterUsingReserve only after a quorum has confirmed that this member leads.
// A leader that is being partitioned counts healthy voters as silent, and its successor would commit its alarm.
func (m *Monitor) confirmVoterUsingReserve(ctx context.Context) (consensus.NodeID, error) {
	if m.voterUsingReserve.Load() == 0 {
		return 0, nil
	}
	_, _, term := m.options.Node.GetHeader()
	if m.options.Node.ConfirmLeadership(ctx, term) != nil {
		return 0, fmt.Errorf("%w: this member reaches no majority with disk space in term %d", budget.ErrExhausted, term)
	}
	return consensus.NodeID(m.voterUsingReserve.Load()), nil
}

func (m *Monitor) isIndexFull() bool {
	return m.options.CheckIndexCapacity != nil && m.options.CheckIndexCapacity() != nil
}

func (m *Monitor) isQuotaSuspended() bool {
	return m.options.IsQuotaSuspended != nil && m.options.IsQuotaSuspended()
}

// checkQuota measures the data, and returns this member if sizeBytes more would exceed the quota, or if its index is full.
func (m *Monitor) checkQuota(ctx context.Context, sizeBytes int64) (fullMember consensus.NodeID, err error) {
	if isWithin, err := m.resetQuotaBalance(ctx, sizeBytes); isWithin || err != nil {
		return 0, err
	}
	// A member that is behind may not have applied the compaction that freed the quota.
	if err := m.options.Node.WaitLinearizable(ctx); err != nil {
		return 0, err
	}
	if isWithin, err := m.resetQuotaBalance(ctx, sizeBytes); isWithin || err != nil {
		return 0, err
	}
	_, self, _ := m.options.Node.GetHeader()
	return self, nil
}

func (m *Monitor) resetQuotaBalance(ctx context.Context, sizeBytes int64) (isWithinQuota bool, err error) {
	balanceBytes := int64(math.MaxInt64)
	if m.isQuotaSuspended() {
		balanceBytes = 0 // The first command after the suspension measures the data.
	} else if m.options.QuotaBytes > 0 {
		dataBytes, err := m.options.Store.MeasureDataSizeBytes(ctx)
		if err != nil {
			return false, err
		}
		balanceBytes = m.options.QuotaBytes - dataBytes - sizeBytes
	}
	m.quotaBalanceBytes.Store(balanceBytes)
	return balanceBytes >= 0 && !m.isIndexFull(), nil
}

// Run maintains the reserve, and calls raiseAlarm periodically while the cluster is out of space, also
// through writes that other members received. It returns when ctx ends.
func (m *Monitor) Run(ctx context.Context, raiseAlarm func(ctx context.Context, fullMember consensus.NodeID)) {
	// Checking the quota and raising the alarm can block for seconds, and the disk must be measured meanwhile.
	alarmSignal := wait.NewSignal()
	var diskChecks sync.WaitGroup
	defer diskChecks.Wait()
	diskChecks.Go(func() { m.runDiskChecks(ctx, alarmSignal) })
	diskChecks.Go(func() { m.runSnapshotShrinking(ctx) })
	// This measurement takes seconds after a large write.
	diskChecks.Go(func() {
		for interval := time.Duration(0); wait.SleepFor(ctx, interval) == nil; interval = checkInterval {
			m.options.Disk.measureDeletionSizes(ctx, m.options.Store)
		}
	})
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-alarmSignal:
		case <-ctx.Done():
			return
		}
		// The next check repeats a failed one.
		fullMember, _ := m.confirmVoterUsingReserve(ctx)
		if fullMember == 0 {
			fullMember, _ = m.checkQuota(ctx, 0)
		}
		if fullMember != 0 {
			raiseAlarm(ctx, fullMember)
		}
	}
}

func (m *Monitor) runDiskChecks(ctx context.Context, alarmSignal wait.Signal) {
	for interval := time.Duration(0); wait.SleepFor(ctx, interval) == nil; {
		// Copied values are on the disk twice until their segments are deleted, which must neither raise the alarm nor pause the copier.
		if m.options.Disk.IsNearlyFull() {
			_ = m.options.Node.DeleteUnneededSegments() // The node stops itself after an error.
		}
		appliedIndex := m.options.Store.GetExpandedIndex()
		usage, limits := m.options.Disk.measureUsage(), m.options.Disk.limits
		voter := m.options.Node.ReportDiskSpace(usage.space, limits.getCredit(usage, appliedIndex), limits.getReplacementBytes(usage, m.options.GetStoredBytes()))
		m.voterUsingReserve.Store(uint64(voter))
		m.diskSpace.Store(uint32(usage.space))
		if voter != 0 {
			alarmSignal.Notify()
		}
		if interval = checkInterval; usage.growthBytes < nearlyFullBytes {
			interval = nearlyFullCheckInterval
		}
	}
}
