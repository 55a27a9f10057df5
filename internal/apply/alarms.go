package apply

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/consensus"
	"levee.example/levee/internal/mvcc"
)

const (
	// maxAlarmCount bounds alarmSet, since a client can raise an alarm for any member ID. It is part of the format.
	maxAlarmCount            = 1024
	alarmKeySizeBytes        = 4 + 8
	alarmRecordFormatVersion = 1
)

// ErrTooManyAlarms means that an alarm was not activated because too many are active.
var ErrTooManyAlarms = fmt.Errorf("%d alarms are already active; disarm them first", maxAlarmCount)

// Alarm is a replicated condition that one member reported. While any NOSPACE
// alarm is active, the cluster rejects Puts and lease grants. While any CORRUPT
// alarm is active, it rejects every change except to alarms.
type Alarm struct {
	Type   pb.AlarmType
	Member consensus.NodeID
}

func compareAlarms(left, right Alarm) int {
	return cmp.Or(cmp.Compare(left.Type, right.Type), cmp.Compare(left.Member, right.Member))
}

func (a Alarm) encodeKey() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(a.Type)), uint64(a.Member))
}

type alarmSet struct {
	sorted                  []Alarm
	isOutOfSpace, isCorrupt bool
}

// newAlarmSet takes ownership of alarms.
func newAlarmSet(alarms []Alarm) alarmSet {
	slices.SortFunc(alarms, compareAlarms)
	set := alarmSet{sorted: alarms}
	for _, alarm := range alarms {
		set.isOutOfSpace = set.isOutOfSpace || alarm.Type == pb.AlarmType_NOSPACE
		set.isCorrupt = set.isCorrupt || alarm.Type == pb.AlarmType_CORRUPT
	}
	return set
}

func decodeAlarmRecord(key, value []byte) (Alarm, error) {
	if len(key) != alarmKeySizeBytes || len(value) != 1 || value[0] != alarmRecordFormatVersion {
		return Alarm{}, fmt.Errorf("alarm record with key %x and value %x is not in format version %d", key, value, alarmRecordFormatVersion)
	}
	return Alarm{Type: pb.AlarmType(binary.BigEndian.Uint32(key)), Member: consensus.NodeID(binary.BigEndian.Uint64(key[4:]))}, nil
}

func readAlarms(store *mvcc.Store) (alarmSet, error) {
	var alarms []Alarm
	var decodeErr error
	err := store.VisitRecords(mvcc.TableAlarms, func(key, value []byte) bool {
		var alarm Alarm
		alarm, decodeErr = decodeAlarmRecord(key, value)
		alarms = append(alarms, alarm)
		return decodeErr == nil
	})
	return newAlarmSet(alarms), errors.Join(err, decodeErr)
}

// GetAlarms returns the active alarms that this member has applied, ordered by
// type and member. The caller must not modify the slice.
func (e *Executor) GetAlarms() []Alarm { return e.applier.alarms.Load().sorted }

// ActivateAlarm raises alarm. It succeeds if alarm is already active.
func (e *Executor) ActivateAlarm(ctx context.Context, alarm Alarm) error {
	_, err := proposeCommand[commandResult](ctx, e.node, encodeAlarmCommand(commandActivateAlarm, alarm))
	return err
}

// DeactivateAlarm clears alarm, and reports whether it was active.
func (e *Executor) DeactivateAlarm(ctx context.Context, alarm Alarm) (wasActive bool, err error) {
	result, err := proposeCommand[commandResult](ctx, e.node, encodeAlarmCommand(commandDeactivateAlarm, alarm))
	return result.affectedCount != 0, err
}

// SpaceLimit decides whether the cluster has room for a command.
type SpaceLimit interface {
	// ReserveBytes returns zero, or the member that lacks the room for sizeBytes.
	ReserveBytes(ctx context.Context, sizeBytes int64) (fullMember consensus.NodeID, err error)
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
	if e.applier.alarms.Load().isOutOfSpace {
		return
	}
	command := encodeAlarmCommand(commandActivateAlarm, Alarm{Type: pb.AlarmType_NOSPACE, Member: fullMember})
	if result, err := proposeCommand[commandResult](ctx, e.node, command); err == nil && result.affectedCount != 0 {
		e.logger.Error("raised the NOSPACE alarm; delete keys and compact, or add space, then run `etcdctl alarm disarm`", "member", fullMember)
	}
}

func encodeAlarmCommand(kind commandKind, alarm Alarm) []byte {
	return binary.AppendUvarint(appendSigned(beginCommand(nil, kind), int64(alarm.Type)), uint64(alarm.Member))
}

func (a *Applier) applyAlarm(writer *mvcc.Writer, fields decoder, activates bool) (any, error) {
	alarm := Alarm{Type: pb.AlarmType(fields.readSigned()), Member: consensus.NodeID(fields.readUnsigned())}
	if !fields.isComplete() {
		return nil, ErrMalformedCommand
	}
	alarms := slices.Clone(a.alarms.Load().sorted)
	index, isActive := slices.BinarySearchFunc(alarms, alarm, compareAlarms)
	switch {
	case activates == isActive:
		return newCommandResult(writer, 0), nil
	case !activates:
		alarms = slices.Delete(alarms, index, index+1)
		writer.DeleteRecord(mvcc.TableAlarms, alarm.encodeKey())
	case len(alarms) >= maxAlarmCount:
		return ErrTooManyAlarms, nil
	default:
		alarms = append(alarms, alarm)
		writer.SetRecord(mvcc.TableAlarms, alarm.encodeKey(), []byte{alarmRecordFormatVersion})
	}
	a.alarms.Store(new(newAlarmSet(alarms)))
	return newCommandResult(writer, 1), nil
}

// ClearAlarms deletes every alarm of store through writer. A restored backup
// needs it, because its alarms name the members of another cluster.
func ClearAlarms(store *mvcc.Store, writer *mvcc.Writer) error {
	alarms, err := readAlarms(store)
	for _, alarm := range alarms.sorted {
		writer.DeleteRecord(mvcc.TableAlarms, alarm.encodeKey())
	}
	return err
}
