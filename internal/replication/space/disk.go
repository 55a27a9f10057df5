// Package space keeps a member within its quota and its disk. docs/space.md describes the behavior.
package space

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	reserveName = "reserve"
	// The reserve and the margin are each maxReserveBytes, or these fractions of a small file system.
	reserveDivisor  = 3
	marginDivisor   = 16
	maxReserveBytes = 256 << 20
	// A member that accepts entries has at least this fraction of the margin free.
	exhaustedMarginDivisor = 8
	// The deletion of this fraction of the keys without a lease always fits.
	deletableKeyDivisor = 8
	// minStartBytes covers the files that opening the log and the store creates.
	minStartBytes = 1 << 20

	// writeRetryInterval separates the attempts of a write that fails with ENOSPC.
	writeRetryInterval = 50 * time.Millisecond
	warningInterval    = 30 * time.Second
)

// Disk watches the file system of a data directory. It keeps a reserve file while space is available, and
// deletes it when the disk is nearly full, so that votes, deletes and compaction can still write.
// It is safe for concurrent use.
type Disk struct {
	fs        vfs.FS
	directory string
	// The reserve is deleted when less than marginBytes are free beside it.
	reserveBytes, marginBytes int64
	logger                    *slog.Logger
	warning                   rate.Sometimes
	isStopping                atomic.Bool

	// mutex serializes measurements and protects the fields below. The reserve file exists exactly while
	// space is consensus.DiskSpaceAvailable.
	mutex sync.Mutex
	space consensus.DiskSpace
	// freeBytes includes deletionReserve.
	freeBytes int64
	// deletionBytes of freeBytes are kept for the tombstones of the live keys, in addition to the reserve.
	// leasedBytes of those are for the keys that have a lease.
	deletionBytes, leasedBytes int64
	// allocatedBytes is the space that deleting the reserve file frees.
	allocatedBytes int64
	quota          quotaProbe

	hasSecondaryReserves        bool
	deletionReserve, logReserve reserveFiles
}

// OpenDisk must precede all other writes to directory, which the caller has locked. It returns
// ENOSPC if the member cannot start even without the reserve.
func OpenDisk(fs vfs.FS, directory string, logger *slog.Logger) (*Disk, error) {
	d := &Disk{fs: fs, directory: directory, logger: logger, warning: rate.Sometimes{Interval: warningInterval}}
	// The existing reserve can have another size, or can have lost its blocks in a copy of the directory.
	d.quota = quotaProbe{fs: fs, path: fs.PathJoin(directory, quotaProbeName)}
	d.deletionReserve = reserveFiles{fs: fs, directory: fs.PathJoin(directory, deletionReserveName)}
	d.logReserve = reserveFiles{fs: fs, directory: fs.PathJoin(directory, logReserveName)}
	if err := errors.Join(d.deleteReserve(), fs.RemoveAll(d.quota.path), fs.RemoveAll(d.deletionReserve.directory)); err != nil {
		return nil, err
	}
	usage, err := fs.GetDiskUsage(directory)
	if err != nil {
		return nil, err
	}
	if usage.AvailBytes < minStartBytes {
		return nil, fmt.Errorf("a start needs %d free bytes in %s, and %d are free: %w", minStartBytes, directory, usage.AvailBytes, syscall.ENOSPC)
	}
	if err := fs.RemoveAll(d.logReserve.directory); err != nil {
		return nil, err
	}
	d.reserveBytes = int64(min(usage.TotalBytes/reserveDivisor, maxReserveBytes))
	d.marginBytes = diskio.AlignUp(int64(min(usage.TotalBytes/marginDivisor, maxReserveBytes)))
	d.deletionReserve.fileBytes, d.logReserve.fileBytes = d.marginBytes/deletionReserveFileDivisor, d.marginBytes/logReserveFileDivisor
	if usage.AvailBytes >= uint64(d.reserveBytes+d.marginBytes) {
		if err = d.createReserve(); !errors.Is(err, syscall.EDQUOT) {
			return d, err
		}
		d.quota.recordFailure(err)
	}
	d.freeBytes = int64(usage.AvailBytes)
	return d, d.changeSpaceLocked(consensus.DiskSpaceLow)
}

