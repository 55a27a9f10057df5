// Package etcdfile reads the bbolt database of etcd 3.x, which is also the body
// of etcd's snapshots. It never modifies the file.
package etcdfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/mvcc"
)

const (
	// HeaderSizeBytes is the prefix of a file that HasMagic needs.
	HeaderSizeBytes = 20
	bboltMagic      = 0xED0CDAED

	// A revision is encoded as 8 bytes, an underscore and an 8-byte sub-revision.
	revisionSizeBytes = 17
	tombstoneSuffix   = 't'

	// maxRowSizeBytes is far above the 10 MiB request size at which etcd warns.
	maxRowSizeBytes = 128 << 20

	lockTimeout = time.Second
)

var (
	// ErrDamaged reports a file that is not a consistent etcd database.
	ErrDamaged = errors.New("etcd database is damaged")
	// ErrInUse reports the database of a running etcd.
	ErrInUse = errors.New("etcd database is in use: stop that etcd, or use `etcdctl snapshot save`")
)

// HasMagic reports whether header starts a bbolt file.
func HasMagic(header [HeaderSizeBytes]byte) bool {
	return binary.NativeEndian.Uint32(header[16:]) == bboltMagic
}

// File is an open database. The file is mapped into memory, so only the page cache grows with it.
type File struct {
	// Revision and CompactedRevision are what etcd would report after starting from the file.
	Revision, CompactedRevision mvcc.Revision
	// IsCompactionFinished is false if the file may have versions that CompactedRevision hides.
	IsCompactionFinished bool
	IsAuthEnabled        bool

	database    *bbolt.DB
	transaction *bbolt.Tx
}

// Lease is a lease as it was granted.
type Lease struct {
	ID         mvcc.LeaseID
	TTLSeconds int64
}

// Event is one stored Put or deletion.
type Event struct {
	Sequence mvcc.Sequence
	IsDelete bool
	// KeyValue has only Key if IsDelete. The visitor may keep it.
	KeyValue *mvccpb.KeyValue
}

// Open opens the database at path.
func Open(path string) (*File, error) {
	file := &File{}
	err := guardAgainstDamage(func() (err error) {
		file.database, err = bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: lockTimeout})
		if errors.Is(err, bbolterrors.ErrTimeout) {
			return ErrInUse
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if file.transaction, err = file.database.Begin(false); err != nil {
			return err
		}
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if info.Size() < file.transaction.Size() {
			return fmt.Errorf("%w: it is truncated to %d of %d bytes", ErrDamaged, info.Size(), file.transaction.Size())
		}
		enableReadahead(file.database.Info().Data, file.transaction.Size())
		return file.readMetadata()
	})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Close unmaps the file.
func (f *File) Close() error {
	var err error
	if f.transaction != nil {
		err = f.transaction.Rollback()
	}
	if f.database != nil {
		err = errors.Join(err, f.database.Close())
	}
	return err
}

// guardAgainstDamage converts the panics and memory faults with which bbolt reacts to an invalid page.
func guardAgainstDamage(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, cause)
		}
	}()
	return read()
}

func (f *File) readMetadata() error {
	keys, meta := f.transaction.Bucket([]byte("key")), f.transaction.Bucket([]byte("meta"))
	if keys == nil || meta == nil {
		return fmt.Errorf("%w: it lacks the bucket \"key\" or \"meta\"", ErrDamaged)
	}
	lastKey, _ := keys.Cursor().Last()
	var revisions [3]mvcc.Revision
	for i, encoded := range [][]byte{lastKey, meta.Get([]byte("scheduledCompactRev")), meta.Get([]byte("finishedCompactRev"))} {
		if encoded != nil {
			sequence, _, err := decodeRevision(encoded)
			if err != nil {
				return err
			}
			revisions[i] = sequence.Revision
		}
	}
	last, scheduled, finished := revisions[0], revisions[1], revisions[2]
	f.CompactedRevision, f.IsCompactionFinished = max(scheduled, finished), finished >= scheduled
	f.Revision = max(1, last, f.CompactedRevision)
	if auth := f.transaction.Bucket([]byte("auth")); auth != nil {
		f.IsAuthEnabled = bytes.Equal(auth.Get([]byte("authEnabled")), []byte{1})
	}
	return nil
}

