package client

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/minlz"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// docs/internals/formats/checkpoint.md specifies the file.
const (
	checkpointMagic       = "LEVEEVW\n"
	checkpointVersion     = 1
	checkpointPrefixBytes = len(checkpointMagic) + 4
	checksumBytes         = 8
	// checkpointFrameBytes is the size at which a frame ends, and that of a compressed block.
	checkpointFrameBytes = 256 << 10
)

var errNotACheckpoint = errors.New("the file is not a checkpoint")

// checkpointHeader identifies the state that a file holds.
type checkpointHeader struct {
	key, rangeEnd string
	historyID     uint64
	position      Position
}

// writeCheckpoint replaces the file at path atomically. It does not sync the directory, because the previous file is valid too.
func writeCheckpoint(path string, header checkpointHeader, keyValues iter.Seq[*mvccpb.KeyValue]) error {
	temporaryPath := path + ".tmp"
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(encodeCheckpoint(file, header, keyValues), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return os.Rename(temporaryPath, path)
}

func encodeCheckpoint(output io.Writer, header checkpointHeader, keyValues iter.Seq[*mvccpb.KeyValue]) error {
	checksum := xxhash.New()
	checked := io.MultiWriter(output, checksum)
	if _, err := checked.Write(binary.LittleEndian.AppendUint32([]byte(checkpointMagic), checkpointVersion)); err != nil {
		return err
	}
	compressor := minlz.NewWriter(checked, minlz.WriterLevel(minlz.LevelFastest), minlz.WriterBlockSize(checkpointFrameBytes), minlz.WriterConcurrency(1))
	if err := errors.Join(encodeFrames(compressor, header, keyValues), compressor.Close()); err != nil {
		return err
	}
	return binary.Write(output, binary.LittleEndian, checksum.Sum64())
}

func encodeFrames(output io.Writer, header checkpointHeader, keyValues iter.Seq[*mvccpb.KeyValue]) error {
	frame := protowire.AppendString(protowire.AppendString(nil, header.key), header.rangeEnd)
	frame = appendIntegers(frame, int64(header.position.ClusterID), int64(header.historyID), header.position.Revision)
	flushFrame := func() error {
		_, lengthErr := output.Write(binary.AppendUvarint(nil, uint64(len(frame))))
		_, err := output.Write(frame)
		frame = frame[:0]
		return errors.Join(lengthErr, err)
	}
	if err := flushFrame(); err != nil {
		return err
	}
	keyRange := Request{Key: header.key, RangeEnd: header.rangeEnd}
	var previousKey []byte
	for keyValue := range keyValues {
		key, sharedBytes := keyValue.Key, 0
		if bytes.Compare(key, previousKey) <= 0 || !keyRange.containsKey(key) {
			return fmt.Errorf("exported key %q is not above its predecessor %q, or is outside [%q, %q)", key, previousKey, header.key, header.rangeEnd)
		}
		for sharedBytes < len(previousKey) && key[sharedBytes] == previousKey[sharedBytes] {
			sharedBytes++
		}
		previousKey = append(previousKey[:sharedBytes], key[sharedBytes:]...)
		frame = protowire.AppendBytes(appendIntegers(frame, int64(sharedBytes)), key[sharedBytes:])
		frame = protowire.AppendBytes(appendIntegers(frame, keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version, keyValue.Lease), keyValue.Value)
		if len(frame) >= checkpointFrameBytes {
			if err := flushFrame(); err != nil {
				return err
			}
		}
	}
	return flushFrame()
}

func appendIntegers(output []byte, integers ...int64) []byte {
	for _, integer := range integers {
		output = binary.AppendUvarint(output, uint64(integer))
	}
	return output
}

// A checkpointReader decodes a file whose checksum is valid.
type checkpointReader struct {
	header checkpointHeader
	input  *bufio.Reader
	// unread is the end of frame. After a malformed field it is empty, and err is set.
	frame, unread []byte
	err           error
}

// openCheckpoint reads the whole file once, so that no view receives a key-value of a damaged one.
func openCheckpoint(file io.ReaderAt, sizeBytes int64) (*checkpointReader, error) {
	prefix := make([]byte, min(sizeBytes, int64(checkpointPrefixBytes)))
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, sizeBytes), prefix); err != nil {
		return nil, err
	}
	if !bytes.HasPrefix([]byte(checkpointMagic), prefix[:min(len(prefix), len(checkpointMagic))]) {
		return nil, errNotACheckpoint
	}
	bodyBytes := sizeBytes - int64(checkpointPrefixBytes) - checksumBytes
	if bodyBytes < 0 {
		return nil, fmt.Errorf("the file has only %d bytes", sizeBytes)
	}
	if version := binary.LittleEndian.Uint32(prefix[len(checkpointMagic):]); version != checkpointVersion {
		return nil, fmt.Errorf("the file has format version %d, and this client reads version %d", version, checkpointVersion)
	}
	checksum, contents := xxhash.New(), io.NewSectionReader(file, 0, sizeBytes)
	if _, err := io.CopyN(checksum, contents, sizeBytes-checksumBytes); err != nil {
		return nil, err
	}
	var expected uint64
	if err := binary.Read(contents, binary.LittleEndian, &expected); err != nil {
		return nil, err
	}
	if checksum.Sum64() != expected {
		return nil, fmt.Errorf("the file has checksum %x, expected %x", checksum.Sum64(), expected)
	}
	r := &checkpointReader{input: bufio.NewReader(minlz.NewReader(io.NewSectionReader(file, int64(checkpointPrefixBytes), bodyBytes)))}
	if err := r.readFrame(); err != nil {
		return nil, err
	}
	r.header.key, r.header.rangeEnd = string(r.readBytes()), string(r.readBytes())
	r.header.position.ClusterID, r.header.historyID, r.header.position.Revision = r.readInteger(), r.readInteger(), int64(r.readInteger())
	return r, r.err
}

