// Package clients generates a benchmark's traffic with clientv3, and records
// what it sends and receives. The writers, the watchers and the controllers run
// in separate processes, so that the controllers' goroutines and garbage
// collection do not add to the latencies that the others measure.
package clients

import (
	"time"

	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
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
	// UsesStandardDecoder makes the controllers use clientv3, which allocates every key-value, instead of package client.
	UsesStandardDecoder bool
	// ViewDirectory, if not empty, holds the checkpoints from which the controllers start.
	ViewDirectory string
}

// GetControllerEndpoints returns the members that the controllers and the read probes use.
func (c Config) GetControllerEndpoints() []string {
	if len(c.ControllerEndpoints) > 0 {
		return c.ControllerEndpoints
	}
	return c.Endpoints
}
