package follow

import (
	"fmt"

	"github.com/dustin/go-humanize"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// diskMarginBytes is the free space that a member needs to accept Puts. It is smaller on a small file system. See docs/space.md.
const diskMarginBytes = 320 << 20

// reloadSizes describes a snapshot in the terms of a quota.
type reloadSizes struct {
	// addedBytes is the part of totalBytes that the target lacks, and addedKeyBytes the part of that which is no value.
	totalBytes, addedBytes, addedKeyBytes int64
}

// checkFit returns an error if a target with usage has no room for the snapshot. Otherwise it reports whether that also fits beside the target's keys.
func (s reloadSizes) checkFit(usage *pb.StatusResponse) (fitsBesideOldKeys bool, _ error) {
	freeBytes := usage.DbSizeQuota - usage.DbSize
	// Only a target without a quota reports two sizes. A compaction frees its disk too late for the reload.
	if usage.DbSize != usage.DbSizeInUse {
		// A key is stored three times, and merges need a quarter more.
		if requiredBytes := (s.addedBytes+2*s.addedKeyBytes)/4*5 + min(diskMarginBytes, usage.DbSizeQuota/4); requiredBytes > freeBytes {
			return false, fmt.Errorf("database space exceeded: the source's snapshot needs %s of free disk space, and the target has %s",
				humanize.IBytes(uint64(requiredBytes)), humanize.IBytes(uint64(freeBytes)))
		}
		return true, nil
	}
	if s.totalBytes > usage.DbSizeQuota {
		return false, fmt.Errorf("database space exceeded: the source's snapshot needs %s, and the target's quota or disk allows %s",
			humanize.IBytes(uint64(s.totalBytes)), humanize.IBytes(uint64(usage.DbSizeQuota)))
	}
	// The other half is for the deletions, and for the batches in flight.
	return s.addedBytes <= freeBytes/2, nil
}
