package workload

import (
	"fmt"
	"slices"

	"github.com/minio/minlz"
)

// objectsPerBlock trades the memory of a compressed data set against the time to read one object.
const objectsPerBlock = 8

// storedObject is a loaded Kubernetes object.
type storedObject struct {
	// data is the object or, if endOffset is not zero, a MinLZ block that has the object between the two offsets.
	data                   []byte
	startOffset, endOffset int32
}

// compressObjects makes consecutive objects share compressed blocks.
func compressObjects(objects []storedObject) {
	var content, buffer []byte
	for group := range slices.Chunk(objects, objectsPerBlock) {
		content = content[:0]
		for index := range group {
			group[index].startOffset = int32(len(content))
			content = append(content, group[index].data...)
			group[index].endOffset = int32(len(content))
		}
		var err error
		if buffer, err = minlz.Encode(buffer[:0], content, minlz.LevelFastest); err != nil {
			panic(fmt.Sprintf("compress a block of %d bytes: %v", len(content), err))
		}
		block := slices.Clone(buffer)
		for index := range group {
			group[index].data = block
		}
	}
}

// readObject returns a slice that is valid until the next use of buffer.
func (o storedObject) readObject(buffer *[]byte) []byte {
	if o.endOffset == 0 {
		return o.data
	}
	var err error
	if *buffer, err = minlz.Decode((*buffer)[:0], o.data); err != nil {
		panic(fmt.Sprintf("decompress a block of %d bytes: %v", len(o.data), err))
	}
	return (*buffer)[o.startOffset:o.endOffset]
}
