package scan

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

var (
	simulationScale = flag.Float64("simulation-scale", 0.1, "multiplies the data, the cache, the arrival times and the number of short lists of the simulated storms")
	simulationSeed  = flag.Uint64("simulation-seed", 1, "seed of the simulated controllers")
)

// A simulatedStorm has 60 controllers for each member, which list one of four prefixes of 1.5 GB. Zero fields have defaults.
type simulatedStorm struct {
	memberCount, controllerCount int
	coreCount, clientCoreCount   float64
	diskBytesPerSecond           float64
	cacheBytes                   float64
	// isMixed spreads the arrivals over 30 s, varies the ranges, and limits a tenth of the clients to 25 MB/s.
	isMixed bool
	// smallRangeCount ranges of 1 to 15 MB replace the prefix.
	smallRangeCount int
	// paginatedFraction of the controllers send pages of pageBytes to the members in turn.
	pageBytes         int
	paginatedFraction float64
	// maxAmplification limits the bytes read per byte sent.
	maxAmplification float64
	// needsFullScale skips a storm that takes long to simulate, unless -simulation-scale is at least 1.
	needsFullScale bool
	// adaptMember, if not nil, replaces each member as its Scanner sees it.
	adaptMember func(*simulatedMember) simulatedDependencies
}

type simulatedDependencies interface {
	Store
	Scheduler
}

type simulation struct {
	simulatedStorm
	members        []*simulatedMember
	clientCPU      *resource
	prefixKeyCount int
	// controllers counts those whose watch is not yet current. hasEnded is set after the last.
	controllers sync.WaitGroup
	hasEnded    atomic.Bool
}

const (
	simulatedPrefixCount = 4
	// eventFractionPerSecond is the fraction of the data that changes each second.
	eventFractionPerSecond = 0.0015
)

func newSimulation(t *testing.T, storm simulatedStorm) *simulation {
	memberCount := cmp.Or(storm.memberCount, 1)
	storm.controllerCount = cmp.Or(storm.controllerCount, 60*memberCount)
	if storm.smallRangeCount > 0 {
		storm.controllerCount = int(float64(storm.controllerCount) * *simulationScale)
	}
	s := &simulation{
		simulatedStorm: storm, prefixKeyCount: int(1.5e9 * *simulationScale / bytesPerKey),
		clientCPU: &resource{unitCount: cmp.Or(storm.clientCoreCount, 1000)},
	}
	for range memberCount {
		member := &simulatedMember{
			Scheduler: admission.NewScheduler(8),
			workers:   make(chan struct{}, 8), keyCount: simulatedPrefixCount * s.prefixKeyCount, startTime: time.Now(),
			cpu: &resource{unitCount: cmp.Or(storm.coreCount, 2)}, disk: &resource{unitCount: 1}, diskNanosecondsPerByte: 1e9 / cmp.Or(storm.diskBytesPerSecond, 2e9),
		}
		var dependencies simulatedDependencies = member
		if storm.adaptMember != nil {
			dependencies = storm.adaptMember(member)
		}
		member.scanner = New(Options{
			Store: dependencies, Scheduler: dependencies, StatePool: budget.NewPool("state", 1<<30),
			Cache:          budget.NewFixedCache(int64(cmp.Or(storm.cacheBytes, 400e6) * *simulationScale / byteScale)),
			ChunkSizeBytes: maxChunkSizeBytes / byteScale, BlockSizeBytes: maxBlockSizeBytes / byteScale, MaxListCount: maxAdmittedCount,
		})
		t.Cleanup(member.scanner.Close)
		s.members = append(s.members, member)
	}
	return s
}

func (s *simulation) runController(t *testing.T, index int, reportCurrent func()) {
	random := rand.New(rand.NewPCG(*simulationSeed, uint64(index)))
	client := &simulatedClient{id: budget.ClientID(index), cpu: s.clientCPU, decodeNanosecondsPerByte: 2 + random.Float64()}
	first, keyCount, arrivalSpread := index%simulatedPrefixCount*s.prefixKeyCount, s.prefixKeyCount, 200*time.Millisecond
	if s.isMixed {
		keyCount, arrivalSpread = int(float64(keyCount)*(0.2+0.8*random.Float64())), 30*time.Second
		if first += random.IntN(s.prefixKeyCount - keyCount + 1); random.IntN(10) == 0 {
			client.idleNanosecondsPerByte = 40
		}
	}
	time.Sleep(time.Duration(random.Float64() * float64(arrivalSpread) * *simulationScale))
	isPaginated := random.Float64() < s.paginatedFraction
	var revision int64
	for rangeIndex := range max(s.smallRangeCount, 1) {
		if s.smallRangeCount > 0 {
			keyCount = (1e6 + random.IntN(14e6)) / bytesPerKey
			first = random.IntN(simulatedPrefixCount*s.prefixKeyCount - keyCount)
		}
		var err error
		revision, err = s.listRange(client, index+rangeIndex, first, first+keyCount, isPaginated)
		assert.NoError(t, err)
	}
	if s.smallRangeCount > 0 {
		reportCurrent()
		return
	}
	s.watchRange(client, s.members[index%len(s.members)], keyCount, mvcc.Revision(revision), reportCurrent)
}

