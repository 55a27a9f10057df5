// Package divergence detects a member whose applied state differs from that of the others.
//
// The leader names an applied index. Every member reports its mvcc.StateHash at that index, and the
// leader publishes the hash on which a majority of the voters agrees. Each member, the leader included,
// compares that with its own. Nothing is written to the log. docs/internals/formats/commands.md specifies the calls.
//
// The state hash covers changes, and not stored rows. So the stored contents are compared too, through the same calls: periodically,
// and at once on a member with data of an earlier release, whose files lacked the checks against stale blocks.
package divergence

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	reportInterval = 250 * time.Millisecond
	// firstReportDelay is short, because a member learns of a running dispute from its first response.
	firstReportDelay = time.Millisecond
)

var (
	// ErrDiverged means that a majority of the voters agrees on another state than this member's.
	ErrDiverged = errors.New("this member's data has diverged from the majority's")
	// ErrDisputed means that the state hashes of the voters differ, and that none has a majority.
	ErrDisputed = errors.New("the voters have different state hashes, and no majority agrees")
)

// Node is the part of consensus.Node that a Checker uses.
type Node interface {
	GetHeader() (clusterID uint64, id consensus.NodeID, term uint64)
	GetMembers() []consensus.Member
	GetStatus() consensus.Status
	HandleLeaderCalls(handler consensus.LeaderCallHandler)
	CallLeader(ctx context.Context, request []byte) ([]byte, error)
}

// Checker compares the state hashes of one member with those of the others. It is safe for concurrent use.
type Checker struct {
	logger         *slog.Logger
	confirmedIndex prometheus.Gauge
	disputed       prometheus.Gauge
	storage        Storage
	// isSuspended changes only under mutex.
	isSuspended atomic.Bool
	suspensions wait.Signal
	// The next four fields belong to CompareHashes.
	content            contentChecker
	isMarkedDisputed   bool
	lastConfirmedIndex uint64
	// isReplaying is true while this member is suspended, and the disputed entry may be an unapplied one of an earlier term.
	isReplaying bool

	// mutex protects the fields below.
	mutex   sync.Mutex
	history history
	// requestedIndex is the index that the leader has last asked for.
	requestedIndex uint64
	// unchecked is an agreed sample that this member has not applied yet. A newer one does
	// not replace it, or a member that always lags would never be checked.
	unchecked sample
	// isDisputed is copied from the leader, so that it outlasts a leader change.
	isDisputed bool
	// disputedIndex is the lowest index whose confirmation ends a suspension.
	disputedIndex uint64
	// round and contentRound are used while this member leads.
	round        round
	contentRound contentRound
	// ownContents is content.state as of the last report.
	ownContents datadir.ComparisonState
	// firstDelayTime is when CheckSendable first delayed a snapshot for the comparison of contents.
	firstDelayTime time.Time
}

// NewChecker returns a Checker. registerer may be nil.
func NewChecker(logger *slog.Logger, registerer prometheus.Registerer) *Checker {
	factory := promauto.With(registerer)
	return &Checker{
		logger: logger, suspensions: wait.NewSignal(),
		content: contentChecker{
			logger: logger,
			uncompared: factory.NewGauge(prometheus.GaugeOpts{
				Name: "levee_migrated_data_uncompared", Help: "1 until a majority of the voters has confirmed the data that this member has from an earlier release.",
			}),
			mismatch: factory.NewGauge(prometheus.GaugeOpts{
				Name: "levee_stored_data_mismatch", Help: "1 on a leader whose periodic comparison has found voters with different data and no majority, until a majority confirms its own.",
			}),
		},
		confirmedIndex: factory.NewGauge(prometheus.GaugeOpts{
			Name: "levee_state_hash_confirmed_index", Help: "Last applied index at which this member's state hash equaled that of a majority of the voters.",
		}),
		disputed: factory.NewGauge(prometheus.GaugeOpts{
			Name: "levee_state_hash_disputed", Help: "1 while the voters' state hashes differ and no majority agrees.",
		}),
	}
}

