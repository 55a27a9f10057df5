package clients

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/stats"
)

// MemberCalls describes the controllers' calls to one member. The byte counts are cumulative, and precede decompression.
type MemberCalls struct {
	// OpenListCount streams and pages have been requested, and have not ended.
	OpenListCount         int64
	ListBytes, WatchBytes int64
	// FailedListCount streams and pages have ended with an error, which includes a refusal that the client repeats.
	FailedListCount int64
}

func (c *MemberCalls) addCalls(other MemberCalls) {
	c.OpenListCount += other.OpenListCount
	c.ListBytes += other.ListBytes
	c.WatchBytes += other.WatchBytes
	c.FailedListCount += other.FailedListCount
}

// memberCounter is the source of a MemberCalls.
type memberCounter struct {
	index                                                 int
	openListCount, listBytes, watchBytes, failedListCount atomic.Int64

	// mutex protects pageLatencies.
	mutex         sync.Mutex
	pageLatencies *hdrhistogram.Histogram
}

// callCounter attributes the calls of a group of readers to the members.
type callCounter struct {
	clock Clock
	// members is indexed like the endpoints. A further, last element takes the calls to any other address.
	members         []*memberCounter
	memberByAddress map[string]*memberCounter
}

func newCallCounter(clock Clock, endpoints []string) *callCounter {
	counter := &callCounter{clock: clock, memberByAddress: map[string]*memberCounter{}}
	for index := range len(endpoints) + 1 {
		counter.members = append(counter.members, &memberCounter{index: index, pageLatencies: NewLatencyHistogram()})
	}
	for index, endpoint := range endpoints {
		// The client reports an endpoint that does not resolve.
		if address, err := net.ResolveTCPAddr("tcp", endpoint[strings.LastIndexByte(endpoint, '/')+1:]); err == nil {
			counter.memberByAddress[address.String()] = counter.members[index]
		}
	}
	return counter
}

func (c *callCounter) findMember(address net.Addr) *memberCounter {
	if member := c.memberByAddress[address.String()]; member != nil {
		return member
	}
	return c.members[len(c.members)-1]
}

// getMemberCalls returns a slice that is indexed like c.members.
func (c *callCounter) getMemberCalls() (calls []MemberCalls) {
	for _, member := range c.members {
		calls = append(calls, MemberCalls{
			OpenListCount: member.openListCount.Load(), ListBytes: member.listBytes.Load(), WatchBytes: member.watchBytes.Load(), FailedListCount: member.failedListCount.Load(),
		})
	}
	return calls
}

// exportPageLatencies returns a slice that is indexed like c.members.
func (c *callCounter) exportPageLatencies() (snapshots []*hdrhistogram.Snapshot) {
	for _, member := range c.members {
		member.mutex.Lock()
		snapshots = append(snapshots, member.pageLatencies.Export())
		member.mutex.Unlock()
	}
	return snapshots
}

// callTracker is the stats.Handler of one controller's client.
type callTracker struct {
	counter *callCounter

	// mutex protects the fields below, and those of the calls.
	mutex     sync.Mutex
	openLists map[*trackedCall]bool
	// listDurations sums the lists' ended calls, by member index.
	listDurations []time.Duration
	// watchMemberIndex is that of the latest watch stream, or -1.
	watchMemberIndex int
}

func (c *callCounter) newTracker() *callTracker {
	return &callTracker{counter: c, openLists: map[*trackedCall]bool{}, listDurations: make([]time.Duration, len(c.members)), watchMemberIndex: -1}
}

// trackedCall is one attempt of a call.
type trackedCall struct {
	method string
	// member is nil until the call has a connection.
	member          *memberCounter
	startTime       time.Duration
	isPage, isEnded bool
}

type trackedCallKey struct{}

func (*callTracker) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	return context.WithValue(ctx, trackedCallKey{}, &trackedCall{method: info.FullMethodName})
}

func (t *callTracker) HandleRPC(ctx context.Context, event stats.RPCStats) {
	call := ctx.Value(trackedCallKey{}).(*trackedCall)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch event := event.(type) {
	case *stats.OutHeader:
		if call.member = t.counter.findMember(event.RemoteAddr); call.method == pb.Watch_Watch_FullMethodName {
			t.watchMemberIndex = call.member.index
		}
	case *stats.OutPayload:
		if request, _ := event.Payload.(*pb.RangeRequest); len(request.GetRangeEnd()) > 0 && !call.isEnded {
			call.startTime, call.isPage = t.counter.clock.GetTime(), call.method == pb.KV_Range_FullMethodName && request.Limit > 1
			t.openLists[call] = true
			call.member.openListCount.Add(1)
		}
	case *stats.InPayload:
		if call.method == pb.Watch_Watch_FullMethodName {
			call.member.watchBytes.Add(int64(event.WireLength))
		} else {
			call.member.listBytes.Add(int64(event.WireLength))
		}
	case *stats.End:
		if call.isEnded = true; t.openLists[call] {
			t.endListLocked(call, event.Error)
		}
	}
}

func (t *callTracker) endListLocked(call *trackedCall, err error) {
	member, duration := call.member, t.counter.clock.GetTime()-call.startTime
	delete(t.openLists, call)
	t.listDurations[member.index] += duration
	if member.openListCount.Add(-1); err != nil {
		member.failedListCount.Add(1)
	} else if call.isPage {
		member.mutex.Lock()
		defer member.mutex.Unlock()
		_ = member.pageLatencies.RecordValue(duration.Microseconds()) // The histogram's range exceeds any run.
	}
}

func (*callTracker) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }

func (*callTracker) HandleConn(context.Context, stats.ConnStats) {}

// describeMembers sets the fields of timeline that concern the members.
func (t *callTracker) describeMembers(timeline *ControllerTimeline) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	timeline.ListDurations, timeline.WatchMemberIndex = append([]time.Duration{}, t.listDurations...), t.watchMemberIndex
	for call := range t.openLists {
		timeline.ListDurations[call.member.index] += t.counter.clock.GetTime() - call.startTime
	}
}
