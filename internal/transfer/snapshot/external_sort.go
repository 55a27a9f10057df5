package snapshot

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/klauspost/compress/s2"
)

const (
	// sortRowOverheadBytes is the memory of a pending row, apart from its key and value.
	sortRowOverheadBytes = 128
	maxRunBufferBytes    = 256 << 10
)

// sortRows passes the rows of produce to consume in key order. It writes sorted runs to a new file at path, and merges
// them. The merge holds one key of each run and one value in all, so large values do not multiply its memory.
func sortRows(ctx context.Context, path string, memoryBytes int64, produce func(addRow rowFunc) error, consume rowFunc) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(path)) }()
	// The other half is for the previous run, until the garbage collector has freed it.
	writer := runWriter{file: file, maxPendingBytes: memoryBytes / 2}
	if err := produce(writer.addRow); err != nil {
		return err
	}
	if err := writer.writeRun(); err != nil {
		return err
	}
	return mergeRuns(ctx, writer.runs, memoryBytes/2, consume)
}

type sortRow struct{ key, value []byte }

// runWriter appends runs to file. A row is its key and its compressed value, each after its length as a uvarint.
type runWriter struct {
	file                          *os.File
	fileSizeBytes                 int64
	runs                          []io.Reader
	pending                       []sortRow
	pendingBytes, maxPendingBytes int64
}

func (w *runWriter) addRow(key, value []byte) error {
	w.pending = append(w.pending, sortRow{key: key, value: value})
	if w.pendingBytes += int64(cap(key)+cap(value)) + sortRowOverheadBytes; w.pendingBytes < w.maxPendingBytes {
		return nil
	}
	return w.writeRun()
}

// writeRun syncs to bound the dirty pages.
func (w *runWriter) writeRun() error {
	if len(w.pending) == 0 {
		return nil
	}
	slices.SortFunc(w.pending, func(a, b sortRow) int { return bytes.Compare(a.key, b.key) })
	buffered := bufio.NewWriterSize(w.file, maxRunBufferBytes)
	var compressed []byte
	for _, row := range w.pending {
		compressed = s2.Encode(compressed, row.value)
		for _, field := range [][]byte{row.key, compressed} {
			// Flush returns the first error.
			_, _ = buffered.Write(binary.AppendUvarint(buffered.AvailableBuffer(), uint64(len(field))))
			_, _ = buffered.Write(field)
		}
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	endOffset, err := w.file.Seek(0, io.SeekCurrent)
	w.runs = append(w.runs, io.NewSectionReader(w.file, w.fileSizeBytes, endOffset-w.fileSizeBytes))
	w.fileSizeBytes, w.pending, w.pendingBytes = endOffset, nil, 0
	return errors.Join(err, w.file.Sync())
}

// runReader is positioned between key and its value.
type runReader struct {
	source *bufio.Reader
	key    []byte
}

func (r *runReader) readField() ([]byte, error) {
	sizeBytes, err := binary.ReadUvarint(r.source)
	if err != nil {
		return nil, err
	}
	field := make([]byte, sizeBytes)
	_, err = io.ReadFull(r.source, field)
	return field, err
}

// insertReader reads the next key of reader, and inserts it into readers, which has descending keys. It leaves out an exhausted reader.
func insertReader(readers []*runReader, reader *runReader) (_ []*runReader, err error) {
	if _, err := reader.source.Peek(1); errors.Is(err, io.EOF) {
		return readers, nil
	}
	if reader.key, err = reader.readField(); err != nil {
		return nil, err
	}
	index, _ := slices.BinarySearchFunc(readers, reader, func(a, b *runReader) int { return bytes.Compare(b.key, a.key) })
	return slices.Insert(readers, index, reader), nil
}

func mergeRuns(ctx context.Context, runs []io.Reader, bufferBytes int64, consume rowFunc) (err error) {
	var readers []*runReader
	for _, run := range runs {
		source := bufio.NewReaderSize(run, min(int(bufferBytes)/len(runs), maxRunBufferBytes))
		if readers, err = insertReader(readers, &runReader{source: source}); err != nil {
			return err
		}
	}
	for len(readers) > 0 {
		lowest := readers[len(readers)-1]
		compressed, err := lowest.readField()
		if err != nil {
			return err
		}
		value, err := s2.Decode(nil, compressed)
		if err != nil {
			return err
		}
		if err := cmp.Or(consume(lowest.key, value), ctx.Err()); err != nil {
			return err
		}
		if readers, err = insertReader(readers[:len(readers)-1], lowest); err != nil {
			return err
		}
	}
	return nil
}
