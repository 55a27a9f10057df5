package clients

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/wait"
)

const (
	// progressInterval is how often a stream with an idle watch requests progress.
	progressInterval = 250 * time.Millisecond
	// listReadBufferBytes is the size of a controller's socket reads.
	listReadBufferBytes = 256 << 10
)

// ReaderUpdate is the progress of a group of readers. Its counters are cumulative.
type ReaderUpdate struct {
	// ListedCount readers have completed a list, the last of them at LastListTime.
	ListedCount  int
	LastListTime time.Duration
	// CurrentCount readers have a watch that has reached the required revision.
	CurrentCount int
	// ListedBytes counts the keys and values of all lists, failed ones too.
	ListedBytes int64
	CPUTime     time.Duration
}

// ReaderResult holds the records of a group of readers.
type ReaderResult struct {
	Lists   []history.List
	Watches []history.Watch
	// RelistCount is the number of watches that compaction ended.
	RelistCount int
	// LagBySecond[i] holds the lag, in microseconds, of the events whose values
	// were sent in second i of the run. Only watchers measure it.
	LagBySecond map[int]*hdrhistogram.Snapshot
	Problems    Problems
}

// NewLatencyHistogram returns a histogram of microseconds, with an error of at most 1%.
func NewLatencyHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, (48 * time.Hour).Microseconds(), 2)
}

// readerGroup is the watchers or the controllers of a run.
type readerGroup struct {
	config      Config
	keyspace    workload.Keyspace
	clock       Clock
	connections []*connection
	// firstIndex is the index of connections[0] among the connections of all processes with this role.
	firstIndex  int
	listedBytes atomic.Int64
	problems    ProblemLog

	// ctx ends when the readers must stop, and tasks waits for their goroutines.
	ctx          context.Context
	cancel       context.CancelFunc
	tasks        sync.WaitGroup
	progressOnce sync.Once

	// lagMutex protects the contents of lagBySecond, which is nil if lag is not measured.
	lagMutex    sync.Mutex
	lagBySecond map[int]*hdrhistogram.Histogram
}

func newReaderGroup(ctx context.Context, config Config) *readerGroup {
	group := &readerGroup{config: config, keyspace: config.Traffic.GetKeyspace(), clock: NewClock(config.Epoch)}
	// Without a required leader, a watch on a partitioned member would wait silently.
	group.ctx, group.cancel = context.WithCancel(clientv3.WithRequireLeader(ctx))
	return group
}

// addConnection creates readers that share one client, which connects at its first request.
func (g *readerGroup) addConnection(role string, specifications []workload.Reader, usesAllMembers bool, options ...grpc.DialOption) error {
	index := g.firstIndex + len(g.connections)
	added := &connection{preferredIndex: index, dial: func(preferredIndex int) (*clientv3.Client, error) {
		if usesAllMembers {
			return g.config.DialAllMembers(options...)
		}
		return g.config.DialOneMember(preferredIndex, options...)
	}}
	for i, specification := range specifications {
		name := fmt.Sprintf("%s %d.%d", role, index, i)
		added.readers = append(added.readers, &reader{Reader: specification, name: name, group: g, connection: added})
	}
	g.connections = append(g.connections, added)
	return added.replaceClient(nil)
}

func (g *readerGroup) addListConnection(role string, specification workload.Reader) error {
	// Pages go to the members in turn, as they do from kube-apiserver.
	return g.addConnection(role, []workload.Reader{specification}, g.config.Traffic.PageSize > 0,
		append(NewWindowOptions(g.config.Traffic.ControllerWindowBytes), grpc.WithReadBufferSize(listReadBufferBytes))...)
}

func (g *readerGroup) getReaders() (readers []*reader) {
	for _, connection := range g.connections {
		readers = append(readers, connection.readers...)
	}
	return readers
}

func startWatchers(ctx context.Context, config Config, afterRevision int64) (*readerGroup, error) {
	group := newReaderGroup(ctx, config)
	group.lagBySecond = map[int]*hdrhistogram.Histogram{}
	for specifications := range slices.Chunk(config.Traffic.GenerateWatchers(), config.Traffic.WatchersPerStream) {
		if err := group.addConnection("watcher", specifications, false, NewWindowOptions(defaultWindowBytes)...); err != nil {
			return nil, err
		}
	}
	for _, watcher := range group.getReaders() {
		group.tasks.Go(func() { watcher.mirrorRange(group.ctx, afterRevision) })
	}
	return group, nil
}

