package activity

import (
	"context"
	"maps"
	"net"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
)

const (
	trafficRowCount = 512
	holderRowCount  = 128
	// ReportBytes is the memory in which a Report is built.
	ReportBytes = 448 << 10
)

// Source describes what is open on a member.
type Source struct {
	// VisitClients visits each connection that has made a call, with the memory that it holds and its running calls.
	VisitClients func(visit func(client *Client, heldBytes int64, calls []*Call))
	// VisitWatchLags visits the watch of each stream that is furthest behind.
	VisitWatchLags func(visit func(client *Client, key, rangeEnd []byte, lagRevisions int64))
	// ListTenants, if not nil, returns each tenant with its counts since the start of the member.
	ListTenants func() []TenantUsage
}

// sample is the state of one report. Calls add to its tables concurrently.
type sample struct {
	query                   Query
	clientTraffic, prefixes *table
}

func (s *sample) addTraffic(call *callState, usage Usage) {
	if call.isList() {
		usage.ListCount = usage.RequestCount
	}
	prefix := call.keys.getPrefix(s.query.Depth)
	s.clientTraffic.addUsage(rowKey{call.client, prefix}, usage)
	s.prefixes.addUsage(rowKey{prefix: prefix}, usage)
}

// SampleLoad observes the calls for the Duration of a valid query. The caller reserves ReportBytes, and makes no concurrent call.
func (m *Monitor) SampleLoad(ctx context.Context, query Query, source Source) (Report, error) {
	source.VisitClients(func(_ *Client, _ int64, calls []*Call) {
		for _, call := range calls {
			call.takeSample()
		}
	})
	b := &reportBuilder{
		sample:  &sample{query: query, clientTraffic: newTable(trafficRowCount), prefixes: newTable(trafficRowCount)},
		clients: map[*Client]*ClientUsage{}, holders: newTable(holderRowCount), openClients: map[*Client]bool{},
	}
	startTime, earlierTenants := getUptime(), source.indexTenants()
	m.sample.Store(b.sample)
	defer m.sample.Store(nil)
	if err := wait.SleepFor(ctx, query.Duration); err != nil {
		return Report{}, err
	}
	source.VisitClients(b.addRunningCalls)
	b.report.DurationSeconds = (getUptime() - startTime).Seconds()
	b.addTenantRows(earlierTenants, source.indexTenants())
	b.addClientRows(b.clientTraffic)
	source.VisitClients(b.addHeldMemory)
	source.VisitWatchLags(func(client *Client, key, rangeEnd []byte, lagRevisions int64) {
		b.addState(client, &keyRange{newKeyHead(key), newKeyHead(rangeEnd)}, Usage{WatchLagRevisions: lagRevisions})
	})
	return b.finishReport(), nil
}

type reportBuilder struct {
	*sample
	report Report
	// clients has the rows of clientTraffic, and openClients those of them that are still connected.
	clients     map[*Client]*ClientUsage
	openClients map[*Client]bool
	// holders has the memory and the lag of the other clients.
	holders *table
}

func (b *reportBuilder) addRunningCalls(client *Client, _ int64, calls []*Call) {
	for _, call := range calls {
		state, traffic := call.takeSample()
		if b.addTraffic(&state, Usage{Traffic: traffic}); !state.isList() {
			continue
		}
		list := List{
			Identity: client.GetIdentity(), Key: state.keys.start.String(), RangeEnd: state.keys.end.String(),
			ElapsedSeconds: (getUptime() - state.startTime).Seconds(), SentBytes: state.total.SentBytes,
		}
		if state.method == pb.KV_Range_FullMethodName {
			list.TotalBytes = list.SentBytes + state.unsentBytes
		}
		b.report.ListCount++
		if b.report.Lists = append(b.report.Lists, list); len(b.report.Lists) > 2*b.query.RowCount {
			b.discardRecentLists()
		}
	}
}

func (b *reportBuilder) discardRecentLists() {
	b.report.Lists = selectHighest(b.report.Lists, b.query.RowCount, func(list List) float64 { return list.ElapsedSeconds })
}

func (b *reportBuilder) addClientRows(rows *table) {
	for key, usage := range rows.getRows() {
		if b.clients[key.client] == nil {
			b.clients[key.client] = &ClientUsage{Identity: key.client.GetIdentity()}
		}
		b.clients[key.client].addPrefixUsage(key.prefix.String(), usage)
	}
}

func (c *ClientUsage) addPrefixUsage(prefix string, usage Usage) {
	if c.addUsage(usage); prefix != "" && usage.getWeight() > c.prefixWeight {
		c.Prefix, c.prefixWeight = prefix, usage.getWeight()
	}
}

// addHeldMemory attributes a connection's memory to the range of its newest call, because the ledger knows only connections.
func (b *reportBuilder) addHeldMemory(client *Client, heldBytes int64, calls []*Call) {
	var newest callState
	for _, call := range calls {
		if state, _ := call.takeSample(); state.keys.start.sizeBytes > 0 && (newest.client == nil || state.startTime > newest.startTime) {
			newest = state
		}
	}
	b.addState(client, &newest.keys, Usage{HeldBytes: heldBytes})
}

func (b *reportBuilder) addState(client *Client, keys *keyRange, usage Usage) {
	prefix := keys.getPrefix(b.query.Depth)
	b.prefixes.addUsage(rowKey{prefix: prefix}, usage)
	if row := b.clients[client]; row != nil {
		row.addPrefixUsage(prefix.String(), usage)
		b.openClients[client] = true
	} else {
		b.holders.addUsage(rowKey{client, prefix}, usage)
	}
}

// removeClosedClients sums the closed connections by host. A program that connects for each request then has one row.
func (b *reportBuilder) removeClosedClients() []*ClientUsage {
	hosts := map[Identity]*ClientUsage{}
	for client, row := range b.clients {
		if b.openClients[client] {
			continue
		}
		delete(b.clients, client)
		if host, _, err := net.SplitHostPort(row.Address); err == nil {
			row.Address = host
		}
		if sum := hosts[row.Identity]; sum != nil {
			sum.addPrefixUsage(row.Prefix, row.Usage)
		} else {
			hosts[row.Identity] = row
		}
	}
	return slices.Collect(maps.Values(hosts))
}

func (b *reportBuilder) finishReport() Report {
	report, getSortValue := &b.report, b.query.GetSortValue
	report.Clients = b.removeClosedClients()
	b.addClientRows(b.holders)
	report.Clients = slices.AppendSeq(report.Clients, maps.Values(b.clients))
	report.Clients = selectHighest(report.Clients, b.query.RowCount, func(row *ClientUsage) int64 { return getSortValue(&row.Usage) })
	for key, usage := range b.prefixes.getRows() {
		report.Prefixes = append(report.Prefixes, PrefixUsage{key.prefix.String(), usage})
	}
	report.Prefixes = selectHighest(report.Prefixes, b.query.RowCount, func(row PrefixUsage) int64 { return getSortValue(&row.Usage) })
	b.discardRecentLists()
	return *report
}