func decodeRevision(encoded []byte) (sequence mvcc.Sequence, isTombstone bool, err error) {
	isTombstone = len(encoded) == revisionSizeBytes+1 && encoded[revisionSizeBytes] == tombstoneSuffix
	if (len(encoded) == revisionSizeBytes || isTombstone) && encoded[8] == '_' {
		revision, subRevision := binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[9:])
		if revision <= math.MaxInt64 && subRevision < math.MaxUint32 {
			return mvcc.Sequence{Revision: mvcc.Revision(revision), SubRevision: uint32(subRevision)}, isTombstone, nil
		}
	}
	return mvcc.Sequence{}, false, fmt.Errorf("%w: invalid revision %.40q", ErrDamaged, encoded)
}

// visitRows calls visit with each row of a bucket in ascending order. The
// arguments are copies, so that only this function touches the mapped file.
func (f *File) visitRows(bucketName string, visit func(key, value []byte) error) error {
	var cursor *bbolt.Cursor
	var key, value []byte
	for isDone := false; ; {
		err := guardAgainstDamage(func() error {
			var mappedKey, mappedValue []byte
			if cursor != nil {
				mappedKey, mappedValue = cursor.Next()
			} else if bucket := f.transaction.Bucket([]byte(bucketName)); bucket != nil {
				cursor = bucket.Cursor()
				mappedKey, mappedValue = cursor.First()
			}
			if isDone = mappedKey == nil; isDone {
				return nil
			}
			if len(mappedKey)+len(mappedValue) > maxRowSizeBytes || key != nil && bytes.Compare(mappedKey, key) <= 0 {
				return fmt.Errorf("%w: bucket %q has an oversized or unordered row after %.40q", ErrDamaged, bucketName, key)
			}
			key, value = append(key[:0], mappedKey...), append(value[:0], mappedValue...)
			return nil
		})
		if err != nil || isDone {
			return err
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
}

// VisitEvents calls visit with each event in ascending Sequence. At and below
// CompactedRevision, only some events remain.
func (f *File) VisitEvents(visit func(Event) error) error {
	return f.visitRows("key", func(key, value []byte) error {
		sequence, isDelete, err := decodeRevision(key)
		if err != nil {
			return err
		}
		if len(value) == 0 {
			return nil // `etcdutl snapshot restore --bump-revision` stores a revision without an event.
		}
		keyValue := &mvccpb.KeyValue{}
		if err := proto.Unmarshal(value, keyValue); err != nil {
			return fmt.Errorf("%w: event %s: %w", ErrDamaged, sequence, err)
		}
		isValidPut := keyValue.ModRevision == int64(sequence.Revision) && keyValue.Version > 0 &&
			keyValue.CreateRevision > 0 && keyValue.CreateRevision <= keyValue.ModRevision
		if len(keyValue.Key) == 0 || !isDelete && !isValidPut {
			return fmt.Errorf("%w: event %s has key %.200q, create_revision %d, mod_revision %d and version %d",
				ErrDamaged, sequence, keyValue.Key, keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version)
		}
		return visit(Event{Sequence: sequence, IsDelete: isDelete, KeyValue: keyValue})
	})
}

// VisitLeases calls visit with each lease.
func (f *File) VisitLeases(visit func(Lease) error) error {
	return f.visitRows("lease", func(key, value []byte) error {
		lease, isValid := decodeLease(value)
		if !isValid {
			return fmt.Errorf("%w: invalid lease %.40q", ErrDamaged, key)
		}
		return visit(lease)
	})
}

// decodeLease decodes leasepb.Lease, which only etcd's server module defines.
func decodeLease(encoded []byte) (lease Lease, isValid bool) {
	const idField, ttlField = 1, 2
	for len(encoded) > 0 {
		number, wireType, sizeBytes := protowire.ConsumeField(encoded)
		if sizeBytes < 0 {
			return Lease{}, false
		}
		if wireType == protowire.VarintType {
			value, _ := protowire.ConsumeVarint(encoded[protowire.SizeTag(number):])
			switch number {
			case idField:
				lease.ID = mvcc.LeaseID(value)
			case ttlField:
				lease.TTLSeconds = int64(value)
			}
		}
		encoded = encoded[sizeBytes:]
	}
	return lease, lease.ID != mvcc.NoLease && lease.TTLSeconds >= 0
}
