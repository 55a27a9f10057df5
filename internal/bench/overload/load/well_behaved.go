package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
)

const (
	// operationInterval is the time between two operations on each of the client's keys.
	operationInterval   = 100 * time.Millisecond
	healthCheckInterval = 500 * time.Millisecond
	// healthCheckTimeout is a third of the timeout of kubeadm's liveness probe.
	healthCheckTimeout = 5 * time.Second
	// initialHealthCheckCount stands for the checks of the time before the overload.
	initialHealthCheckCount = 10
)

// runWellBehavedClient writes and reads Count keys at a low rate through one
// clientv3 client, and checks each member's health.
func (r *runner) runWellBehavedClient() {
	client, err := r.Config.DialAllMembers()
	if err != nil {
		r.addFailure("%v", err)
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, endpoint := range r.HealthEndpoints {
		health := healthpb.NewHealthClient(r.dial(endpoint, 0))
		checkGRPC := func(ctx context.Context) error {
			_, err := health.Check(ctx, &healthpb.HealthCheckRequest{})
			return err
		}
		for range initialHealthCheckCount {
			r.runHealthCheck(checkGRPC)
		}
		tasks.Go(func() { r.repeatHealthCheck(checkGRPC) })
		tasks.Go(func() { r.repeatHealthCheck(func(ctx context.Context) error { return r.checkLiveness(ctx, endpoint) }) })
	}
	// The client is in use before the overload begins.
	time.AfterFunc(time.Second, r.markReady)
	prefix := fmt.Sprintf("%sclient-%08x/", KeyRoot, rand.Uint32())
	r.successTimes = map[string]time.Time{WriteOperation: time.Now(), ReadOperation: time.Now()}
	r.latencies[ServiceGap] = clients.NewLatencyHistogram()
	runConcurrently(r.Count, func(index int) { r.useKey(client, prefix+strconv.Itoa(index)) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endServiceGapLocked(WriteOperation)
	r.endServiceGapLocked(ReadOperation)
}

func (r *runner) endServiceGapLocked(operation string) {
	gaps := r.latencies[ServiceGap]
	_ = gaps.RecordValue(min(time.Since(r.successTimes[operation]).Microseconds(), gaps.HighestTrackableValue())) // The value is in range.
	r.successTimes[operation] = time.Now()
}

// useKey writes increasing numbers to key, and checks that each read is not older than the last acknowledged write.
func (r *runner) useKey(client *clientv3.Client, key string) {
	var acknowledgedRevision int64
	var acknowledgedValue string
	for sequence := 0; wait.SleepFor(r.active, rand.N(2*operationInterval)) == nil; sequence++ {
		r.measureOperation(WriteOperation, func(ctx context.Context) error {
			response, err := client.Put(ctx, key, strconv.Itoa(sequence))
			if err == nil {
				acknowledgedRevision, acknowledgedValue = response.Header.Revision, strconv.Itoa(sequence)
			}
			return err
		})
		r.measureOperation(ReadOperation, func(ctx context.Context) error {
			response, err := client.Get(ctx, key)
			if err != nil || acknowledgedRevision == 0 {
				return err
			}
			if keyValues := response.Kvs; len(keyValues) != 1 || keyValues[0].ModRevision < acknowledgedRevision ||
				keyValues[0].ModRevision == acknowledgedRevision && string(keyValues[0].Value) != acknowledgedValue {
				r.addViolation(fmt.Errorf("key %q was set to %q at revision %d, and a later read returned %v", key, acknowledgedValue, acknowledgedRevision, keyValues))
			}
			return nil
		})
	}
}

// measureOperation counts a failed operation as requestTimeout. A slow one also
// counts for the operations that it kept from being sent.
func (r *runner) measureOperation(operation string, send func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.ctx, requestTimeout)
	defer cancel()
	startTime := time.Now()
	err := send(ctx)
	latency := time.Since(startTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.latencies[operation] == nil {
		r.latencies[operation] = clients.NewLatencyHistogram()
	}
	// The histogram's range exceeds requestTimeout.
	if err != nil {
		r.problems.AddError(string(r.Kind)+" "+operation, err)
		_ = r.latencies[operation].RecordValues(requestTimeout.Microseconds(), 1+int64(latency/operationInterval))
	} else {
		r.endServiceGapLocked(operation)
		_ = r.latencies[operation].RecordCorrectedValue(latency.Microseconds(), operationInterval.Microseconds())
	}
}

func (r *runner) repeatHealthCheck(check func(context.Context) error) {
	for wait.SleepFor(r.active, healthCheckInterval) == nil {
		r.runHealthCheck(check)
	}
}

func (r *runner) runHealthCheck(check func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.ctx, healthCheckTimeout)
	defer cancel()
	r.addCount(HealthCheckCounter, 1)
	if err := check(ctx); err != nil {
		r.addCount(HealthFailureCounter, 1)
		r.problems.AddError("health check", err)
		// Unlike a timeout, a refusal is no effect of a slow machine.
		if errors.Is(err, errNotLive) || strings.Contains(err.Error(), "levee: overloaded") {
			r.addFailure("a health check was refused: %v", err)
		}
	}
}

var errNotLive = errors.New("/livez failed")

// checkLiveness uses a new connection, as the kubelet does.
func (r *runner) checkLiveness(ctx context.Context, endpoint string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/livez", nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: r.tlsConfig}).RoundTrip(request)
	if err != nil {
		return fmt.Errorf("/livez: %w", err)
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%w with %s: %q", errNotLive, response.Status, body)
	}
	return err
}
