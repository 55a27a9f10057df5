// Package clients generates a benchmark's traffic with clientv3, and records
// what it sends and receives. The writers, the watchers and the controllers run
// in three separate processes, so that the controllers' goroutines and garbage
// collection do not add to the latencies that the others measure.
package clients

import (
	"context"
	"regexp"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/localcluster"
)

// Config is what every client process of a run receives.
type Config struct {
	Traffic   workload.Traffic
	Endpoints []string
	// ControllerEndpoints replaces Endpoints for the controllers and the read probes, unless it is empty.
	ControllerEndpoints []string
	// Certificate is the zero value unless the endpoints use TLS.
	Certificate localcluster.Certificate
	// Epoch is the origin of all recorded times.
	Epoch time.Time
	// UsesStandardDecoder makes lists allocate every key-value, as clientv3 does by default.
	UsesStandardDecoder bool
}

// GetControllerEndpoints returns the members that the controllers and the read probes use.
func (c Config) GetControllerEndpoints() []string {
	if len(c.ControllerEndpoints) > 0 {
		return c.ControllerEndpoints
	}
	return c.Endpoints
}

// Clock measures time from a run's epoch with this process's monotonic clock.
type Clock struct {
	start       time.Time
	startOffset time.Duration
}

// NewClock returns a clock that agrees with those of the run's other processes.
func NewClock(epoch time.Time) Clock {
	start := time.Now()
	return Clock{start: start, startOffset: start.Round(0).Sub(epoch)}
}

// GetTime returns the time since the epoch.
func (c Clock) GetTime() time.Duration { return c.startOffset + time.Since(c.start) }

// SleepUntil returns ctx's error if ctx ends before wakeTime.
func (c Clock) SleepUntil(ctx context.Context, wakeTime time.Duration) error {
	return SleepFor(ctx, wakeTime-c.GetTime())
}

// SleepFor returns ctx's error if ctx ends within duration.
func SleepFor(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return ctx.Err()
}

const (
	// keepAliveInterval is the shortest that gRPC allows. With the equal timeout,
	// a client leaves a paused member after 20 s.
	keepAliveInterval = 10 * time.Second
	// defaultWindowBytes is the stream window of the writers and the watchers.
	defaultWindowBytes    = 1 << 20
	connectionWindowBytes = 16 << 20
)

// NewWindowOptions fixes the HTTP/2 flow-control windows, which spares both ends
// gRPC's bandwidth probes. With zero, gRPC sizes the windows dynamically.
func NewWindowOptions(streamWindowBytes int) []grpc.DialOption {
	if streamWindowBytes == 0 {
		return nil
	}
	return []grpc.DialOption{grpc.WithStaticStreamWindowSize(int32(streamWindowBytes)), grpc.WithStaticConnWindowSize(connectionWindowBytes)}
}

// DialAllMembers returns a client that sends consecutive requests to different
// members, which is clientv3's default.
func (c Config) DialAllMembers(options ...grpc.DialOption) (*clientv3.Client, error) {
	tlsConfig, err := c.Certificate.NewClientTLS()
	if err != nil {
		return nil, err
	}
	return clientv3.New(clientv3.Config{
		Endpoints:            c.Endpoints,
		TLS:                  tlsConfig,
		DialKeepAliveTime:    keepAliveInterval,
		DialKeepAliveTimeout: keepAliveInterval,
		Logger:               zap.NewNop(),
		DialOptions:          options,
	})
}

// DialOneMember returns a client that uses one connection, to the first
// reachable member from index preferredIndex on. clientv3's default would put a
// new client's stream on whichever member accepts its connection first.
func (c Config) DialOneMember(preferredIndex int, options ...grpc.DialOption) (*clientv3.Client, error) {
	preferredIndex %= len(c.Endpoints)
	c.Endpoints = slices.Concat(c.Endpoints[preferredIndex:], c.Endpoints[:preferredIndex])
	return c.DialAllMembers(append(options,
		grpc.WithDisableServiceConfig(),
		grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy": "pick_first"}`))...)
}

// ProblemLog collects errors and wrong answers. It is safe for concurrent use.
type ProblemLog struct {
	mutex    sync.Mutex
	problems Problems
}

// Problems holds what went wrong in a client process.
type Problems struct {
	// ErrorCounts counts failed requests by their message.
	ErrorCounts map[string]int
	// Violations describes the first wrong answers that were evident on arrival.
	Violations []string
}

// AddProblems adds the errors and the violations of other.
func (p *Problems) AddProblems(other Problems) {
	for message, count := range other.ErrorCounts {
		if p.ErrorCounts == nil {
			p.ErrorCounts = map[string]int{}
		}
		p.ErrorCounts[message] += count
	}
	p.Violations = append(p.Violations, other.Violations...)
}

const maxProblemCount = 20

var numberPattern = regexp.MustCompile(`[0-9]{2,}`)

// AddError counts a failed request.
func (l *ProblemLog) AddError(operation string, err error) {
	message := operation + ": " + numberPattern.ReplaceAllString(err.Error(), "N")
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.problems.ErrorCounts == nil {
		l.problems.ErrorCounts = map[string]int{}
	}
	if l.problems.ErrorCounts[message] == 0 && len(l.problems.ErrorCounts) >= maxProblemCount {
		message = operation + ": other errors"
	}
	l.problems.ErrorCounts[message]++
}

// AddViolation records a wrong answer.
func (l *ProblemLog) AddViolation(client string, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.problems.Violations) < maxProblemCount {
		l.problems.Violations = append(l.problems.Violations, client+": "+err.Error())
	}
}

// TakeProblems returns the problems since its last call.
func (l *ProblemLog) TakeProblems() Problems {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	problems := l.problems
	l.problems = Problems{}
	return problems
}
