package http2

import "context"

// LacksCredit reports whether sizeBytes of further data would wait for the stream's window, of which less than half is left.
// Every common client that reads the stream grants credit before that.
func (s *Stream) LacksCredit(sizeBytes int64) bool {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	return s.lacksCreditLocked(sizeBytes)
}

func (s *Stream) lacksCreditLocked(sizeBytes int64) bool {
	return s.closeError == nil && s.output.windowBytes-s.output.queuedBytes < min(sizeBytes, s.connection.writer.initialStreamWindowBytes/2)
}

// WaitForCredit returns when LacksCredit is false, or when ctx ends. Only the writing goroutine may call it.
func (s *Stream) WaitForCredit(ctx context.Context, sizeBytes int64) {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	for s.lacksCreditLocked(sizeBytes) {
		if s.waitForSignalLocked(ctx, &s.output.writable) != nil {
			return
		}
	}
}