// SchedulePeriodicComparisons must precede CompareHashes. While this member leads, it then has the stored contents
// compared once per interval, at a time when isAllowed returns true.
func (c *Checker) SchedulePeriodicComparisons(interval time.Duration, isAllowed func() bool) {
	c.content.schedule = contentSchedule{interval: interval, isAllowed: isAllowed, startTime: time.Now()}
}

// RecordHash takes the hash after each applied entry, and that of a store that was opened or replaced.
func (c *Checker) RecordHash(index uint64, hash mvcc.StateHash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.history.addSample(sample{Index: index, Hash: hash})
}

func (c *Checker) setDisputedLocked(isDisputed bool) {
	if c.isDisputed = isDisputed; isDisputed || c.isSuspended.Load() {
		c.disputed.Set(1)
	} else {
		c.disputed.Set(0)
	}
}

// CompareHashes returns ErrDiverged when a majority contradicts this member, or nil when ctx ends.
func (c *Checker) CompareHashes(ctx context.Context, node Node) error {
	node.HandleLeaderCalls(func(_ context.Context, encoded []byte) ([]byte, error) {
		received, err := decodeReport(encoded)
		if err != nil {
			return nil, err
		}
		return binary.Append(nil, binary.BigEndian, c.countReport(received, node.GetMembers(), time.Now()))
	})
	defer c.content.stopTask()
	var divergence error
	warnings := rate.Sometimes{Interval: roundTimeout}
	for delay := firstReportDelay; divergence == nil && wait.SleepFor(ctx, delay) == nil; delay = reportInterval {
		// The call fails without a leader. The next interval repeats it.
		if received, err := c.sendReport(ctx, node); err == nil {
			c.isReplaying = c.isSuspended.Load() && !node.GetStatus().HasAppliedTerm
			divergence = cmp.Or(c.handleResponse(received), c.content.handleResponse(ctx, received.Content))
			if err := errors.Join(c.storeState(), c.content.storeResult()); err != nil {
				warnings.Do(func() { c.logger.Warn("cannot store the result of the comparison of state hashes", "error", err) })
			}
		}
	}
	return divergence
}

func (c *Checker) sendReport(ctx context.Context, node Node) (received response, err error) {
	_, self, _ := node.GetHeader()
	isCopy, err := c.storage.IsUnconfirmedCopy()
	if err != nil {
		return received, err
	}
	content, err := c.content.createReport()
	if err != nil {
		return received, err
	}
	c.mutex.Lock()
	own := c.history.findSample(c.requestedIndex)
	c.ownContents = c.content.state
	c.mutex.Unlock()
	encoded, err := binary.Append(nil, binary.BigEndian, report{Version: reportFormatVersion, Member: self, Sample: own, IsCopy: isCopy, Content: content})
	if err != nil {
		return received, err
	}
	if encoded, err = node.CallLeader(ctx, encoded); err != nil {
		return received, err
	}
	_, err = binary.Decode(encoded, binary.BigEndian, &received)
	return received, err
}

func (c *Checker) handleResponse(received response) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestedIndex = received.RequestedIndex
	defer c.setDisputedLocked(received.IsDisputed)
	if received.IsDisputed {
		c.suspendLocked(received.RequestedIndex)
	}
	if c.isSuspended.Load() && c.disputedIndex == 0 && !c.isReplaying {
		// The index of an earlier process's dispute is not stored, and this leader's last agreement may precede it.
		c.disputedIndex = max(received.RequestedIndex, c.history.lastIndex)
	}
	for _, agreed := range []sample{c.unchecked, received.Agreed} {
		if agreed.Index > c.history.lastIndex {
			c.unchecked = agreed
			return nil
		}
		switch own := c.history.findSample(agreed.Index); own {
		case sample{}:
		case agreed:
			c.confirmedIndex.Set(float64(agreed.Index))
			if c.lastConfirmedIndex = agreed.Index; !received.IsDisputed && !c.isReplaying && agreed.Index >= c.disputedIndex {
				c.isSuspended.Store(false)
			}
		default:
			return fmt.Errorf("%w: its state hash at index %d is %s, expected %s", ErrDiverged, agreed.Index, own.Hash, agreed.Hash)
		}
	}
	c.unchecked = sample{}
	return nil
}