func startControllers(ctx context.Context, share ControllerShare) (*readerGroup, error) {
	config := share.Config
	config.Endpoints = config.GetControllerEndpoints()
	group := newReaderGroup(ctx, config)
	specifications := config.Traffic.GenerateControllers()
	// Consecutive controllers use consecutive members. In this order every member serves every prefix,
	// even if the number of members is a multiple of the number of prefixes.
	slices.SortStableFunc(specifications, func(a, b workload.Reader) int { return a.Range.First - b.Range.First })
	group.firstIndex = share.Index * len(specifications) / share.Count
	for _, specification := range specifications[group.firstIndex : (share.Index+1)*len(specifications)/share.Count] {
		if err := group.addListConnection("controller", specification); err != nil {
			return nil, err
		}
	}
	for _, controller := range group.getReaders() {
		group.tasks.Go(func() {
			if group.clock.SleepUntil(group.ctx, share.StartTime+controller.ArrivalDelay) == nil {
				controller.mirrorRange(group.ctx, 0)
			}
		})
	}
	group.startProgressRequests()
	return group, nil
}

func listAllKeys(ctx context.Context, config Config) (ReaderResult, error) {
	var prefixRanges []workload.KeyRange
	for prefixIndex := range config.Traffic.GetKeyspace().GetPrefixCount() {
		prefixRanges = append(prefixRanges, config.Traffic.GetKeyspace().GetPrefixRange(prefixIndex))
	}
	return ListRanges(ctx, config, prefixRanges...)
}

// ListRanges lists each range once, concurrently and on new connections, as a
// controller does. It retries failed lists until ctx ends.
func ListRanges(ctx context.Context, config Config, keyRanges ...workload.KeyRange) (ReaderResult, error) {
	group := newReaderGroup(ctx, config)
	for _, keyRange := range keyRanges {
		if err := group.addListConnection("list reader", workload.Reader{Range: keyRange}); err != nil {
			return ReaderResult{}, err
		}
	}
	for _, lister := range group.getReaders() {
		group.tasks.Go(func() { lister.listWithRetries(group.ctx) })
	}
	group.tasks.Wait()
	return group.stopReaders(), ctx.Err()
}

func (g *readerGroup) startProgressRequests() {
	g.progressOnce.Do(func() {
		for _, connection := range g.connections {
			g.tasks.Go(func() {
				for wait.SleepFor(g.ctx, progressInterval) == nil {
					if slices.ContainsFunc(connection.readers, (*reader).isWatchIdle) {
						// The watches of a broken stream receive its error themselves.
						_ = connection.getClient().RequestProgress(g.ctx)
					}
				}
			})
		}
	})
}

func (g *readerGroup) getUpdate(requiredRevision int64) ReaderUpdate {
	update := ReaderUpdate{ListedBytes: g.listedBytes.Load(), CPUTime: GetCPUTime()}
	for _, connection := range g.connections {
		for _, reader := range connection.readers {
			if listTime := time.Duration(reader.firstListTime.Load()); listTime != 0 {
				update.ListedCount++
				update.LastListTime = max(update.LastListTime, listTime)
			}
			if revision := reader.watchRevision.Load(); revision != 0 && revision >= requiredRevision {
				update.CurrentCount++
			}
		}
	}
	return update
}

func (g *readerGroup) recordLag(sendTime, receiveTime time.Duration) {
	g.lagMutex.Lock()
	defer g.lagMutex.Unlock()
	second := int(sendTime / time.Second)
	if g.lagBySecond[second] == nil {
		g.lagBySecond[second] = NewLatencyHistogram()
	}
	_ = g.lagBySecond[second].RecordValue(max(0, receiveTime-sendTime).Microseconds()) // The histogram's range exceeds any run.
}

func (g *readerGroup) stopReaders() ReaderResult {
	g.cancel()
	g.tasks.Wait()
	result := ReaderResult{Problems: g.problems.TakeProblems(), LagBySecond: map[int]*hdrhistogram.Snapshot{}}
	for _, reader := range g.getReaders() {
		result.Lists = append(result.Lists, reader.lists...)
		result.Watches = append(result.Watches, reader.watches...)
		result.RelistCount += reader.relistCount
	}
	for _, connection := range g.connections {
		_ = connection.getClient().Close() // The error is only the cancellation.
	}
	for second, histogram := range g.lagBySecond {
		result.LagBySecond[second] = histogram.Export()
	}
	return result
}

// connection is a client, and the readers whose watches share its one stream.
type connection struct {
	readers []*reader
	dial    func(preferredIndex int) (*clientv3.Client, error)

	mutex          sync.Mutex
	client         *clientv3.Client
	preferredIndex int
}

func (c *connection) getClient() *clientv3.Client {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.client
}

// replaceClient moves to the next member, unless another reader has already
// replaced failedClient.
func (c *connection) replaceClient(failedClient *clientv3.Client) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.client != failedClient {
		return nil
	}
	client, err := c.dial(c.preferredIndex)
	if err != nil {
		return err
	}
	if failedClient != nil {
		_ = failedClient.Close() // The error is only the cancellation.
	}
	c.client = client
	c.preferredIndex++
	return nil
}
