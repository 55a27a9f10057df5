package valuestore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A block is oversized if budget.DataLimit says so. Merges and estimates read it in pieces, and keep only its key.
// That suffices because a value of targetBlockSizeBytes or more is the only record of its block.

const oversizedPieceBytes = 256 << 10

// streamBlock passes the bytes of a block, header included, to consume. They are verified only when it returns nil.
func (f *runFile) streamBlock(block blockHandle, consume func(piece []byte)) error {
	var buffer []byte
	var storedChecksum, checksum uint32
	for offset := block.Offset; offset < block.getEndOffset(); offset += oversizedPieceBytes {
		piece, err := f.readExtent(offset, min(offset+oversizedPieceBytes, block.getEndOffset()), readDirect, &buffer)
		if err != nil {
			return err
		}
		if consume(piece); offset == block.Offset {
			storedChecksum, piece = binary.LittleEndian.Uint32(piece), piece[crc32.Size:]
		}
		checksum = crc32.Update(checksum, castagnoliTable, piece)
	}
	if checksum != storedChecksum^f.getSalt().getChecksumMask(block.Offset) {
		return f.wrapError(block.Offset, fmt.Errorf("%w: checksum mismatch in a block of %d bytes", ErrCorrupt, block.SizeBytes))
	}
	return nil
}

// readBlockPrefix verifies a block, and returns its first sizeBytes.
func (f *runFile) readBlockPrefix(block blockHandle, sizeBytes int) (prefix []byte, err error) {
	err = f.streamBlock(block, func(piece []byte) { prefix = append(prefix, piece[:min(len(piece), sizeBytes-len(prefix))]...) })
	return prefix, err
}

// readOversizedKey returns the verified key of a block that is oversized because of its value, and nil for any other block.
func (f *runFile) readOversizedKey(block blockHandle) (*RecordKey, error) {
	if !f.store.options.DataLimit.IsOversized(int(block.SizeBytes)) {
		return nil, nil
	}
	prefix, err := f.readBlockPrefix(block, targetBlockSizeBytes)
	if err != nil || getBlockKind(prefix) != blockKindRecords {
		return nil, err
	}
	key := &RecordKey{}
	keySize, valueSize, remaining := decodeRecordHeader(prefix[blockHeaderSizeBytes:], &key.ID)
	if err := f.checkBlockSize(uint32(keySize)); err != nil || valueSize < targetBlockSizeBytes {
		return nil, err
	}
	keyOffset := len(prefix) - len(remaining)
	if keySize > len(remaining) {
		if prefix, err = f.readBlockPrefix(block, keyOffset+keySize); err != nil {
			return nil, err
		}
	}
	key.Key = prefix[keyOffset:][:keySize]
	return key, nil
}

// copyOversizedBlock is addRecord for the record with key in a block of source.
func (w *fileWriter) copyOversizedBlock(key *RecordKey, source *runFile, block blockHandle) error {
	w.finishRecordBlock()
	w.addKey(key)
	copied := blockHandle{Offset: w.offset, SizeBytes: block.SizeBytes}
	maskChange := source.getSalt().getChecksumMask(block.Offset) ^ w.salt.getChecksumMask(copied.Offset)
	err := source.streamBlock(block, func(piece []byte) {
		if w.offset == copied.Offset {
			w.writeBytes(binary.LittleEndian.AppendUint32(nil, binary.LittleEndian.Uint32(piece)^maskChange))
			piece = piece[crc32.Size:]
		}
		w.writeBytes(piece)
	})
	if err != nil {
		return err
	}
	w.addChild(0, w.separator, copied)
	return nil
}

// streamedValue is the value of a record that is too large to load.
type streamedValue struct {
	sizeBytes int
	// streamPieces passes the whole value to consume at each call.
	streamPieces func(consume func(piece []byte)) error
}

// addStreamedRecord is addRecord for value. It reads the value twice, because the checksum of a block precedes it.
func (w *fileWriter) addStreamedRecord(key *RecordKey, value streamedValue) error {
	w.finishRecordBlock()
	w.addKey(key)
	prefix := appendRecordPrefix(make([]byte, blockHeaderSizeBytes), key, value.sizeBytes)
	block := blockHandle{Offset: w.offset, SizeBytes: uint32(len(prefix) + value.sizeBytes)}
	checksum := startBlock(prefix, block.SizeBytes, blockKindRecords)
	if err := value.streamPieces(func(piece []byte) { checksum = crc32.Update(checksum, castagnoliTable, piece) }); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(prefix, checksum^w.salt.getChecksumMask(block.Offset))
	w.writeBytes(prefix)
	if err := value.streamPieces(w.writeBytes); err != nil {
		return err
	}
	w.addChild(0, w.separator, block)
	return nil
}
