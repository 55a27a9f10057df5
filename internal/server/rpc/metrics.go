package rpc

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

type serverMetrics struct {
	started, handled, receivedMessages, sentMessages *prometheus.CounterVec
	// latency is nil unless Options.RecordsLatency is set.
	latency                                                            *prometheus.HistogramVec
	receivedBytes, sentBytes, closedConnections, closedIdleConnections prometheus.Counter
	resetStreams                                                       prometheus.Counter
	connections, socketBytes                                           prometheus.Gauge
}

func newServerMetrics(registerer prometheus.Registerer, recordsLatency bool) *serverMetrics {
	factory := promauto.With(registerer)
	labels := []string{"grpc_type", "grpc_service", "grpc_method"}
	metrics := &serverMetrics{
		started:               factory.NewCounterVec(prometheus.CounterOpts{Name: "grpc_server_started_total", Help: "RPCs started."}, labels),
		handled:               factory.NewCounterVec(prometheus.CounterOpts{Name: "grpc_server_handled_total", Help: "RPCs completed, by status code."}, append(labels, "grpc_code")),
		receivedMessages:      factory.NewCounterVec(prometheus.CounterOpts{Name: "grpc_server_msg_received_total", Help: "Request messages received."}, labels),
		sentMessages:          factory.NewCounterVec(prometheus.CounterOpts{Name: "grpc_server_msg_sent_total", Help: "Response messages begun."}, labels),
		receivedBytes:         factory.NewCounter(prometheus.CounterOpts{Name: "etcd_network_client_grpc_received_bytes_total", Help: "Message bytes received from clients."}),
		sentBytes:             factory.NewCounter(prometheus.CounterOpts{Name: "etcd_network_client_grpc_sent_bytes_total", Help: "Message bytes sent to clients."}),
		closedConnections:     factory.NewCounter(prometheus.CounterOpts{Name: "levee_stalled_connections_closed_total", Help: "Connections closed because their client did not read."}),
		resetStreams:          factory.NewCounter(prometheus.CounterOpts{Name: "levee_stalled_streams_reset_total", Help: "Streams reset because their client did not read."}),
		closedIdleConnections: factory.NewCounter(prometheus.CounterOpts{Name: "levee_idle_connections_closed_total", Help: "Idle connections closed to admit new ones."}),
		connections:           factory.NewGauge(prometheus.GaugeOpts{Name: "levee_client_connections", Help: "Open client connections."}),
		socketBytes:           factory.NewGauge(prometheus.GaugeOpts{Name: "levee_socket_bytes", Help: "Data of client connections in kernel and write buffers."}),
	}
	if recordsLatency {
		metrics.latency = factory.NewHistogramVec(prometheus.HistogramOpts{Name: "grpc_server_handling_seconds", Help: "Duration of RPCs."}, labels)
	}
	return metrics
}

// methodMetrics holds one method's series, resolved once.
type methodMetrics struct {
	started, succeeded, receivedMessages, sentMessages prometheus.Counter
	handledByCode                                      *prometheus.CounterVec
	latency                                            prometheus.Observer
}

func (m *serverMetrics) newMethodMetrics(kind MethodKind, serviceName, methodName string) *methodMetrics {
	labels := prometheus.Labels{"grpc_type": string(kind), "grpc_service": serviceName, "grpc_method": methodName}
	metrics := &methodMetrics{started: m.started.With(labels), handledByCode: m.handled.MustCurryWith(labels)}
	metrics.receivedMessages, metrics.sentMessages = m.receivedMessages.With(labels), m.sentMessages.With(labels)
	metrics.succeeded = metrics.handledByCode.WithLabelValues(codes.OK.String())
	if m.latency != nil {
		metrics.latency = m.latency.With(labels)
	}
	return metrics
}

func (m *methodMetrics) recordEnd(duration time.Duration, err error) {
	if err == nil {
		m.succeeded.Inc()
	} else {
		m.handledByCode.WithLabelValues(status.Code(err).String()).Inc()
	}
	if m.latency != nil {
		m.latency.Observe(duration.Seconds())
	}
}
