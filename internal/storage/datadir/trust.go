package datadir

import (
	"bytes"
	"errors"
	"io"
	"os"

	"levee.example/levee/internal/base/diskio"
)

// trustMarkerName holds the token that the log had at the first of the consecutive starts with --trust-disk.
const trustMarkerName = "trusted"

// UseTrust records whether this start has --trust-disk, and reports whether that flag applies. Every recovery ends with a new
// logToken, so the flag applies to one recovery, however many starts that takes.
func (d *Directory) UseTrust(hasFlag bool, logToken [16]byte) (isTrusted bool, _ error) {
	path := d.getPath(trustMarkerName)
	file, err := d.fs.Open(path)
	switch isMissing := errors.Is(err, os.ErrNotExist); {
	case isMissing && hasFlag:
		return true, diskio.ReplaceFile(d.fs, path, logToken[:])
	case isMissing:
		return false, nil
	case err != nil:
		return false, err
	}
	defer diskio.CloseReadOnlyFile(file)
	if !hasFlag {
		return false, errors.Join(d.fs.Remove(path), diskio.SyncDirectory(d.fs, d.path))
	}
	trustedToken, err := io.ReadAll(file)
	return bytes.Equal(trustedToken, logToken[:]), err
}
