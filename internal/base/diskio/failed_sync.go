package diskio

import "github.com/cockroachdb/pebble/v2/vfs"

// WithFullSyncHandler returns fs with syncs that call handleFailure, which may block, before they return the error of a full disk.
// It leaves out the optional files of SpaceWaiter, whose writers free their space after an error.
// Pebble cannot survive that error for its manifest, whose bytes are therefore written and synced again, until a call has returned isFinal.
func WithFullSyncHandler(fs vfs.FS, handleFailure func() (isFinal bool)) vfs.FS {
	return syncHandlerFS{fs, handleFailure}
}

type syncHandlerFS struct {
	vfs.FS
	handleFailure func() (isFinal bool)
}

func (f syncHandlerFS) wrapFile(file vfs.File, err error, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err != nil || isOptionalCategory(category) {
		return file, err
	}
	return syncHandlerFile{file, f.handleFailure}, nil
}

func (f syncHandlerFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err == nil && category == manifestCategory {
		return &rewritingFile{File: file, handleFailure: f.handleFailure}, nil
	}
	return f.wrapFile(file, err, category)
}

func (f syncHandlerFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(file, err, category)
}

func (f syncHandlerFS) OpenDir(path string) (vfs.File, error) {
	file, err := f.FS.OpenDir(path)
	return f.wrapFile(file, err, vfs.WriteCategoryUnspecified)
}

func (f syncHandlerFS) Unwrap() vfs.FS { return f.FS }

type syncHandlerFile struct {
	vfs.File
	handleFailure func() (isFinal bool)
}

func (f syncHandlerFile) handleResult(err error) error {
	if IsDiskFull(err) {
		f.handleFailure()
	}
	return err
}

func (f syncHandlerFile) Sync() error { return f.handleResult(f.File.Sync()) }

func (f syncHandlerFile) SyncData() error { return f.handleResult(f.File.SyncData()) }

func (f syncHandlerFile) SyncTo(length int64) (isFullSync bool, _ error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.handleResult(err)
}
