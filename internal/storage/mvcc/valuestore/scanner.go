package valuestore

import "io"

// runScanner reads the records of consecutive files in order.
type runScanner struct {
	// files starts with the file of current. It is empty after the last record.
	files []*runFile
	// current is valid until the next call of advanceRecord.
	current record
	// oversizedBlock is zero, or the block of current, which then has no value.
	oversizedBlock blockHandle
	// records is the rest of the current block, and extent the buffered bytes from offset on.
	records, extent, buffer []byte
	offset, readSizeBytes   int64
}

// newRunScanner returns a scanner at the first record of source that is at or after key.
func newRunScanner(source *run, key *RecordKey, readSizeBytes int) (*runScanner, error) {
	s := &runScanner{files: source.files[max(source.findFileIndex(key), 0):], readSizeBytes: int64(readSizeBytes)}
	return s, s.seekRecord(key)
}

// seekRecord moves to the first record at or after key, starting in files[0].
func (s *runScanner) seekRecord(key *RecordKey) error {
	leaf, err := s.files[0].findLeaf(key)
	if err != nil {
		return err
	}
	if s.offset = fileHeaderSizeBytes; leaf != nil {
		s.offset = leaf.getChild(max(leaf.findChildByKey(key), 0)).Offset
	}
	for {
		if err := s.advanceRecord(); err != nil || s.isExhausted() || s.current.compareKey(key) >= 0 {
			return err
		}
	}
}

// releaseBuffer keeps only the key of current, until restoreBuffer.
func (s *runScanner) releaseBuffer() {
	s.current, s.records, s.extent, s.buffer = record{RecordKey: s.current.cloneKey()}, nil, nil, nil
}

func (s *runScanner) restoreBuffer() error {
	if s.buffer != nil {
		return nil
	}
	return s.seekRecord(new(s.current.RecordKey))
}

func (s *runScanner) isExhausted() bool { return len(s.files) == 0 }

func (s *runScanner) advanceRecord() error {
	s.oversizedBlock = blockHandle{}
	for len(s.records) == 0 {
		if s.offset == s.files[0].Root.getEndOffset() {
			if s.files, s.offset = s.files[1:], fileHeaderSizeBytes; s.isExhausted() {
				return nil
			}
		}
		if err := s.fillExtent(blockHeaderSizeBytes); err != nil {
			return err
		}
		sizeBytes := int64(getBlockSize(s.extent))
		block := blockHandle{Offset: s.offset, SizeBytes: uint32(sizeBytes)}
		if key, err := s.files[0].readOversizedKey(block); err != nil {
			return err
		} else if key != nil {
			s.current, s.oversizedBlock, s.extent, s.offset = record{RecordKey: *key}, block, nil, block.getEndOffset()
			return nil
		}
		if err := s.fillExtent(sizeBytes); err != nil {
			return err
		}
		kind, payload, err := verifyBlock(s.extent[:sizeBytes], s.files[0].getSalt().getChecksumMask(s.offset))
		if err != nil {
			return s.files[0].wrapError(s.offset, err)
		}
		s.extent, s.offset = s.extent[sizeBytes:], s.offset+sizeBytes
		if kind == blockKindRecords {
			s.records = payload
		}
	}
	s.records = decodeRecord(s.records, &s.current)
	return nil
}

// fillExtent makes extent at least sizeBytes long.
func (s *runScanner) fillExtent(sizeBytes int64) (err error) {
	if int64(len(s.extent)) >= sizeBytes {
		return nil
	}
	file := s.files[0]
	remainingBytes := file.Root.getEndOffset() - s.offset
	if sizeBytes > remainingBytes {
		return file.wrapError(s.offset, io.EOF)
	}
	// readOversizedKey has verified the size of a block that fails this check.
	if err := file.checkBlockSize(uint32(sizeBytes)); err != nil {
		return err
	}
	s.extent, err = file.readExtent(s.offset, s.offset+min(max(sizeBytes, s.readSizeBytes), remainingBytes), readDirect, &s.buffer)
	return err
}
