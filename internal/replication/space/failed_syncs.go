package space

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/reserve"
)

const (
	// syncProbeName is in the reserve's directory, where a start deletes what a kill leaves.
	syncProbeName = "probe"
	// syncProbeInterval separates two probes. Each writes minStartBytes.
	syncProbeInterval = time.Second
)

// delaySyncErrors returns fs on which a sync that finds no space acts like one on a hung disk, until a restart can succeed.
// It then returns its error. So the member serves reads meanwhile, and nothing ever relies on that sync.
func (d *Disk) delaySyncErrors(fs vfs.FS) vfs.FS {
	return diskio.WithFullSyncHandler(fs, func() (isFinal bool) {
		isWaiting := func() bool { return d.hasStarted.Load() && !d.IsStopping() }
		for isWaiting() && d.probeSync(fs) {
			d.AbortBackups()
			for range syncProbeInterval / writeRetryInterval {
				if !d.waitForSpace(false) {
					return true
				}
			}
		}
		// The delay also limits the attempts of a file that fails although the probe succeeds.
		return !isWaiting() || !d.waitForSpace(false)
	})
}

// probeSync reports whether the sync of a new file finds no space. A write that fails does not count, because a start can use the reserve for that.
func (d *Disk) probeSync(fs vfs.FS) (isFull bool) {
	d.probeMutex.Lock()
	defer d.probeMutex.Unlock()
	directory := fs.PathJoin(d.directory, reserve.DirectoryName)
	if fs.MkdirAll(directory, 0o700) != nil {
		return false
	}
	path := fs.PathJoin(directory, syncProbeName)
	file, err := fs.Create(path, diskio.WriteCategoryOptional)
	if err != nil {
		return false
	}
	for offset, block := 0, make([]byte, 16<<10); offset < minStartBytes && err == nil; offset += len(block) {
		_, err = file.WriteAt(block, int64(offset))
	}
	isFull = err == nil && diskio.IsDiskFull(file.Sync())
	_ = errors.Join(file.Close(), fs.Remove(path)) // The next probe or start replaces the file.
	return isFull
}
