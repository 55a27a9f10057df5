package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/storage/integrity"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/archive"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/lease"
)

var (
	// ErrDamaged reports a snapshot that is truncated, altered or invalid.
	ErrDamaged = archive.ErrDamaged
	// ErrUnknownFormat reports a file that neither Levee nor etcd wrote.
	ErrUnknownFormat = errors.New("the file is neither a Levee backup nor an etcd snapshot")
)

// statusIndexBytes lets GetStatus open the index of a member with a large memory budget. It allocates no cache of that size.
const statusIndexBytes = 4 << 30

// Format names the program that wrote a backup file.
type Format string

// The formats that GetStatus and Restore read.
const (
	FormatLevee Format = "levee"
	FormatEtcd  Format = "etcd"
)

// ProgressFunc receives the progress of a phase, from any one goroutine at a time. It may be nil.
type ProgressFunc func(phase string, done, total int64)

func (f ProgressFunc) reportProgress(phase string, done, total int64) {
	if f != nil {
		f(phase, done, total)
	}
}

// backupFile reads the body of a backup file, which is all but its final SHA-256.
type backupFile struct {
	file      io.ReaderAt
	close     func()
	format    Format
	sizeBytes int64
	// acceptsPartialLoad skips checkNotLoading, because later changes can complete the load.
	acceptsPartialLoad bool
	// skipsValues skips mvcc.Store.VerifyValues, whose reads are random. The caller's reads verify the values that it needs.
	skipsValues bool
	// hasHash is false for a truncated file, and for the database in etcd's data directory.
	hasHash bool

	ctx            context.Context
	reportProgress ProgressFunc
	body           *io.SectionReader
	hash           hash.Hash
	readSizeBytes  int64
}

