package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup/objectstore"
	"levee.example/levee/internal/write/changes"
)

// timeMark is a linearizable read that returned Revision at Time.
type timeMark struct {
	Time     time.Time     `json:"time"`
	Revision mvcc.Revision `json:"revision"`
	// StartTime is when the read began, or until when a standby had the writes of its source. It is zero in release 0.4.0.
	StartTime time.Time `json:"start_time,omitzero"`
	IsStandby bool      `json:"is_standby,omitzero"`
}

// getCompleteTime returns the time before which Revision has every acknowledged write.
func (m timeMark) getCompleteTime() time.Time { return cmp.Or(m.StartTime, m.Time) }

// coversTime reports whether Revision omits few enough of the writes before point.
func (m timeMark) coversTime(point time.Time) bool {
	distance := point.Sub(m.getCompleteTime())
	return distance <= maxMarkDistance || m.IsStandby && distance <= maxStandbyMarkDistance
}

// segmentRecord ends a segment, which has the events above AfterRevision through LastRevision.
type segmentRecord struct {
	Index segmentIndex `json:"index"`
	// From the segment ChainIndex on, each continues its predecessor.
	ChainIndex segmentIndex `json:"chain_index"`
	ClusterID  uint64       `json:"cluster_id,string"`
	// HistoryID is the same throughout a chain, or zero in release 0.4.0.
	HistoryID     uint64        `json:"history_id,string,omitzero"`
	AfterRevision mvcc.Revision `json:"after_revision"`
	LastRevision  mvcc.Revision `json:"last_revision"`
	// EndTime is later than every change and mark of the segment.
	EndTime time.Time `json:"end_time"`
	// TimeMarks has the reads since the previous segment. Their revisions can be above LastRevision.
	TimeMarks []timeMark `json:"time_marks"`
	// PreviousChainTime, in the first segment of a chain, is a time until which the preceding segment's LastRevision was current, or zero.
	PreviousChainTime time.Time `json:"previous_chain_time,omitzero"`
	// GapTime is when the chain began, unless it is the archive's first.
	GapTime time.Time `json:"gap_time,omitzero"`
	// OutageTime, if not zero, is the start of an interval above maxSettingsAge without a mark.
	// Each segment has it from the next mark until the leases, users and tenants have been read again.
	OutageTime time.Time `json:"outage_time,omitzero"`
	// HasDiverged, throughout a chain, means that the cluster had another write in place of the last one of the preceding chain.
	HasDiverged bool `json:"has_diverged,omitzero"`
	// ConfirmedRevision, if not zero, means that a RemoveLease or an AllLeasesSince through this segment covers every revoke up to that revision.
	ConfirmedRevision mvcc.Revision `json:"confirmed_revision,omitzero"`
	// AllLeasesSince, if not zero, means that the segments from that index through this one have a SetLease for every lease that exists.
	AllLeasesSince segmentIndex `json:"all_leases_since,omitzero"`
	// UnreadLeaseRevision, if not zero, is the first revision with a key whose SetLease may follow in a later segment.
	UnreadLeaseRevision mvcc.Revision `json:"unread_lease_revision,omitzero"`
	BodyChecksum        uint32        `json:"body_checksum"`
}

// getCompleteRevision returns the last revision whose keys have their leases at the end of the segment.
func (r segmentRecord) getCompleteRevision() mvcc.Revision {
	if r.UnreadLeaseRevision != 0 {
		return r.UnreadLeaseRevision - 1
	}
	return r.LastRevision
}

// hasTimedMark is false for every segment of release 0.4.0.
func (r segmentRecord) hasTimedMark() bool {
	return slices.ContainsFunc(r.TimeMarks, func(mark timeMark) bool { return !mark.StartTime.IsZero() })
}

// isRollbackOf reports whether the cluster of earlier may have started from an old disk before r.
func (r segmentRecord) isRollbackOf(earlier segmentRecord) bool {
	if earlier.HistoryID == 0 {
		// A history ID is the Unix time in microseconds at which that history began.
		return r.ClusterID == earlier.ClusterID && time.UnixMicro(int64(r.HistoryID)).After(earlier.EndTime)
	}
	return r.ClusterID == earlier.ClusterID && r.HistoryID != earlier.HistoryID
}

