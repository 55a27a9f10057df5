package rpc

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"time"
)

const (
	// yieldQueueWidth goroutines of a yieldQueue are runnable at one time.
	yieldQueueWidth = 4
	// minHTTPRequestInterval is the time between two requests of a connection below which the second one yields.
	minHTTPRequestInterval = 100 * time.Millisecond
)

// yieldQueue gives work a low priority, which Go's scheduler lacks. Its goroutines pass through the
// run queue a few at a time, and the others are parked. With idle threads that takes microseconds.
// Without, a flood cannot put thousands of goroutines ahead of Raft's heartbeats.
type yieldQueue chan struct{}

func newYieldQueue() yieldQueue { return make(yieldQueue, yieldQueueWidth) }

func (q yieldQueue) yieldProcessor(ctx context.Context) {
	select {
	case q <- struct{}{}:
		runtime.Gosched()
		<-q
	case <-ctx.Done():
	}
}

// yieldReader waits in queue only if the input that stays in the socket meanwhile fits in the budget.
func (c *connection) yieldReader(ctx context.Context, queue yieldQueue, bufferBytes int64) {
	input, isReserved := c.server.options.Plan.Writes.PausedInput.TryReserve(c.clientID, bufferBytes+socketOverheadFactor*getQueuedBytes(c.rawSocket, queryReceiveQueue))
	if !isReserved {
		runtime.Gosched()
		return
	}
	defer input.Release()
	queue.yieldProcessor(ctx)
}

type lastRequestTimeKey struct{}

// yieldRepeatedRequests lowers the priority of the clients of server that send requests without a pause. A probe is not one of them.
func yieldRepeatedRequests(server *http.Server) {
	handler, queue := server.Handler, newYieldQueue()
	server.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, lastRequestTimeKey{}, new(time.Time))
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		lastRequestTime := request.Context().Value(lastRequestTimeKey{}).(*time.Time)
		if time.Since(*lastRequestTime) < minHTTPRequestInterval {
			queue.yieldProcessor(request.Context())
		}
		handler.ServeHTTP(writer, request)
		*lastRequestTime = time.Now()
	})
}
