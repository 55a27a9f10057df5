package masked

import (
	"errors"
	"io"
	"slices"
)

// literalStepBytes limits the memory that a literal gets before its bytes have arrived.
const literalStepBytes = 64 << 10

// AppendMessage appends the decoded bytes of the one message in input to output. It decodes each block at the end of
// output, so only the bytes after a skipped range are copied. It stops without an error once output exceeds maxBytes.
func AppendMessage(output []byte, input io.Reader, maxBytes int) ([]byte, error) {
	d, err := openDecoder(input)
	if err != nil {
		return nil, err
	}
	isBlockInOutput := false
	allocateBlock := func(sizeBytes int) []byte {
		output, isBlockInOutput = slices.Grow(output, sizeBytes), true
		return output[len(output):]
	}
	for len(output) <= maxBytes && err == nil {
		switch {
		case len(d.copied) > 0:
			if end := len(output) + len(d.copied); isBlockInOutput && &output[:end][len(output)] == &d.copied[0] {
				output = output[:end]
			} else {
				output = append(output, d.copied...)
			}
			d.copied = nil
		case d.literalBytes > 0:
			if isBlockInOutput {
				// The literal would overwrite what a later copy may select.
				d.block, isBlockInOutput = append(d.block[:0], d.blockTail...), false
				d.blockTail = d.block
			}
			start, stepBytes := len(output), min(d.literalBytes, literalStepBytes)
			output = slices.Grow(output, stepBytes)[:start+stepBytes]
			err = d.readLiteral(output[start:])
		default:
			err = d.readOperation(allocateBlock)
		}
	}
	if err = d.finish(err); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return output, nil
}
