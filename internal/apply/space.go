package apply

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// spaceCheckInterval bounds what other members' writes add between two
// measurements. The disk reserve must be larger than that.
const spaceCheckInterval = 100 * time.Millisecond

// SpaceOptions describes the limits on this member's disk usage. The zero value has none.
type SpaceOptions struct {
	// QuotaBytes limits GetUsedBytes if it is positive.
	QuotaBytes int64
	// GetUsedBytes returns the size of the log, the index and the values.
	GetUsedBytes func() int64
	// MaintainReserve reports whether the disk is nearly full, and then frees the
	// space that deletes and compaction need. It may be nil.
	MaintainReserve func() (isDiskFull bool, err error)
}

// spaceAccount tracks how much this member may still write.
type spaceAccount struct {
	options SpaceOptions
	logger  *slog.Logger
	// availableBytes is the last measurement minus the writes admitted since.
	availableBytes atomic.Int64

	// mutex serializes measurements and protects the fields below.
	mutex              sync.Mutex
	isDiskFull         bool
	isDiskCheckFailing bool
}

// measureAvailableBytes resets availableBytes and returns it.
func (s *spaceAccount) measureAvailableBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checkDiskLocked()
	availableBytes := int64(math.MaxInt64)
	switch {
	case s.isDiskFull:
		availableBytes = 0
	case s.options.QuotaBytes > 0:
		availableBytes = s.options.QuotaBytes - s.options.GetUsedBytes()
	}
	s.availableBytes.Store(availableBytes)
	return availableBytes
}

// checkDiskLocked keeps the previous verdict if the check fails.
func (s *spaceAccount) checkDiskLocked() {
	if s.options.MaintainReserve == nil {
		return
	}
	isDiskFull, err := s.options.MaintainReserve()
	switch {
	case err != nil && !s.isDiskCheckFailing:
		s.logger.Warn("could not maintain the disk reserve", "error", err)
	case err == nil && isDiskFull && !s.isDiskFull:
		s.logger.Warn("the disk is nearly full; the reserve is released for deletes and compaction")
	case err == nil && !isDiskFull && s.isDiskFull:
		s.logger.Info("the disk has free space again; `etcdctl alarm disarm` resumes writes")
	}
	if s.isDiskCheckFailing = err != nil; err == nil {
		s.isDiskFull = isDiskFull
	}
}

// tryReserve measures again only if the last measurement is used up.
func (s *spaceAccount) tryReserve(sizeBytes int64) bool {
	if s.availableBytes.Add(-sizeBytes) >= 0 {
		return true
	}
	if s.measureAvailableBytes() < sizeBytes {
		return false
	}
	s.availableBytes.Add(-sizeBytes)
	return true
}

// admitGrowth refuses a command that adds sizeBytes if the cluster is out of
// space, so that rejected values do not fill the log.
func (e *Executor) admitGrowth(ctx context.Context, sizeBytes int64) error {
	if e.applier.alarms.Load().isOutOfSpace {
		// The client may have disarmed the alarm through another member.
		if err := e.node.WaitLinearizable(ctx); err != nil {
			return err
		}
		if e.applier.alarms.Load().isOutOfSpace {
			return rpctypes.ErrGRPCNoSpace
		}
	}
	if e.space.tryReserve(sizeBytes) {
		return nil
	}
	e.raiseSpaceAlarm(ctx)
	return rpctypes.ErrGRPCNoSpace
}

// raiseSpaceAlarm ignores a failure: the next write or measurement tries again.
func (e *Executor) raiseSpaceAlarm(ctx context.Context) {
	_, self, _ := e.node.GetHeader()
	command := encodeAlarmCommand(commandActivateAlarm, Alarm{Type: pb.AlarmType_NOSPACE, Member: self})
	if result, err := proposeCommand[commandResult](ctx, e.node, command); err == nil && result.affectedCount != 0 {
		e.logger.Error("raised the NOSPACE alarm; delete keys and compact, or add space, then run `etcdctl alarm disarm`",
			"quota_bytes", e.space.options.QuotaBytes)
	}
}

// MonitorSpace raises the NOSPACE alarm whenever this member is out of space,
// also through writes that other members received. It returns when ctx ends.
func (e *Executor) MonitorSpace(ctx context.Context) {
	// A proposal can block for seconds, and the reserve must be maintained meanwhile.
	var proposals sync.WaitGroup
	defer proposals.Wait()
	var isProposing atomic.Bool
	ticker := time.NewTicker(spaceCheckInterval)
	defer ticker.Stop()
	for {
		if e.space.measureAvailableBytes() <= 0 && !e.applier.alarms.Load().isOutOfSpace && !isProposing.Swap(true) {
			proposals.Go(func() {
				defer isProposing.Store(false)
				e.raiseSpaceAlarm(ctx)
			})
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
