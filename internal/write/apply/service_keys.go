package apply

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

// tableServiceKeys exists from version.Format5.
//
// A service key is a key that Lock or Campaign has created, and that no Mutex or Election of clientv3 has adopted. Those adopt
// an existing key of their lease without a write, so only a row of tableServiceKeys shows that a failed call may delete the key.
//
// Invariant: the key of a Mutex or an Election has no row. A missing row is always safe, because the key then stays.
//
// No deletion of a key examines the table. Instead, each new row checks serviceKeySweepCount earlier ones, in the order of
// a queue. So at most twice as many keys have a row as service keys were ever live at one time.
const tableServiceKeys mvcc.Table = 16

const (
	serviceKeyRowFormatVersion = 1
	serviceKeySweepCount       = 2

	// A row's key is one of these tags, and a number.
	serviceKeyTag   = 'k' // The number is a create revision, and the value is the key.
	sweepElementTag = 'q' // The number is an index of the queue, and the value is a create revision.
	sweepBoundTag   = 'b' // The number is sweepStart or sweepEnd, and the value is an index of the queue.

	sweepStart, sweepEnd = 0, 1

	// serviceKeyRowsOverheadBytes bounds the rows that the creation of a service key writes, without that key.
	serviceKeyRowsOverheadBytes = 384
)

// TxnRole is the purpose of a Txn of Lock or Campaign, whose first compare names the key. The values are flags of a Txn command.
type TxnRole byte

// These roles need version.Format5. The zero value is the role of any other Txn.
const (
	// CreateServiceKey makes the key a service key if the compares hold. The success branch must create it.
	CreateServiceKey TxnRole = 0x02
	// DeleteServiceKey rejects the Txn with ErrNotServiceKey unless the key is a service key.
	DeleteServiceKey TxnRole = 0x04

	txnRoleMask = byte(CreateServiceKey | DeleteServiceKey)
)

// ErrNotServiceKey is the rejection of a Txn with the role DeleteServiceKey.
var ErrNotServiceKey = errors.New("the key is deleted, or a Mutex or an Election may use it")

// SetRole precedes EncodeTxnCommand.
func (s *TxnSummary) SetRole(role TxnRole) {
	if s.role = role; role == CreateServiceKey {
		s.PutIndexBytes += int64(s.LargestPutKeyBytes + serviceKeyRowsOverheadBytes)
	}
}

// checkServiceKey returns the rejection of t, or nil.
func checkServiceKey(writer *mvcc.Writer, t *transaction) (rejection, err error) {
	if t.role != DeleteServiceKey {
		return nil, nil
	}
	if _, isServiceKey, err := findServiceKey(writer, t.impliedKey); err != nil || isServiceKey {
		return nil, err
	}
	return ErrNotServiceKey, nil
}

// updateServiceKeys follows the execution of t.
func updateServiceKeys(writer *mvcc.Writer, t *transaction, succeeded bool) error {
	if succeeded && t.role == CreateServiceKey {
		return addServiceKey(writer, t.impliedKey)
	} else if succeeded || !isKeyAcquisition(t) {
		return nil
	}
	createRevision, isServiceKey, err := findServiceKey(writer, t.impliedKey)
	if isServiceKey {
		writer.DeleteRecord(tableServiceKeys, encodeServiceRowKey(serviceKeyTag, createRevision))
	}
	return err
}

// isKeyAcquisition reports whether t starts as the Txn of a Mutex or an Election does: it puts NAME/LEASE if that key's create_revision is 0.
func isKeyAcquisition(t *transaction) bool {
	compares, success := t.compares, t.success
	if !compares.hasMore() || !success.hasMore() {
		return false
	}
	var c compare
	if compares.readCompare(&c, t.impliedKey); c.target != pb.Compare_CREATE || c.result != pb.Compare_EQUAL || c.number != 0 || len(c.rangeEnd) != 0 {
		return false
	}
	var o operation
	if success.readOperation(&o, t.impliedKey); o.kind != operationPut || o.lease == mvcc.NoLease || !bytes.Equal(o.key, t.impliedKey) {
		return false
	}
	return bytes.HasSuffix(o.key, fmt.Appendf(nil, "%x", int64(o.lease)))
}

