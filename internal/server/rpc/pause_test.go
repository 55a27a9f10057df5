package rpc

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// startBlockedCalls fills the stream pool through one connection, with calls that end when unblock is closed.
// If unblock is not nil, the later calls wait for it without the timeout of maxPauseDelay.
func startBlockedCalls(t *testing.T, unblock <-chan struct{}) (server fixture, client *rawClient, admittedCount int) {
	server = startServerOfKind(t, Unary, nil, func(stream *Stream) error {
		if len(stream.GetMetadata("blocks")) > 0 {
			select {
			case <-unblock:
			case <-stream.Context().Done():
			}
		}
		return echoMessage(stream)
	})
	if unblock != nil {
		server.setPauseTimeout(testTimeout)
	}
	client, pool := server.dialRaw(t), server.plan.Writes.Streams
	admittedCount = int(pool.GetLimitBytes() / 2 / callBytes)
	client.sendBlockingCalls(admittedCount)
	waitUntil(t, func() bool { return pool.GetUsedBytes() == int64(admittedCount)*callBytes })
	return server, client, admittedCount
}

func (c *rawClient) sendBlockingCalls(callCount int) {
	for range callCount {
		require.NoError(c.t, c.WriteData(c.openStream("blocks", "true"), true, make([]byte, messageHeaderBytes)))
	}
}

func TestCallsWaitWhileThePoolIsFull(t *testing.T) {
	unblock := make(chan struct{})
	server, client, admittedCount := startBlockedCalls(t, unblock)
	pools := server.plan.Writes
	client.sendBlockingCalls(admittedCount)
	waitUntil(t, func() bool { return pools.PausedInput.GetUsedBytes() > 0 })
	require.NoError(t, server.dial(t).Invoke(t.Context(), methodName, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{}), "another connection does not wait")
	close(unblock)
	waitUntil(t, func() bool { return pools.Streams.GetUsedBytes() == 0 && pools.PausedInput.GetUsedBytes() == 0 })
	require.Zero(t, pools.Streams.GetStatus().RefusalCount)
}

func TestWaitingCallsAreRefusedAfterTheMaximumDelay(t *testing.T) {
	server, client, admittedCount := startBlockedCalls(t, nil)
	pool, startTime := server.plan.Writes.Streams, time.Now()
	client.sendBlockingCalls(admittedCount)
	// With one maxPauseDelay for each call, this would exceed testTimeout.
	waitUntil(t, func() bool {
		status := pool.GetStatus()
		return status.UsedBytes/callBytes+int64(status.RefusalCount) == int64(2*admittedCount)
	})
	require.GreaterOrEqual(t, time.Since(startTime), maxPauseDelay)
}

// crypto/tls takes a whole record from the socket, so the calls in it are in no kernel queue.
func TestCallsInOneTLSRecordShareTheMaximumDelay(t *testing.T) {
	const callCount = 100
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	server := startServerOfKind(t, Unary, &tls.Config{Certificates: certificateSource.TLS.Certificates}, echoMessage)
	pool := server.plan.Writes.Streams
	connection := tls.Client(server.dialTCP(t), &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", DynamicRecordSizingDisabled: true})
	client := newRawClient(t, connection)
	everything, _ := pool.TryReserve(0, pool.GetLimitBytes())
	defer everything.Release()
	exhaustPool(t, server.plan.Writes.PausedInput)

	var record bytes.Buffer
	client.Framer = http2.NewFramer(&record, nil)
	client.sendBlockingCalls(callCount)
	startTime := time.Now()
	_, err := record.WriteTo(connection)
	require.NoError(t, err)
	// With one maxPauseDelay for each call, this would exceed testTimeout.
	waitUntil(t, func() bool { return pool.GetStatus().RefusalCount == callCount })
	require.GreaterOrEqual(t, time.Since(startTime), maxPauseDelay)
}

func TestReaderPausesOnlyIfThatCanHelp(t *testing.T) {
	canPauseHelp := func(completeCount int, pause pauseState) bool {
		return (&connection{pause: pause, writes: writeQueue{phaseCounts: [...]int{writeComplete: completeCount}}}).canPauseHelpLocked()
	}
	require.True(t, canPauseHelp(0, pauseState{}))
	require.True(t, canPauseHelp(1, pauseState{awaitedBodyCount: 1}))
	require.False(t, canPauseHelp(0, pauseState{awaitedBodyCount: 1}), "the rest of the only request follows the current frame")
	require.False(t, canPauseHelp(1, pauseState{needsCredit: true}), "the response waits for a later frame")
}

// measurePause returns for how long a reader pauses, whose last read took readBytes from an otherwise empty socket.
func (c *connection) measurePause(readBytes int64) time.Duration {
	input := c.transport.Load()
	input.readStartOffset, input.readEndOffset = input.readEndOffset, input.readEndOffset+readBytes
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startTime := time.Now()
	for c.tryPauseLocked() {
		continue
	}
	return time.Since(startTime)
}

// runWithPausingReader gives test a connection with a watch stream, and a fake clock.
func runWithPausingReader(t *testing.T, test func(*testing.T, *connection)) {
	reader := startServer(t, echoMessage).newDetachedConnection(t)
	reader.server.ctx, reader.server.pauseTimeout = t.Context(), maxPauseDelay
	reader.usedMethodReservations, reader.receiveBuffer.sizeBytes = []*servedMethod{{}}, minReceiveBufferBytes
	reader.transport.Store(&transport{})
	synctest.Test(t, func(t *testing.T) { test(t, reader) })
}

func TestFullReceiveBufferLimitsTheSumOfThePauses(t *testing.T) {
	runWithPausingReader(t, func(t *testing.T, reader *connection) {
		for _, expectedDelay := range []time.Duration{maxPauseDelay, 0, 0} {
			require.Equal(t, expectedDelay, reader.measurePause(minReceiveBufferBytes))
		}
	})
}

func TestWaitingWritesDelayRenewalsOnlyBriefly(t *testing.T) {
	runWithPausingReader(t, func(t *testing.T, reader *connection) {
		require.Equal(t, time.Second, reader.measurePause(100))
		reader.renewalStreamCount = 1
		require.Equal(t, 100*time.Millisecond, reader.measurePause(100))
	})
}

func TestReaderWithAStreamDoesNotPauseBehindAFullReceiveBuffer(t *testing.T) {
	client := &connection{receiveBuffer: receiveBuffer{sizeBytes: minReceiveBufferBytes}}
	require.False(t, client.mayHideRenewalsLocked(minReceiveBufferBytes))
	client.usedMethodReservations = []*servedMethod{{}}
	require.False(t, client.mayHideRenewalsLocked(100))
	require.True(t, client.mayHideRenewalsLocked(minReceiveBufferBytes/2))
}

func TestArrivalLogMeasuresEachFramesOwnDelay(t *testing.T) {
	var log arrivalLog
	startTime := time.Now()
	for _, step := range []struct {
		elapsed, expectedDelay    time.Duration
		readOffset, arrivedOffset int64
	}{
		{0, 0, 10, 100},
		{300 * time.Millisecond, 300 * time.Millisecond, 10, 200},
		{time.Second, time.Second, 100, 300},
		{time.Second, 700 * time.Millisecond, 101, 300},
		{time.Hour, 0, 1000, 1000},
	} {
		delay, unreadBytes := log.measureBacklog(startTime.Add(step.elapsed), step.readOffset, func() int64 { return step.arrivedOffset - step.readOffset })
		require.Equal(t, step.expectedDelay, delay)
		require.Equal(t, step.arrivedOffset-step.readOffset, unreadBytes)
	}
}
