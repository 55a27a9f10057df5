package archive

import (
	"cmp"
	"io"
)

// FileVerifier checks a file's own checksums. It need not read all of content.
type FileVerifier func(file File, content io.Reader) error

// chunkLoader returns the next chunk of a file, which stays valid until the next call.
type chunkLoader func(offset, sizeBytes int64) ([]byte, error)

// verifyChunks loads each chunk of file once, in order, and passes those very bytes to verify, which may be nil.
func verifyChunks(file File, verify FileVerifier, loadChunk chunkLoader) error {
	chunks := &chunkReader{loadChunk: loadChunk, sizeBytes: file.SizeBytes}
	if verify != nil {
		// A failure of the transfer must not be reported as damage.
		if err := verify(file, chunks); err != nil {
			return cmp.Or(chunks.err, err)
		}
	}
	for chunks.err == nil && chunks.offset < chunks.sizeBytes {
		chunks.advanceChunk()
	}
	return chunks.err
}

type chunkReader struct {
	loadChunk         chunkLoader
	offset, sizeBytes int64
	// unread is the part of the current chunk that Read has not returned.
	unread []byte
	err    error
}

func (r *chunkReader) advanceChunk() {
	r.unread, r.err = r.loadChunk(r.offset, min(r.sizeBytes-r.offset, chunkSizeBytes))
	r.offset += int64(len(r.unread))
}

func (r *chunkReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		if r.offset == r.sizeBytes {
			return 0, io.EOF
		}
		r.advanceChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
