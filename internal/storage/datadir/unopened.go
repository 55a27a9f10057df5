package datadir

import "github.com/cockroachdb/pebble/v2/vfs"

// ReadIdentityAt is Directory.ReadIdentity for the data directory at path. It neither locks nor changes that directory.
func ReadIdentityAt(path string) ([]byte, error) {
	return (&Directory{fs: vfs.Default, path: path}).ReadIdentity()
}
