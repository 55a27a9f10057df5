package api_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/exposition"
)

// recordingSocket keeps a copy of its input and output, and delivers no input while inputMutex is held.
type recordingSocket struct {
	net.Conn
	inputMutex, outputMutex sync.Mutex
	input, output           []byte
	// delayInput, if not nil, runs under inputMutex before each read returns.
	delayInput func()
}

func (s *recordingSocket) Read(destination []byte) (int, error) {
	count, err := s.Conn.Read(destination)
	s.inputMutex.Lock()
	defer s.inputMutex.Unlock()
	if s.input = append(s.input, destination[:count]...); s.delayInput != nil && err == nil {
		s.delayInput()
	}
	return count, err
}

func (s *recordingSocket) Write(data []byte) (int, error) {
	s.outputMutex.Lock()
	s.output = append(s.output, data...)
	s.outputMutex.Unlock()
	return s.Conn.Write(data)
}

const (
	// recordedLeaseID has an encoding that no other output contains.
	recordedLeaseID    = 0x2233445566778899
	recordedValueBytes = 12_000
	manyLeaseCount     = 100
)

var encodedLeaseID = binary.AppendUvarint(nil, recordedLeaseID)

// recordedClient is a connection with a renewal stream.
type recordedClient struct {
	t          *testing.T
	socket     *recordingSocket
	connection *grpc.ClientConn
	renewals   pb.Lease_LeaseKeepAliveClient
}

// startRecordedClient starts a member, and renews leaseCount leases once.
func startRecordedClient(ctx context.Context, t *testing.T, leaseCount int64, options ...grpc.DialOption) *recordedClient {
	address := strings.TrimPrefix(membertest.StartCluster(t, 1)[0].ClientURL, "http://")
	tcpSocket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	c := &recordedClient{t: t, socket: &recordingSocket{Conn: tcpSocket}}
	c.connection, err = grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return c.socket, nil }))...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.connection.Close()) })
	leases := pb.NewLeaseClient(c.connection)
	for offset := range leaseCount {
		_, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: recordedLeaseID + offset, TTL: 3600})
		require.NoError(t, err)
	}
	c.renewals, err = leases.LeaseKeepAlive(ctx)
	require.NoError(t, err)
	for offset := range leaseCount {
		require.NoError(t, c.renewals.Send(&pb.LeaseKeepAliveRequest{ID: recordedLeaseID + offset}))
	}
	c.requireRenewals(leaseCount)
	return c
}

func (c *recordedClient) requireRenewals(count int64) {
	for range count {
		response, err := c.renewals.Recv()
		require.NoError(c.t, err)
		require.Positive(c.t, response.TTL)
	}
}

func (c *recordedClient) submitRenewal() (encodedRequest []byte) {
	request := &pb.LeaseKeepAliveRequest{ID: recordedLeaseID}
	require.NoError(c.t, c.renewals.Send(request))
	encodedRequest, err := proto.Marshal(request)
	require.NoError(c.t, err)
	return encodedRequest
}

func (c *recordedClient) submitPut(ctx context.Context, key []byte) grpc.ClientStream {
	call, err := c.connection.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Put_FullMethodName)
	require.NoError(c.t, err)
	require.NoError(c.t, call.SendMsg(&pb.PutRequest{Key: key, Value: make([]byte, recordedValueBytes)}))
	return call
}

func (c *recordedClient) submitCanceledPuts(ctx context.Context, key []byte, putCount int) (failedCount int) {
	for range putCount {
		callContext, cancel := context.WithCancel(ctx)
		call := c.submitPut(callContext, key)
		cancel()
		if call.RecvMsg(&pb.PutResponse{}) != nil {
			failedCount++
		}
	}
	return failedCount
}

// runWithoutInput withholds WINDOW_UPDATE frames during action, as if the member had yet to read a backlog.
func (c *recordedClient) runWithoutInput(action func()) {
	c.socket.inputMutex.Lock()
	defer c.socket.inputMutex.Unlock()
	action()
}

func (c *recordedClient) getOutputBetween(start, end []byte) []byte {
	c.socket.outputMutex.Lock()
	defer c.socket.outputMutex.Unlock()
	_, output, _ := bytes.Cut(c.socket.output, start)
	output, _, _ = bytes.Cut(output, end)
	return output
}

// startClientAfterWriteBacklog returns a client with two leases that has renewed one while 130 Puts were incomplete.
func startClientAfterWriteBacklog(ctx context.Context, t *testing.T) *recordedClient {
	c := startRecordedClient(ctx, t, 2)
	var calls []grpc.ClientStream
	for range 130 {
		call, err := c.connection.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Put_FullMethodName)
		require.NoError(t, err)
		calls = append(calls, call)
	}
	c.submitRenewal()
	c.requireRenewals(1)
	for _, call := range calls {
		require.NoError(t, call.SendMsg(&pb.PutRequest{Key: []byte("incomplete")}))
	}
	return c
}

func requireRenewalOvertakesCanceledPuts(ctx context.Context, t *testing.T, c *recordedClient) {
	// The Puts are three times a connection window of 4 MiB.
	const putCount = 3 * 4 << 20 / recordedValueBytes
	key := []byte("canceled key")
	var encodedRenewal []byte
	c.runWithoutInput(func() {
		require.Equal(t, putCount, c.submitCanceledPuts(ctx, key, putCount))
		encodedRenewal = c.submitRenewal()
	})
	c.requireRenewals(1)
	require.Less(t, bytes.Count(c.getOutputBetween(key, encodedRenewal), key), putCount/2, "the renewal waited for canceled Puts")
}

