package mvcc

import "context"

// maxUnadmittedReadBytes is the part of a read's buffers that the working memory of its worker covers.
const maxUnadmittedReadBytes = 128 << 10

// estimateReadBytes returns an upper bound of a valueReader's buffers for versions: a group as read and as copied, and one decoded value.
func estimateReadBytes(versions []Version) int64 {
	var encodedBytes, maxValueBytes int64
	for index := range versions {
		encodedBytes += int64(versions[index].address.encodedSizeBytes)
		maxValueBytes = max(maxValueBytes, int64(versions[index].ValueSizeBytes))
	}
	return 2*min(encodedBytes, max(maxGroupSizeBytes, maxValueBytes)) + maxValueBytes
}

// admitValueRead waits for the memory of a read of versions, and returns what the caller must release to engine.valueReadMemory.
// The reads of the Writer and of the copier never wait, because there is only one of each.
func (e *engine) admitValueRead(versions []Version) (chargedBytes int64) {
	if chargedBytes = min(estimateReadBytes(versions)-maxUnadmittedReadBytes, e.limits.valueReadBytes); chargedBytes <= 0 {
		return 0
	}
	_ = e.valueReadMemory.Acquire(context.Background(), chargedBytes) // It fails only when its context ends.
	return chargedBytes
}
