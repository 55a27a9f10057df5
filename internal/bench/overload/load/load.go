// Package load holds the clients that overload a cluster, and the well-behaved
// client that measures it meanwhile. Each load runs in its own process.
package load

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
)

// Kind names a load.
type Kind string

// The kinds of load.
const (
	WellBehaved     Kind = "well-behaved client"
	UnaryRanges     Kind = "unary ranges"
	SortedRanges    Kind = "sorted ranges"
	TxnRanges       Kind = "Txn ranges"
	AbandonedLists  Kind = "abandoned lists"
	CompleteLists   Kind = "complete lists"
	LargeRange      Kind = "large range"
	StalledWatchers Kind = "stalled watchers"
	// StoppedWatchers read as fast as they can. The parent stops their process.
	StoppedWatchers Kind = "stopped watchers"
	PastWatchers    Kind = "past watchers"
	SlowWatchers    Kind = "slow watchers"
	LargeWrites     Kind = "large writes"
	SmallWrites     Kind = "small writes"
	ComplexTxns     Kind = "complex Txns"
	ManyVersions    Kind = "many versions"
	FillDisk        Kind = "disk filler"
	LargeRevision   Kind = "large revision"
	Connections     Kind = "connections"
	Streams         Kind = "streams"
	WatchCreations  Kind = "watch creations"
	Leases          Kind = "leases"
	TimedWrites     Kind = "timed writes"
	TimedReads      Kind = "timed reads"
	UnfairWrites    Kind = "unfair writes"
	// Random draws its data and its clients from Config.Traffic.Seed and RoundIndex.
	Random Kind = "random clients"
)

var functionsByKind = map[Kind]func(*runner){
	WellBehaved: (*runner).runWellBehavedClient,
	UnaryRanges: (*runner).runUnaryRanges, SortedRanges: (*runner).runSortedRanges, TxnRanges: (*runner).runTxnRanges,
	AbandonedLists: (*runner).runAbandonedLists, CompleteLists: (*runner).runCompleteLists, LargeRange: (*runner).runLargeRange,
	StalledWatchers: (*runner).runStalledWatchers, StoppedWatchers: (*runner).runStoppedWatchers,
	PastWatchers: (*runner).runPastWatchers, SlowWatchers: (*runner).runSlowWatchers,
	LargeWrites: (*runner).runLargeWrites, SmallWrites: (*runner).runSmallWrites, ComplexTxns: (*runner).runComplexTxns,
	ManyVersions: (*runner).runManyVersions, FillDisk: (*runner).runFillDisk, LargeRevision: (*runner).runLargeRevision,
	Connections: (*runner).runConnections, Streams: (*runner).runStreams,
	TimedWrites: (*runner).runTimedWrites, TimedReads: (*runner).runTimedReads, UnfairWrites: (*runner).runUnfairWrites,
	WatchCreations: (*runner).runWatchCreations, Leases: (*runner).runLeases, Random: (*runner).runRandomRound,
}

// The counters that the parent evaluates. Loads have others, which it only prints.
const (
	AcknowledgedCounter  = "acknowledged"
	OfferedCounter       = "offered"
	EvictedCounter       = "evicted"
	ResumedCounter       = "resumed"
	NoSpaceCounter       = "refused for lack of space"
	HealthCheckCounter   = "health checks"
	HealthFailureCounter = "failed health checks"
)

// The operations whose latency the well-behaved client measures.
const (
	WriteOperation = "write"
	ReadOperation  = "point read"
	// ServiceGap is the time between two successes of the same operation, on any key.
	ServiceGap = "service gap"
)

const (
	// KeyRoot is the prefix of the keys that loads write. The normal traffic does not use it.
	KeyRoot = "/overload/"
	// requestTimeout limits a request that should be quick.
	requestTimeout = 10 * time.Second
	retryInterval  = 200 * time.Millisecond
	windowBytes    = 1 << 20
)

