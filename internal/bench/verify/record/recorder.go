// Package record sends requests to a cluster and records them in a history. It
// uses the generated gRPC clients, not clientv3, so that nothing is retried,
// buffered or hidden between the server and the record.
package record

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/bench/verify/history"
)

// streamWindowBytes is small and fixed, so that a stream that stops receiving
// blocks the server soon.
const streamWindowBytes = 64 << 10

// Recorder collects the calls of its clients. It is safe for concurrent use.
type Recorder struct {
	keyPrefix string
	startTime time.Time
	values    *valueGenerator
	// newestRevision is the highest revision in any response.
	newestRevision atomic.Int64

	mutex   sync.Mutex
	history *history.History
}

// NewRecorder returns a recorder for keys under keyPrefix, which must not exist yet.
func NewRecorder(keyPrefix string) *Recorder {
	return &Recorder{keyPrefix: keyPrefix, startTime: time.Now(), values: newValueGenerator(), history: &history.History{KeyPrefix: keyPrefix}}
}

// GetKeyPrefix returns the prefix that every key in a request must have.
func (r *Recorder) GetKeyPrefix() string { return r.keyPrefix }

// GetTime returns the time on the history's clock.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.startTime) }

// GetNewestRevision returns the highest revision that any client has seen.
func (r *Recorder) GetNewestRevision() int64 { return r.newestRevision.Load() }

// UpdateHistory calls update with exclusive access to the current history.
func (r *Recorder) UpdateHistory(update func(*history.History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.history)
}

// ReplaceHistory records further calls in next, and returns the current history.
func (r *Recorder) ReplaceHistory(next *history.History) *history.History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.history
	r.history = next
	return previous
}

// RecordIncident adds an incident at the current time.
func (r *Recorder) RecordIncident(kind history.IncidentKind, description string) {
	incident := history.Incident{Kind: kind, Time: r.GetTime(), Description: description}
	r.UpdateHistory(func(h *history.History) { h.Incidents = append(h.Incidents, incident) })
}

// RecordIncidents adds the incidents at the current time.
func (r *Recorder) RecordIncidents(incidents []history.Incident) {
	for _, incident := range incidents {
		r.RecordIncident(incident.Kind, incident.Description)
	}
}

func (r *Recorder) observeRevision(revision int64) {
	for newest := r.newestRevision.Load(); newest < revision && !r.newestRevision.CompareAndSwap(newest, revision); {
		newest = r.newestRevision.Load()
	}
}

// Client is a connection to one member. It is safe for concurrent use.
type Client struct {
	recorder   *Recorder
	endpoint   string
	connection *grpc.ClientConn
	isClosed   atomic.Bool
}

// Connect returns a client that connects on its first call, and again after a
// failure. endpoint is host:port, with or without http://.
func (r *Recorder) Connect(endpoint string) (*Client, error) {
	return r.connectWithWindow(endpoint, streamWindowBytes)
}

func (r *Recorder) connectWithWindow(endpoint string, windowBytes int32) (*Client, error) {
	if strings.HasPrefix(endpoint, "https://") {
		return nil, fmt.Errorf("endpoint %q: the recorder does not support TLS", endpoint)
	}
	connection, err := grpc.NewClient("passthrough:///"+strings.TrimPrefix(endpoint, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(16<<20),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
		// A machine that loses power does not close its connections.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}))
	if err != nil {
		return nil, fmt.Errorf("connect to endpoint %q: %w", endpoint, err)
	}
	return &Client{recorder: r, endpoint: endpoint, connection: connection}, nil
}

// GetEndpoint returns the argument of Connect.
func (c *Client) GetEndpoint() string { return c.endpoint }

// Close ends the client's calls.
func (c *Client) Close() {
	c.isClosed.Store(true)
	_ = c.connection.Close()
}

// activeCall is a call that has started.
type activeCall struct {
	client *Client
	// ctx ends with the caller's context, but has no deadline. The server thus
	// learns of none, and any DeadlineExceeded from it is its own.
	ctx    context.Context
	cancel func()
	record history.Call
}

func (c *Client) beginCall(parent context.Context) *activeCall {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, cancel)
	return &activeCall{
		client: c, ctx: ctx, cancel: func() { stop(); cancel() },
		record: history.Call{Endpoint: c.endpoint, StartTime: c.recorder.GetTime()},
	}
}

// endCall releases the call and returns its record. io.EOF is the status OK.
func (a *activeCall) endCall(err error) history.Call {
	a.record.EndTime = a.client.recorder.GetTime()
	if err != nil && !errors.Is(err, io.EOF) {
		converted := status.Convert(err)
		a.record.Error = &history.Error{Code: converted.Code(), Message: converted.Message(), IsLocal: a.ctx.Err() != nil || a.client.isClosed.Load()}
	}
	a.cancel()
	return a.record
}
