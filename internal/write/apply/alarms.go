package apply

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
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

func (a Alarm) isCutoverFence() bool {
	return a.Type == pb.AlarmType_CORRUPT && changes.FenceID(a.Member).IsValid()
}

func (d *decoder) readAlarm() Alarm {
	return Alarm{Type: pb.AlarmType(d.readSigned()), Member: consensus.NodeID(d.readUnsigned())}
}

// RaisesCutoverFence reports whether command may fence the cluster for a cutover.
func RaisesCutoverFence(command []byte) bool {
	kind, fields, _ := openCommand(command) // The Applier stops the member at a malformed command.
	return kind == commandActivateAlarm && fields.readAlarm().isCutoverFence()
}

type alarmSet struct {
	sorted                  []Alarm
	isOutOfSpace, isCorrupt bool
	// hasCutoverFence means that another cluster may serve in place of this one.
	hasCutoverFence bool
	// hasFence also covers `levee migrate fence`, whose alarm has the member ID 0.
	hasFence bool
}

// newAlarmSet takes ownership of alarms.
func newAlarmSet(alarms []Alarm) alarmSet {
	slices.SortFunc(alarms, compareAlarms)
	set := alarmSet{sorted: alarms}
	for _, alarm := range alarms {
		set.isOutOfSpace = set.isOutOfSpace || alarm.Type == pb.AlarmType_NOSPACE
		set.isCorrupt = set.isCorrupt || alarm.Type == pb.AlarmType_CORRUPT
		set.hasCutoverFence = set.hasCutoverFence || alarm.isCutoverFence()
		set.hasFence = set.hasFence || alarm.isCutoverFence() || alarm == Alarm{Type: pb.AlarmType_CORRUPT}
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

func (a *Applier) publishAlarms(alarms alarmSet) {
	if previous := a.alarms.Swap(&alarms); alarms.hasCutoverFence && previous != nil && !previous.hasCutoverFence {
		select {
		case a.cutoverFences <- struct{}{}:
		default:
		}
	}
}

// GetCutoverFences returns a channel, for one receiver, that has a value whenever a cutover has fenced the cluster.
func (a *Applier) GetCutoverFences() <-chan struct{} { return a.cutoverFences }

// GetAlarms returns the active alarms, ordered by type and member. The caller must not modify the slice. It is safe for concurrent use.
func (a *Applier) GetAlarms() []Alarm { return a.alarms.Load().sorted }

// IsOutOfSpace reports whether a NOSPACE alarm is active. It is safe for concurrent use.
func (a *Applier) IsOutOfSpace() bool { return a.alarms.Load().isOutOfSpace }

// EncodeActivateAlarmCommand returns the command that raises alarm.
func EncodeActivateAlarmCommand(alarm Alarm) []byte {
	return encodeAlarmCommand(commandActivateAlarm, alarm)
}

// EncodeDeactivateAlarmCommand returns the command that clears alarm.
func EncodeDeactivateAlarmCommand(alarm Alarm) []byte {
	return encodeAlarmCommand(commandDeactivateAlarm, alarm)
}

func encodeAlarmCommand(kind commandKind, alarm Alarm) []byte {
	return binary.AppendUvarint(appendSigned(beginCommand(nil, kind), int64(alarm.Type)), uint64(alarm.Member))
}

func (a *Applier) applyAlarm(writer *mvcc.Writer, fields decoder, activates bool) (any, error) {
	alarm := fields.readAlarm()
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
	a.publishAlarms(newAlarmSet(alarms))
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

// IsFenced reports whether a CORRUPT alarm in store rejects every write and lease expiry.
func IsFenced(store *mvcc.Store) (bool, error) {
	alarms, err := readAlarms(store)
	return alarms.isCorrupt, err
}