func findServiceKey(writer *mvcc.Writer, key []byte) (createRevision uint64, isServiceKey bool, _ error) {
	version, isLive, err := writer.GetVersion(key)
	if !isLive {
		return 0, false, err
	}
	recordedKey, err := readServiceRow(writer, serviceKeyTag, uint64(version.CreateRevision))
	return uint64(version.CreateRevision), bytes.Equal(recordedKey, key), err
}

func addServiceKey(writer *mvcc.Writer, key []byte) error {
	version, isLive, err := writer.GetVersion(key)
	if !isLive {
		return err
	}
	start, startErr := readServiceNumber(writer, sweepBoundTag, sweepStart)
	end, endErr := readServiceNumber(writer, sweepBoundTag, sweepEnd)
	if err := errors.Join(startErr, endErr); err != nil {
		return err
	}
	for sweptEnd := min(start+serviceKeySweepCount, end); start < sweptEnd; start++ {
		createRevision, err := readServiceNumber(writer, sweepElementTag, start)
		if err != nil {
			return err
		}
		writer.DeleteRecord(tableServiceKeys, encodeServiceRowKey(sweepElementTag, start))
		if isKept, err := sweepServiceKey(writer, createRevision); err != nil {
			return err
		} else if isKept {
			writeServiceNumber(writer, sweepElementTag, end, createRevision)
			end++
		}
	}
	writeServiceRow(writer, serviceKeyTag, uint64(version.CreateRevision), key)
	writeServiceNumber(writer, sweepElementTag, end, uint64(version.CreateRevision))
	writeServiceNumber(writer, sweepBoundTag, sweepStart, start)
	writeServiceNumber(writer, sweepBoundTag, sweepEnd, end+1)
	return nil
}

// sweepServiceKey deletes the row of createRevision if its key has been deleted.
func sweepServiceKey(writer *mvcc.Writer, createRevision uint64) (isKept bool, _ error) {
	key, err := readServiceRow(writer, serviceKeyTag, createRevision)
	if key == nil {
		return false, err
	}
	version, isLive, err := writer.GetVersion(key)
	if isKept = isLive && uint64(version.CreateRevision) == createRevision; !isKept {
		writer.DeleteRecord(tableServiceKeys, encodeServiceRowKey(serviceKeyTag, createRevision))
	}
	return isKept, err
}

func encodeServiceRowKey(tag byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tag}, number)
}

func writeServiceRow(writer *mvcc.Writer, tag byte, number uint64, content []byte) {
	writer.SetRecord(tableServiceKeys, encodeServiceRowKey(tag, number), append([]byte{serviceKeyRowFormatVersion}, content...))
}

func writeServiceNumber(writer *mvcc.Writer, tag byte, number, content uint64) {
	writeServiceRow(writer, tag, number, binary.BigEndian.AppendUint64(nil, content))
}

// readServiceRow returns nil for a missing row.
func readServiceRow(writer *mvcc.Writer, tag byte, number uint64) (content []byte, _ error) {
	value, exists, err := writer.GetRecord(tableServiceKeys, encodeServiceRowKey(tag, number))
	if !exists {
		return nil, err
	} else if len(value) == 0 || value[0] != serviceKeyRowFormatVersion || tag != serviceKeyTag && len(value) != 1+8 {
		return nil, fmt.Errorf("service key row %c%d with value %x is not in format version %d", tag, number, value, serviceKeyRowFormatVersion)
	}
	return value[1:], nil
}

// readServiceNumber returns 0 for a missing row.
func readServiceNumber(writer *mvcc.Writer, tag byte, number uint64) (uint64, error) {
	content, err := readServiceRow(writer, tag, number)
	if content == nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(content), nil
}
