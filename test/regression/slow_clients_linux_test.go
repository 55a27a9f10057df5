package regression

import (
	"bufio"
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Nobody else needs the memory, so a client that stops reading keeps its connection and its response.
func TestPausedClientOfAnIdleMemberResumes(t *testing.T) {
	const keyCount = 3000
	f := startMember(t, chooseSize(128, 2048), "--list-stall-timeout=1s")
	f.putKeys("/k/", keyCount, 3000, 100)
	link := f.startProxy(rate.Inf)
	client := pb.NewKVClient(f.newConnection(link.address))
	_, err := client.Range(t.Context(), &pb.RangeRequest{Key: []byte("connect")})
	require.NoError(t, err)
	link.isPaused.Store(true)
	result := make(chan int, 1)
	go func() {
		response, _ := client.Range(t.Context(), &pb.RangeRequest{Key: []byte("/k/"), RangeEnd: []byte("/k0")})
		result <- len(response.GetKvs())
	}()
	f.requireWithinBudget(3 * time.Second)
	link.isPaused.Store(false)
	require.Equal(t, keyCount, <-result)
	require.Zero(t, f.getMetric("levee_stalled_connections_closed_total"))
}

// One connection sends Range calls with an empty key, and does not read its socket.
func TestUnreadErrorResponsesStayWithinBudget(t *testing.T) {
	f := startMember(t, chooseSize(128, 2048))
	socket, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	var callCount atomic.Int64
	go func() {
		writer := bufio.NewWriter(socket)
		_, _ = writer.WriteString(http2Greeting)
		var block bytes.Buffer
		framer, encoder := http2.NewFramer(writer, nil), hpack.NewEncoder(&block)
		for streamID := uint32(1); ; streamID += 2 {
			block.Reset()
			for _, field := range [][2]string{
				{":method", "POST"}, {":scheme", "http"}, {":path", pb.KV_Range_FullMethodName},
				{":authority", f.address}, {"content-type", "application/grpc"}, {"te", "trailers"},
			} {
				_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
			}
			if framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true}) != nil ||
				framer.WriteData(streamID, true, make([]byte, 5)) != nil {
				return
			}
			callCount.Add(1)
		}
	}()
	f.requireWithinBudget(chooseSize(8*time.Second, 2*time.Minute))
	t.Logf("%d calls sent", callCount.Load())
	_, err = pb.NewKVClient(f.newConnection(f.address)).Range(t.Context(), &pb.RangeRequest{Key: []byte("key")})
	require.NoError(t, err)
}

// The deadline of a large unary Range passes while its message is being written.
func TestExpiredRangeDoesNotEndAsInternal(t *testing.T) {
	f := startMember(t, 2048)
	f.putKeys("/k/", 3000, 3000, 100)
	var callers sync.WaitGroup
	var callCount atomic.Int64
	endTime := time.Now().Add(chooseSize(3*time.Second, 40*time.Second))
	for seed := range chooseSize[uint64](4, 16) {
		client, random := pb.NewKVClient(f.newConnection(f.address)), rand.New(rand.NewPCG(seed, 0))
		callers.Go(func() {
			for ; time.Now().Before(endTime); callCount.Add(1) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(40*time.Millisecond))))
				_, err := client.Range(ctx, &pb.RangeRequest{Key: []byte("/k/"), RangeEnd: []byte("/k0")})
				cancel()
				assert.NotEqual(t, codes.Internal, status.Code(err), err)
			}
		})
	}
	callers.Wait()
	t.Logf("%d calls", callCount.Load())
}
