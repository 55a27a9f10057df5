// Package divergence detects a member whose applied state differs from that of the others.
//
// The leader names an applied index. Every member reports its mvcc.StateHash at that index, and the
// leader publishes the hash on which a majority of the voters agrees. Each member, the leader included,
// compares that with its own. Nothing is written to the log. docs/formats/commands.md specifies the calls.
package divergence

import (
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

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

const reportInterval = 250 * time.Millisecond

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
	// The next two fields belong to CompareHashes.
	isMarkedDisputed   bool
	lastConfirmedIndex uint64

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
	// round is used while this member leads.
	round round
}

// NewChecker returns a Checker. registerer may be nil.
func NewChecker(logger *slog.Logger, registerer prometheus.Registerer) *Checker {
	factory := promauto.With(registerer)
	return &Checker{
		logger: logger, suspensions: wait.NewSignal(),
		confirmedIndex: factory.NewGauge(prometheus.GaugeOpts{
			Name: "levee_state_hash_confirmed_index", Help: "Last applied index at which this member's state hash equaled that of a majority of the voters.",
		}),
		disputed: factory.NewGauge(prometheus.GaugeOpts{
			Name: "levee_state_hash_disputed", Help: "1 while the voters' state hashes differ and no majority agrees.",
		}),
	}
}

// RecordHash takes the hash after each applied entry, and that of a store that was opened or replaced.
func (c *Checker) RecordHash(index uint64, hash mvcc.StateHash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.history.addSample(sample{Index: index, Hash: hash})
}

// CheckUndisputed returns ErrDisputed or nil. A disputed state must not be sent as a snapshot.
func (c *Checker) CheckUndisputed() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDisputed || c.isSuspended.Load() {
		return ErrDisputed
	}
	return nil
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
	var divergence error
	warnings := rate.Sometimes{Interval: roundTimeout}
	for divergence == nil && wait.SleepFor(ctx, reportInterval) == nil {
		// The call fails without a leader, and if the leader runs release 0.1.0. The next interval repeats it.
		if received, err := c.sendReport(ctx, node); err == nil {
			divergence = c.handleResponse(received)
			if err := c.storeState(); err != nil {
				warnings.Do(func() { c.logger.Warn("cannot store the result of the comparison of state hashes", "error", err) })
			}
		}
	}
	return divergence
}

func (c *Checker) sendReport(ctx context.Context, node Node) (received response, err error) {
	_, self, _ := node.GetHeader()
	c.mutex.Lock()
	own := c.history.findSample(c.requestedIndex)
	c.mutex.Unlock()
	isCopy, err := c.storage.IsUnconfirmedCopy()
	if err != nil {
		return received, err
	}
	encoded, err := binary.Append(nil, binary.BigEndian, report{Version: reportFormatVersion, Member: self, Sample: own, IsCopy: isCopy})
	if err == nil {
		if c.storage.GetFormat() < version.Format3 {
			encoded = encoded[:len(encoded)-1]
		}
		encoded, err = node.CallLeader(ctx, encoded)
	}
	if err == nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &received)
	}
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
	for _, agreed := range []sample{c.unchecked, received.Agreed} {
		if agreed.Index > c.history.lastIndex {
			c.unchecked = agreed
			return nil
		}
		switch own := c.history.findSample(agreed.Index); own {
		case sample{}:
		case agreed:
			c.confirmedIndex.Set(float64(agreed.Index))
			if c.lastConfirmedIndex = agreed.Index; !received.IsDisputed && agreed.Index >= c.disputedIndex {
				c.isSuspended.Store(false)
			}
		default:
			return fmt.Errorf("%w: its state hash at index %d is %s, expected %s", ErrDiverged, agreed.Index, own.Hash, agreed.Hash)
		}
	}
	c.unchecked = sample{}
	return nil
}
