package peer

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics has etcd's names and labels, so that its dashboards and alerts work.
type metrics struct {
	sentBytes, receivedBytes, sendFailures *prometheus.CounterVec
	roundTrip                              *prometheus.HistogramVec
}

type peerMetrics struct {
	sentBytes, receivedBytes, sendFailures prometheus.Counter
	roundTrip                              prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	return &metrics{
		sentBytes:     newCounter("etcd_network_peer_sent_bytes_total", "Bytes sent to a peer.", "To"),
		receivedBytes: newCounter("etcd_network_peer_received_bytes_total", "Bytes received from a peer.", "From"),
		sendFailures:  newCounter("etcd_network_peer_sent_failures_total", "Messages dropped because a peer was not connected.", "To"),
		roundTrip: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "etcd_network_peer_round_trip_time_seconds", Help: "Round-trip time to a peer.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}, []string{"To"}),
	}
}

func (m *metrics) addPeer(id uint64) *peerMetrics {
	label := formatID(id)
	return &peerMetrics{
		sentBytes: m.sentBytes.WithLabelValues(label), receivedBytes: m.receivedBytes.WithLabelValues(label),
		sendFailures: m.sendFailures.WithLabelValues(label), roundTrip: m.roundTrip.WithLabelValues(label),
	}
}

func (m *metrics) deletePeer(id uint64) {
	for _, vector := range []*prometheus.MetricVec{m.sentBytes.MetricVec, m.receivedBytes.MetricVec, m.sendFailures.MetricVec, m.roundTrip.MetricVec} {
		vector.DeleteLabelValues(formatID(id))
	}
}

func formatID(id uint64) string { return strconv.FormatUint(id, 16) }
