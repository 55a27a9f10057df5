package space

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

const (
	// writeRetryInterval separates the attempts of a write for which the reserve has no space either.
	writeRetryInterval = 50 * time.Millisecond
	// The first maxStartLogReleaseCount releases for the log after a start count as part of it, because they store its first vote and entry.
	maxStartLogReleaseCount = 4
)

// WrapFS returns fs with writes that take space from the reserve and then wait, instead of failing with ENOSPC.
// Neither the log nor Pebble survives that error.
func (d *Disk) WrapFS(fs vfs.FS) vfs.FS {
	return diskio.WithSpaceWaiter(d.delaySyncErrors(fs), func(cause error, isOptional bool) bool {
		// The hard links of a backup keep the inputs of each compaction, so even Pebble's own could use up the reserve.
		if d.measureUsage().usableBytes < d.limits.backupBytes && d.AbortBackups() {
			time.Sleep(writeRetryInterval)
			return true
		}
		// A write that was waiting at the stop has not tried the log's part of the reserve yet.
		wasRunning := !d.IsStopping()
		return d.releaseForStore(cause, isOptional) || d.waitForSpace(isOptional) || wasRunning && !isOptional
	})
}

// WrapLogFS is WrapFS for the Raft log, whose required writes can take all of the reserve.
func (d *Disk) WrapLogFS(fs vfs.FS) vfs.FS {
	return diskio.WithSpaceWaiter(d.delaySyncErrors(fs), func(cause error, isOptional bool) bool {
		return !isOptional && d.releaseForLog(cause) || d.waitForSpace(isOptional)
	})
}

func (d *Disk) releaseForLog(cause error) (isReleased bool) {
	if !d.hasStarted.Load() {
		return d.reserve.ReleaseForStart(cause, 0)
	}
	return d.startLogReleaseCount.Add(1) <= maxStartLogReleaseCount && d.reserve.ReleaseForStart(cause, minStartBytes) || d.reserve.ReleaseForWrite(cause, 0)
}

// WrapDirectoryFS is WrapFS for the identity and for snapshots, whose writes fail instead of waiting.
func (d *Disk) WrapDirectoryFS(fs vfs.FS) vfs.FS {
	return diskio.WithSpaceWaiter(fs, func(cause error, _ bool) bool { return d.releaseForStore(cause, false) })
}

// releaseForStore leaves the log's part of the reserve while the member runs. Without it, a full member could not start to vote, close its store or discard its data.
func (d *Disk) releaseForStore(cause error, isOptional bool) (isReleased bool) {
	if !d.hasStarted.Load() && !isOptional {
		return d.reserve.ReleaseForStart(cause, 0)
	} else if d.IsStopping() && !isOptional {
		return d.reserve.ReleaseForStart(cause, minStartBytes)
	}
	return d.reserve.ReleaseForWrite(cause, d.limits.logBytes)
}

func (d *Disk) waitForSpace(isOptional bool) (shouldRetry bool) {
	d.failedWriteCount.Add(1)
	d.warning.Do(func() { d.logger.Warn("a write waits for disk space", "directory", d.directory) })
	// An optional write is delayed too, because Pebble repeats a failed flush at once.
	time.Sleep(writeRetryInterval)
	return !isOptional && !d.isStopping.Load()
}

// GetFailedWriteCount implements mvcc.DiskReserve.
func (d *Disk) GetFailedWriteCount() uint64 { return d.failedWriteCount.Load() }

// StopWaiting makes the writes of WrapFS fail on a full disk, so that the member can stop.
func (d *Disk) StopWaiting() { d.isStopping.Store(true) }

// IsStopping reports whether StopWaiting was called.
func (d *Disk) IsStopping() bool { return d.isStopping.Load() }