// readFrame returns io.EOF after the last frame.
func (r *checkpointReader) readFrame() error {
	lengthBytes, err := binary.ReadUvarint(r.input)
	if err != nil {
		return err
	}
	frame := bytes.NewBuffer(r.frame[:0])
	if _, err := io.CopyN(frame, r.input, int64(min(lengthBytes, math.MaxInt64))); err != nil {
		return fmt.Errorf("read a frame of %d bytes: %s", lengthBytes, err.Error())
	}
	r.frame, r.unread = frame.Bytes(), frame.Bytes()
	return nil
}

func (r *checkpointReader) readInteger() uint64 {
	integer, lengthBytes := protowire.ConsumeVarint(r.unread)
	r.skipField(lengthBytes)
	return integer
}

func (r *checkpointReader) readBytes() []byte {
	content, lengthBytes := protowire.ConsumeBytes(r.unread)
	r.skipField(lengthBytes)
	return slices.Clip(content)
}

// skipField takes a negative lengthBytes for a malformed field.
func (r *checkpointReader) skipField(lengthBytes int) {
	if lengthBytes < 0 {
		r.err, lengthBytes = io.ErrUnexpectedEOF, len(r.unread)
	}
	r.unread = r.unread[lengthBytes:]
}

// visitKeyValues passes key-values that are valid only during the call.
func (r *checkpointReader) visitKeyValues(visit func(*mvccpb.KeyValue) error) error {
	var keyValue mvccpb.KeyValue
	var key []byte
	for {
		for len(r.unread) == 0 {
			if err := r.readFrame(); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
		}
		sharedBytes := r.readInteger()
		if sharedBytes > uint64(len(key)) {
			return fmt.Errorf("a key shares %d bytes with its predecessor %q", sharedBytes, key)
		}
		key = append(key[:sharedBytes], r.readBytes()...)
		keyValue.CreateRevision, keyValue.ModRevision = int64(r.readInteger()), int64(r.readInteger())
		keyValue.Version, keyValue.Lease = int64(r.readInteger()), int64(r.readInteger())
		if keyValue.Key, keyValue.Value = slices.Clip(key), r.readBytes(); r.err != nil {
			return fmt.Errorf("decode key %q: %w", key, r.err)
		}
		if err := visit(&keyValue); err != nil {
			return err
		}
	}
}