func openBackupFile(ctx context.Context, path string, reportProgress ProgressFunc) (*backupFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &backupFile{file: file, ctx: ctx, reportProgress: reportProgress, hash: sha256.New()}
	f.close = func() { _ = file.Close() } // The file was only read.
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%w: it is not a regular file", ErrUnknownFormat)
	} else if err == nil {
		err = f.detectFormat(info.Size())
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *backupFile) detectFormat(sizeBytes int64) error {
	var header [etcdfile.HeaderSizeBytes]byte
	if _, err := f.file.ReadAt(header[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	switch {
	case bytes.HasPrefix(header[:], []byte(archive.Magic)):
		f.format = FormatLevee
	case etcdfile.HasMagic(header):
		f.format = FormatEtcd
	default:
		return fmt.Errorf("%w: it starts with %q", ErrUnknownFormat, header[:min(sizeBytes, int64(len(header)))])
	}
	f.sizeBytes, f.hasHash = sizeBytes, sizeBytes%backupAlignmentBytes == sha256.Size
	f.body = io.NewSectionReader(f.file, 0, f.sizeBytes)
	if f.hasHash {
		f.body = io.NewSectionReader(f.file, 0, f.sizeBytes-sha256.Size)
	}
	return nil
}

// Read reads the body, hashing it and reporting progress.
func (f *backupFile) Read(buffer []byte) (int, error) {
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	count, err := f.body.Read(buffer)
	f.hash.Write(buffer[:count])
	f.readSizeBytes += int64(count)
	f.reportProgress.reportProgress("reading the file", f.readSizeBytes, f.body.Size())
	return count, err
}

// finishHash reads the rest of the body and returns its SHA-256. If the file
// has a hash and isChecked, the two must be equal.
func (f *backupFile) finishHash(isChecked bool) ([]byte, error) {
	if _, err := io.Copy(io.Discard, f); err != nil {
		return nil, err
	}
	computed := f.hash.Sum(nil)
	if !f.hasHash || !isChecked {
		return computed, nil
	}
	stored := make([]byte, sha256.Size)
	if _, err := f.file.ReadAt(stored, f.body.Size()); err != nil {
		return nil, err
	}
	if !bytes.Equal(stored, computed) {
		return nil, fmt.Errorf("%w: its SHA-256 is %x, expected %x", ErrDamaged, computed, stored)
	}
	return computed, nil
}

// checkHasHash refuses a file that does not end with a SHA-256.
func (f *backupFile) checkHasHash() error {
	switch {
	case f.hasHash:
		return nil
	case f.format == FormatEtcd:
		return fmt.Errorf("%w: it does not end with a SHA-256, so it is truncated, or it was copied from etcd's data directory and needs --skip-hash-check", ErrDamaged)
	default:
		return fmt.Errorf("%w: it does not end with a SHA-256, so it is truncated", ErrDamaged)
	}
}

// Status describes a backup file. The JSON names that etcdutl also prints are etcdutl's.
type Status struct {
	Format Format `json:"format"`
	// SHA256 is the hash of the body. IsHashVerified is false if the file stores none.
	SHA256         string        `json:"sha256"`
	IsHashVerified bool          `json:"hashVerified"`
	Revision       mvcc.Revision `json:"revision"`
	// CompactedRevision is 0 before the first compaction.
	CompactedRevision mvcc.Revision `json:"compactRevision"`
	// KeyCount is the number of live keys, or -1 for an etcd snapshot that was taken during a compaction.
	KeyCount      int64 `json:"totalKey"`
	SizeBytes     int64 `json:"totalSize"`
	IsAuthEnabled bool  `json:"authEnabled"`
}

// GetStatus verifies all of the Levee backup or etcd snapshot at path, and describes it.
func GetStatus(ctx context.Context, path string, reportProgress ProgressFunc) (Status, error) {
	return GetStatusAndVisitLeases(ctx, path, reportProgress, nil)
}

// GetStatusAndVisitLeases is GetStatus that passes each lease of a Levee backup to visitLease, unless that is nil.
func GetStatusAndVisitLeases(ctx context.Context, path string, reportProgress ProgressFunc, visitLease func(mvcc.LeaseID)) (Status, error) {
	file, err := openBackupFile(ctx, path, reportProgress)
	if err != nil {
		return Status{}, err
	}
	defer file.close()
	status := Status{Format: file.format, IsHashVerified: file.hasHash, SizeBytes: file.sizeBytes}
	if file.format == FormatLevee {
		if err := readLeveeStatus(file, &status, visitLease); err != nil {
			return Status{}, err
		}
	}
	digest, err := file.finishHash(true)
	if err != nil {
		return Status{}, err
	}
	status.SHA256 = hex.EncodeToString(digest)
	if file.format == FormatEtcd {
		err = readEtcdStatus(ctx, path, &status, reportProgress)
	}
	return status, err
}

func readLeveeStatus(file *backupFile, status *Status, visitLease func(mvcc.LeaseID)) error {
	if err := file.checkHasHash(); err != nil {
		return err
	}
	reader, err := archive.NewReader(file)
	if err != nil {
		return err
	}
	manifest := reader.Manifest
	status.Revision, status.CompactedRevision = mvcc.Revision(manifest.Revision), mvcc.Revision(max(manifest.CompactedRevision, 0))
	status.KeyCount = manifest.KeyCount
	fs, err := verifyArchiveInPlace(file, reader)
	if err != nil {
		return err
	}
	return markArchiveDamage(integrity.InspectGeneration(fs, "", statusIndexBytes, func(store *mvcc.Store) error {
		state, err := auth.LoadState(store)
		status.IsAuthEnabled = err == nil && state.IsEnabled()
		if err != nil || visitLease == nil {
			return err
		}
		return lease.VisitRecords(store, func(record lease.Record) { visitLease(record.ID) })
	}))
}

// verifyArchiveInPlace reads the rest of reader, which is the archive of file, and returns its files.
func verifyArchiveInPlace(file *backupFile, reader *archive.Reader) (vfs.FS, error) {
	fs, err := archive.NewFS(file.file, reader.Manifest)
	if err != nil {
		return nil, err
	}
	reader.VerifyFile = newIncomingVerifier(fs, "")
	if err := reader.Verify(); err != nil {
		return nil, err
	}
	return fs, verifyBackupContents(file, fs, "", reader.Manifest, statusIndexBytes)
}

// readEtcdStatus counts keys without remembering them. A finished compaction
// leaves one Put for each key that was live then, and every later event.
func readEtcdStatus(ctx context.Context, path string, status *Status, reportProgress ProgressFunc) error {
	database, err := etcdfile.Open(path)
	if err != nil {
		return err
	}
	status.Revision, status.CompactedRevision, status.IsAuthEnabled = database.Revision, database.CompactedRevision, database.IsAuthEnabled
	err = database.VisitEvents(func(event etcdfile.Event) error {
		isCompacted := event.Sequence.Revision <= database.CompactedRevision
		if event.IsDelete && !isCompacted {
			status.KeyCount--
		} else if !event.IsDelete && (isCompacted || event.KeyValue.Version == 1) {
			status.KeyCount++
		}
		reportProgress.reportProgress("counting keys", int64(event.Sequence.Revision), int64(database.Revision))
		return ctx.Err()
	})
	if !database.IsCompactionFinished {
		status.KeyCount = -1
	}
	return errors.Join(err, database.Close())
}