// createUnlinkedFile returns a file in directory that disappears when it is closed, also by a kill.
func createUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "levee-segment-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// segmentWriter compresses changes into a temporary file.
type segmentWriter struct {
	file     *os.File
	checksum hash.Hash32
	encoder  *zstd.Encoder
	encoded  changes.Batch
	// sizeBytes is the size of the changes before compression.
	sizeBytes int64
}

// newSegmentWriter returns a writer whose first call must be beginSegment.
func newSegmentWriter() (*segmentWriter, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	if err != nil {
		return nil, err
	}
	return &segmentWriter{checksum: crc32.New(castagnoli), encoder: encoder}, nil
}

func (w *segmentWriter) addChange(change changes.Change) error {
	var size [binary.MaxVarintLen64]byte
	w.encoded = w.encoded[:0].Append(change)
	w.sizeBytes += int64(len(w.encoded))
	if _, err := w.encoder.Write(binary.AppendUvarint(size[:0], uint64(len(w.encoded)))); err != nil {
		return err
	}
	_, err := w.encoder.Write(w.encoded)
	return err
}

// beginSegment starts an empty segment in directory. It closes the file of one that has not ended.
func (w *segmentWriter) beginSegment(directory string) (err error) {
	w.close()
	if w.file, err = createUnlinkedFile(directory); err != nil {
		return err
	}
	w.sizeBytes = 0
	w.checksum.Reset()
	w.encoder.Reset(io.MultiWriter(w.file, w.checksum))
	return nil
}

// endSegment appends record, and returns the file. The caller closes it.
func (w *segmentWriter) endSegment(record segmentRecord) (*os.File, error) {
	if err := w.encoder.Close(); err != nil {
		return nil, err
	}
	record.BodyChecksum = w.checksum.Sum32()
	encoded, err := encodeRecord(record)
	if err == nil {
		_, err = w.file.Write(encoded)
	}
	if err != nil {
		return nil, err
	}
	file := w.file
	w.file = nil
	return file, nil
}

func (w *segmentWriter) close() {
	_ = w.file.Close() // Its content is not needed, and a nil file gives an error.
}

func getFileSection(file *os.File) (*io.SectionReader, error) {
	sizeBytes, err := file.Seek(0, io.SeekEnd)
	return io.NewSectionReader(file, 0, sizeBytes), err
}

// segment is a verified copy of a segment.
type segment struct {
	segmentRecord
	body *io.SectionReader
}

// readSegment downloads a segment to directory, verifies it, and calls read.
func readSegment(ctx context.Context, store objectstore.Store, directory string, index segmentIndex, read func(*segment) error) (err error) {
	file, err := createUnlinkedFile(directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	s := &segment{}
	err = readObject(ctx, store, index.getName(), func(content io.Reader) error {
		sizeBytes, err := io.Copy(file, content)
		if err != nil {
			return err
		}
		if s.body, err = decodeRecord(io.NewSectionReader(file, 0, sizeBytes), &s.segmentRecord); err != nil {
			return err
		}
		return s.verifyContent(index)
	})
	if err != nil {
		return err
	}
	return read(s)
}

func (s *segment) verifyContent(expectedIndex segmentIndex) error {
	checksum := crc32.New(castagnoli)
	if _, err := io.Copy(checksum, io.NewSectionReader(s.body, 0, s.body.Size())); err != nil {
		return err
	}
	if checksum.Sum32() != s.BodyChecksum {
		return fmt.Errorf("%w: the checksum of its changes does not match", ErrDamaged)
	} else if s.Index != expectedIndex {
		return fmt.Errorf("%w: it has the content of %s", ErrDamaged, s.Index.getName())
	}
	return nil
}

// visitChanges calls visit with each change, which is valid during the call.
func (s *segment) visitChanges(visit func(changes.Change) error) error {
	decoder, err := zstd.NewReader(io.NewSectionReader(s.body, 0, s.body.Size()), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decoder.Close()
	var encoded changes.Batch
	for reader := bufio.NewReader(decoder); ; {
		sizeBytes, err := binary.ReadUvarint(reader)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			encoded = slices.Grow(encoded[:0], int(sizeBytes))[:sizeBytes]
			_, err = io.ReadFull(reader, encoded)
		}
		if err == nil {
			err = encoded.Visit(func(change changes.Change, _ int) error { return visit(change) })
		}
		if err != nil {
			return fmt.Errorf("%s: %w", s.Index.getName(), err)
		}
	}
}