// getNextSpaceLocked leaves each state at a higher threshold than it enters it.
func (d *Disk) getNextSpaceLocked() consensus.DiskSpace {
	switch {
	case d.space == consensus.DiskSpaceAvailable && d.freeBytes-d.deletionBytes < d.marginBytes:
		return consensus.DiskSpaceLow
	case d.space == consensus.DiskSpaceAvailable || d.freeBytes-d.deletionBytes >= d.reserveBytes+d.marginBytes+d.marginBytes/4:
		return consensus.DiskSpaceAvailable
	case d.freeBytes < d.marginBytes/exhaustedMarginDivisor || d.space == consensus.DiskSpaceExhausted && d.freeBytes < d.marginBytes/4:
		return consensus.DiskSpaceExhausted
	default:
		return consensus.DiskSpaceLow
	}
}

// measureSpace also creates or deletes the reserve. It keeps the previous result if that fails.
// While space is available, freeBytes excludes what is kept for deletions.
func (d *Disk) measureSpace() (space consensus.DiskSpace, freeBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.refreshLocked(); err != nil {
		d.warning.Do(func() { d.logger.Warn("could not maintain the disk reserve", "error", err) })
	}
	if d.space == consensus.DiskSpaceAvailable {
		return d.space, d.freeBytes - d.deletionBytes
	}
	return d.space, d.freeBytes
}

// getUsableBytes returns the part of freeBytes that entries can take without exhausting the disk.
// It is at least 1, because zero means to the leader that no reserve is in use.
func (d *Disk) getUsableBytes(freeBytes int64) int64 {
	return max(freeBytes-d.marginBytes/exhaustedMarginDivisor, 1)
}

func (d *Disk) refreshLocked() error {
	if err := d.readFreeBytesLocked(); err != nil {
		return err
	}
	// The reserve file is released before the deletion reserve, and allocated after the excess of that is released.
	if d.space == consensus.DiskSpaceAvailable {
		return errors.Join(d.updateSpaceLocked(), d.resizeSecondaryReservesLocked())
	}
	return errors.Join(d.resizeSecondaryReservesLocked(), d.updateSpaceLocked())
}

func (d *Disk) updateSpaceLocked() error {
	next := d.getNextSpaceLocked()
	if next == d.space {
		return nil
	}
	return errors.Join(d.changeSpaceLocked(next), d.readFreeBytesLocked())
}

func (d *Disk) readFreeBytesLocked() error {
	freeBytes, err := diskio.GetFreeBytes(d.fs, d.directory)
	if err == nil {
		d.freeBytes = min(freeBytes, d.quota.measureBytes(d.deletionBytes+d.reserveBytes+2*d.marginBytes, d.marginBytes/8)) + d.deletionReserve.getSizeBytes()
	}
	return err
}

func (d *Disk) changeSpaceLocked(next consensus.DiskSpace) error {
	changeReserve := d.deleteReserve
	if next == consensus.DiskSpaceAvailable {
		changeReserve = d.createReserve
	}
	d.quota.measuredAt = time.Time{}
	if err := changeReserve(); err != nil {
		d.quota.recordFailure(err)
		return err
	}
	switch d.space = next; next {
	case consensus.DiskSpaceAvailable:
		d.logger.Info("the disk has free space again", "free_bytes", d.freeBytes)
	case consensus.DiskSpaceLow:
		d.logger.Warn("the disk is nearly full; this member now writes to its reserve", "free_bytes", d.freeBytes)
	default:
		d.logger.Warn("the disk is full; this member accepts no entries until it has free space", "free_bytes", d.freeBytes)
	}
	return nil
}

func (d *Disk) getReservePath() string { return d.fs.PathJoin(d.directory, reserveName) }

func (d *Disk) createReserve() error {
	// Without fallocate the file stays empty, and only the free space threshold protects the disk.
	isAllocated, err := createAllocatedFile(d.fs, d.getReservePath(), d.reserveBytes)
	if isAllocated {
		d.allocatedBytes = d.reserveBytes
	}
	return err
}

