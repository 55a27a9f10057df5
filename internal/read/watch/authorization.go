package watch

import (
	"fmt"

	"levee.example/levee/internal/storage/mvcc"
)

// Authorizer decides whether a stream may watch keys. A refusal leaves its other watches running, and an error ends it.
type Authorizer func(keys mvcc.KeyRange) (refusalReason string, err error)

// SetAuthorizer must precede HandleRequest. Without it, the stream may watch every key.
func (s *Stream) SetAuthorizer(authorize Authorizer) { s.authorize = authorize }

// authorizeCreate returns nil and no error if the stream may watch keys.
func (s *Stream) authorizeCreate(keys mvcc.KeyRange) (refusal *command, err error) {
	if s.authorize == nil {
		return nil, nil
	}
	reason, err := s.authorize(keys)
	if reason == "" {
		return nil, err
	}
	return &command{kind: commandRefuse, refusalReason: reason}, nil
}

// AbortSelectedStreams is AbortStreams for the streams that isSelected accepts. That function must not block.
func (h *Hub) AbortSelectedStreams(cause error, isSelected func(Transport) bool) {
	err := fmt.Errorf("%w: %w", ErrAborted, cause)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for s := range h.streams {
		if isSelected(s.transport) {
			s.fail(err)
		}
	}
}
