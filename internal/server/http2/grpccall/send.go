package grpccall

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"

	"levee.example/levee/internal/server/http2"
)

const (
	// MaxResponseBytes is the size of the largest message that a gRPC client accepts.
	MaxResponseBytes = math.MaxInt32
	// MaxInteractiveBytes is the size above which a message gives its call http2.PriorityBulk, unless SetPriority was called.
	MaxInteractiveBytes = 16 << 10
)

// outgoingMessage is the state between BeginMessage and the message's last byte.
type outgoingMessage struct {
	prefix         [MessagePrefixBytes]byte
	unwrittenBytes int
	isOpen         bool
	// isPartlyWritten means that the stream has the prefix, and not the last byte.
	isPartlyWritten bool
}

// AppendMessagePrefix appends what precedes an uncompressed message of sizeBytes.
func AppendMessagePrefix(output []byte, sizeBytes int) []byte {
	return binary.BigEndian.AppendUint32(append(output, 0), uint32(sizeBytes))
}

// SetPriority replaces the priority that the sizes of the messages imply. Only the writing goroutine may call it.
func (c *Call) SetPriority(priority http2.Priority) {
	c.hasPriority = true
	c.stream.SetPriority(priority)
}

// BeginMessage starts a message of at most MaxResponseBytes. The following calls of WritePiece, at least one, must supply exactly sizeBytes.
func (c *Call) BeginMessage(sizeBytes int) {
	if c.message.isOpen && c.ctx.Err() == nil || sizeBytes > MaxResponseBytes {
		panic(fmt.Sprintf("grpccall: BeginMessage with sizeBytes %d, and %d unwritten bytes of the previous message", sizeBytes, c.message.unwrittenBytes))
	}
	c.message.unwrittenBytes, c.message.isOpen = sizeBytes, true
	AppendMessagePrefix(c.message.prefix[:0], sizeBytes)
	if sizeBytes > MaxInteractiveBytes && !c.hasPriority {
		c.SetPriority(http2.PriorityBulk)
	}
}

// BeginCompressedMessage is BeginMessage for sizeBytes in the encoding that SelectEncoding returned.
func (c *Call) BeginCompressedMessage(sizeBytes int) {
	c.BeginMessage(sizeBytes)
	c.message.prefix[0] = compressedFlag
}

// WritePiece queues the next bytes of the current message, without copying or blocking.
// It releases piece even after an error, and then every later write fails.
func (c *Call) WritePiece(piece http2.Data) error {
	message, sizeBytes := &c.message, 0
	for _, buffer := range piece.Buffers {
		sizeBytes += len(buffer)
	}
	if sizeBytes > message.unwrittenBytes && c.ctx.Err() == nil {
		panic(fmt.Sprintf("grpccall: WritePiece with %d bytes, for a message that lacks %d", sizeBytes, message.unwrittenBytes))
	}
	var prefix []byte
	if message.isOpen && !message.isPartlyWritten {
		prefix = message.prefix[:]
	}
	if err := c.writeData(prefix, piece); err != nil {
		return err
	}
	message.unwrittenBytes -= sizeBytes
	message.isOpen = message.unwrittenBytes > 0
	message.isPartlyWritten = message.isOpen
	return nil
}

// WriteMessages is like WritePiece for whole messages, each of which starts with the result of AppendMessagePrefix.
func (c *Call) WriteMessages(messages http2.Data) error {
	if c.message.isOpen && c.ctx.Err() == nil {
		panic(fmt.Sprintf("grpccall: WriteMessages with %d unwritten bytes of the previous message", c.message.unwrittenBytes))
	}
	return c.writeData(nil, messages)
}

// TruncateMessage lets the error of Finish follow the written part of the current message. Nothing may be written afterwards.
func (c *Call) TruncateMessage() { c.message.isPartlyWritten = false }

func (c *Call) writeData(prefix []byte, data http2.Data) error {
	if err := c.ctx.Err(); err != nil {
		// The stream releases data that has no bytes.
		data.Buffers = nil
		_ = c.stream.WriteData(nil, data)
		return err
	}
	c.sendHeadersOnce()
	return c.convertStreamError(c.stream.WriteData(prefix, data))
}

func (c *Call) sendHeadersOnce() {
	if c.hasSentHeaders {
		return
	}
	headers := defaultHeaders
	if len(c.responseFields) > 0 || c.request.contentType != baseContentType {
		headers = http2.EncodeHeaders(append(newResponseFields(http.StatusOK, c.request.contentType), c.responseFields...)...)
	}
	c.hasSentHeaders, c.responseFields = true, nil
	// An error recurs at the next write.
	_ = c.stream.WriteHeaders(headers)
}

// WaitQueuedAtMost waits until at most limitBytes are queued, or until ctx or the call ends. Only the writing goroutine may call it.
func (c *Call) WaitQueuedAtMost(ctx context.Context, limitBytes int64) error {
	if c.stream.GetQueuedBytes() <= limitBytes {
		return c.ctx.Err()
	}
	waitContext := c.ctx
	if ctx != c.ctx {
		var cancel context.CancelFunc
		waitContext, cancel = context.WithCancel(c.ctx)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
	}
	err := c.stream.WaitQueuedAtMost(waitContext, limitBytes)
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	return c.convertStreamError(err)
}
