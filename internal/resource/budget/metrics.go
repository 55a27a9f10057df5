package budget

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics exports the ledger's totals, each cache's size, and each pool's limit, usage, queue and refusals.
func (p *Plan) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(getValue()) })
	}
	addGauge("levee_memory_budget_bytes", "The member's memory budget.", nil, p.budgetBytes.Load)
	addGauge("levee_memory_shared_bytes", "Memory that pools borrow on demand, and that caches use otherwise.", nil, p.sharedBytes.Load)
	addGauge("levee_memory_borrowed_bytes", "Shared memory that the pools hold.", nil, func() int64 { return p.GetStatus().BorrowedBytes })
	addGauge("levee_memory_accounted_bytes", "Upper bound of the live Go memory, by the ledger.", nil, p.getAccountedBytes)
	for _, cache := range p.caches {
		labels := prometheus.Labels{"cache": cache.name}
		addGauge("levee_cache_limit_bytes", "Current size of the cache.", labels, func() int64 { return cache.getStatus().limitBytes })
		addGauge("levee_cache_used_bytes", "Bytes that the cache holds.", labels, func() int64 { return cache.getStatus().heldBytes })
	}
	for _, pool := range p.GetPools() {
		labels := prometheus.Labels{"pool": pool.name}
		addGauge("levee_pool_limit_bytes", "Bytes that the pool holds or could borrow now.", labels, func() int64 { return pool.GetStatus().LimitBytes })
		addGauge("levee_pool_used_bytes", "Bytes reserved from the pool.", labels, pool.GetUsedBytes)
		addGauge("levee_pool_waiters", "Reservations that wait for the pool.", labels, func() int64 { return int64(pool.GetStatus().WaiterCount) })
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "levee_pool_refusals_total", Help: "Reservations that the pool refused.", ConstLabels: labels},
			func() float64 { return float64(pool.GetStatus().RefusalCount) })
	}
}

// getAccountedBytes counts the constant sizes in full, although their owners may use less.
func (p *Plan) getAccountedBytes() int64 {
	accountedBytes := p.fixedBytes + p.GetStatus().UsedBytes
	if !isPebbleOnGoHeap {
		accountedBytes -= p.IndexCache.getStatus().heldBytes + p.getAllocatorOverheadBytes()
	}
	return accountedBytes
}
