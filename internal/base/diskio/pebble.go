package diskio

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WithOrderedMarkers returns fs for use by Pebble, which creates a MANIFEST and
// then the marker file that names it, and syncs their directory only afterwards.
// A file system without a journal can persist the marker alone, and the database
// then does not open. The result syncs the directory before it creates a marker.
func WithOrderedMarkers(fs vfs.FS) vfs.FS { return orderedMarkerFS{fs} }

type orderedMarkerFS struct{ vfs.FS }

func (f orderedMarkerFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(path), "marker.") {
		if err := SyncDirectory(f.FS, f.PathDir(path)); err != nil {
			return nil, err
		}
	}
	return f.FS.Create(path, category)
}

func (f orderedMarkerFS) Unwrap() vfs.FS { return f.FS }
