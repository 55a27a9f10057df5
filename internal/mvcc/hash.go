package mvcc

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"levee.example/levee/internal/admission"
)

// hashStepBytes is the size of the keys and values that one paced step hashes.
const hashStepBytes = 1 << 20

// HashResult is the answer to etcd's HashKV.
type HashResult struct {
	Hash uint32
	// Revision is the one whose state Hash covers.
	Revision, CompactedRevision Revision
}

// ComputeHash returns a CRC-32C of the keys that are live at revision, with their metadata and values.
// A revision of 0 or less means the current one. Compaction and background work do not change it.
func (s *Store) ComputeHash(ctx context.Context, revision Revision) (HashResult, error) {
	select {
	case s.hashSlot <- struct{}{}:
		defer func() { <-s.hashSlot }()
	case <-ctx.Done():
		return HashResult{}, ctx.Err()
	}
	current, compacted := s.GetRevisions()
	switch {
	case revision <= 0:
		revision = current
	case revision > current:
		return HashResult{}, fmt.Errorf("%w: revision %d > current revision %d", ErrFutureRevision, revision, current)
	case revision < compacted:
		return HashResult{}, fmt.Errorf("%w: revision %d < compaction revision %d", ErrCompacted, revision, compacted)
	}
	pin, err := s.AcquirePin(revision + 1)
	if err != nil {
		return HashResult{}, err
	}
	defer pin.Release()

	h := &hasher{store: s, pin: pin}
	err = h.hashVersions(ctx, AtRevision(revision))
	return HashResult{Hash: h.checksum, Revision: revision, CompactedRevision: compacted}, err
}

type hasher struct {
	store    *Store
	pin      *Pin
	checksum uint32
	// versions is the input of the current step.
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

// hashVersions hashes the versions that are live at a read point, in paced steps.
func (h *hasher) hashVersions(ctx context.Context, at Sequence) error {
	var remaining KeyRange
	for {
		h.pin.Renew()
		h.versions, h.sizeBytes = h.versions[:0], 0
		err := h.store.options.Scheduler.RunStep(ctx, admission.Maintenance, admission.NoClient, func() error {
			if err := h.store.VisitVersions(remaining, at, h.addVersion); err != nil {
				return err
			}
			return h.store.ReadValues(h.versions, func(index int, value []byte) {
				h.buffer = h.versions[index].AppendKeyValue(h.buffer[:0], value, 0)
				h.buffer = binary.LittleEndian.AppendUint32(h.buffer, uint32(len(h.buffer)))
				h.checksum = crc32.Update(h.checksum, castagnoliTable, h.buffer)
			})
		})
		if err != nil || len(h.versions) == 0 {
			return err
		}
		remaining.Start = GetSuccessorKey(h.versions[len(h.versions)-1].Key)
	}
}
