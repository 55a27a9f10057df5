// Package tablemask ties the bytes of a Pebble table to its name.
//
// Pebble's checksums do not cover a table's number, so after a lost write it would accept a deleted table's blocks that
// have the same offsets and sizes. Each table is therefore stored XORed with a mask: a hash of its name and a random salt.
package tablemask

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Magic ends every table that Pebble writes.
const Magic = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"

// Mask is XORed with every 8 bytes of a table. Its high half is the salt. It is 0 only for an unmasked table.
type Mask uint64

// IsTable reports whether path names a table.
func IsTable(path string) bool { return strings.HasSuffix(path, ".sst") }

// WrapFS returns fs in which tables are masked when written and unmasked when read. A table that
// is stored without a mask, or with that of another name, then does not end with Magic, so Pebble rejects it.
func WrapFS(fs vfs.FS) vfs.FS { return maskingFS{fs} }

type maskingFS struct{ vfs.FS }

func (f maskingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !IsTable(path) {
		return file, err
	}
	return WrapFile(file, path, rand.Uint32()), nil
}

func (f maskingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !IsTable(path) {
		return file, err
	}
	mask, err := ReadMask(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return WrapFile(file, path, uint32(mask>>32)), nil
}

func (f maskingFS) Unwrap() vfs.FS { return f.FS }

// WrapFile XORs all bytes that are read from or written to file with the mask of path and salt.
func WrapFile(file vfs.File, path string, salt uint32) vfs.File {
	return &maskedFile{File: file, mask: uint64(salt)<<32 | uint64(uint32(xxhash.Sum64String(filepath.Base(path)))) | 1}
}

// ReadMask returns the mask that turns the last bytes of file into Magic. It is not 0 for a shorter file.
func ReadMask(file vfs.File) (Mask, error) {
	end := make([]byte, len(Magic))
	info, err := file.Stat()
	if err != nil || info.Size() < int64(len(end)) {
		return math.MaxUint64, err
	}
	_, err = file.ReadAt(end, info.Size()-int64(len(end)))
	return Mask(bits.RotateLeft64(binary.LittleEndian.Uint64(end)^binary.LittleEndian.Uint64([]byte(Magic)), 8*int(info.Size()%8))), err
}

// maskedFile is a table that is either written in order or read.
type maskedFile struct {
	vfs.File
	mask uint64
	// offset is the position of the next Read or Write.
	offset int64
}

// applyMask masks or unmasks data, which is at offset in the file.
func (f *maskedFile) applyMask(data []byte, offset int64) {
	mask := bits.RotateLeft64(f.mask, -8*int(offset%8))
	for ; len(data) >= 8; data = data[8:] {
		binary.LittleEndian.PutUint64(data, binary.LittleEndian.Uint64(data)^mask)
	}
	for index := range data {
		data[index] ^= byte(mask >> (8 * index))
	}
}

// Write changes data, as vfs.File permits.
func (f *maskedFile) Write(data []byte) (int, error) {
	f.applyMask(data, f.offset)
	count, err := f.File.Write(data)
	f.offset += int64(count)
	return count, err
}

func (f *maskedFile) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *maskedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.applyMask(buffer[:count], offset)
	return count, err
}
