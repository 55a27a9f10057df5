package valuestore

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	serialNumberBits = 40
	saltBits         = 64 - serialNumberBits
	saltSeparator    = "-"
)

// fileSalt ties the checksum of a block to its file and offset. Otherwise, the blocks of a deleted file
// would be valid in a new one after a lost write. It is 0 in files from before format version 3.
type fileSalt uint32

// addRandomSalt returns the fileDescriptor.Number of a new file.
func addRandomSalt(serialNumber uint64) uint64 {
	return serialNumber | (1+rand.Uint64N(1<<saltBits-1))<<serialNumberBits
}

// getChecksumMask returns the value with which the checksum of the block at offset is XORed.
func (s fileSalt) getChecksumMask(offset int64) uint32 {
	if s == 0 {
		return 0
	}
	return uint32(s) + uint32(offset)
}

func (s fileSalt) formatNameSuffix() string {
	if s == 0 {
		return ""
	}
	return fmt.Sprintf("%s%06x", saltSeparator, uint32(s))
}

// parseFileSalt returns the salt in the name of the run file at path.
func parseFileSalt(path string) (fileSalt, error) {
	_, digits, hasSalt := strings.Cut(strings.TrimSuffix(filepath.Base(path), runFileSuffix), saltSeparator)
	if !hasSalt {
		return 0, nil
	}
	salt, err := strconv.ParseUint(digits, 16, saltBits)
	if err != nil {
		return 0, fmt.Errorf("%w: salt in the file name: %w", ErrCorrupt, err)
	}
	return fileSalt(salt), nil
}
