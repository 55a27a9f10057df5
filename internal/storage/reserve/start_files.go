package reserve

import (
	"levee.example/levee/internal/base/diskio"
)

const (
	// startDirectoryName is the subdirectory of DirectoryName that holds the files of Options.StartBytes.
	startDirectoryName = "start"
	// startFileBytes is small, because a start writes little, and another program can take the rest of each released file.
	startFileBytes = 32 << 10
)

// refillStartFilesLocked allocates the missing part of StartBytes if the disk has that much beside MinUnallocatedBytes.
func (r *Reserve) refillStartFilesLocked() error {
	if r.startFiles.isUnsupported || r.startFiles.getSizeBytes()+startFileBytes > r.options.StartBytes {
		return nil
	}
	unallocatedBytes, err := diskio.GetFreeBytes(r.options.FS, r.options.DataDirectory)
	if err != nil || unallocatedBytes-r.options.StartBytes < r.options.MinUnallocatedBytes {
		return err
	}
	if err := r.startFiles.allocateFiles(r.options.StartBytes); !diskio.IsDiskFull(err) {
		return err
	}
	return nil
}

// ReleaseForStart is ReleaseForWrite for the small writes of a start or a stop. keptBytes applies to GetStartBytes.
// That stays near StartBytes until the rest of the reserve is used up, because larger files are divided as needed.
func (r *Reserve) ReleaseForStart(cause error, keptBytes int64) (isReleased bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if sizeBytes := r.startFiles.getSizeBytes(); sizeBytes < r.options.StartBytes && r.releaseFileLocked(&r.files, cause, 0) {
		// The write gets whatever this does not allocate.
		_ = r.startFiles.allocateFiles(sizeBytes + r.options.FileBytes - startFileBytes)
		return true
	}
	return r.releaseFileLocked(&r.startFiles, cause, keptBytes)
}

// GetStartBytes returns the space that only ReleaseForStart releases.
func (r *Reserve) GetStartBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.startFiles.getSizeBytes()
}
