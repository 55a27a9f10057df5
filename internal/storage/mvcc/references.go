package mvcc

import (
	"fmt"

	"levee.example/levee/internal/storage/raftlog"
)

// verifyLoggedValues checks that the log has the values that the copier has skipped or not yet reached.
func (e *engine) verifyLoggedValues() error {
	copied, durable := e.copied.Load(), e.durable.Load()
	var neededSegment raftlog.SegmentID
	if holds := copied.getActiveHolds(durable); len(holds) > 0 {
		neededSegment = holds[0].segment
	}
	loggedBytes := copied.loggedBytes
	if loggedBytes < durable.loggedBytes {
		err := e.walkEvents(copied.through.GetSuccessor(), durable.lastEvent, nil, func(event *storedEvent) bool {
			sizeBytes := getCopySizeBytes(&event.Version)
			if loggedBytes += sizeBytes; sizeBytes > 0 && neededSegment == 0 {
				neededSegment = event.Version.address.position.GetSegmentID()
			}
			return loggedBytes < durable.loggedBytes
		})
		if err != nil {
			return err
		}
	}
	// Physical compaction never passes the copier, so an older manifest of the value store lacks runs.
	if loggedBytes < durable.loggedBytes {
		return fmt.Errorf("%w: the value store ends at event %s, but the index has reclaimed later events", ErrCorrupt, copied.through)
	}
	if firstSegment := e.options.Log.GetSegmentID(0); neededSegment != 0 && neededSegment < firstSegment {
		return fmt.Errorf("%w: the index refers to values in log segment %d, but the log starts at segment %d", ErrCorrupt, neededSegment, firstSegment)
	}
	return nil
}
