package execute

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/write/apply"
)

// GetAlarms returns the active alarms that this member has applied, ordered by
// type and member. The caller must not modify the slice.
func (e *Executor) GetAlarms() []apply.Alarm { return e.applier.GetAlarms() }

// ActivateAlarm raises alarm. It succeeds if alarm is already active.
func (e *Executor) ActivateAlarm(ctx context.Context, alarm apply.Alarm) error {
	_, err := proposeCommand[apply.CommandResult](ctx, e.node, apply.EncodeActivateAlarmCommand(alarm))
	return err
}

// DeactivateAlarm clears alarm, and reports whether it was active.
func (e *Executor) DeactivateAlarm(ctx context.Context, alarm apply.Alarm) (wasActive bool, err error) {
	result, err := proposeCommand[apply.CommandResult](ctx, e.node, apply.EncodeDeactivateAlarmCommand(alarm))
	return result.AffectedCount != 0, err
}

// SpaceLimit decides whether the cluster has room for a command.
type SpaceLimit interface {
	// ReserveBytes returns zero, or the member that lacks the room for sizeBytes.
	ReserveBytes(ctx context.Context, sizeBytes int64) (fullMember consensus.NodeID, err error)
}

// admitGrowth refuses a command that adds sizeBytes if the cluster is out of
// space, so that rejected values do not fill the log.
func (e *Executor) admitGrowth(ctx context.Context, sizeBytes int64) error {
	if e.applier.IsOutOfSpace() {
		// The client may have disarmed the alarm through another member.
		if err := e.node.WaitLinearizable(ctx); err != nil {
			return err
		}
		if e.applier.IsOutOfSpace() {
			return rpctypes.ErrGRPCNoSpace
		}
	}
	if e.space == nil {
		return nil
	}
	fullMember, err := e.space.ReserveBytes(ctx, sizeBytes)
	if fullMember == 0 {
		return err
	}
	e.RaiseSpaceAlarm(ctx, fullMember)
	return rpctypes.ErrGRPCNoSpace
}

// RaiseSpaceAlarm activates a NOSPACE alarm, unless one is active. It ignores a failure, so the caller must repeat it.
func (e *Executor) RaiseSpaceAlarm(ctx context.Context, fullMember consensus.NodeID) {
	if e.applier.IsOutOfSpace() {
		return
	}
	command := apply.EncodeActivateAlarmCommand(apply.Alarm{Type: pb.AlarmType_NOSPACE, Member: fullMember})
	if result, err := proposeCommand[apply.CommandResult](ctx, e.node, command); err == nil && result.AffectedCount != 0 {
		e.logger.Error("raised the NOSPACE alarm; delete keys and compact, or add space, then run `etcdctl alarm disarm`", "member", fullMember)
	}
}
