package api

import (
	"context"

	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/read/scan"
	"levee.example/levee/internal/read/watch"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/server/activity"
)

// Caller is the origin of a call.
type Caller interface {
	// Context ends when the caller cancels, its connection closes, or the call is interrupted.
	Context() context.Context
	// GetClientID identifies the connection in the memory ledger.
	GetClientID() budget.ClientID
	// GetMetadata returns the request's values for a lower-case key.
	GetMetadata(key string) []string
	// GetCertificateName returns the common name of the caller's verified certificate, or "".
	GetCertificateName() string
}

// MessageStream exchanges whole messages with a caller. Most methods need nothing else.
type MessageStream interface {
	Caller
	// Receive reserves memory for the next request and decodes it. It returns io.EOF after the last one.
	Receive(message proto.Message) (*budget.Reservation, error)
	// Send reserves memory for one response and writes it.
	Send(message proto.Message) error
}

// Stream is one call as its handler sees it, on any transport. rpc.Stream documents the methods.
type Stream interface {
	MessageStream
	// Lists and watches write encoded messages in pieces.
	scan.Stream
	watch.Transport
	longLivedStream
	renewalStream

	GetClient() *activity.Client
	AddResponseMetadata(key, value string)
	MarkReadOnly()
	SetTenant(tenant fairqueue.Tenant)
	SetBulk(isBulk bool)
	Abort()
}

// LocalStream is a call that the member makes for one of its own methods, such as Lock.
type LocalStream interface {
	Stream
	IsLocal()
}

// longLivedStream keeps a call open without a goroutine.
type longLivedStream interface {
	ServeRequests(handleRequest func() error, finish func(error) error) error
	KeepOpen() error
	HasInput() bool
	InterruptAfter(lifetime context.Context, getError func() error)
}

// renewalStream keeps the rate of lease renewals independent of the connection's other calls.
type renewalStream interface {
	SendAll(messageCount int, getMessage func(index int) proto.Message) error
	WaitQueuedAtMost(ctx context.Context, limitBytes int64) error
	HasPendingInput() bool
}
