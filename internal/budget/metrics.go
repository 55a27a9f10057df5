package budget

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics exports the budget, and each pool's limit, usage, queue and refusals.
func (p *Plan) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGauge(prometheus.GaugeOpts{Name: "levee_memory_budget_bytes", Help: "The member's memory budget."}).Set(float64(p.TotalBytes))
	for _, pool := range p.GetPools() {
		labels := prometheus.Labels{"pool": pool.name}
		factory.NewGauge(prometheus.GaugeOpts{Name: "levee_pool_limit_bytes", Help: "Size of the pool.", ConstLabels: labels}).Set(float64(pool.limitBytes))
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "levee_pool_used_bytes", Help: "Bytes reserved from the pool.", ConstLabels: labels},
			func() float64 { return float64(pool.GetUsedBytes()) })
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "levee_pool_waiters", Help: "Reservations that wait for the pool.", ConstLabels: labels},
			func() float64 { return float64(pool.GetStatus().WaiterCount) })
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "levee_pool_refusals_total", Help: "Reservations that the pool refused.", ConstLabels: labels},
			func() float64 { return float64(pool.GetStatus().RefusalCount) })
	}
}

// RegisterMetrics exports the latency that paces bulk work.
func (p *Pacer) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "levee_pacer_cpu_load", Help: "Wait for CPUs, relative to its target, when the list rate was last adjusted."},
		func() float64 {
			p.sends.mutex.Lock()
			defer p.sends.mutex.Unlock()
			return p.sends.lastLoad
		})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "levee_pacer_link_delay_seconds", Help: "Wait in the outgoing network queue, while bulk responses are being sent."},
		func() float64 { return p.link.getControl().delay.Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "levee_pacer_link_limit_bytes_per_second", Help: "Rate to which the network link limits bulk responses, or +Inf."},
		func() float64 { return p.link.getControl().limit })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "levee_pacer_commit_latency_seconds", Help: "Moving average of the commit latency that paces bulk work."},
		func() float64 { return p.GetCommitLatency().Seconds() })
}
