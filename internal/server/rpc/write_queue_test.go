package rpc

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// encodeRequest returns a message whose value repeats the low byte of streamID.
func encodeRequest(t *testing.T, streamID uint32, valueBytes int) []byte {
	body, err := proto.Marshal(wrapperspb.Bytes(bytes.Repeat([]byte{byte(streamID)}, valueBytes)))
	require.NoError(t, err)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
}

// startSmallPoolServer gives a connection the memory of shareCallCount calls, and counts the requests that equal those of encodeRequest.
func startSmallPoolServer(t *testing.T, tlsConfig *tls.Config, shareCallCount int64) (server fixture, intactCount *atomic.Int64) {
	intactCount = &atomic.Int64{}
	server = startServerOfKind(t, Unary, tlsConfig, func(stream *Stream) error {
		var request wrapperspb.BytesValue
		reservation, err := stream.Receive(&request)
		if reservation.Release(); err == nil && bytes.Count(request.Value, []byte{byte(stream.id)}) == len(request.Value) {
			intactCount.Add(1)
		}
		return err
	})
	pool := server.plan.Writes.Streams
	remainder, _ := pool.TryReserve(0, pool.GetLimitBytes()-2*shareCallCount*callBytes)
	t.Cleanup(remainder.Release)
	return server, intactCount
}

// sendBurst writes all HEADERS frames, and then one DATA frame for each request in turn, as grpc-go does.
func sendBurst(t *testing.T, connection net.Conn, callCount, valueBytes, frameBytes int) {
	var burst bytes.Buffer
	client := newRawClient(t, connection)
	client.Framer = http2.NewFramer(&burst, nil)
	var requests [][][]byte
	for range callCount {
		requests = append(requests, slices.Collect(slices.Chunk(encodeRequest(t, client.openStream(), valueBytes), frameBytes)))
	}
	for frameIndex := range requests[0] {
		for callIndex, frames := range requests {
			require.NoError(t, client.WriteData(uint32(2*callIndex+1), frameIndex == len(frames)-1, frames[frameIndex]))
		}
	}
	for random := rand.New(rand.NewPCG(1, 2)); burst.Len() > 0; {
		_, err := connection.Write(burst.Next(1 + random.IntN(4<<10)))
		require.NoError(t, err)
	}
}

func requireNoRefusal(t *testing.T, server fixture, intactCount *atomic.Int64, callCount int64) {
	pool := server.plan.Writes.Streams
	waitUntil(t, func() bool { return intactCount.Load() == callCount || pool.GetStatus().RefusalCount > 0 })
	require.Zero(t, pool.GetStatus().RefusalCount, "calls of the burst were refused")
	waitUntil(t, func() bool { return server.plan.Writes.PausedInput.GetUsedBytes() == 0 })
}

func TestInterleavedRequestsOfABurstArriveIntact(t *testing.T) {
	const callCount = 12
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	for _, tlsConfig := range []*tls.Config{nil, {Certificates: certificateSource.TLS.Certificates}} {
		server, intactCount := startSmallPoolServer(t, tlsConfig, 4)
		server.setPauseTimeout(testTimeout)
		connection := server.dialTCP(t)
		if tlsConfig != nil {
			connection = tls.Client(connection, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})
		}
		sendBurst(t, connection, callCount, 1000, 400)
		requireNoRefusal(t, server, intactCount, callCount)
	}
}

func TestDataFrameWaitsForTheMemoryOfARunningCall(t *testing.T) {
	t.Parallel()
	startTime := time.Now()
	server, _, admittedCount := startBlockedCalls(t, nil)
	client, pools := server.dialRaw(t), server.plan.Writes
	streamID := client.openStream("blocks", "true")
	waitUntil(t, func() bool { return pools.Streams.GetUsedBytes() == int64(admittedCount+1)*callBytes })
	remainder, _ := pools.Streams.TryReserve(0, pools.Streams.GetAvailableBytes())
	defer remainder.Release()
	exhaustPool(t, pools.PausedInput)
	require.NoError(t, client.WriteData(streamID, true, encodeRequest(t, streamID, 2*coveredInputBytes)))
	waitUntil(t, func() bool { return pools.Streams.GetStatus().RefusalCount > 0 })
	require.GreaterOrEqual(t, time.Since(startTime), maxPauseDelay)
}

