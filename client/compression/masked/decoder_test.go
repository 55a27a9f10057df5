package masked

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/minio/minlz"
	"github.com/stretchr/testify/require"
)

func encodeVarints(values ...uint64) (encoded []byte) {
	for _, value := range values {
		encoded = binary.AppendUvarint(encoded, value)
	}
	return encoded
}

func encodeLiteral(text string) []byte {
	return append(encodeVarints(uint64(len(text))<<operationBits+operationLiteral), text...)
}

func encodeBlock(compressed []byte) []byte {
	return append(encodeVarints(uint64(len(compressed))<<operationBits|operationBlock), compressed...)
}

func encodeCopy(skippedBytes, lengthBytes uint64) []byte {
	return encodeVarints(lengthBytes<<operationBits|operationCopy, skippedBytes)
}

// digits decodes to 100 bytes.
var digits = minlz.TryEncode(nil, []byte(strings.Repeat("0123456789", 10)), minlz.LevelFastest)

var validMessage = slices.Concat(encodeVarints(9), encodeLiteral("ab"), encodeBlock(digits), encodeCopy(3, 4), encodeLiteral("-"), encodeCopy(91, 2))

var malformedMessages = map[string][]byte{
	"size above the limit":    encodeVarints(maxMessageBytes + 1),
	"varint overflow":         bytes.Repeat([]byte{0xff}, 11),
	"unknown operation":       encodeVarints(1, 1<<operationBits|3, 0),
	"empty operation":         encodeVarints(0, 0),
	"output above the size":   slices.Concat(validMessage, encodeLiteral("x")),
	"copy without a block":    slices.Concat(encodeVarints(1), encodeCopy(0, 1)),
	"copy beyond the block":   slices.Concat(encodeVarints(2), encodeBlock(digits), encodeCopy(99, 2)),
	"skip that overflows":     slices.Concat(encodeVarints(2), encodeBlock(digits), encodeCopy(1<<64-1, 2)),
	"block above the limit":   encodeVarints(1, (minlz.MaxBlockSize+1)<<operationBits|operationBlock),
	"corrupt block":           slices.Concat(encodeVarints(1), encodeBlock(digits[:len(digits)-1]), encodeCopy(0, 1)),
	"Snappy block":            slices.Concat(encodeVarints(1), encodeBlock([]byte{1, 0, 'x'}), encodeCopy(0, 1)),
	"block that expands 1 GB": slices.Concat(encodeVarints(1), encodeBlock(encodeVarints(0, 1e9, 0)), encodeCopy(0, 1)),
}

func decodeMessage(input io.Reader) ([]byte, error) {
	output, err := Compressor{}.Decompress(input)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(output)
}

func TestDecoderImplementsReader(t *testing.T) {
	output, err := Compressor{}.Decompress(bytes.NewReader(validMessage))
	require.NoError(t, err)
	require.NoError(t, iotest.TestReader(output, []byte("ab3456-89")))
}

func TestExampleOfTheSpecificationDecodes(t *testing.T) {
	decoded, err := decodeMessage(strings.NewReader("\x05" + "\x04>" + "\x21\x00\x00abcdef" + "\x0a\x00" + "\x0a\x02"))
	require.NoError(t, err)
	require.Equal(t, ">abef", string(decoded))
}

func TestMalformedMessagesAreErrors(t *testing.T) {
	for name, message := range malformedMessages {
		_, err := decodeMessage(bytes.NewReader(message))
		require.ErrorIs(t, err, errMalformed, name)
	}
	for lengthBytes := range validMessage {
		_, err := decodeMessage(bytes.NewReader(validMessage[:lengthBytes]))
		require.ErrorIs(t, err, errMalformed, "truncated to %d bytes", lengthBytes)
	}
}

func TestAppendMessageStopsAboveItsLimit(t *testing.T) {
	output, err := AppendMessage(nil, bytes.NewReader(validMessage), 2)
	require.NoError(t, err)
	require.Equal(t, "ab3456", string(output))
}

func TestRequestsCannotBeCompressed(t *testing.T) {
	_, err := Compressor{}.Compress(io.Discard)
	require.ErrorIs(t, err, errors.ErrUnsupported)
}

// FuzzDecoder requires that the output has the declared size, and depends neither on the
// sizes of the reads nor on the previous contents of the recycled buffers. AppendMessage must agree.
func FuzzDecoder(f *testing.F) {
	f.Add(validMessage)
	f.Add(slices.Concat(encodeVarints(21), encodeBlock(digits), encodeCopy(0, 4), encodeCopy(1, 8), encodeBlock(digits), encodeLiteral("ab"), encodeCopy(0, 7)))
	for _, message := range malformedMessages {
		f.Add(message)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		decoded, err := decodeMessage(bytes.NewReader(message))
		appended, appendErr := AppendMessage([]byte("prefix"), bytes.NewReader(message), maxMessageBytes)
		if err != nil {
			require.ErrorIs(t, err, errMalformed)
			require.ErrorIs(t, appendErr, errMalformed)
			return
		}
		require.NoError(t, appendErr)
		require.Equal(t, "prefix"+string(decoded), string(appended))
		declaredBytes, _ := binary.Uvarint(message)
		require.Len(t, decoded, int(declaredBytes))
		_, err = decodeMessage(bytes.NewReader(validMessage))
		require.NoError(t, err)
		repeated, err := decodeMessage(iotest.OneByteReader(bytes.NewReader(message)))
		require.NoError(t, err)
		require.Equal(t, decoded, repeated)
	})
}
