package rpc

import (
	"bytes"
	"fmt"
)

// maxHeaderLineCount limits the fields of an HTTP/1 header or trailer. net/http needs about 100 bytes for each, however short.
const maxHeaderLineCount = 100

var errTooManyHeaderLines = fmt.Errorf("an HTTP header has more than %d lines", maxHeaderLineCount)

// linePosition is what headerLineCounter has seen of the current line.
type linePosition uint8

const (
	atLineStart linePosition = iota
	afterCarriageReturn
	inFieldName
	inLineRemainder
)

// headerLineCounter counts the header fields in the input of an HTTP/1 connection, before net/http parses them.
// net/http reads ahead, so it cannot rely on the boundaries of requests. It counts the lines of the form `name:`
// since the last empty line. JSON has none, because a quote or whitespace precedes the first colon of each of its lines.
type headerLineCounter struct {
	position  linePosition
	lineCount int
}

func (c *headerLineCounter) isExceeded() bool { return c.lineCount > maxHeaderLineCount }

// addInput returns the size of the input up to the point at which isExceeded becomes true.
func (c *headerLineCounter) addInput(input []byte) (acceptedBytes int) {
	inputBytes := len(input)
	for ; len(input) > 0 && !c.isExceeded(); input = input[1:] {
		switch character := input[0]; {
		case c.position == inLineRemainder:
			index := bytes.IndexByte(input, '\n')
			if index < 0 {
				return inputBytes
			}
			c.position, input = atLineStart, input[index:]
		case character == '\n':
			if c.position != inFieldName {
				c.lineCount = 0
			}
			c.position = atLineStart
		case c.position == inFieldName && character == ':':
			c.position = inLineRemainder
			c.lineCount++
		case c.position == atLineStart && character == '\r':
			c.position = afterCarriageReturn
		case character == '"' || c.position != inFieldName && (character <= ' ' || character == ':'):
			c.position = inLineRemainder
		default:
			c.position = inFieldName
		}
	}
	return inputBytes - len(input)
}