func TestBurstOfValuesAboveTheCoveredInputWaits(t *testing.T) {
	const callCount = 16
	server, intactCount := startSmallPoolServer(t, nil, callCount/2)
	server.setPauseTimeout(testTimeout)
	sendBurst(t, server.dialTCP(t), callCount, 2*coveredInputBytes, maxFramePayloadBytes)
	requireNoRefusal(t, server, intactCount, callCount)
}

func TestDeferredCallsAreRefusedAfterTheMaximumDelay(t *testing.T) {
	t.Parallel()
	const callCount, shareCallCount = 100, 4
	server, _ := startSmallPoolServer(t, nil, shareCallCount)
	client, pools, startTime := server.dialRaw(t), server.plan.Writes, time.Now()
	for range callCount {
		client.openStream()
	}
	waitUntil(t, func() bool { return pools.Streams.GetStatus().RefusalCount > 0 })
	require.GreaterOrEqual(t, time.Since(startTime), maxPauseDelay)
	// With one maxPauseDelay for each call, this would exceed testTimeout.
	waitUntil(t, func() bool {
		return pools.Streams.GetStatus().RefusalCount == callCount-shareCallCount && pools.PausedInput.GetUsedBytes() == 0
	})
}

func TestQueuedWritesWithoutRequestsEnd(t *testing.T) {
	const callCount = 100
	for name, endCalls := range map[string]func(fixture, *rawClient, net.Conn){
		"timeout": func(server fixture, _ *rawClient, _ net.Conn) {
			server.server.sweepCount.Add(int64(receiveTimeout / sweepInterval))
		},
		"close": func(_ fixture, _ *rawClient, socket net.Conn) { _ = socket.Close() },
		"reset": func(_ fixture, client *rawClient, _ net.Conn) {
			for index := range uint32(callCount) {
				_ = client.WriteRSTStream(2*index+1, http2.ErrCodeCancel)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServerOfKind(t, Unary, nil, echoMessage)
			socket, pools := server.dialTCP(t), server.plan.Writes
			client := newRawClient(t, socket)
			for range callCount {
				client.openStream()
			}
			accepted := server.waitForConnection(t)
			accepted.waitUntilLocked(t, func() bool { return accepted.writes.phaseCounts[writeQueued] == callCount-maxIncompleteWriteCount })
			endCalls(server, client, socket)
			waitUntil(t, func() bool { return pools.Streams.GetUsedBytes()+pools.PausedInput.GetUsedBytes() == 0 })
			require.Zero(t, server.getFinishedCount())
		})
	}
}

func TestQueuedWritesDoNotStopTheReader(t *testing.T) {
	t.Parallel()
	server := startServerOfKind(t, Unary, nil, echoMessage)
	server.setPauseTimeout(2 * testTimeout)
	exhaustPool(t, server.plan.Writes.Streams)
	client := server.dialUnread(t)
	client.sendBlockingCalls(100)
	client.readWindowSettings()
	require.Greater(t, server.plan.Writes.PausedInput.GetUsedBytes(), int64(100*queuedWriteBytes))
}

// Each request may send a whole window before any is complete. See journal/bugs/burst-cannot-wait.md.
func TestBurstOfLargeValuesWaits(t *testing.T) {
	t.Parallel()
	const callCount = 20
	server, intactCount := startSmallPoolServer(t, nil, callCount)
	server.setPauseTimeout(testTimeout)
	sendBurst(t, server.dialTCP(t), callCount, 40<<10, maxFramePayloadBytes)
	requireNoRefusal(t, server, intactCount, callCount)
}
