package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// gRPC's keepalive cannot be shorter than 10 s. maxSilence and healthCheckTimeout leave 200 ms of a second for finding another member.
const (
	// maxSilence is how long a connection with calls receives nothing before it sends a health check.
	maxSilence         = 450 * time.Millisecond
	healthCheckTimeout = 350 * time.Millisecond
	// candidateInterval spaces the health checks of the other members, some of which may be silent too.
	candidateInterval = 50 * time.Millisecond
	// minLatencyFactor keeps the calls on their member if the client itself, or every member, is slow.
	minLatencyFactor = 4
)

// monitorLiveness runs until ctx ends. Every message shows that the member runs, so a busy connection sends no health check.
func (m *memberConnection) monitorLiveness(ctx context.Context) {
	for sleepFor(ctx, maxSilence-m.silence.getElapsed()) {
		switch {
		case m.silence.getElapsed() < maxSilence:
		case m.awaitsAnswer.Load() || len(m.getCalls()) > 0:
			m.verifyLiveness(ctx)
		default:
			select {
			case <-m.callAdded:
			case <-ctx.Done():
			}
		}
	}
}

// verifyLiveness returns when the member answers, or cannot be connected to and has no calls. From healthCheckTimeout until then, its calls move away.
func (m *memberConnection) verifyLiveness(ctx context.Context) {
	startTime, evacuated := time.Now(), make(chan struct{})
	unanswered, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(healthCheckTimeout, func() {
		defer close(evacuated)
		m.isSilent.Store(true)
		defer m.isSilent.Store(false)
		for isUnanswered := true; isUnanswered; isUnanswered = sleepFor(unanswered, candidateInterval) {
			m.moveSilentCalls(unanswered, startTime)
		}
	})
	for !m.checkHealth(ctx) && m.needsAnotherCheck() && sleepFor(ctx, candidateInterval) {
	}
	m.recordAnswer()
	if cancel(); !timer.Stop() {
		<-evacuated
	}
}

// needsAnotherCheck follows a failed health check, which is no answer. The keepalive closes the connection to a silent member, and leaves a
// state in which it would be usable. And routed calls still wait on their own connections while a new one cannot be opened.
func (m *memberConnection) needsAnotherCheck() bool {
	return m.isSilent.Load() && m.connection.GetState() != connectivity.TransientFailure || len(m.getCalls()) > 0 && m.silence.getElapsed() >= maxSilence
}

// checkHealth reports whether the member has answered. etcd's grpc-proxy has no health service.
func (m *memberConnection) checkHealth(ctx context.Context) bool {
	_, err := healthpb.NewHealthClient(m.connection).Check(ctx, new(healthpb.HealthCheckRequest))
	return err == nil || status.Code(err) == codes.Unimplemented
}

func (m *memberConnection) getSilentCalls() (calls []*memberCall) {
	// The answer to a health check may be queued behind the messages that do arrive.
	if silence := m.silence.getElapsed(); silence >= maxSilence+healthCheckTimeout {
		for _, call := range m.getCalls() {
			if call.cancel != nil && !call.toleratesSilence(silence) {
				calls = append(calls, call)
			}
		}
	}
	return calls
}

func (m *memberConnection) moveSilentCalls(ctx context.Context, checkTime time.Time) {
	if len(m.getSilentCalls()) == 0 {
		return
	}
	endpoint, latency := m.client.findLiveEndpoint(ctx, m.endpoint)
	if endpoint != "" && sleepFor(ctx, time.Until(checkTime.Add(minLatencyFactor*latency))) {
		for _, call := range m.getSilentCalls() {
			call.moveCall(endpoint, m.silence.getElapsed())
		}
	}
}

// findLiveEndpoint returns the first endpoint other than excluded that answers a health check, or "" after probeTimeout.
func (c *Client) findLiveEndpoint(ctx context.Context, excluded string) (endpoint string, latency time.Duration) {
	c.adoptSynchronizedEndpoints()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var checks sync.WaitGroup
	var firstAnswer sync.Once
	isChecked := map[string]bool{excluded: true}
	for candidate := excluded; ctx.Err() == nil; sleepFor(ctx, candidateInterval) {
		if candidate = c.getOtherEndpoint(candidate, excluded); isChecked[candidate] {
			continue
		}
		isChecked[candidate] = true
		if checked, err := c.getConnection(candidate); err == nil {
			checks.Go(func() {
				if startTime := time.Now(); checked.checkHealth(ctx) {
					firstAnswer.Do(func() { endpoint, latency = checked.endpoint, time.Since(startTime) })
					cancel()
				}
			})
		}
	}
	checks.Wait()
	return endpoint, latency
}
