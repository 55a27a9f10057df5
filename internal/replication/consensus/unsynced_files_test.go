package consensus

import "github.com/cockroachdb/pebble/v2/vfs"

// newUnsyncedFileSystem is newRealFileSystem for tests, whose duration must not depend on the disk's latency.
func (c *testCluster) newUnsyncedFileSystem() (vfs.FS, string) {
	fileSystem, directory := c.newRealFileSystem()
	return unsyncedFileSystem{fileSystem}, directory
}

// unsyncedFileSystem omits the syncs of directories and of the files that it has created.
type unsyncedFileSystem struct{ vfs.FS }

func (s unsyncedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	return unsyncedFile{file}, err
}

func (s unsyncedFileSystem) OpenDir(name string) (vfs.File, error) {
	file, err := s.FS.OpenDir(name)
	return unsyncedFile{file}, err
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }
