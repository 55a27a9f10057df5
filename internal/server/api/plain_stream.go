package api

import (
	"errors"
	"fmt"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/fairqueue"
)

// PlainStream implements the parts of Stream that only gRPC has. A transport without compression,
// padding, response metadata, preemption and shared flow control embeds it.
type PlainStream struct{}

// SelectEncoding never selects compression.
func (PlainStream) SelectEncoding() compress.Encoding { return compress.Identity }

// HasSlowPath matters only for compression.
func (PlainStream) HasSlowPath() bool { return false }

// BeginCompressedMessage must not be called.
func (PlainStream) BeginCompressedMessage(sizeBytes int) {
	panic(fmt.Sprintf("api: compressed message of %d bytes begun with the encoding Identity", sizeBytes))
}

// NeedsPadding is false.
func (PlainStream) NeedsPadding() bool { return false }

// WritePadding must not be called.
func (PlainStream) WritePadding(int64) error { return errors.ErrUnsupported }

// TruncateMessage has no effect. The transport fails a message that is incomplete when the handler returns.
func (PlainStream) TruncateMessage() {}

// AddResponseMetadata has no effect. Only RangeStream has response metadata.
func (PlainStream) AddResponseMetadata(_, _ string) {}

// MarkReadOnly has no effect.
func (PlainStream) MarkReadOnly() {}

// IsBlockedWithOthers is false.
func (PlainStream) IsBlockedWithOthers() bool { return false }

// SetBulk has no effect.
func (PlainStream) SetBulk(bool) {}

// SetTenant matters only for the socket writes of gRPC.
func (PlainStream) SetTenant(fairqueue.Tenant) {}
