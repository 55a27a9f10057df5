package mvcc

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/version"
)

// tableMagic ends every table that Pebble writes.
const tableMagic = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"

// tableMaskFS stores each table XORed with a hash of its name and a random salt. Pebble's checksums do not cover a table's
// number, so after a lost write it would accept a deleted table's blocks that have the same offsets and sizes.
// The salt is needed because names can repeat if a clock has gone back; see advanceIndexFileNumber.
type tableMaskFS struct {
	vfs.FS
	// shouldMask decides about a new table. It can be nil if none is created.
	shouldMask func() (bool, error)
}

// prepareTableMask reports whether to mask a new table. From version.Format3 on, it first makes release 0.2.0 refuse the store.
// It does not wait until that format is durable, because the flush that makes it so has all the first writes of a new cluster.
func (e *engine) prepareTableMask() (shouldMask bool, err error) {
	// published is nil while the engine opens.
	if published := e.published.Load(); !e.values.IsIndexMasked() && published != nil && published.format >= version.Format3 {
		err = e.values.MarkIndexMasked()
	}
	return e.values.IsIndexMasked(), err
}

func (f *tableMaskFS) newMaskedFile(file vfs.File, path string, salt uint32) *maskedFile {
	// A mask that is not 0 changes tableMagic.
	return &maskedFile{File: file, mask: uint64(salt)<<32 | uint64(uint32(xxhash.Sum64String(f.PathBase(path)))) | 1}
}

func (f *tableMaskFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(path, ".sst") {
		return f.FS.Create(path, category)
	}
	shouldMask, err := f.shouldMask()
	if err != nil {
		return nil, err
	}
	file, err := f.FS.Create(path, category)
	if err != nil || !shouldMask {
		return file, err
	}
	return f.newMaskedFile(file, path, rand.Uint32()), nil
}

func (f *tableMaskFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	mask, err := readTableMask(file)
	switch {
	case err != nil:
		return nil, errors.Join(err, file.Close())
	case mask == 0:
		return file, nil
	}
	return f.newMaskedFile(file, path, uint32(mask>>32)), nil
}

func (f *tableMaskFS) Unwrap() vfs.FS { return f.FS }

// readTableMask returns the mask that turns the last bytes of file into tableMagic. It is not 0 for a shorter file.
func readTableMask(file vfs.File) (uint64, error) {
	end := make([]byte, len(tableMagic))
	info, err := file.Stat()
	if err != nil || info.Size() < int64(len(end)) {
		return math.MaxUint64, err
	}
	_, err = file.ReadAt(end, info.Size()-int64(len(end)))
	return bits.RotateLeft64(binary.LittleEndian.Uint64(end)^binary.LittleEndian.Uint64([]byte(tableMagic)), 8*int(info.Size()%8)), err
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