// Specification describes one load.
type Specification struct {
	Kind Kind
	// Count is the number of clients, unless the kind's function says otherwise.
	Count int
	// TotalCount limits the requests or keys of a load that ends by itself.
	TotalCount int
	// RatePerSecond is the offered rate of an open loop. With zero, the loop is closed.
	RatePerSecond float64
	// StepDuration is that of each rate of a load that measures the capacity.
	StepDuration time.Duration
	// RoundIndex and BudgetBytes, which scales the sizes and counts, apply to Random.
	RoundIndex  int
	BudgetBytes int64

	// Config.Endpoints begins with the leader, which the loads that need one member use.
	Config clients.Config
	// HealthEndpoints are the members that no fault pauses.
	HealthEndpoints []string
	// PeerURL is the peer address of the leader.
	PeerURL string
	// PastRevision is an old revision that is not compacted.
	PastRevision int64
	// DrainTimeout limits what a load does after it was told to stop.
	DrainTimeout time.Duration
}

// Result is what a load recorded.
type Result struct {
	// Records holds the lists and watches to verify, the errors and the wrong answers.
	Records clients.ReaderResult
	// Failures are the things that the load should have achieved and did not.
	Failures  []string
	Counters  map[string]int64
	Latencies map[string]*hdrhistogram.Snapshot
	// Duration is the time from the start to the end or the stop of the load.
	Duration time.Duration
}

// runner is the state of a running load. Its methods are safe for concurrent use.
type runner struct {
	Specification
	keyspace workload.Keyspace
	clock    clients.Clock
	problems clients.ProblemLog
	// tlsConfig is nil without TLS. Only WellBehaved and Random support TLS.
	tlsConfig *tls.Config
	// active ends when the load must stop. ctx ends DrainTimeout later.
	active, ctx context.Context
	// markReady tells the parent that the load is in effect.
	markReady func()

	// mutex protects the fields below.
	mutex     sync.Mutex
	result    Result
	latencies map[string]*hdrhistogram.Histogram
	// successTimes holds the well-behaved client's last success, by operation.
	successTimes map[string]time.Time
}

// service is the net/rpc receiver of a load process. The parent calls Start first.
type service struct {
	ctx    context.Context
	runner *runner
	stop   func()
	done   chan struct{}
}

// Serve is the body of a load process.
func Serve(ctx context.Context, input io.Reader, output io.WriteCloser) error {
	return clients.ServeService(ctx, input, output, func(ctx context.Context) any { return &service{ctx: ctx, done: make(chan struct{})} })
}

// Start returns when the load is in effect.
func (s *service) Start(specification Specification, _ *clients.None) error {
	runLoad := functionsByKind[specification.Kind]
	if runLoad == nil {
		return fmt.Errorf("unknown load %q", specification.Kind)
	}
	tlsConfig, err := specification.Config.Certificate.NewClientTLS()
	if err != nil {
		return err
	}
	ready := make(chan struct{})
	r := &runner{
		Specification: specification, keyspace: specification.Config.Traffic.GetKeyspace(), clock: clients.NewClock(specification.Config.Epoch),
		tlsConfig: tlsConfig, markReady: sync.OnceFunc(func() { close(ready) }),
		result: Result{Counters: map[string]int64{}, Latencies: map[string]*hdrhistogram.Snapshot{}}, latencies: map[string]*hdrhistogram.Histogram{},
	}
	var cancel, deactivate context.CancelFunc
	r.ctx, cancel = context.WithCancel(s.ctx)
	r.active, deactivate = context.WithCancel(r.ctx)
	startTime := time.Now()
	s.runner, s.stop = r, sync.OnceFunc(func() {
		r.result.Duration = time.Since(startTime)
		deactivate()
		time.AfterFunc(r.DrainTimeout, cancel)
	})
	go func() {
		defer close(s.done)
		defer r.markReady()
		runLoad(r)
		s.stop()
	}()
	<-ready
	return nil
}

// Wait returns when the load has ended.
func (s *service) Wait(_ clients.None, _ *clients.None) error {
	<-s.done
	return nil
}

// Stop ends the load, and returns its result.
func (s *service) Stop(_ clients.None, result *Result) error {
	s.stop()
	<-s.done
	*result = s.runner.result
	result.Records.Problems = s.runner.problems.TakeProblems()
	for operation, histogram := range s.runner.latencies {
		result.Latencies[operation] = histogram.Export()
	}
	return nil
}

