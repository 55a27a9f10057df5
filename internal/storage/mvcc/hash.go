package mvcc

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/resource/admission"
)

// hashStepBytes is the size of the keys and values that one paced step hashes.
const hashStepBytes = 1 << 20

// HashResult is the answer to etcd's HashKV.
type HashResult struct {
	Hash uint32
	// Revision is the last revision that Hash covers.
	Revision, CompactedRevision Revision
}

// ComputeHash returns a CRC-32C of the keys that are live at revision, with their metadata and values.
// A revision of 0 or less means the current one. Compaction and background work do not change it.
//
// Before version.Format2 it must equal the hash of release 0.1.0, which covers the state at the
// compaction revision and the later events through revision.
func (s *Store) ComputeHash(ctx context.Context, revision Revision) (HashResult, error) {
	if err := s.hashSlot.Acquire(ctx, 1); err != nil {
		return HashResult{}, err
	}
	defer s.hashSlot.Release(1)
	current, compacted := s.GetRevisions()
	switch {
	case revision <= 0:
		revision = current
	case revision > current:
		return HashResult{}, fmt.Errorf("%w: revision %d > current revision %d", ErrFutureRevision, revision, current)
	case revision < compacted:
		return HashResult{}, fmt.Errorf("%w: revision %d < compaction revision %d", ErrCompacted, revision, compacted)
	}
	base := AtRevision(revision)
	if s.GetFormat() < version.Format2 {
		base = AtRevision(max(compacted, 0))
	}
	pin, err := s.AcquirePin(base.Revision + 1)
	if err != nil {
		return HashResult{}, err
	}
	defer pin.Release()

	h := &hasher{store: s, pin: pin}
	if err := h.hashState(ctx, base); err != nil {
		return HashResult{}, err
	}
	err = h.hashEvents(ctx, base, revision)
	return HashResult{Hash: h.checksum, Revision: revision, CompactedRevision: compacted}, err
}

// ComputeHistoryHash returns a CRC-32C of the keys at baseRevision, the later events through revision, and the keys at revision,
// all with their values. It returns ErrCompacted if baseRevision is below the compaction revision.
func (s *Store) ComputeHistoryHash(ctx context.Context, baseRevision, revision Revision) (uint32, error) {
	if err := s.hashSlot.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer s.hashSlot.Release(1)
	pin, err := s.AcquirePin(baseRevision + 1)
	if err != nil {
		return 0, err
	}
	defer pin.Release()
	switch current, compacted := s.GetRevisions(); {
	case revision > current:
		return 0, fmt.Errorf("%w: revision %d > current revision %d", ErrFutureRevision, revision, current)
	case baseRevision < compacted:
		return 0, fmt.Errorf("%w: baseRevision %d < compaction revision %d", ErrCompacted, baseRevision, compacted)
	}
	h := &hasher{store: s, pin: pin}
	if err := h.hashState(ctx, AtRevision(baseRevision)); err != nil || baseRevision == revision {
		return h.checksum, err
	}
	if err := h.hashEvents(ctx, AtRevision(baseRevision), revision); err != nil {
		return 0, err
	}
	pin.Advance(revision + 1)
	err = h.hashState(ctx, AtRevision(revision))
	return h.checksum, err
}

type hasher struct {
	store    *Store
	pin      *Pin
	checksum uint32
	// versions is the input of the current step. A deletion is a Version with VersionNumber 0.
	versions  []Version
	sizeBytes int
	buffer    []byte
}

// addVersion reports whether the step has room for more.
func (h *hasher) addVersion(v *Version) bool {
	h.versions = append(h.versions, v.Clone())
	h.sizeBytes += len(v.Key) + v.ValueSizeBytes
	return h.sizeBytes < hashStepBytes && len(h.versions) < maxGroupVersionCount
}

// hashVersions hashes what collect adds, in paced steps, until a step adds nothing.
func (h *hasher) hashVersions(ctx context.Context, collect func() error, continueAfter func(*Version)) error {
	for {
		h.pin.Renew()
		h.versions, h.sizeBytes = h.versions[:0], 0
		err := h.store.options.Scheduler.RunStep(ctx, admission.Maintenance, admission.NoClient, func() error {
			if err := collect(); err != nil {
				return err
			}
			return h.store.ReadValues(h.versions, func(index int, value []byte) {
				version := &h.versions[index]
				h.buffer = version.AppendKeyValuePrefix(h.buffer[:0], 0)
				h.checksum = crc32.Update(crc32.Update(h.checksum, castagnoliTable, h.buffer), castagnoliTable, value)
				h.buffer = binary.LittleEndian.AppendUint32(version.AppendKeyValueSuffix(h.buffer[:0], 0), uint32(version.GetEncodedSizeBytes(0)))
				h.checksum = crc32.Update(h.checksum, castagnoliTable, h.buffer)
			})
		})
		if err != nil || len(h.versions) == 0 {
			return err
		}
		continueAfter(&h.versions[len(h.versions)-1])
	}
}

// hashState hashes the keys that are live at sequence.
func (h *hasher) hashState(ctx context.Context, sequence Sequence) error {
	var keyRange KeyRange
	return h.hashVersions(ctx, func() error {
		return h.store.VisitVersions(keyRange, sequence, h.addVersion)
	}, func(last *Version) { keyRange.Start = GetSuccessorKey(last.Key) })
}

// hashEvents hashes the events after base, through lastRevision.
func (h *hasher) hashEvents(ctx context.Context, base Sequence, lastRevision Revision) error {
	from := base.GetSuccessor()
	return h.hashVersions(ctx, func() error {
		return h.store.VisitEvents(from, lastRevision, func(event *Event) bool { return h.addVersion(&event.Version) })
	}, func(last *Version) { from = last.Sequence.GetSuccessor() })
}
