package grpccall

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

// serverVariable makes the test binary a server, so that its CPU time and memory exclude the client's.
const serverVariable = "LEVEE_TEST_GRPC_SERVER"

var serverNames = []string{"own", "grpc-go", "own-tls", "grpc-go-tls"}

func TestMain(m *testing.M) {
	if name := os.Getenv(serverVariable); name == "" {
		m.Run()
	} else if err := runServerProcess(name); err != nil {
		panic(err)
	}
}

type serverUsage struct {
	Address               string
	CPUTime               time.Duration
	HeapBytes, StackBytes int64
}

// runServerProcess prints a serverUsage for each line of its input.
func runServerProcess(name string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	cachedBlocks = bytes.Repeat(cachedBlocks, 32)
	if config := newTLSConfig(strings.HasSuffix(name, "tls")); strings.HasPrefix(name, "own") {
		go newOwnServer(config, handleOwnCall).ServeListener(context.Background(), listener)
	} else {
		go func() { _ = newReferenceServer(config, grpc.WriteBufferSize(256<<10)).Serve(listener) }()
	}
	for input := bufio.NewScanner(os.Stdin); err == nil && input.Scan(); {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			return err
		}
		// The second collection empties each sync.Pool.
		runtime.GC()
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		err = json.NewEncoder(os.Stdout).Encode(serverUsage{listener.Addr().String(), cpuTime, int64(memory.HeapAlloc), int64(memory.StackInuse)})
	}
	return err
}

type serverProcess struct {
	t       testing.TB
	input   io.Writer
	output  *json.Decoder
	address string
	usesTLS bool
}

func startServerProcess(t testing.TB, name string) *serverProcess {
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), serverVariable+"="+name), os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait())
	})
	server := &serverProcess{t: t, input: input, output: json.NewDecoder(output), usesTLS: strings.HasSuffix(name, "tls")}
	server.address = server.queryUsage().Address
	return server
}

func (s *serverProcess) queryUsage() (usage serverUsage) {
	_, err := fmt.Fprintln(s.input)
	require.NoError(s.t, err)
	require.NoError(s.t, s.output.Decode(&usage))
	return usage
}

func (s *serverProcess) connectClient(options ...grpc.DialOption) *grpc.ClientConn {
	return dialServer(s.t, s.address, newTLSConfig(s.usesTLS), options...)
}

func callEcho(ctx context.Context, client *grpc.ClientConn, sizeBytes int) error {
	ctx, cancel := context.WithTimeout(ctx, http2test.Timeout)
	defer cancel()
	request, response := cachedBlocks[:sizeBytes], []byte(nil)
	if err := client.Invoke(ctx, "/test/Echo", &request, &response); err != nil || bytes.Equal(request, response) {
		return err
	}
	return fmt.Errorf("the response of %d bytes differs from the request of %d", len(response), sizeBytes)
}

// measureIdleConnections returns the memory of one connection that has filled its HPACK table and exchanged a large message.
func (s *serverProcess) measureIdleConnections(connectionCount int64) (heapBytes, stackBytes int64) {
	before := s.queryUsage()
	for range connectionCount {
		client := s.connectClient()
		for range 25 {
			require.NoError(s.t, callEcho(s.t.Context(), client, 10))
		}
		require.NoError(s.t, callEcho(s.t.Context(), client, 100<<10))
	}
	after := s.queryUsage()
	return (after.HeapBytes - before.HeapBytes) / connectionCount, (after.StackBytes - before.StackBytes) / connectionCount
}

func TestIdleConnectionHoldsNoBuffer(t *testing.T) {
	server := startServerProcess(t, "own")
	server.measureIdleConnections(1)
	heapBytes, _ := server.measureIdleConnections(40)
	// The rest of the charge is for a stack of 4 KiB.
	require.Less(t, heapBytes, int64(http2.ConnectionBytes-4<<10))
}

func runOnEachServer(b *testing.B, prefix string, measure func(*testing.B, *serverProcess)) {
	for _, name := range serverNames {
		b.Run(prefix+name, func(b *testing.B) { measure(b, startServerProcess(b, name)) })
	}
}

func BenchmarkUnaryCall(b *testing.B) {
	// A request of 7,000 bytes exceeds the stream window, and so waits for credit.
	for _, load := range []struct{ callerCount, sizeBytes int }{{1, 100}, {64, 100}, {1, 7000}, {64, 7000}} {
		runOnEachServer(b, fmt.Sprintf("callers=%d,bytes=%d/", load.callerCount, load.sizeBytes), func(b *testing.B, server *serverProcess) {
			client := server.connectClient()
			require.NoError(b, callEcho(b.Context(), client, load.sizeBytes))
			before := server.queryUsage()
			b.ResetTimer()
			var callers errgroup.Group
			var callCount atomic.Int64
			for range load.callerCount {
				callers.Go(func() (err error) {
					for err == nil && callCount.Add(1) <= int64(b.N) {
						err = callEcho(b.Context(), client, load.sizeBytes)
					}
					return err
				})
			}
			require.NoError(b, callers.Wait())
			b.StopTimer()
			b.ReportMetric(float64((server.queryUsage().CPUTime-before.CPUTime).Microseconds())/float64(b.N), "server-µs/op")
		})
	}
}

func BenchmarkCachedGigabyte(b *testing.B) {
	const blockCount = int(1e9)/cachedBlockBytes + 1
	runOnEachServer(b, "", func(b *testing.B, server *serverProcess) {
		client := server.connectClient(grpc.WithStaticStreamWindowSize(8<<20), grpc.WithStaticConnWindowSize(8<<20))
		before := server.queryUsage()
		for b.Loop() {
			stream, err := client.NewStream(b.Context(), bidirectional, "/test/List")
			require.NoError(b, err)
			require.NoError(b, stream.SendMsg(new(fmt.Append(nil, blockCount))))
			for range blockCount {
				require.NoError(b, stream.RecvMsg(nil))
			}
			require.ErrorIs(b, stream.RecvMsg(nil), io.EOF)
		}
		b.ReportMetric((server.queryUsage().CPUTime-before.CPUTime).Seconds()/float64(b.N), "server-s/GB")
	})
}

func BenchmarkIdleConnection(b *testing.B) {
	runOnEachServer(b, "", func(b *testing.B, server *serverProcess) {
		var heapBytes, stackBytes int64
		for b.Loop() {
			heapBytes, stackBytes = server.measureIdleConnections(500)
		}
		b.ReportMetric(float64(heapBytes), "heap-B/connection")
		b.ReportMetric(float64(stackBytes), "stack-B/connection")
	})
}
