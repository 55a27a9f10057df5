package admission

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"levee.example/levee/internal/resource/fairqueue"
)

// RegisterMetrics exports the state of each resource's controller, and the queue of each class.
func (s *Scheduler) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, labels prometheus.Labels, getValueLocked func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "levee_admission_" + name, Help: help, ConstLabels: labels}, withLock(&s.mutex, getValueLocked))
	}
	for resource := range resourceCount {
		bucket, labels := &s.buckets[resource], prometheus.Labels{"resource": resource.String()}
		addGauge("rate_limit", "Cores, or bytes per second, to which bulk work is limited, or +Inf.", labels, func() float64 { return bucket.controller.rate })
		addGauge("delay_seconds", "Queueing delay of the resource.", labels, func() float64 { return bucket.controller.averageDelay.Seconds() })
		addGauge("target_delay_seconds", "Delay that bulk work may add to the baseline.", labels, func() float64 { return bucket.controller.target.Seconds() })
		addGauge("baseline_delay_seconds", "Part of the delay that bulk work does not cause.", labels, func() float64 { return bucket.controller.baseline.Seconds() })
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "levee_admission_used_total", Help: "CPU seconds, or bytes, charged to bulk work.", ConstLabels: labels},
			withLock(&s.mutex, func() float64 { return bucket.totalUsed }))
	}
	for class := range classCount {
		for kind, waiting := range map[string]*flow{"step": s.stepFlows[class], "send": s.sendFlows[class]} {
			addGauge("waiters", "Requests that wait for a worker or for tokens.", prometheus.Labels{"class": class.String(), "kind": kind},
				func() float64 { return float64(waiting.requests.GetLength()) })
		}
	}
	for level, gate := range s.readGates[fairqueue.Normal] {
		gate.RegisterMetrics(registerer, readLevel(level).String())
	}
	addGauge("maintenance_backlog", "Backlog of the store's background work. From 1 on, that work no longer yields.", nil, func() float64 { return s.maintenanceBacklog })
}

// RegisterMetrics exports the state of the gate, with name as its label.
func (g *Gate) RegisterMetrics(registerer prometheus.Registerer, name string) {
	factory, labels := promauto.With(registerer), prometheus.Labels{"gate": name}
	addGauge := func(name, help string, getValueLocked func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "levee_admission_" + name, Help: help, ConstLabels: labels}, withLock(&g.mutex, getValueLocked))
	}
	addGauge("queued_calls", "Calls that wait to start.", func() float64 { return float64(g.waiters.GetLength()) })
	addGauge("window", "Cost of the calls that may be in progress.", func() float64 { return float64(g.window) })
	addGauge("service_seconds", "Recent mean duration of a started call.", func() float64 { return g.meter.latency.Seconds() })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "levee_admission_refusals_total", Help: "Calls that could not meet their deadlines.", ConstLabels: labels},
		withLock(&g.mutex, func() float64 { return float64(g.refusalCount) }))
}

func withLock(mutex *sync.Mutex, getValueLocked func() float64) func() float64 {
	return func() float64 {
		mutex.Lock()
		defer mutex.Unlock()
		return getValueLocked()
	}
}
