package activity

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
)

// Each kind of log line is limited to one for each logInterval, after a burst of logBurstCount.
const (
	logInterval   = 2 * time.Second
	logBurstCount = 5
)

// Outcome classifies the end of a call.
type Outcome int

// The outcomes.
const (
	// Answered is a call that was expected to end soon, with or without an error.
	Answered Outcome = iota
	// Closed is a stream whose duration has no meaning.
	Closed
	Refused
	Evicted
)

// Monitor receives the end of every call.
type Monitor struct {
	logger        *slog.Logger
	slowThreshold time.Duration
	// Lists have their own limit, so that the cause of slow writes is logged among them.
	slowRequests, slowLists, refusals, evictions limitedMessage
	// sample is nil unless a report is being built.
	sample atomic.Pointer[sample]
}

type limitedMessage struct {
	text            string
	limiter         *rate.Limiter
	suppressedCount atomic.Int64
}

// NewMonitor returns a Monitor that logs the calls that take slowThreshold or longer, unless that is zero.
func NewMonitor(logger *slog.Logger, slowThreshold time.Duration) *Monitor {
	newMessage := func(text string) limitedMessage {
		return limitedMessage{text: text, limiter: rate.NewLimiter(rate.Every(logInterval), logBurstCount)}
	}
	return &Monitor{
		logger: logger, slowThreshold: slowThreshold,
		slowRequests: newMessage("slow request"), slowLists: newMessage("slow list"),
		refusals: newMessage("refused a request"), evictions: newMessage("evicted a watch stream"),
	}
}

// EndCall returns the duration of call. err is the status that its client gets.
func (m *Monitor) EndCall(call *Call, outcome Outcome, err error) time.Duration {
	duration := getUptime() - call.startTime
	isSlow, sample := outcome == Answered && m.slowThreshold > 0 && duration >= m.slowThreshold, m.sample.Load()
	if sample == nil && !isSlow && outcome != Refused && outcome != Evicted {
		return duration
	}
	state, traffic := call.takeSample()
	usage := Usage{Traffic: traffic}
	switch {
	case outcome == Refused:
		usage.RefusalCount = 1
		m.logCall(&m.refusals, &state, duration, err)
	case outcome == Evicted:
		m.logCall(&m.evictions, &state, duration, err)
	case isSlow && state.isList():
		m.logCall(&m.slowLists, &state, duration, err)
	case isSlow:
		m.logCall(&m.slowRequests, &state, duration, err)
	}
	if sample != nil {
		sample.addTraffic(&state, usage)
	}
	return duration
}

func (c *callState) isList() bool {
	return c.keys.end.sizeBytes > 0 && (c.method == pb.KV_Range_FullMethodName || c.method == pb.KV_RangeStream_FullMethodName)
}

func (m *Monitor) logCall(message *limitedMessage, call *callState, duration time.Duration, err error) {
	if !message.limiter.Allow() {
		message.suppressedCount.Add(1)
		return
	}
	client, endTime := call.client.GetIdentity(), call.startTime+duration
	requestTime, responseTime := cmp.Or(call.requestTime, endTime), cmp.Or(call.responseTime, endTime)
	fields := []any{
		"method", call.method, "remote_address", client.Address, "certificate_name", client.CertificateName, "user_agent", client.UserAgent,
		"key", call.keys.start.String(), "range_end", call.keys.end.String(), "received_bytes", call.total.ReceivedBytes, "sent_bytes", call.total.SentBytes,
		"duration", duration.String(), "receive_duration", (requestTime - call.startTime).String(),
		"execute_duration", (responseTime - requestTime).String(), "send_duration", (endTime - responseTime).String(),
		"suppressed_count", message.suppressedCount.Swap(0),
	}
	if err != nil {
		fields = append(fields, "error", fmt.Sprintf("%.500s", err))
	}
	m.logger.Warn(message.text, fields...)
}
