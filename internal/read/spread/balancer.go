// Package spread moves lists and watches from a member that is slower than the others. clientv3 sends its calls to
// all members in turn, so without that every paginated list advances at the rate of the slowest. See docs/internals/lists.md.
package spread

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/reports"
	"levee.example/levee/internal/resource/budget"
)

const (
	// A member reports in each activeInterval while it serves lists. The leader needs the reports of idle members too.
	activeInterval, idleInterval = 200 * time.Millisecond, time.Second
	// minDelayGain exceeds the cost of a repetition, so the members of a lightly loaded cluster refuse nothing.
	minDelayGain = 20 * time.Millisecond
)

// Options configures a Balancer.
type Options struct {
	Node reports.Node
	// Pool covers the records of refusals. Nothing waits for it.
	Pool       *budget.Pool
	Registerer prometheus.Registerer
}

// Balancer decides which bulk work a member leaves to the others. It is safe for concurrent use.
type Balancer struct {
	meter    meter
	exchange *reports.Exchange[report, answer]
	// view is nil before the first answer.
	view     atomic.Pointer[clusterView]
	refusals *refusalTable
	hashSeed maphash.Seed

	refusedPages, refusedStreams, refusedWatches prometheus.Counter
}

// clusterView is the answer to a report of reportedDelay.
type clusterView struct {
	answer
	reportedDelay time.Duration
	expiryTime    time.Time
}

// NewBalancer returns a Balancer that refuses nothing unless Run runs.
func NewBalancer(options Options) *Balancer {
	factory := promauto.With(options.Registerer)
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "levee_spread_refusals_total", Help: "Calls that were refused because other members serve lists faster.",
	}, []string{"kind"})
	b := &Balancer{
		exchange: reports.NewExchange(options.Node, reportLifetime, new(leaderState).answerReport), refusals: newRefusalTable(options.Pool), hashSeed: maphash.MakeSeed(),
		refusedPages: refusals.WithLabelValues("page"), refusedStreams: refusals.WithLabelValues("stream"), refusedWatches: refusals.WithLabelValues("watch"),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "levee_list_delay_seconds", Help: "Recent time for which a list has waited for this member per MiB that it has received.",
	}, func() float64 { return b.meter.measureLoad().delay.Seconds() })
	return b
}

// Run reports the member's load until ctx ends. redirectsCalls reports whether the member refuses streams for another cause.
func (b *Balancer) Run(ctx context.Context, redirectsCalls func() bool) {
	var reportTime time.Time
	for wait.SleepFor(ctx, activeInterval) == nil {
		own := b.meter.measureLoad()
		if !own.isActive && time.Since(reportTime) < idleInterval {
			continue
		}
		reportTime = time.Now()
		b.refusals.removeExpired()
		if received, err := b.exchange.SendReport(ctx, report{Delay: own.delay, IsActive: own.isActive, RedirectsCalls: redirectsCalls()}); err == nil {
			b.view.Store(&clusterView{answer: received, reportedDelay: own.delay, expiryTime: reportTime.Add(reportLifetime)})
		}
	}
}

// getView returns nil unless the member was slower than a typical other one at a recent report. That
// compares measurements of one time, so a burst that reaches all members makes none of them refuse.
func (b *Balancer) getView() *clusterView {
	view := b.view.Load()
	if view == nil || !view.HasAlternative || view.reportedDelay <= view.TypicalDelay+minDelayGain/2 || time.Now().After(view.expiryTime) {
		return nil
	}
	return view
}

// wouldExceed reports whether one more list would have a delay above limit. That limits the member's lists to a
// number that follows its throughput, so its delay settles at limit. The first list is admitted, and measures that throughput.
func (b *Balancer) wouldExceed(limit time.Duration) bool {
	own := b.meter.measureLoad()
	return own.waitingCount > 0 && own.nextDelay > limit
}

// RefusePage reports whether the caller must refuse a later page of a list, in a way after which client repeats it.
func (b *Balancer) RefusePage(client budget.ClientID, request *pb.RangeRequest) bool {
	view := b.getView()
	return view != nil && b.wouldExceed(view.getDelayLimit()) && b.tryRefuse(client, request, pageRule, b.refusedPages)
}

// RefuseStream reports whether the caller must reset a RangeStream, which gRPC repeats only once.
func (b *Balancer) RefuseStream(client budget.ClientID, request *pb.RangeRequest) bool {
	return b.refusesLongCalls() && b.tryRefuse(client, request, streamRule, b.refusedStreams)
}

// RefuseWatch reports whether the caller must refuse a new watch stream, whose client opens another.
// isLagging means that the member is far behind a majority.
func (b *Balancer) RefuseWatch(client budget.ClientID, isLagging bool) bool {
	return (isLagging || b.refusesLongCalls()) && b.tryRefuse(client, nil, watchRule, b.refusedWatches)
}

// refusesLongCalls has a lower limit than RefusePage, because such a call stays on its member when the others have become idle.
func (b *Balancer) refusesLongCalls() bool {
	view := b.getView()
	return view != nil && view.IsSlowest && b.wouldExceed(view.TypicalDelay+minDelayGain)
}

func (b *Balancer) tryRefuse(client budget.ClientID, request *pb.RangeRequest, rule refusalRule, refusals prometheus.Counter) bool {
	type requestID struct {
		key, rangeEnd string
		revision      int64
	}
	hash := maphash.Comparable(b.hashSeed, requestID{string(request.GetKey()), string(request.GetRangeEnd()), request.GetRevision()})
	isRefused := b.refusals.tryRefuse(callID{client, hash}, rule)
	if isRefused {
		refusals.Inc()
	}
	return isRefused
}
