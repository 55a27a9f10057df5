package datadir

import (
	"slices"

	"levee.example/levee/internal/base/diskio"
)

const (
	// replacementMarkerName is in a generation from Activate until RemoveOldGenerations.
	replacementMarkerName = "replacement"
	// recoveredMarkerName is in a quarantined generation once the member has recovered from its peers.
	recoveredMarkerName = "recovered"
)

// quarantineUnreplacedGenerations sets the lower generations aside, unless Activate has replaced them.
// An operator has then put them there, and one may be the only copy of the data.
func (d *Directory) quarantineUnreplacedGenerations(numbers []uint64) error {
	if isReplacement, err := d.hasMarker(d.getMarkerPath(generationPrefix, d.generationNumber, replacementMarkerName)); isReplacement || err != nil {
		return err
	}
	// Earlier releases write no replacement marker, but a member's snapshot is unconfirmed until it has removed its predecessor.
	isCopy, err := d.IsUnconfirmedCopy()
	if err != nil {
		return err
	}
	for _, number := range numbers {
		if isReplaced := isCopy && number == d.generationNumber-1; number < d.generationNumber && !isReplaced {
			if err := d.renameToQuarantine(number); err != nil {
				return err
			}
		}
	}
	return nil
}

// renameToQuarantine keeps the number of the generation, unless a quarantined one has it.
func (d *Directory) renameToQuarantine(number uint64) error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	quarantinedNumber := number
	if numbers := parseNumbers(names, quarantinePrefix); slices.Contains(numbers, number) {
		quarantinedNumber = slices.Max(numbers) + 1
	}
	// The generation may have been quarantined before.
	if err := d.removeMarker(d.getMarkerPath(generationPrefix, number, recoveredMarkerName)); err != nil {
		return err
	}
	if err := d.fs.Rename(d.newGeneration(generationPrefix, number).Path, d.newGeneration(quarantinePrefix, quarantinedNumber).Path); err != nil {
		return err
	}
	return diskio.SyncDirectory(d.fs, d.path)
}

// isRecovered reports false if the marker is unreadable.
func (d *Directory) isRecovered(quarantinedNumber uint64) bool {
	isMarked, _ := d.hasMarker(d.getMarkerPath(quarantinePrefix, quarantinedNumber, recoveredMarkerName))
	return isMarked
}

func (d *Directory) listUnrecoveredNumbers() ([]uint64, error) {
	names, err := d.fs.List(d.path)
	return slices.Sorted(slices.Values(slices.DeleteFunc(parseNumbers(names, quarantinePrefix), d.isRecovered))), err
}

// ListUnrecoveredQuarantines returns the paths of the quarantined generations that MarkQuarantinesRecovered has not marked,
// in ascending order of their numbers. Each may have the only copy of an acknowledged write.
func (d *Directory) ListUnrecoveredQuarantines() (paths []string, _ error) {
	numbers, err := d.listUnrecoveredNumbers()
	for _, number := range numbers {
		paths = append(paths, d.newGeneration(quarantinePrefix, number).Path)
	}
	return paths, err
}

// MarkQuarantinesRecovered lets the next Quarantine remove the quarantined generations that precede the active one.
// The member must have been Verified with the active one.
func (d *Directory) MarkQuarantinesRecovered() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	numbers, err := d.listUnrecoveredNumbers()
	for _, number := range numbers {
		if err == nil && number < d.generationNumber {
			err = diskio.ReplaceFile(d.fs, d.getMarkerPath(quarantinePrefix, number, recoveredMarkerName), nil)
		}
	}
	return err
}

func (d *Directory) getMarkerPath(prefix string, number uint64, markerName string) string {
	return d.fs.PathJoin(d.newGeneration(prefix, number).Path, markerName)
}

// removeMarker durably removes the file at path, if it exists.
func (d *Directory) removeMarker(path string) error {
	if exists, err := d.hasMarker(path); !exists {
		return err
	}
	if err := d.fs.Remove(path); err != nil {
		return err
	}
	return diskio.SyncDirectory(d.fs, d.fs.PathDir(path))
}
