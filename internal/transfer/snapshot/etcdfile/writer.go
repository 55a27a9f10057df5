package etcdfile

import (
	"encoding/binary"
	"errors"
	"os"

	"go.etcd.io/bbolt"
	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// storageVersion is the oldest schema that names its version. A newer etcd upgrades it.
	storageVersion = "3.6.0"
	// rowOverheadBytes is the memory of a row in a transaction, apart from its value.
	rowOverheadBytes = 256
)

var bucketNames = []string{"key", "meta", "lease", "alarm", "cluster", "members", "members_removed", "auth", "authUsers", "authRoles"}

// Writer creates a database without members.
type Writer struct {
	database    *bbolt.DB
	transaction *bbolt.Tx
	// The transaction is committed when pendingBytes reaches maxPendingBytes.
	pendingBytes, maxPendingBytes int64
}

// Create starts a database at path. The Writer needs about 3*transactionBytes of memory. The caller must call Close.
func Create(path string, compacted mvcc.Revision, transactionBytes int64) (*Writer, error) {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return nil, err
	}
	w := &Writer{database: database, maxPendingBytes: transactionBytes}
	if err = database.Update(func(transaction *bbolt.Tx) error { return writeSchema(transaction, compacted) }); err == nil {
		w.transaction, err = database.Begin(true)
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return w, nil
}

func writeSchema(transaction *bbolt.Tx, compacted mvcc.Revision) error {
	for _, name := range bucketNames {
		if _, err := transaction.CreateBucket([]byte(name)); err != nil {
			return err
		}
	}
	meta := transaction.Bucket([]byte("meta"))
	err := meta.Put([]byte("storageVersion"), []byte(storageVersion))
	if compacted > 0 {
		encoded := EncodeEventKey(mvcc.Sequence{Revision: compacted}, false)
		err = errors.Join(err, meta.Put([]byte("scheduledCompactRev"), encoded), meta.Put([]byte("finishedCompactRev"), encoded))
	}
	return err
}

// EncodeEventKey returns the key of an event's row. The keys sort like their sequences.
func EncodeEventKey(sequence mvcc.Sequence, isDelete bool) []byte {
	key := binary.BigEndian.AppendUint64(make([]byte, 0, revisionSizeBytes+1), uint64(sequence.Revision))
	key = binary.BigEndian.AppendUint64(append(key, '_'), uint64(sequence.SubRevision))
	if isDelete {
		key = append(key, tombstoneSuffix)
	}
	return key
}

// AddEvent stores an encoded mvccpb.KeyValue under a result of EncodeEventKey, and keeps both slices.
// In any other than ascending order, each transaction would rewrite most of the file.
func (w *Writer) AddEvent(eventKey, keyValue []byte) error {
	return w.addRow("key", eventKey, keyValue)
}

// AddLease stores a lease, which etcd starts with its full TTL.
func (w *Writer) AddLease(lease Lease) error {
	value := protowire.AppendVarint(protowire.AppendTag(nil, leaseIDField, protowire.VarintType), uint64(lease.ID))
	value = protowire.AppendVarint(protowire.AppendTag(value, leaseTTLField, protowire.VarintType), uint64(lease.TTLSeconds))
	return w.addRow("lease", binary.BigEndian.AppendUint64(nil, uint64(lease.ID)), value)
}

func (w *Writer) addRow(bucketName string, key, value []byte) (err error) {
	if w.pendingBytes >= w.maxPendingBytes {
		if err := w.transaction.Commit(); err != nil {
			return err
		}
		next, err := w.database.Begin(true)
		if err != nil {
			return err
		}
		w.transaction, w.pendingBytes = next, 0
	}
	w.pendingBytes += int64(len(value)) + rowOverheadBytes
	rows := w.transaction.Bucket([]byte(bucketName))
	rows.FillPercent = 1
	return rows.Put(key, value)
}

// Close commits the remaining rows, and truncates the file after its last page.
func (w *Writer) Close() error {
	var sizeBytes int64
	path := w.database.Path()
	err := errors.Join(w.transaction.Commit(), w.database.View(func(transaction *bbolt.Tx) error {
		sizeBytes = transaction.Size()
		return nil
	}), w.database.Close())
	if err != nil {
		return err
	}
	return os.Truncate(path, sizeBytes)
}
