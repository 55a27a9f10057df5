// Package etcdfile reads and creates the bbolt database of etcd 3.x, which is also the body
// of etcd's snapshots. It never modifies an existing file.
package etcdfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// HeaderSizeBytes is the prefix of a file that HasMagic needs.
	HeaderSizeBytes = 20
	bboltMagic      = 0xED0CDAED

	// A revision is encoded as 8 bytes, an underscore and an 8-byte sub-revision.
	revisionSizeBytes = 17
	tombstoneSuffix   = 't'

	// The fields of leasepb.Lease.
	leaseIDField, leaseTTLField = 1, 2

	lockTimeout = time.Second
)

var (
	// ErrDamaged reports a file that is not a consistent etcd database.
	ErrDamaged = errors.New("etcd database is damaged")
	// ErrValuesTooLarge reports an intact file that needs more memory to be read.
	ErrValuesTooLarge = errors.New("the etcd database has values that need a larger --memory-budget")
	// ErrInUse reports the database of a running etcd.
	ErrInUse = errors.New("etcd database is in use: stop that etcd, or use `etcdctl snapshot save`")
)

// HasMagic reports whether header starts a bbolt file.
func HasMagic(header [HeaderSizeBytes]byte) bool {
	return byteOrder.Uint32(header[16:]) == bboltMagic
}

// File is an open database. Its memory does not depend on its size.
type File struct {
	// Revision and CompactedRevision are what etcd would report after starting from the file.
	Revision, CompactedRevision mvcc.Revision
	// IsCompactionFinished is false if the file may have versions that CompactedRevision hides.
	IsCompactionFinished bool
	IsAuthEnabled        bool

	database                         *bbolt.DB
	pages                            pageFile
	keys, leases, auth, users, roles bucket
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

// Open opens the database at path, and holds a shared lock on it until Close.
func Open(path string) (*File, error) { return OpenWithLimit(path, maxNodeSizeBytes) }

// OpenWithLimit is Open for a File that returns ErrValuesTooLarge instead of reading a node above maxBufferBytes.
func OpenWithLimit(path string, maxBufferBytes int64) (*File, error) {
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: lockTimeout})
	if errors.Is(err, bbolterrors.ErrTimeout) {
		return nil, ErrInUse
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	file, err := vfs.Default.Open(path)
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	f := &File{database: database, pages: pageFile{file: file, pageSizeBytes: uint64(database.Info().PageSize), maxBufferBytes: uint64(maxBufferBytes)}}
	if err := database.View(f.readMetadata); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Close releases the file and its lock.
func (f *File) Close() error { return errors.Join(f.pages.file.Close(), f.database.Close()) }

func (f *File) readMetadata(transaction *bbolt.Tx) error {
	info, err := f.pages.file.Stat()
	if err != nil {
		return err
	}
	sizeBytes := uint64(transaction.Size())
	if uint64(info.Size()) < sizeBytes || f.pages.pageSizeBytes < pageHeaderSizeBytes {
		return fmt.Errorf("%w: it is truncated to %d of %d bytes", ErrDamaged, info.Size(), sizeBytes)
	}
	f.pages.pageCount = sizeBytes / f.pages.pageSizeBytes
	root := bucket{rootPageID: uint64(transaction.Cursor().Bucket().Root())}
	var meta bucket
	for name, target := range map[string]*bucket{"key": &f.keys, "lease": &f.leases, "meta": &meta, "auth": &f.auth, "authUsers": &f.users, "authRoles": &f.roles} {
		value, err := f.pages.getValue(root, name)
		if err == nil {
			*target, err = decodeBucket(value)
		}
		if err != nil {
			return fmt.Errorf("find bucket %q: %w", name, err)
		}
	}
	authEnabled, err := f.pages.getValue(f.auth, "authEnabled")
	f.IsAuthEnabled = bytes.Equal(authEnabled, []byte{1})
	return errors.Join(err, f.readRevisions(meta))
}

func (f *File) readRevisions(meta bucket) error {
	var lastKey []byte
	lastErr := f.pages.walkBucket(f.keys, true, func(key, _ []byte) error {
		lastKey = bytes.Clone(key)
		return errStopWalk
	})
	scheduledValue, scheduledErr := f.pages.getValue(meta, "scheduledCompactRev")
	finishedValue, finishedErr := f.pages.getValue(meta, "finishedCompactRev")
	if err := errors.Join(lastErr, scheduledErr, finishedErr); err != nil {
		return err
	}
	var revisions [3]mvcc.Revision
	for i, encoded := range [][]byte{lastKey, scheduledValue, finishedValue} {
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

// VisitEvents calls visit with each event in ascending Sequence. At and below
// CompactedRevision, only some events remain.
func (f *File) VisitEvents(visit func(Event) error) error {
	return f.pages.walkBucket(f.keys, false, func(key, value []byte) error {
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

// FindLastBump returns the highest revision that `etcdutl snapshot restore --bump-revision` has stored, or zero.
func (f *File) FindLastBump() (revision mvcc.Revision, err error) {
	err = f.pages.walkBucket(f.keys, false, func(key, value []byte) error {
		sequence, _, err := decodeRevision(key)
		if len(value) == 0 {
			revision = sequence.Revision
		}
		return err
	})
	return revision, err
}

// VisitLeases calls visit with each lease.
func (f *File) VisitLeases(visit func(Lease) error) error {
	return f.pages.walkBucket(f.leases, false, func(key, value []byte) error {
		lease, isValid := decodeLease(value)
		if !isValid {
			return fmt.Errorf("%w: invalid lease %.40q", ErrDamaged, key)
		}
		return visit(lease)
	})
}

// decodeLease decodes leasepb.Lease, which only etcd's server module defines.
func decodeLease(encoded []byte) (lease Lease, isValid bool) {
	for len(encoded) > 0 {
		number, wireType, sizeBytes := protowire.ConsumeField(encoded)
		if sizeBytes < 0 {
			return Lease{}, false
		}
		if wireType == protowire.VarintType {
			value, _ := protowire.ConsumeVarint(encoded[protowire.SizeTag(number):])
			switch number {
			case leaseIDField:
				lease.ID = mvcc.LeaseID(value)
			case leaseTTLField:
				lease.TTLSeconds = int64(value)
			}
		}
		encoded = encoded[sizeBytes:]
	}
	return lease, lease.ID != mvcc.NoLease && lease.TTLSeconds >= 0
}
