package regression

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/tools/localcluster"
)

const mebibyte = 1 << 20

var isFullSize = flag.Bool("full-size", false, "run the load tests at their full size, one at a time")

// loadTestSlots limits the concurrent load tests. The clients of each use several cores of this process, which the other tests share.
var loadTestSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/8, 1))

// chooseSize returns full with -full-size, and otherwise small.
func chooseSize[T any](small, full T) T {
	if *isFullSize {
		return full
	}
	return small
}

// fixture is a cluster with default flags for tests of load. It records no history. Member is the first member.
type fixture struct {
	*localcluster.Member
	t           *testing.T
	cluster     *localcluster.Cluster
	address     string
	budgetBytes int64
	clientTLS   *tls.Config
}

func startMember(t *testing.T, budgetMebibytes int, arguments ...string) *fixture {
	return startCluster(t, localcluster.Options{MemberCount: 1, ExtraArguments: arguments}, budgetMebibytes)
}

// startCluster marks the test as parallel, except with -full-size. options.Command precedes the server's command.
func startCluster(t *testing.T, options localcluster.Options, budgetMebibytes int) *fixture {
	if !*isFullSize {
		t.Parallel()
		loadTestSlots <- struct{}{}
		t.Cleanup(func() { <-loadTestSlots })
	}
	f := &fixture{t: t, budgetBytes: int64(budgetMebibytes) * mebibyte}
	options.Command, options.DataDirectory = append(options.Command, verifytest.GetServerCommand(t)...), t.TempDir()
	options.MemoryLimitBytes = cmp.Or(options.MemoryLimitBytes, f.budgetBytes)
	options.ExtraArguments = append(options.ExtraArguments, fmt.Sprint("--memory-budget=", f.budgetBytes), "--witness-directory="+t.TempDir(), "--enable-pprof")
	var err error
	f.cluster, err = localcluster.Start(verifytest.NewContext(t), options)
	require.NoError(t, err)
	f.Member = f.cluster.GetMembers()[0]
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the end of the first member's log:", f.ReadLogTail())
		}
		require.NoError(t, f.cluster.Close())
	})
	_, f.address, _ = strings.Cut(f.ClientURL, "://")
	f.clientTLS, err = f.cluster.GetCertificate().NewClientTLS()
	require.NoError(t, err)
	return f
}

func (f *fixture) newClient(addresses ...string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: addresses, TLS: f.clientTLS, Logger: zap.NewNop()})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *fixture) newConnection(address string, options ...grpc.DialOption) *grpc.ClientConn {
	transportCredentials := insecure.NewCredentials()
	if f.clientTLS != nil {
		transportCredentials = credentials.NewTLS(f.clientTLS)
	}
	connection, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(transportCredentials),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))...)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// newRandomValue returns incompressible bytes.
func newRandomValue(sizeBytes int) string {
	value := make([]byte, sizeBytes)
	_, _ = rand.Read(value)
	return string(value)
}

func (f *fixture) putKeys(prefix string, keyCount, valueBytes, keysPerTxn int) {
	client := f.newClient(f.address)
	for first := 0; first < keyCount; first += keysPerTxn {
		var operations []clientv3.Op
		for index := first; index < min(first+keysPerTxn, keyCount); index++ {
			operations = append(operations, clientv3.OpPut(fmt.Sprintf("%s%06d", prefix, index), newRandomValue(valueBytes)))
		}
		_, err := client.Txn(f.t.Context()).Then(operations...).Commit()
		require.NoError(f.t, err)
	}
}

// newHTTPClient opens a connection for each request, as a probe does.
func (f *fixture) newHTTPClient() *http.Client {
	return &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: f.clientTLS, DisableKeepAlives: true}}
}

// getMetric returns the sum of the series that have all of labelValues, or NaN if the member does not answer.
func (f *fixture) getMetric(name string, labelValues ...string) float64 {
	families, err := exposition.FetchFamilies(f.t.Context(), f.newHTTPClient(), f.ClientURL)
	if err != nil {
		return math.NaN()
	}
	return families.SumSeries(name, labelValues...)
}

// requireWithinBudget samples the member's memory until it is killed or duration has passed.
func (f *fixture) requireWithinBudget(duration time.Duration) {
	var peakBytes, killCount int64
	startTime := time.Now()
	for time.Since(startTime) < duration && killCount == 0 {
		usage, err := f.GetUsage()
		require.NoError(f.t, err)
		peakBytes, killCount = max(peakBytes, usage.GetNonReclaimableBytes()), usage.OOMKillCount
		time.Sleep(20 * time.Millisecond)
	}
	f.t.Logf("peak %d MiB of %d MiB, %d OOM kills, after %s", peakBytes/mebibyte, f.budgetBytes/mebibyte, killCount, time.Since(startTime))
	require.Zero(f.t, killCount, "OOM kill count")
	require.True(f.t, f.IsRunning(), "the member has exited")
	require.LessOrEqual(f.t, peakBytes, f.budgetBytes)
}

// proxy forwards connections to the member. It limits or pauses the direction from the member to the client.
type proxy struct {
	address         string
	isPaused        atomic.Bool
	connectionCount atomic.Int64
	forwardedBytes  atomic.Int64
}

func (f *fixture) startProxy(bytesPerSecond rate.Limit) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	p := &proxy{address: listener.Addr().String()}
	ctx, limiter := f.t.Context(), rate.NewLimiter(bytesPerSecond, 64<<10)
	var goroutines sync.WaitGroup
	f.t.Cleanup(func() { _ = listener.Close(); goroutines.Wait() })
	goroutines.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", f.address)
			if err != nil {
				_ = client.Close()
				continue
			}
			_ = server.(*net.TCPConn).SetReadBuffer(256 << 10)
			p.connectionCount.Add(1)
			closeSockets := func() { _ = client.Close(); _ = server.Close() }
			context.AfterFunc(ctx, closeSockets)
			goroutines.Go(func() { defer closeSockets(); _, _ = io.Copy(server, client) })
			goroutines.Go(func() { defer closeSockets(); p.forwardResponses(ctx, limiter, client, server) })
		}
	})
	return p
}

func (p *proxy) forwardResponses(ctx context.Context, limiter *rate.Limiter, client, server net.Conn) {
	buffer := make([]byte, 16<<10)
	for {
		count, err := server.Read(buffer)
		for p.isPaused.Load() && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if err != nil || limiter.WaitN(ctx, count) != nil {
			return
		}
		if _, err := client.Write(buffer[:count]); err != nil {
			return
		}
		p.forwardedBytes.Add(int64(count))
	}
}
