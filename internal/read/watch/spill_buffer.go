package watch

import (
	"hash/crc32"
	"io"
	"sync"
)

// minExtentBytes is the size of a SpillBuffer's first extent. Each further one doubles the capacity.
const minExtentBytes = 64 << 10

// extentAllocator divides spill files among SpillBuffers. Its mutex makes them take turns, as spillFiles requires.
type extentAllocator struct {
	mutex sync.Mutex
	files spillFiles
}

type extent struct {
	file                   *spillFile
	offsetBytes, sizeBytes int64
}

func (a *extentAllocator) allocateExtent(sizeBytes int64) (extent, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.files.checkSpace(int(sizeBytes)); err != nil {
		return extent{}, err
	}
	file, err := a.files.acquireFile()
	if err != nil {
		return extent{}, err
	}
	allocated := extent{file: file, offsetBytes: file.sizeBytes, sizeBytes: sizeBytes}
	a.files.extendFile(file, sizeBytes)
	return allocated, nil
}

// SpillBuffer holds one response on disk, for a transport that needs its size before its first byte.
type SpillBuffer struct {
	allocator                *extentAllocator
	extents                  []extent
	sizeBytes, capacityBytes int64
	checksum                 uint32
}

// NewSpillBuffer returns an empty buffer, which the caller must Release.
func (h *Hub) NewSpillBuffer() *SpillBuffer { return &SpillBuffer{allocator: &h.spillExtents} }

// Append adds all of data or, after an error, none of it.
func (b *SpillBuffer) Append(data []byte) error {
	endBytes := b.sizeBytes + int64(len(data))
	if endBytes > b.capacityBytes {
		added, err := b.allocator.allocateExtent(max(b.capacityBytes, int64(len(data)), minExtentBytes))
		if err != nil {
			return err
		}
		b.extents, b.capacityBytes = append(b.extents, added), b.capacityBytes+added.sizeBytes
	}
	skippedBytes, checksum := b.sizeBytes, crc32.Update(b.checksum, crc32.IEEETable, data)
	for _, e := range b.extents {
		if part := data[:min(int64(len(data)), max(e.sizeBytes-skippedBytes, 0))]; len(part) > 0 {
			if _, err := e.file.WriteAt(part, e.offsetBytes+skippedBytes); err != nil {
				return err
			}
			data = data[len(part):]
		}
		skippedBytes = max(skippedBytes-e.sizeBytes, 0)
	}
	b.sizeBytes, b.checksum = endBytes, checksum
	return nil
}

// GetSizeBytes returns the size of the appended data.
func (b *SpillBuffer) GetSizeBytes() int64 { return b.sizeBytes }

// CopyTo writes the contents of b through buffer. After an error, the written bytes may be wrong.
func (b *SpillBuffer) CopyTo(output io.Writer, buffer []byte) error {
	readers, hash := make([]io.Reader, len(b.extents)), crc32.NewIEEE()
	for index, e := range b.extents {
		readers[index] = io.NewSectionReader(e.file, e.offsetBytes, e.sizeBytes)
	}
	_, err := io.CopyBuffer(io.MultiWriter(hash, output), io.LimitReader(io.MultiReader(readers...), b.sizeBytes), buffer)
	if err == nil && hash.Sum32() != b.checksum {
		return errSpillChecksum
	}
	return err
}

// Release empties b. It can block while the file system frees the space.
func (b *SpillBuffer) Release() {
	for _, e := range b.extents {
		b.allocator.files.releaseFile(e.file)
	}
	*b = SpillBuffer{allocator: b.allocator}
}
