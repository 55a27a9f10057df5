package changes

// A FenceID has 16 bits of fenceMarker, 24 bits of the target's cluster ID, and the session's number.
const (
	fenceMarker          = 0xfe9c
	fenceSessionBitCount = 24
	fenceMarkerShift     = 48
)

// FenceID is the member ID of the CORRUPT alarm by which a cutover fences its source.
type FenceID uint64

// NewFenceID returns the ID for a session of the target.
func NewFenceID(targetClusterID uint64, session uint32) FenceID {
	const sessionMask = 1<<fenceSessionBitCount - 1
	return FenceID(fenceMarker<<fenceMarkerShift | targetClusterID>>(64-fenceMarkerShift)&^sessionMask | uint64(session)&sessionMask)
}

// IsValid reports whether NewFenceID can return id.
func (id FenceID) IsValid() bool { return id>>fenceMarkerShift == fenceMarker }

// Precedes reports whether id belongs to an earlier session of the same target as other.
func (id FenceID) Precedes(other FenceID) bool {
	return id>>fenceSessionBitCount == other>>fenceSessionBitCount && id < other
}
