package valuestore

import (
	"encoding/binary"

	"levee.example/levee/internal/base/diskio"
)

// fileWriter writes records, which must arrive in order, and the tree that locates them.
type fileWriter struct {
	file diskio.DirectFile
	salt fileSalt
	// err is the first write error. Later writes are skipped.
	err error
	// buffer is aligned, and holds the last bytes before offset, which are not yet written.
	buffer             []byte
	offset, limitBytes int64

	// block is the open record block, and separator its key in the tree.
	block     []byte
	separator RecordKey
	lastKey   []byte
	// firstKey is nil until the first record.
	firstKey *RecordKey
	// levels holds the open node of each level of the tree, starting at the leaves.
	levels []*nodeBuilder
}

type nodeBuilder struct {
	block    []byte
	offsets  []uint32
	firstKey RecordKey
}

func newFileWriter(file diskio.DirectFile, salt fileSalt, bufferSizeBytes int) *fileWriter {
	w := &fileWriter{file: file, salt: salt, buffer: diskio.AllocateAligned(bufferSizeBytes)[:0], block: make([]byte, blockHeaderSizeBytes)}
	w.writeBytes(appendFileHeader(nil, runMagic, runFileVersion))
	return w
}

// isFull is false before the first record.
func (w *fileWriter) isFull() bool {
	return w.firstKey != nil && w.offset+int64(len(w.block)) >= w.limitBytes
}

func (w *fileWriter) addRecord(r *record) {
	if len(w.block) >= targetBlockSizeBytes || len(r.value) >= targetBlockSizeBytes {
		w.finishRecordBlock()
	}
	w.addKey(&r.RecordKey)
	w.block = appendRecord(w.block, r)
}

// addKey precedes the record with the key r.
func (w *fileWriter) addKey(r *RecordKey) {
	if w.firstKey == nil {
		w.firstKey = new(r.cloneKey())
	}
	if len(w.block) == blockHeaderSizeBytes {
		// The shortest prefix that sorts after the preceding key, or else the whole key.
		commonSize := 0
		for commonSize < min(len(w.lastKey), len(r.Key)) && w.lastKey[commonSize] == r.Key[commonSize] {
			commonSize++
		}
		w.separator = RecordKey{Key: append(w.separator.Key[:0], r.Key[:min(commonSize+1, len(r.Key))]...), ID: r.ID}
	}
	w.lastKey = append(w.lastKey[:0], r.Key...)
}

func (w *fileWriter) finishRecordBlock() {
	if len(w.block) > blockHeaderSizeBytes {
		w.addChild(0, w.separator, w.writeBlock(w.block, blockKindRecords))
		w.block = w.block[:blockHeaderSizeBytes]
	}
}

func (w *fileWriter) addChild(level int, key RecordKey, child blockHandle) {
	if level == len(w.levels) {
		w.levels = append(w.levels, &nodeBuilder{block: make([]byte, blockHeaderSizeBytes)})
	}
	builder := w.levels[level]
	if len(builder.offsets) == 0 {
		builder.firstKey = key.cloneKey()
	}
	builder.offsets = append(builder.offsets, uint32(len(builder.block)-blockHeaderSizeBytes))
	builder.block = binary.LittleEndian.AppendUint64(builder.block, uint64(child.Offset))
	builder.block = binary.LittleEndian.AppendUint32(builder.block, child.SizeBytes)
	builder.block = append(append(builder.block, key.ID[:]...), key.Key...)
	// Two entries per node bound the height even if every key is larger than a block.
	if len(builder.block) >= targetBlockSizeBytes && len(builder.offsets) >= 2 {
		w.addChild(level+1, builder.firstKey, w.writeNode(builder))
	}
}

func (w *fileWriter) writeNode(builder *nodeBuilder) blockHandle {
	block := builder.block
	for _, field := range append(builder.offsets, uint32(len(block)-blockHeaderSizeBytes), uint32(len(builder.offsets))) {
		block = binary.LittleEndian.AppendUint32(block, field)
	}
	handle := w.writeBlock(block, blockKindNode)
	builder.block, builder.offsets = block[:blockHeaderSizeBytes], builder.offsets[:0]
	return handle
}

func (w *fileWriter) writeBlock(block []byte, kind byte) blockHandle {
	sealBlock(block, kind, w.salt.getChecksumMask(w.offset))
	handle := blockHandle{Offset: w.offset, SizeBytes: uint32(len(block))}
	w.writeBytes(block)
	return handle
}

func (w *fileWriter) writeBytes(data []byte) {
	w.offset += int64(len(data))
	for len(data) > 0 {
		count := min(len(data), cap(w.buffer)-len(w.buffer))
		w.buffer, data = append(w.buffer, data[:count]...), data[count:]
		if len(w.buffer) == cap(w.buffer) {
			w.flushBuffer()
		}
	}
}

func (w *fileWriter) flushBuffer() {
	if w.err == nil && len(w.buffer) > 0 {
		_, w.err = w.file.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

// finishFile writes the open blocks and the padding, and syncs the file. height is the number of
// node levels, which is 0 for a file without records.
func (w *fileWriter) finishFile() (root blockHandle, height int, err error) {
	w.finishRecordBlock()
	for level := 0; level < len(w.levels); level++ {
		builder := w.levels[level]
		if level == len(w.levels)-1 {
			root = w.writeNode(builder)
		} else if len(builder.offsets) > 0 {
			w.addChild(level+1, builder.firstKey, w.writeNode(builder))
		}
	}
	w.writeBytes(make([]byte, diskio.AlignUp(w.offset)-w.offset))
	if w.flushBuffer(); w.err != nil {
		return blockHandle{}, 0, w.err
	}
	return root, len(w.levels), w.file.Sync()
}