// Process is the parent's handle of a load.
type Process struct{ *clients.Process }

// StartProcess runs command, which must call Serve. The caller must call Close.
func StartProcess(command []string) (Process, error) {
	process, err := clients.StartProcess(command)
	return Process{process}, err
}

// StartLoad returns when the load is in effect.
func (p Process) StartLoad(ctx context.Context, specification Specification) error {
	_, err := clients.CallService[clients.None](ctx, p.Process, "Start", specification)
	return err
}

// WaitForLoad returns when the load has ended by itself.
func (p Process) WaitForLoad(ctx context.Context) error {
	_, err := clients.CallService[clients.None](ctx, p.Process, "Wait", clients.None{})
	return err
}

// StopLoad ends the load, and returns its result.
func (p Process) StopLoad(ctx context.Context) (Result, error) {
	return clients.CallService[Result](ctx, p.Process, "Stop", clients.None{})
}

func runConcurrently(count int, run func(index int)) {
	var goroutines sync.WaitGroup
	for index := range count {
		goroutines.Go(func() { run(index) })
	}
	goroutines.Wait()
}

// repeatRequest calls send until the load stops, and backs off after each error.
func (r *runner) repeatRequest(send func() error) {
	for r.active.Err() == nil {
		if err := send(); err != nil {
			r.backOff(r.active, err)
		}
	}
}

// retryRequest calls send until it succeeds, and reports false if ctx ends first.
func (r *runner) retryRequest(ctx context.Context, send func() error) bool {
	for ctx.Err() == nil {
		err := send()
		if err == nil {
			return true
		}
		r.backOff(ctx, err)
	}
	return false
}

func (r *runner) backOff(ctx context.Context, err error) {
	if ctx.Err() == nil {
		r.problems.AddError(string(r.Kind), err)
		_ = wait.SleepFor(ctx, retryInterval+rand.N(4*retryInterval)) // The caller checks ctx.
	}
}

func (r *runner) updateResult(update func(*Result)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.result)
}

func (r *runner) addCount(name string, count int64) {
	r.updateResult(func(result *Result) { result.Counters[name] += count })
}

func (r *runner) addFailure(format string, arguments ...any) {
	const maxFailureCount = 3
	r.updateResult(func(result *Result) {
		if len(result.Failures) < maxFailureCount {
			result.Failures = append(result.Failures, string(r.Kind)+": "+fmt.Sprintf(format, arguments...))
		}
	})
}

func (r *runner) addViolation(err error) { r.problems.AddViolation(string(r.Kind), err) }

func (r *runner) addList(list history.List) {
	r.updateResult(func(result *Result) { result.Records.Lists = append(result.Records.Lists, list) })
}

func (r *runner) getEndpoint(index int) string {
	return r.Config.Endpoints[index%len(r.Config.Endpoints)]
}

func getAddress(url string) string {
	return strings.TrimPrefix(strings.TrimPrefix(url, "http://"), "https://")
}

// dial returns a gRPC connection, without clientv3's retries and queues, that lasts until the process exits.
func (r *runner) dial(endpoint string, streamWindowBytes int) *grpc.ClientConn {
	transportCredentials := insecure.NewCredentials()
	if r.tlsConfig != nil {
		transportCredentials = credentials.NewTLS(r.tlsConfig)
	}
	connection, err := grpc.NewClient("passthrough:///"+getAddress(endpoint), append(clients.NewWindowOptions(streamWindowBytes),
		grpc.WithTransportCredentials(transportCredentials), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<31-1)))...)
	if err != nil {
		panic(fmt.Sprintf("create a client of %q: %v", endpoint, err)) // NewClient does no I/O, and fails only for invalid options.
	}
	return connection
}

// dialMembers returns count connections, spread evenly over the members.
func (r *runner) dialMembers(count int) []*grpc.ClientConn {
	connections := make([]*grpc.ClientConn, count)
	for index := range connections {
		connections[index] = r.dial(r.getEndpoint(index), windowBytes)
	}
	return connections
}

// getAllKeys returns every key of the normal traffic.
func (r *runner) getAllKeys() workload.KeyRange {
	return workload.KeyRange{End: r.keyspace.GetKeyCount()}
}