func TestRenewalOfFewLeasesOvertakesCanceledPuts(t *testing.T) {
	t.Parallel()
	ctx := newWatchContext(t)
	requireRenewalOvertakesCanceledPuts(ctx, t, startRecordedClient(ctx, t, 10))
}

func TestRenewalOfFewLeasesOvertakesCanceledPutsAfterAnEarlierBacklog(t *testing.T) {
	t.Parallel()
	ctx := newWatchContext(t)
	requireRenewalOvertakesCanceledPuts(ctx, t, startClientAfterWriteBacklog(ctx, t))
}

func TestCanceledPutsSendLittleOnceTheMemberHasSeenCancellations(t *testing.T) {
	t.Parallel()
	const putCount = 1000
	ctx := newWatchContext(t)
	c, key := startRecordedClient(ctx, t, manyLeaseCount), []byte("later key")
	c.runWithoutInput(func() { c.submitCanceledPuts(ctx, []byte("first key"), 200) })
	// The response follows the member's reaction to the first cancellations.
	encodedRenewal := c.submitRenewal()
	c.requireRenewals(1)
	c.runWithoutInput(func() {
		require.Equal(t, putCount, c.submitCanceledPuts(ctx, key, putCount))
		c.submitRenewal()
	})
	c.requireRenewals(1)
	sentBytes := len(c.getOutputBetween(key, encodedRenewal))
	require.Positive(t, sentBytes)
	require.Less(t, sentBytes, putCount*recordedValueBytes/8, "bytes of canceled Puts before the renewal")
}

func TestRenewalOfManyLeasesOvertakesCanceledPuts(t *testing.T) {
	t.Parallel()
	ctx := newWatchContext(t)
	requireRenewalOvertakesCanceledPuts(ctx, t, startRecordedClient(ctx, t, manyLeaseCount))
}

// waitForResponses waits until the member has begun responseCount messages of a method.
func (c *recordedClient) waitForResponses(ctx context.Context, methodName string, responseCount float64) {
	require.Eventually(c.t, func() bool {
		families, err := exposition.FetchFamilies(ctx, http.DefaultClient, "http://"+c.socket.RemoteAddr().String())
		return err == nil && families.SumSeries("grpc_server_msg_sent_total", methodName) >= responseCount
	}, time.Minute, 10*time.Millisecond)
}

func TestRenewalResponsesOvertakeTheReadsOfTheirConnection(t *testing.T) {
	t.Parallel()
	const readCount, renewalCount, windowBytes, frameBytes = 8, 10, 64 << 10, 16 << 10
	ctx, key := newWatchContext(t), []byte("key")
	// The small connection window stands for a slow link.
	c := startRecordedClient(ctx, t, 1, grpc.WithStaticConnWindowSize(windowBytes), grpc.WithStaticStreamWindowSize(1<<20))
	_, err := pb.NewKVClient(c.connection).Put(ctx, &pb.PutRequest{Key: key, Value: make([]byte, 2*windowBytes)})
	require.NoError(t, err)
	c.runWithoutInput(func() {
		for range readCount {
			call, err := c.connection.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName)
			require.NoError(t, err)
			require.NoError(t, call.SendMsg(&pb.RangeRequest{Key: key}))
		}
		c.waitForResponses(ctx, "Range", readCount)
		for range renewalCount {
			c.submitRenewal()
		}
		c.waitForResponses(ctx, "LeaseKeepAlive", 1+renewalCount)
	})
	c.requireRenewals(renewalCount)
	c.runWithoutInput(func() {
		// Only the data that was sent before the renewals precedes the last response.
		responseOffset := bytes.LastIndex(c.socket.input, encodedLeaseID)
		require.InDelta(t, windowBytes, responseOffset, frameBytes/2, "the renewals waited for a turn of the reads")
	})
}

func TestManyRenewalResponsesOvertakeTheReadsOfTheirConnection(t *testing.T) {
	t.Parallel()
	const readCount, renewalCount, frameBytes = 30, 3000, 16 << 10
	ctx, key := newWatchContext(t), []byte("key")
	// The small connection window stands for a slow link.
	c := startRecordedClient(ctx, t, 1, grpc.WithStaticConnWindowSize(64<<10), grpc.WithStaticStreamWindowSize(1<<20))
	_, err := pb.NewKVClient(c.connection).Put(ctx, &pb.PutRequest{Key: key, Value: make([]byte, 300_000)})
	require.NoError(t, err)
	c.runWithoutInput(func() {
		for range readCount {
			call, err := c.connection.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName)
			require.NoError(t, err)
			require.NoError(t, call.SendMsg(&pb.RangeRequest{Key: key}))
		}
		for range renewalCount {
			c.submitRenewal()
		}
		// Loopback is faster than the member. A slow link is not, so input advances only while a response is on its way.
		c.socket.delayInput = func() {
			c.waitForResponses(ctx, "LeaseKeepAlive", float64(1+min(bytes.Count(c.socket.input, encodedLeaseID), renewalCount)))
		}
	})
	c.requireRenewals(renewalCount)
	c.runWithoutInput(func() {
		c.socket.delayInput = nil
		responseOffset := bytes.LastIndex(c.socket.input, encodedLeaseID)
		t.Logf("%d bytes precede the last renewal", responseOffset)
		require.Less(t, responseOffset, 3*readCount*frameBytes, "the renewals waited for several turns of the reads")
	})
}
