package peerproxy

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	chunkSizeBytes = 64 << 10
	// One direction of a connection holds at most queueSizeBytes, in at most queueChunkCount reads.
	queueSizeBytes  = 16 << 20
	queueChunkCount = 4096
)

// connection is one proxied TCP connection.
type connection struct {
	link   Link
	cancel context.CancelFunc
}

// chunk is the result of one read. Empty data means that the stream has ended.
type chunk struct {
	data []byte
	// arrivalTime is when the data reaches the other end of a healthy link.
	arrivalTime time.Time
}

// serveConnection forwards source to its target until both directions end.
// It closes a connection that no member owns, because no condition would apply.
func (n *Network) serveConnection(source net.Conn, targetIndex int) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = source.Close() })

	sourceIndex, isFound := n.findDialingMember(source)
	if !isFound {
		return
	}
	current := &connection{link: Link{From: sourceIndex, To: targetIndex}, cancel: cancel}
	n.mutex.Lock()
	if index, isRedirected := n.redirects[current.link]; isRedirected {
		current.link.To = index
	}
	targetAddress := n.addresses[current.link.To]
	n.connections[current] = struct{}{}
	n.mutex.Unlock()
	defer func() {
		n.mutex.Lock()
		delete(n.connections, current)
		n.mutex.Unlock()
	}()

	if n.waitForLink(ctx, current.link, chunk{arrivalTime: time.Now()}) != nil {
		return
	}
	target, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = target.Close() })

	var directions sync.WaitGroup
	directions.Go(func() { n.forwardBytes(ctx, current.link, source, target) })
	directions.Go(func() { n.forwardBytes(ctx, current.link, target, source) })
	directions.Wait()
}

// forwardBytes copies one direction. It reads ahead so that a delay does not
// also limit the bandwidth. After a write error it discards the remaining
// bytes, so that the other direction still delivers what it holds.
func (n *Network) forwardBytes(ctx context.Context, link Link, reader, writer net.Conn) {
	defer func() { _ = writer.Close() }()
	timer, err := newPreciseTimer()
	if err != nil {
		return
	}
	defer func() { _ = timer.Close() }()
	queue, queueBytes := make(chan chunk, queueChunkCount), semaphore.NewWeighted(queueSizeBytes)
	n.goroutines.Go(func() {
		defer close(queue)
		buffer, delay := make([]byte, chunkSizeBytes), n.topology.GetRoundTrip(link.From, link.To)/2
		for {
			sizeBytes, _ := reader.Read(buffer)                            // A TCP read returns either data or an error.
			_ = queueBytes.Acquire(context.Background(), int64(sizeBytes)) // The loop below drains the queue.
			queue <- chunk{data: append([]byte(nil), buffer[:sizeBytes]...), arrivalTime: time.Now().Add(delay)}
			if sizeBytes == 0 {
				return
			}
		}
	})
	for next := range queue {
		if err == nil {
			err = timer.sleepUntil(next.arrivalTime)
		}
		if err == nil {
			err = n.waitForLink(ctx, link, next)
		}
		if err == nil {
			_, err = writer.Write(next.data)
		}
		queueBytes.Release(int64(len(next.data)))
	}
}

// waitForLink returns when the link's condition lets the chunk pass.
func (n *Network) waitForLink(ctx context.Context, link Link, next chunk) error {
	for {
		state := n.getLinkState(link)
		var ready <-chan time.Time
		if !state.IsBlocked {
			wait := max(time.Until(next.arrivalTime.Add(state.Delay)), state.limiter.ReserveN(time.Now(), len(next.data)).Delay())
			if wait <= 0 {
				return ctx.Err()
			}
			ready = time.After(wait)
		}
		select {
		case <-ready:
			return nil
		case <-state.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
