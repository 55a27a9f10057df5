package space

import (
	"errors"
	"time"
)

// Besides the reserve file, a Disk has two reserves that neither another program nor a hidden user quota can take:
//   - The deletion reserve allocates the space for deletions. It counts as free, and is released as any write needs it.
//   - The log reserve lets the log complete the entries that it has accepted when the last free byte goes, because
//     votes wait behind them. It does not count as free, and only a failed write of the log releases it.
//
// Their sizes are fractions of the margin.
const (
	deletionReserveName = "reserve.deletions"
	logReserveName      = "reserve.log"

	deletionReserveFileDivisor = 16
	// maxHeadroomDivisor limits what the deletion reserve has for the leased keys that are not measured yet.
	maxHeadroomDivisor    = 2
	logReserveDivisor     = 8
	logReserveFileDivisor = 64
	// minUnallocatedDivisor gives the free space that the reserves leave for the writes between two measurements.
	minUnallocatedDivisor = 2
)

// enableSecondaryReserves requires version.Format3, because an earlier release would never delete their files.
func (d *Disk) enableSecondaryReserves() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasSecondaryReserves = true
}

// resizeSecondaryReservesLocked requires a current freeBytes, and updates it.
func (d *Disk) resizeSecondaryReservesLocked() error {
	if !d.hasSecondaryReserves {
		return nil
	}
	deletions, log := &d.deletionReserve, &d.logReserve
	previousDeletionBytes, previousLogBytes := deletions.getSizeBytes(), log.getSizeBytes()
	allocatableBytes := d.freeBytes - d.marginBytes/minUnallocatedDivisor
	missingLogBytes := max(min(d.marginBytes/logReserveDivisor-previousLogBytes, allocatableBytes), 0)
	allocatableBytes -= missingLogBytes
	targetBytes := d.deletionBytes + min(d.leasedBytes, d.marginBytes/maxHeadroomDivisor) + deletions.fileBytes - 1
	err := errors.Join(
		// One excess file stays, so that a size near a multiple of fileBytes causes no repeated allocation.
		deletions.releaseFiles(min(targetBytes+deletions.fileBytes, allocatableBytes)),
		log.allocateFiles(previousLogBytes+missingLogBytes),
		deletions.allocateFiles(min(targetBytes, allocatableBytes)))
	if err == nil && deletions.getSizeBytes() == previousDeletionBytes && log.getSizeBytes() == previousLogBytes {
		return nil
	}
	d.quota.recordFailure(err)
	d.quota.measuredAt = time.Time{}
	return errors.Join(err, d.readFreeBytesLocked())
}

// GetDeletionReserveBytes returns the allocated space that the Disk releases while the free space falls.
func (d *Disk) GetDeletionReserveBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.deletionReserve.getSizeBytes()
}

// releaseLogReserveFile releases one file at a time, because another program may take what the log does not use at once.
func (d *Disk) releaseLogReserveFile() (isReleased bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.logReserve.fileCount > 0 && d.logReserve.releaseFiles(d.logReserve.getSizeBytes()-1) == nil
}
