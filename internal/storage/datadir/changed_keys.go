package datadir

import "levee.example/levee/internal/base/diskio"

const changedKeysName = "changed-keys"

// ReadChangedKeys returns what WriteChangedKeys last stored in the active generation, or nil.
func (d *Directory) ReadChangedKeys() ([]byte, error) {
	return d.readChecksummedFile(d.fs.PathJoin(d.GetGeneration().Path, changedKeysName))
}

// WriteChangedKeys atomically and durably stores a summary of the compacted history. It is
// inside the active generation, so it never describes the store of a restore or of another cluster.
func (d *Directory) WriteChangedKeys(summary []byte) error {
	d.mutex.Lock() // The generation must not be removed meanwhile.
	defer d.mutex.Unlock()
	return diskio.ReplaceFile(d.fs, d.getMarkerPath(generationPrefix, d.generationNumber, changedKeysName), prependChecksum(summary))
}
