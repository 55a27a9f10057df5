package mvcc

import "context"

// VerifyValues reads the value of every version that is live at or after the compaction revision, from a store that
// does not change meanwhile. It passes the encoded bytes so far to reportProgress.
func (s *Store) VerifyValues(ctx context.Context, reportProgress func(readBytes int64)) error {
	var readBytes int64
	// verifyBatches calls visitAfter, with the last version of the previous batch, until it visits nothing.
	verifyBatches := func(visitAfter func(last *Version, visit func(*Version) bool) error) error {
		for last := (*Version)(nil); ctx.Err() == nil; reportProgress(readBytes) {
			var batch []Version
			endBytes := readBytes + maxGroupSizeBytes
			err := visitAfter(last, func(version *Version) bool {
				batch, readBytes = append(batch, version.Clone()), readBytes+int64(len(version.Key))+int64(version.address.encodedSizeBytes)
				return readBytes < endBytes && len(batch) < maxGroupVersionCount
			})
			if err != nil || len(batch) == 0 {
				return err
			}
			if err := s.ReadValues(batch, func(int, []byte) {}); err != nil {
				return err
			}
			last = &batch[len(batch)-1]
		}
		return ctx.Err()
	}
	current, compacted := s.GetRevisions()
	first := AtRevision(max(compacted, 1))
	err := verifyBatches(func(last *Version, visit func(*Version) bool) error {
		var remaining KeyRange
		if last != nil {
			remaining.Start = GetSuccessorKey(last.Key)
		}
		return s.VisitVersions(remaining, first, visit)
	})
	if err != nil {
		return err
	}
	return verifyBatches(func(last *Version, visit func(*Version) bool) error {
		from := first
		if last != nil {
			from = last.Sequence
		}
		// A shared value was read for the preceding version of its key.
		return s.VisitEvents(from.GetSuccessor(), current, func(event *Event) bool { return event.Version.hasSharedValue() || visit(&event.Version) })
	})
}
