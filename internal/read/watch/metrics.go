package watch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	streams, watchers                    prometheus.Gauge
	sentEvents, sentResponses, sentBytes prometheus.Counter
	compactedWatchers, stalls            prometheus.Counter
	spilledRevisions                     prometheus.Counter
	evictions                            *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		streams:           newGauge("levee_watch_streams", "Open Watch streams."),
		watchers:          newGauge("levee_watch_watchers", "Running watches."),
		sentEvents:        newCounter("levee_watch_sent_events_total", "Events sent to watchers."),
		sentResponses:     newCounter("levee_watch_sent_responses_total", "Watch responses sent."),
		sentBytes:         newCounter("levee_watch_sent_bytes_total", "Bytes of watch responses sent."),
		compactedWatchers: newCounter("levee_watch_compacted_watchers_total", "Watches cancelled because their next revision was compacted."),
		stalls:            newCounter("levee_watch_stalls_total", "Watch streams that accepted nothing for the stall timeout, evicted or not."),
		spilledRevisions:  newCounter("levee_watch_spilled_revisions_total", "Large revisions whose unsent events were copied to disk for one stream."),
		evictions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "levee_watch_evictions_total", Help: "Watch streams evicted, by reason.",
		}, []string{"reason"}),
	}
	for _, reason := range []evictionReason{reasonStalled, reasonOversizedRevision} {
		m.evictions.WithLabelValues(string(reason))
	}
	return m
}
