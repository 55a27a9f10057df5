package backup

import (
	"slices"
	"time"
)

// findLostObject returns the name of the newest snapshot if that is missing, or else that of the last missing segment after the oldest snapshot, or "".
func (c *catalog) findLostObject() string {
	if c.head.SnapshotName > c.getNewestSnapshot().GetName() {
		return c.head.SnapshotName
	}
	// A listing can omit a segment that is stored meanwhile, but none that the head names.
	for index := c.head.LastIndex; len(c.snapshots) > 0 && index >= c.snapshots[0].firstIndex; index-- {
		if _, isListed := slices.BinarySearch(c.segmentIndexes, index); !isListed {
			return index.getName()
		}
	}
	return ""
}

// reportLostObjects records a gap once after another program, such as a bucket's lifecycle rule, has deleted objects.
func (r *recorder) reportLostObjects(archive *catalog) {
	if name := archive.findLostObject(); name != "" && name != r.lostName {
		r.lostName = name
		r.metrics.recordGap(time.Now())
		r.logger.Error("the archive has lost an object; `levee backup verify` prints what can be restored", "name", name)
	}
}