func (d *Disk) deleteReserve() error {
	d.allocatedBytes = 0
	if err := d.fs.Remove(d.getReservePath()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// WrapFS returns fs with writes that delete the reserve and wait, instead of failing with ENOSPC. Another
// program can fill the disk between two measurements, and neither the log nor Pebble survives that error.
func (d *Disk) WrapFS(fs vfs.FS) vfs.FS { return d.wrapFS(fs, false) }

// WrapLogFS is WrapFS for the Raft log, whose writes use the log reserve before they wait.
func (d *Disk) WrapLogFS(fs vfs.FS) vfs.FS { return d.wrapFS(fs, true) }

func (d *Disk) wrapFS(fs vfs.FS, usesLogReserve bool) vfs.FS {
	return diskio.WithSpaceWaiter(fs, func(cause error, isOptional bool) bool {
		d.quota.recordFailure(cause)
		hadDeletionReserve := d.GetDeletionReserveBytes() > 0
		if space, _ := d.measureSpace(); space == consensus.DiskSpaceExhausted && usesLogReserve && !isOptional && d.releaseLogReserveFile() {
			return true
		}
		d.warning.Do(func() { d.logger.Warn("a write waits for disk space", "directory", d.directory) })
		// An optional write is delayed too, because Pebble repeats a failed flush at once.
		time.Sleep(writeRetryInterval)
		return (!isOptional || hadDeletionReserve) && !d.isStopping.Load()
	})
}

// StopWaiting makes the writes of WrapFS fail on a full disk, so that the member can stop.
func (d *Disk) StopWaiting() { d.isStopping.Store(true) }

// GetMaxStepBytes returns the most space that one step of the storage may take, such as a log segment or a
// merge, so that it fits beside the others in the margin.
func (d *Disk) GetMaxStepBytes() int64 { return d.marginBytes / 4 }

// GetSpareBytes returns the free space that optional uses may take, such as the log for a slow member.
func (d *Disk) GetSpareBytes() int64 {
	space, freeBytes := d.measureSpace()
	if space != consensus.DiskSpaceAvailable {
		return 0
	}
	return max(freeBytes-2*d.marginBytes, 0)
}

// IsNearlyFull reports whether there are no spare bytes. It turns true one margin before the reserve is deleted.
func (d *Disk) IsNearlyFull() bool { return d.GetSpareBytes() == 0 }

// IsUsingReserve reports whether the reserve is deleted.
func (d *Disk) IsUsingReserve() bool {
	space, _ := d.measureSpace()
	return space != consensus.DiskSpaceAvailable
}

// GetUsableReserveBytes returns the part of the reserve file that writes can take without exhausting the disk.
func (d *Disk) GetUsableReserveBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(d.allocatedBytes-d.marginBytes/exhaustedMarginDivisor, 0)
}

// UpdateReserves releases or allocates the reserves now, for a writer that can fill the margin between two periodic measurements.
func (d *Disk) UpdateReserves() { d.measureSpace() }

// setDeletionSizes keeps room for the expiry of all leases, and for deleting a part of the other keys. The deletions of
// the compaction revision count toward that part, because no compaction frees their rows before the next write.
func (d *Disk) setDeletionSizes(sizes mvcc.DeletionSizes) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.leasedBytes = sizes.LeasedBytes
	d.deletionBytes = sizes.LeasedBytes + max(sizes.UnleasedBytes/deletableKeyDivisor-sizes.RetainedBytes, 0)
}

// getDeletionCapacity leaves the margin for the rows that are not flushed yet, and for the compaction that follows.
// The leased keys need only the second half of it, because their sum is known in advance.
func (d *Disk) getDeletionCapacity() deletionCapacity {
	d.measureSpace()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	capacity := deletionCapacity{SharedBytes: d.freeBytes + d.allocatedBytes - d.marginBytes, IsDiskExhausted: d.space == consensus.DiskSpaceExhausted}
	if d.leasedBytes <= capacity.SharedBytes+d.marginBytes/2 {
		capacity.SharedBytes, capacity.LeasedBytes = capacity.SharedBytes-d.leasedBytes, d.leasedBytes
	}
	capacity.SharedBytes = max(capacity.SharedBytes, 0)
	return capacity
}

// GetWorkingSpaceBytes returns the size of a new file that will replace existing ones.
func (d *Disk) GetWorkingSpaceBytes() int64 {
	space, freeBytes := d.measureSpace()
	if space == consensus.DiskSpaceAvailable {
		return max(freeBytes-2*d.marginBytes, d.GetMaxStepBytes())
	}
	return freeBytes * 3 / 4
}
