package masked

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/minio/minlz"
)

// An operation is a varint with its type in the low operationBits, and a length in the others.
const (
	operationLiteral = iota
	operationBlock
	operationCopy
	operationBits = 2
)

const (
	maxMessageBytes = math.MaxInt32
	// inputBufferBytes is small, so that blocks and literals bypass the buffer.
	inputBufferBytes = 256
)

var errMalformed = errors.New("malformed " + Name + " message")

// buffers is the recycled memory of a decoder. Each slice holds at most one block.
type buffers struct {
	input             *bufio.Reader
	compressed, block []byte
}

var bufferPool = sync.Pool{New: func() any { return &buffers{input: bufio.NewReaderSize(nil, inputBufferBytes)} }}

// A decoder expands a message one block at a time, so gRPC's limit on the message size stops it early.
type decoder struct {
	// buffers is nil once err is set.
	*buffers
	err error
	// unassignedBytes is the part of the declared size that no operation has supplied yet.
	unassignedBytes uint64
	// The current operation still has to supply literalBytes of the input, or copied.
	literalBytes int
	copied       []byte
	// blockTail is the part of the block after the last copy.
	blockTail []byte
}

func openDecoder(input io.Reader) (*decoder, error) {
	d := &decoder{buffers: bufferPool.Get().(*buffers)}
	d.input.Reset(input)
	var err error
	if d.unassignedBytes, err = binary.ReadUvarint(d.input); err != nil {
		return nil, d.finish(newInputError("the decoded size", err))
	}
	if d.unassignedBytes > maxMessageBytes {
		return nil, d.finish(fmt.Errorf("%w: decoded size %d > %d", errMalformed, d.unassignedBytes, maxMessageBytes))
	}
	return d, nil
}

// newInputError does not wrap cause, so that the result never matches io.EOF.
func newInputError(subject string, cause error) error {
	return fmt.Errorf("%w: read %s: %s", errMalformed, subject, cause.Error())
}

// finish recycles the buffers. It does not wait for Close, which older versions of grpc-go do not call.
func (d *decoder) finish(err error) error {
	d.input.Reset(nil)
	bufferPool.Put(d.buffers)
	*d = decoder{err: err}
	return err
}

func (d *decoder) Read(output []byte) (int, error) {
	if d.err != nil {
		return 0, d.err
	}
	for d.literalBytes == 0 && len(d.copied) == 0 {
		if err := d.readOperation(d.growBlock); err != nil {
			return 0, d.finish(err)
		}
	}
	if len(d.copied) > 0 {
		sizeBytes := copy(output, d.copied)
		d.copied = d.copied[sizeBytes:]
		return sizeBytes, nil
	}
	sizeBytes := min(len(output), d.literalBytes)
	if err := d.readLiteral(output[:sizeBytes]); err != nil {
		return 0, d.finish(err)
	}
	return sizeBytes, nil
}

// readLiteral requires len(output) <= literalBytes.
func (d *decoder) readLiteral(output []byte) error {
	if _, err := io.ReadFull(d.input, output); err != nil {
		return newInputError("a literal", err)
	}
	d.literalBytes -= len(output)
	return nil
}

// A blockAllocator returns an empty slice with a capacity of at least sizeBytes.
type blockAllocator func(sizeBytes int) []byte

func (d *decoder) growBlock(sizeBytes int) []byte {
	d.block = slices.Grow(d.block[:0], sizeBytes)
	return d.block
}

// readOperation returns io.EOF at the end of a complete message.
func (d *decoder) readOperation(allocateBlock blockAllocator) error {
	header, err := binary.ReadUvarint(d.input)
	if errors.Is(err, io.EOF) && d.unassignedBytes == 0 {
		return io.EOF
	} else if err != nil {
		return newInputError("an operation", err)
	}
	switch operation, lengthBytes := header&(1<<operationBits-1), header>>operationBits; {
	case operation > operationCopy || lengthBytes == 0:
		return fmt.Errorf("%w: operation %d with length %d", errMalformed, operation, lengthBytes)
	case operation == operationBlock:
		return d.readBlock(lengthBytes, allocateBlock)
	case lengthBytes > d.unassignedBytes:
		return fmt.Errorf("%w: length %d > the remaining %d bytes of the decoded size", errMalformed, lengthBytes, d.unassignedBytes)
	case operation == operationCopy:
		d.unassignedBytes -= lengthBytes
		return d.readCopy(lengthBytes)
	default:
		d.unassignedBytes -= lengthBytes
		d.literalBytes = int(lengthBytes)
		return nil
	}
}

func (d *decoder) readBlock(lengthBytes uint64, allocateBlock blockAllocator) error {
	if lengthBytes > minlz.MaxBlockSize {
		return fmt.Errorf("%w: block length %d > %d", errMalformed, lengthBytes, minlz.MaxBlockSize)
	}
	d.compressed = slices.Grow(d.compressed[:0], int(lengthBytes))[:lengthBytes]
	if _, err := io.ReadFull(d.input, d.compressed); err != nil {
		return newInputError("a block", err)
	}
	// minlz.Decode also accepts Snappy and S2 blocks, whose decoded size is not limited to minlz.MaxBlockSize.
	isMinLZ, decodedBytes, err := minlz.IsMinLZ(d.compressed)
	if err != nil || !isMinLZ {
		return fmt.Errorf("%w: a block of %d bytes has no valid MinLZ header", errMalformed, lengthBytes)
	}
	if d.blockTail, err = minlz.Decode(allocateBlock(decodedBytes), d.compressed); err != nil {
		return newInputError("a block", err)
	}
	return nil
}

func (d *decoder) readCopy(lengthBytes uint64) error {
	skippedBytes, err := binary.ReadUvarint(d.input)
	if err != nil {
		return newInputError("a copy", err)
	}
	if tailBytes := uint64(len(d.blockTail)); skippedBytes > tailBytes || lengthBytes > tailBytes-skippedBytes {
		return fmt.Errorf("%w: a copy skips %d and keeps %d of the block's remaining %d bytes", errMalformed, skippedBytes, lengthBytes, tailBytes)
	}
	d.copied, d.blockTail = d.blockTail[skippedBytes:][:lengthBytes], d.blockTail[skippedBytes+lengthBytes:]
	return nil
}