// watchRange sends the events from revision on until the storm ends. A byte of them costs as much as a cached byte of a list.
func (s *simulation) watchRange(client *simulatedClient, member *simulatedMember, keyCount int, revision mvcc.Revision, reportCurrent func()) {
	client.memberCPU, client.idleNanosecondsPerByte = member.cpu, 0
	events := make([]byte, int(float64(keyCount)*bytesPerKey*eventFractionPerSecond/10/byteScale))
	for ; !s.hasEnded.Load(); revision += revisionsPerSecond / 10 {
		currentRevision, _ := member.GetRevisions()
		if currentRevision-revision < revisionsPerSecond {
			reportCurrent()
		}
		time.Sleep(time.Duration(revision-currentRevision) * time.Second / revisionsPerSecond)
		client.waitForWindow()
		member.waitForCPU()
		_ = client.WritePiece([][]byte{events}, nil, nil)
	}
}

func (s *simulation) listRange(client *simulatedClient, memberIndex, first, end int, isPaginated bool) (revision int64, _ error) {
	request, send, stepKeyCount := &pb.RangeRequest{RangeEnd: encodeKey(end)}, (*Scanner).SendRangeStream, end-first
	if isPaginated {
		stepKeyCount = cmp.Or(s.pageBytes, 1500<<10) / bytesPerKey
		request.Limit, send = int64(stepKeyCount), (*Scanner).SendRange
	}
	var header pb.ResponseHeader
	for ; first < end; first, memberIndex = first+stepKeyCount, memberIndex+1 {
		member := s.members[memberIndex%len(s.members)]
		request.Key, request.Revision, client.memberCPU = encodeKey(first), cmp.Or(request.Revision, header.Revision), member.cpu
		if err := send(member.scanner, client, request, func(revision mvcc.Revision) *pb.ResponseHeader {
			header.Revision = int64(revision)
			return &header
		}); err != nil {
			return 0, err
		}
		time.Sleep(client.getBacklog())
	}
	return cmp.Or(request.Revision, header.Revision), nil
}

func TestSimulatedStormsShareReads(t *testing.T) {
	// Virtual time passes several times faster on one thread.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, storm := range map[string]simulatedStorm{
		"plain":                   {maxAmplification: 0.08},
		"plain, clients limit":    {clientCoreCount: 2, maxAmplification: 0.08},
		"mixed":                   {isMixed: true, maxAmplification: 0.45},
		"mixed, 1 core":           {isMixed: true, coreCount: 0.7, maxAmplification: 0.22},
		"mixed, slow disk":        {isMixed: true, diskBytesPerSecond: 125e6, maxAmplification: 0.21},
		"mixed, small cache":      {isMixed: true, cacheBytes: 60e6, maxAmplification: 0.5},
		"mixed, 300 lists":        {isMixed: true, controllerCount: 300, maxAmplification: 0.11},
		"mixed, pages":            {isMixed: true, memberCount: 3, paginatedFraction: 0.5, maxAmplification: 0.45, needsFullScale: true},
		"mixed, pages, slow disk": {isMixed: true, memberCount: 3, paginatedFraction: 0.5, diskBytesPerSecond: 125e6, maxAmplification: 0.31},
		"large pages, slow disk":  {isMixed: true, memberCount: 3, paginatedFraction: 1, pageBytes: 30e6, diskBytesPerSecond: 125e6, maxAmplification: 0.22},
		"namespaces":              {controllerCount: 600, smallRangeCount: 4, maxAmplification: 0.85},
		"namespaces, pages":       {controllerCount: 1800, memberCount: 3, smallRangeCount: 4, paginatedFraction: 1, maxAmplification: 1, needsFullScale: true},
		"3000 paginated lists":    {controllerCount: 3000, smallRangeCount: 2, paginatedFraction: 1, maxAmplification: 0.65},
		"3000 slow lists":         {controllerCount: 3000, smallRangeCount: 1, clientCoreCount: 1, maxAmplification: 1},
	} {
		if storm.needsFullScale && *simulationScale < 1 {
			continue
		}
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, startTime := newSimulation(t, storm), time.Now()
				durations := make([]time.Duration, s.controllerCount)
				var goroutines sync.WaitGroup
				s.controllers.Add(len(durations))
				for index := range durations {
					goroutines.Go(func() {
						s.runController(t, index, sync.OnceFunc(func() {
							durations[index] = time.Since(startTime)
							s.controllers.Done()
						}))
					})
				}
				s.controllers.Wait()
				s.hasEnded.Store(true)
				goroutines.Wait()
				var readBytes, sentBytes float64
				for _, member := range s.members {
					readBytes += testutil.ToFloat64(member.scanner.metrics.readBytes)
					sentBytes += testutil.ToFloat64(member.scanner.metrics.sharedBytes)
				}
				slices.Sort(durations)
				t.Logf("%-24s last %5.1f s, median %5.1f s, amplification %.3f", name, slices.Max(durations).Seconds(), durations[len(durations)/2].Seconds(), readBytes/sentBytes)
				assert.Less(t, readBytes/sentBytes, storm.maxAmplification)
			})
		})
	}
}
