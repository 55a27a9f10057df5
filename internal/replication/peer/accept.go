package peer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/resource/budget"
)

const (
	readBufferBytes = 32 << 10
	// maxHelloBytes limits what a connection can send before it is authorized. It covers 64 voters and 4 KiB of peer URLs.
	maxHelloBytes = 16 << 10
	// pingsPerTimeout is the number of pings that a connection may miss before it is closed.
	pingsPerTimeout = 4
)

func (t *Transport) acceptConnections(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if t.ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
			if err == nil {
				closeConnection(connection)
			}
			return
		} else if err != nil {
			t.options.Logger.Warn("accepting a peer connection failed", "error", err)
			time.Sleep(t.options.RetryInterval)
			continue
		}
		releaseSlot := t.addHandshake(connection)
		t.group.Go(func() {
			defer releaseSlot()
			defer closeConnection(connection)
			defer context.AfterFunc(t.ctx, func() { closeConnection(connection) })()
			if err := t.serveConnection(connection, releaseSlot); err != nil {
				t.options.Logger.Debug("a peer connection ended", "address", connection.RemoteAddr(), "error", err)
			}
		})
	}
}

// addHandshake closes the oldest unidentified connection at the limit, so that
// silent connections cannot keep a member from connecting.
func (t *Transport) addHandshake(connection net.Conn) (remove func()) {
	t.handshakeMutex.Lock()
	defer t.handshakeMutex.Unlock()
	if t.handshakes.Len() == cmp.Or(t.options.MaxHandshakeCount, defaultMaxHandshakeCount) {
		closeConnection(t.handshakes.Remove(t.handshakes.Front()).(net.Conn))
	}
	element := t.handshakes.PushBack(connection)
	return func() {
		t.handshakeMutex.Lock()
		defer t.handshakeMutex.Unlock()
		t.handshakes.Remove(element) // It does nothing the second time.
	}
}

func (t *Transport) serveConnection(connection net.Conn, releaseSlot func()) error {
	handler := t.options.Handler
	if err := connection.SetDeadline(time.Now().Add(t.options.Timeout)); err != nil {
		return err
	}
	if secure, isTLS := connection.(*tls.Conn); isTLS {
		if err := t.acceptTLS(secure); err != nil {
			return err
		}
	}
	var request hello
	if err := readHandshake(io.LimitReader(connection, maxHelloBytes), &request); err != nil {
		// The answer tells a member with another protocol version which one is spoken here.
		return errors.Join(err, writeHandshake(connection, welcome{Refusal: &Refusal{Code: RefusalUnavailable, Reason: err.Error()}}))
	}
	if request.Purpose == purposeQuery {
		return writeHandshake(connection, welcome{Description: handler.Describe()})
	}
	r, unregister, refusal := t.admitPeer(connection, request)
	if refusal != nil {
		return errors.Join(refusal, writeHandshake(connection, welcome{Refusal: refusal}))
	}
	defer unregister()
	defer context.AfterFunc(r.ctx, func() { closeConnection(connection) })()

	nonce := rand.Uint64()
	if err := writeHandshake(connection, welcome{Incarnation: t.options.Incarnation, Nonce: nonce, Credentials: handler.GetCredentials()}); err != nil {
		return err
	}
	var echo confirmation
	if err := readHandshake(connection, &echo); err != nil {
		return err
	}
	if echo.Nonce != nonce {
		return fmt.Errorf("the peer returned the nonce %d, expected %d", echo.Nonce, nonce)
	}
	if err := errors.Join(r.confirmIncarnation(connection, handler), connection.SetDeadline(time.Time{})); err != nil {
		return err
	}
	releaseSlot()
	if request.Purpose == purposeStream {
		handler.HandleStream(r.ctx, r.id, request.Incarnation, &stream{Conn: connection, metrics: r.metrics})
		return nil
	}
	for _, link := range r.links {
		link.redial.Notify()
	}
	return t.receiveMessages(r, request, connection)
}

