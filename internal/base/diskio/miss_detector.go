package diskio

import "time"

// maxCachedReadTime is above the time of a small read from the page cache, and below that from most disks.
const maxCachedReadTime = 100 * time.Microsecond

// MissDetector notices the first of a series of buffered reads that waits for the disk. Prefetching
// the rest of the series then gives the disk a deep queue, and costs nothing while reads are cached.
type MissDetector struct {
	lastReadTime time.Time
	hasMissed    bool
}

// CheckLastRead is called before each read. It returns true at most once: when the preceding read was slow.
func (d *MissDetector) CheckLastRead() bool {
	if d.hasMissed {
		return false
	}
	now := time.Now()
	d.hasMissed = !d.lastReadTime.IsZero() && now.Sub(d.lastReadTime) > maxCachedReadTime
	d.lastReadTime = now
	return d.hasMissed
}
