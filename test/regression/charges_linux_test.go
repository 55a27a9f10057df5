package regression

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/server/http2/http2test"
	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/tools/localcluster"
)

// runConcurrently calls run for each index below count, a few at a time.
func (f *fixture) runConcurrently(count int, run func(index int) error) {
	var group errgroup.Group
	group.SetLimit(chooseSize(4, 32))
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	require.NoError(f.t, group.Wait())
}

// measureMemory returns the member's live heap and its stacks after garbage collection, and the sum of its reservations.
func (f *fixture) measureMemory() (heapBytes, stackBytes, chargedBytes float64) {
	httpClient := f.newHTTPClient()
	// A connection keeps the reservation of its buffers for half a second after it has returned them.
	require.Eventually(f.t, func() bool {
		families, err := exposition.FetchFamilies(f.t.Context(), httpClient, f.ClientURL)
		chargedBytes = families.SumSeries("levee_pool_used_bytes")
		return err == nil && families.SumSeries("levee_pool_used_bytes", "write_buffers") == 0
	}, verifytest.Timeout, 50*time.Millisecond)
	// A sync.Pool keeps its objects for two collections.
	for range 3 {
		// The text format has the statistics from directly after the collection. A metric would include the profile's own garbage.
		response, err := httpClient.Get(f.ClientURL + "/debug/pprof/heap?gc=1&debug=1")
		require.NoError(f.t, err)
		profile, err := io.ReadAll(response.Body)
		require.NoError(f.t, errors.Join(err, response.Body.Close()))
		for name, value := range map[string]*float64{"HeapAlloc": &heapBytes, "Stack": &stackBytes} {
			_, text, _ := strings.Cut(string(profile), "# "+name+" = ")
			_, err = fmt.Sscan(text, value)
			require.NoError(f.t, err, name)
		}
	}
	return heapBytes, stackBytes, chargedBytes
}

// useConnection fills the header tables with deadlines, and the buffers with a large request.
func (f *fixture) useConnection(*grpc.ClientConn) (err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), verifytest.Timeout/2)
	defer cancel()
	client := pb.NewKVClient(f.newConnection(f.address))
	for index := 0; index < 30 && err == nil; index++ {
		_, err = client.Range(ctx, &pb.RangeRequest{Key: make([]byte, 1+40_000>>index), Serializable: true})
	}
	return err
}

func (f *fixture) openHTTPConnection(*grpc.ClientConn) error {
	socket, err := net.Dial("tcp", f.address)
	if err != nil {
		return err
	}
	f.t.Cleanup(func() { _ = socket.Close() })
	if _, err = io.WriteString(socket, "GET /version HTTP/1.1\r\nHost: member\r\n\r\n"); err == nil {
		_, err = socket.Read(make([]byte, 1024))
	}
	return err
}

// openStream returns a function that opens a stream and, unless request is nil, exchanges one message.
func openStream(method string, request any) func(*fixture, *grpc.ClientConn) error {
	return func(f *fixture, connection *grpc.ClientConn) error {
		stream, err := connection.NewStream(f.t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil || request == nil {
			return err
		}
		// After a refusal SendMsg returns io.EOF, and RecvMsg has the status.
		if err := stream.SendMsg(request); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		return stream.RecvMsg(&pb.StatusRequest{})
	}
}

// newPutOpener returns a function that sends the first byte of a Put, which starts its handler.
func newPutOpener() func(*fixture, *grpc.ClientConn) error {
	var mutex sync.Mutex
	var client *http2test.Client
	streamID := uint32(1)
	return func(f *fixture, _ *grpc.ClientConn) error {
		mutex.Lock()
		defer mutex.Unlock()
		if streamID += 2; client == nil {
			client = http2test.ConnectClient(f.t, f.address)
		}
		client.OpenStream(streamID, pb.KV_Put_FullMethodName, "content-type", "application/grpc")
		err := errors.Join(client.WriteData(streamID, false, []byte{0}), client.WriteSettings())
		http2test.SkipToFrame[*http2.SettingsFrame](client)
		return err
	}
}

// A charge below the real cost can kill a member, and one far above it refuses clients while memory is free.
func TestFixedChargesMatchMeasuredMemory(t *testing.T) {
	// noiseBytes bounds the variation of an idle member, mostly the free stacks that each thread keeps.
	const noiseBytes = 512 << 10
	t.Parallel()
	for name, test := range map[string]struct {
		usesTLS bool
		// unmeasuredBytes of the charge are for the kernel, for prepaid streams, or for a request that has not arrived.
		// Those of a Range include 4 KiB of its stack, which grows to 16 KiB and which a garbage collection halves while the call waits.
		unmeasuredBytes float64
		open            func(*fixture, *grpc.ClientConn) error
	}{
		"connection":      {unmeasuredBytes: 13 << 10, open: (*fixture).useConnection},
		"TLS connection":  {unmeasuredBytes: 13 << 10, open: (*fixture).useConnection, usesTLS: true},
		"HTTP connection": {unmeasuredBytes: 13 << 10, open: (*fixture).openHTTPConnection},
		"watch":           {open: openStream(pb.Watch_Watch_FullMethodName, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}})},
		"lease renewal":   {open: openStream(pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveRequest{ID: 1})},
		"health watch":    {open: openStream(healthpb.Health_Watch_FullMethodName, &healthpb.HealthCheckRequest{})},
		"Range":           {unmeasuredBytes: 10 << 10, open: openStream(pb.KV_Range_FullMethodName, nil)},
		"Put":             {unmeasuredBytes: 6 << 10, open: newPutOpener()},
		"queued Put":      {open: openStream(pb.KV_Put_FullMethodName, nil)},
	} {
		t.Run(name, func(t *testing.T) {
			f := startCluster(t, localcluster.Options{MemberCount: 1, UsesTLS: test.usesTLS}, 2048)
			count, connection := chooseSize(250, 4000), f.newConnection(f.address)
			openAll := func(count int) {
				f.runConcurrently(count, func(int) error { return test.open(f, connection) })
				_, err := healthpb.NewHealthClient(connection).Check(t.Context(), &healthpb.HealthCheckRequest{})
				require.NoError(t, err)
			}
			openAll(20)
			if name == "watch" {
				// The first watcher starts the builder of catch-up segments, which would otherwise count toward the later streams.
				httpClient := f.newHTTPClient()
				require.Eventually(t, func() bool {
					families, err := exposition.FetchFamilies(t.Context(), httpClient, f.ClientURL)
					return err == nil && families.SumSeries("levee_pool_used_bytes", "watch_segments") > 0
				}, verifytest.Timeout, 50*time.Millisecond)
			}
			initialHeapBytes, initialStackBytes, initialChargedBytes := f.measureMemory()
			openAll(count)
			heapBytes, stackBytes, chargedBytes := f.measureMemory()
			heapBytes, stackBytes, chargedBytes = (heapBytes-initialHeapBytes)/float64(count), (stackBytes-initialStackBytes)/float64(count), (chargedBytes-initialChargedBytes)/float64(count)
			t.Logf("heap %.0f, stacks %.0f, charged %.0f bytes", heapBytes, stackBytes, chargedBytes)
			require.LessOrEqual(t, heapBytes+stackBytes+test.unmeasuredBytes, chargedBytes+noiseBytes/float64(count))
			require.GreaterOrEqual(t, heapBytes+stackBytes+test.unmeasuredBytes, chargedBytes*2/3-noiseBytes/float64(count))
		})
	}
}
