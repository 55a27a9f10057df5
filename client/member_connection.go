package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// A memberConnection carries the lists and watches of one Client to one member. Two goroutines, which Client.Close
// waits for, decide for all its calls whether another member would serve them better: monitorLiveness and balanceReads.
type memberConnection struct {
	client     *Client
	endpoint   string
	connection *grpc.ClientConn
	// silence runs from the last message, or from the start of the only call.
	silence stopwatch
	// awaitsAnswer means that a call has begun since the last message. It outlasts calls whose timeouts are below maxSilence.
	awaitsAnswer atomic.Bool
	// isSilent is true while a health check has exceeded healthCheckTimeout.
	isSilent atomic.Bool
	// listCount is the last known number of lists on the member, or zero.
	listCount atomic.Int64
	// callAdded wakes monitorLiveness.
	callAdded chan struct{}

	// mutex protects calls.
	mutex sync.Mutex
	calls map[*memberCall]struct{}
}

type callKind int

const (
	// watchCall includes every routedCall. Only monitorLiveness moves it.
	watchCall callKind = iota
	unaryCall
	listCall
)

// A memberCall is one attempt of a session on one member.
type memberCall struct {
	*memberConnection
	kind callKind
	// key is one that the session may read.
	key       string
	startTime time.Time
	// cancel is nil for a call that cannot be repeated.
	cancel context.CancelCauseFunc
	// previousMove is the last move of an earlier attempt, or zero.
	previousMove moveError
	// The session's goroutine writes the remaining fields.
	sinceMessage  stopwatch
	receivedBytes atomic.Int64
	isViewBusy    atomic.Bool
}

// moveError ends an attempt that is to continue on endpoint at once.
type moveError struct {
	endpoint string
	// silence is how long the member had sent nothing, if that was the reason.
	silence time.Duration
	// rates has the bytes per second of each endpoint that the call has moved from. It is immutable.
	rates map[string]float64
}

func (e moveError) Error() string { return "the call moves to " + e.endpoint }

func (c *Client) getConnection(endpoint string) (*memberConnection, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connections == nil {
		return nil, context.Canceled
	}
	if c.connections[endpoint] == nil {
		connection, err := c.dialer.Dial(endpoint)
		if err != nil {
			return nil, fmt.Errorf("dial endpoint %q: %w", endpoint, err)
		}
		opened := &memberConnection{
			client: c, endpoint: endpoint, connection: connection, silence: stopwatch{origin: time.Now()},
			callAdded: make(chan struct{}, 1), calls: map[*memberCall]struct{}{},
		}
		c.connections[endpoint] = opened
		c.monitors.Go(func() { opened.monitorLiveness(c.Ctx()) })
		c.monitors.Go(func() { opened.balanceReads(c.Ctx()) })
	}
	return c.connections[endpoint], nil
}

func (m *memberConnection) isUsable() bool {
	return !m.isSilent.Load() && m.connection.GetState() != connectivity.TransientFailure
}

func (m *memberConnection) addCall(call *memberCall) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.calls[call] = struct{}{}; !m.awaitsAnswer.Swap(true) && len(m.calls) == 1 {
		m.silence.resetElapsed()
		select {
		case m.callAdded <- struct{}{}:
		default:
		}
	}
}

func (m *memberConnection) removeCall(call *memberCall) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.calls, call)
}

func (m *memberConnection) getCalls() []*memberCall {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Keys(m.calls))
}

func (m *memberConnection) recordAnswer() {
	m.silence.resetElapsed()
	m.awaitsAnswer.Store(false)
}

// receiveMessage is stream.RecvMsg for a stream of this call.
func (c *memberCall) receiveMessage(stream grpc.ClientStream, message *rawMessage) error {
	err := stream.RecvMsg(message)
	if err == nil {
		c.receivedBytes.Add(int64(message.buffers.Len()))
		c.sinceMessage.resetElapsed()
		c.recordAnswer()
	}
	return err
}

func (c *memberCall) getBytesPerSecond() float64 {
	return float64(c.receivedBytes.Load()) / time.Since(c.startTime).Seconds()
}

// toleratesSilence is a backoff. On a slow link, one message delays all others as long on every member, and must still arrive from one.
// So for some time after a call has left a silent member, it waits twice as long for the next.
func (c *memberCall) toleratesSilence(silence time.Duration) bool {
	const growthFactor, durationFactor = 2, 10
	previous := c.previousMove.silence
	return silence < growthFactor*previous && time.Since(c.startTime) < durationFactor*previous
}

func (c *memberCall) moveCall(endpoint string, silence time.Duration) {
	rates := map[string]float64{}
	maps.Copy(rates, c.previousMove.rates)
	rates[c.endpoint] = c.getBytesPerSecond()
	c.cancel(moveError{endpoint: endpoint, silence: silence, rates: rates})
}

// sleepFor returns false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// A stopwatch measures the time since its last reset, or since origin. It is safe for concurrent use.
type stopwatch struct {
	origin      time.Time
	resetOffset atomic.Int64
}

func (s *stopwatch) resetElapsed() { s.resetOffset.Store(int64(time.Since(s.origin))) }

func (s *stopwatch) getElapsed() time.Duration {
	return time.Since(s.origin) - time.Duration(s.resetOffset.Load())
}