// admitPeer authorizes the dialer and registers its connection.
func (t *Transport) admitPeer(connection net.Conn, request hello) (r *remote, unregister func(), refusal *Refusal) {
	request.Credentials.Target = Target{ID: request.TargetID, urlHash: request.TargetURLHash}
	if refusal := t.options.Handler.Authorize(request.Credentials, request.URLs); refusal != nil {
		return nil, nil, refusal
	}
	id, dialerID := t.options.Handler.GetCredentials().NodeID, request.Credentials.NodeID
	if request.TargetID != id || dialerID == id {
		return nil, nil, &Refusal{Code: RefusalUnavailable, Reason: fmt.Sprintf("member %x dialed member %x and reached member %x", dialerID, request.TargetID, id)}
	}
	t.mutex.Lock()
	r = t.addRemoteLocked(dialerID)
	t.mutex.Unlock()
	if r == nil {
		return nil, nil, &Refusal{Code: RefusalUnavailable, Reason: "the member is stopping or has too many peers"}
	}
	if unregister = r.registerConnection(connection, request.Incarnation, false); unregister == nil {
		return nil, nil, &Refusal{Code: RefusalDuplicate, Reason: fmt.Sprintf("another process of member %x is connected to member %x: stop one of the two processes", dialerID, id)}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r.advertisedURLs = request.URLs
	return r, unregister, nil
}

// activityReader notes that bytes have arrived, which is cheaper than a deadline for each read.
type activityReader struct {
	connection net.Conn
	source     io.Reader
	metrics    *peerMetrics
	isActive   atomic.Bool
}

func (a *activityReader) Read(buffer []byte) (int, error) {
	sizeBytes, err := a.source.Read(buffer)
	a.isActive.Store(true)
	a.metrics.receivedBytes.Add(float64(sizeBytes))
	return sizeBytes, err
}

// receiveMessages passes the handler all the messages that each read has completed.
func (t *Transport) receiveMessages(r *remote, request hello, connection net.Conn) error {
	activity, done, startTime := &activityReader{connection: connection, source: socketio.NewReader(connection), metrics: r.metrics}, make(chan struct{}), time.Now()
	defer close(done)
	var probeRequests <-chan struct{}
	if t.options.LinkObserver != nil && crossesNetwork(connection) {
		probeRequests = t.options.LinkObserver.GetLinkProbeRequests()
	}
	t.group.Go(func() { t.sendPings(activity, startTime, probeRequests, done) })
	// A new connection may have another route.
	r.minRoundTrip.discardSamples()
	var estimator delayEstimator
	reader := bufio.NewReaderSize(activity, readBufferBytes)
	var messages [][]byte
	for {
		payload, isEcho, err := readFrame(reader, t.options.MaxMessageBytes, t.options.DataLimit)
		if errors.Is(err, budget.ErrDataTooLarge) {
			t.sizeRefusalLog.Do(func() { t.options.Logger.Error("cannot receive the log", "member", formatID(r.id), "error", err) })
		}
		if err != nil {
			return err
		}
		if isEcho {
			sendTime, receiveTime := time.Duration(binary.LittleEndian.Uint64(payload)), time.Since(startTime)
			r.metrics.roundTrip.Observe((receiveTime - sendTime).Seconds())
			t.options.Handler.HandleRoundTrip(r.id, r.minRoundTrip.addSample(receiveTime-sendTime))
			if probeRequests != nil {
				peerTime := time.Duration(binary.LittleEndian.Uint64(payload[pingSizeBytes:]))
				t.options.LinkObserver.ObserveLinkDelay(estimator.addEcho(sendTime, peerTime, receiveTime), receiveTime-sendTime)
			}
		} else {
			messages = append(messages, payload)
		}
		if len(messages) > 0 && !hasCompleteFrame(reader) {
			if err := t.options.Handler.HandleMessages(request.Credentials, request.Incarnation, messages); err != nil {
				t.options.Logger.Warn("closing a peer connection", "member", formatID(r.id), "error", err)
				return err
			}
			clear(messages)
			messages = messages[:0]
		}
	}
}

func readFrame(reader *bufio.Reader, maxSizeBytes int, limit budget.DataLimit) (payload []byte, isEcho bool, err error) {
	encoded, err := reader.Peek(frameHeaderSizeBytes)
	if err != nil {
		return nil, false, err
	}
	header := binary.LittleEndian.Uint32(encoded)
	sizeBytes, isEcho := int(header&^echoFlag), header&echoFlag != 0
	if sizeBytes > maxSizeBytes || (isEcho && sizeBytes != echoSizeBytes) {
		return nil, false, fmt.Errorf("frame header %#x is invalid or exceeds the limit of %d bytes", header, maxSizeBytes)
	}
	if err := limit.CheckEntrySize(sizeBytes); err != nil {
		return nil, false, err
	}
	if _, err := reader.Discard(frameHeaderSizeBytes); err != nil {
		return nil, false, err
	}
	payload = make([]byte, sizeBytes)
	_, err = io.ReadFull(reader, payload)
	return payload, isEcho, err
}

func hasCompleteFrame(reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered()) // Buffered bytes are always available.
	return len(buffered) >= frameHeaderSizeBytes &&
		len(buffered)-frameHeaderSizeBytes >= int(binary.LittleEndian.Uint32(buffered)&^echoFlag)
}

// sendPings keeps the dialer's read deadline from expiring, and closes a connection that has fallen silent.
func (t *Transport) sendPings(activity *activityReader, startTime time.Time, probeRequests, done <-chan struct{}) {
	defer closeConnection(activity.connection)
	ticker := time.NewTicker(t.options.Timeout / pingsPerTimeout)
	defer ticker.Stop()
	for silentCount := 0; silentCount <= pingsPerTimeout; {
		if _, err := activity.connection.Write(binary.LittleEndian.AppendUint64(nil, uint64(time.Since(startTime)))); err != nil {
			return
		}
		select {
		case <-done:
			return
		case <-probeRequests:
		case <-ticker.C:
			if activity.isActive.Swap(false) {
				silentCount = 0
			}
			silentCount++
		}
	}
}
