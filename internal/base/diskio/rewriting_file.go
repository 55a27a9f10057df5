package diskio

import "github.com/cockroachdb/pebble/v2/vfs"

// manifestCategory is that of Pebble's manifest, which it writes with Write and Sync, from one goroutine at a time.
const manifestCategory vfs.DiskWriteCategory = "pebble-manifest"

// rewritingFile repeats a Sync that finds no space. A failed one can leave pages clean that are not stored, so it first writes their bytes again.
type rewritingFile struct {
	vfs.File
	handleFailure func() (isFinal bool)
	// unsynced is the content from syncedBytes on.
	syncedBytes int64
	unsynced    []byte
}

func (f *rewritingFile) Write(data []byte) (int, error) {
	// File.Write may modify data.
	start := len(f.unsynced)
	f.unsynced = append(f.unsynced, data...)
	count, err := f.File.Write(data)
	f.unsynced = f.unsynced[:start+count]
	return count, err
}

func (f *rewritingFile) Sync() error {
	err := f.File.Sync()
	for isFinal := false; IsDiskFull(err) && !isFinal; {
		// The last attempt succeeds if the member stops because another file's sync had failed.
		isFinal = f.handleFailure()
		if _, err = f.WriteAt(f.unsynced, f.syncedBytes); err == nil {
			err = f.File.Sync()
		}
	}
	if err == nil {
		f.syncedBytes, f.unsynced = f.syncedBytes+int64(len(f.unsynced)), nil
	}
	return err
}
