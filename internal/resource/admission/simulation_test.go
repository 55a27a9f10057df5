package admission

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
)

const (
	chunkBytes         = 256 << 10
	sendSecondsPerByte = 0.6e-9
	loadSecondsPerByte = 3e-9
	// Each second of the measured time follows at least settlingTime of load, which follows idleTime without.
	idleTime, settlingTime, measuredTime = 3 * time.Second, 4 * time.Second, 12 * time.Second
)

// scenario describes members that serve lists on one machine. A zero rate is unlimited.
type scenario struct {
	name                   string
	coreCount, memberCount int
	// foregroundCores are always busy. hasLocalClients doubles the CPU cost of a sent byte.
	foregroundCores float64
	hasLocalClients bool

	linkBytesPerSecond float64
	roundTrip, jitter  time.Duration
	diskBytesPerSecond float64
	syncDuration       time.Duration
	// sharesDisk gives all members one disk.
	sharesDisk bool

	listCount int
	// Each list loads a block of four chunks for every chunksPerLoad chunks that it sends.
	chunksPerLoad        int
	clientBytesPerSecond float64
	// durationFactor, if not zero, multiplies settlingTime and measuredTime.
	durationFactor time.Duration
}

// outcome holds the utilization of each resource, and the 95th percentile of its delay in units of the target.
type outcome struct {
	utilization, delay [resourceCount]float64
	// fairness is the slowest member's throughput divided by the fastest one's.
	fairness           float64
	sentBytesPerSecond float64
}

func (o outcome) String() string {
	return fmt.Sprintf("utilization %.2f, p95 delay %.1f, fairness %.2f, %.0f MB/s", o.utilization, o.delay, o.fairness, o.sentBytesPerSecond/1e6)
}

// fifoServer is a queue that drains at a fixed rate.
type fifoServer struct {
	rate     float64
	mutex    sync.Mutex
	idleTime time.Time
	busy     time.Duration
}

// enqueueWork returns the time until the work is done.
func (s *fifoServer) enqueueWork(amount float64) time.Duration {
	if s.rate == 0 {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	duration := time.Duration(amount / s.rate * float64(time.Second))
	s.busy += duration
	s.idleTime = time.Now().Add(max(time.Until(s.idleTime), 0) + duration)
	return time.Until(s.idleTime)
}

func (s *fifoServer) getBusyDuration() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.busy - max(time.Until(s.idleTime), 0)
}

// simulatedMember implements machine.
type simulatedMember struct {
	scenario
	scheduler *Scheduler
	servers   [resourceCount]*fifoServer
	sentBytes atomic.Int64
	// cpuBias scales the CPU delay that this member measures.
	cpuBias float64
	cpuTime time.Time
	cpuBusy time.Duration

	// mutex protects the fields below.
	mutex  sync.Mutex
	random *rand.Rand
	delays [resourceCount][]time.Duration
}

func (m *simulatedMember) getCoreCount() int              { return min(m.coreCount, 8) }
func (m *simulatedMember) getSendSecondsPerByte() float64 { return sendSecondsPerByte }

// recordDelay also returns a random number in [0, 1).
func (m *simulatedMember) recordDelay(resource Resource, delay time.Duration) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delays[resource] = append(m.delays[resource], delay)
	return m.random.Float64()
}

// measureCPUDelay follows an M/M/1 queue that reaches the target at a utilization of 90%, with 50% of noise.
func (m *simulatedMember) measureCPUDelay() time.Duration {
	busy := m.servers[CPU].getBusyDuration()
	utilization := min(float64(busy-m.cpuBusy)/float64(time.Since(m.cpuTime)), 0.995)
	m.cpuBusy, m.cpuTime = busy, time.Now()
	delay := float64(delayTargets[CPU]) / 9 * utilization / (1 - utilization)
	return time.Duration(delay * m.cpuBias * (0.5 + m.recordDelay(CPU, time.Duration(delay))))
}

// measureStep makes every step the load of one block.
func (m *simulatedMember) measureStep(step func()) cost {
	step()
	used := cost{CPU: 4 * chunkBytes * loadSecondsPerByte, Disk: 4 * chunkBytes}
	time.Sleep(m.servers[Disk].enqueueWork(used[Disk]))
	time.Sleep(max(m.servers[CPU].enqueueWork(used[CPU]), time.Duration(used[CPU]*float64(time.Second))))
	return used
}

// runList has a window of one chunk.
func (m *simulatedMember) runList(ctx context.Context, client budget.ClientID) {
	cpuSeconds, reader := chunkBytes*sendSecondsPerByte, &fifoServer{rate: m.clientBytesPerSecond}
	if m.hasLocalClients {
		cpuSeconds *= 2
	}
	for index := int(client); ctx.Err() == nil; index++ {
		if index%m.chunksPerLoad == 0 && m.scheduler.RunStep(ctx, List, client, func() error { return nil }) != nil ||
			m.scheduler.WaitToSend(ctx, List, client, chunkBytes) != nil {
			return
		}
		time.Sleep(m.servers[CPU].enqueueWork(cpuSeconds) + m.servers[Link].enqueueWork(chunkBytes) + reader.enqueueWork(chunkBytes))
		m.sentBytes.Add(chunkBytes)
	}
}

func (m *simulatedMember) syncLog(ctx context.Context) {
	for ctx.Err() == nil {
		delay := m.servers[Disk].enqueueWork(0)
		delay += time.Duration(float64(m.syncDuration) * (0.8 + 0.4*m.recordDelay(Disk, delay)))
		if wait.SleepFor(ctx, max(delay, 5*time.Millisecond)) == nil {
			m.scheduler.ObserveDiskDelay(delay)
		}
	}
}

func (m *simulatedMember) answerLinkProbes(ctx context.Context) {
	for {
		select {
		case <-m.scheduler.GetLinkProbeRequests():
			delay := m.servers[Link].enqueueWork(0)
			delay += time.Duration(float64(m.jitter) * m.recordDelay(Link, delay))
			time.AfterFunc(delay+m.roundTrip, func() { m.scheduler.ObserveLinkDelay(delay, delay+m.roundTrip) })
		case <-ctx.Done():
			return
		}
	}
}

// startMembers runs the real Scheduler of each member until the test ends.
func startMembers(t *testing.T, s scenario) (members []*simulatedMember) {
	cpu := &fifoServer{rate: float64(s.coreCount) - s.foregroundCores}
	sharedDisk := &fifoServer{rate: s.diskBytesPerSecond}
	for index := range cmp.Or(s.memberCount, 1) {
		m := &simulatedMember{
			scenario: s, random: rand.New(rand.NewPCG(1, uint64(index))), cpuBias: 1 + 0.03*float64(index), cpuTime: time.Now(),
			servers: [resourceCount]*fifoServer{CPU: cpu, Disk: {rate: s.diskBytesPerSecond}, Link: {rate: s.linkBytesPerSecond}},
		}
		if s.sharesDisk {
			m.servers[Disk] = sharedDisk
		}
		m.scheduler = newScheduler(8, m)
		go m.scheduler.AdjustRates(t.Context())
		go m.syncLog(t.Context())
		if s.linkBytesPerSecond > 0 {
			go m.answerLinkProbes(t.Context())
		}
		members = append(members, m)
	}
	time.Sleep(idleTime)
	return members
}

// startLists runs the scenario's lists until the test ends.
func (m *simulatedMember) startLists(t *testing.T) {
	var lists sync.WaitGroup
	t.Cleanup(lists.Wait)
	for client := range budget.ClientID(m.listCount) {
		lists.Go(func() { m.runList(t.Context(), client) })
	}
}

func simulateScenario(t *testing.T, s scenario) (result outcome) {
	synctest.Test(t, func(t *testing.T) {
		s.listCount, s.chunksPerLoad = cmp.Or(s.listCount, 60), cmp.Or(s.chunksPerLoad, 60)
		settlingTime, measuredTime := settlingTime*cmp.Or(s.durationFactor, 1), measuredTime*cmp.Or(s.durationFactor, 1)
		members := startMembers(t, s)
		for _, m := range members {
			m.startLists(t)
		}
		time.Sleep(settlingTime)
		first := members[0]
		var startBusy [resourceCount]time.Duration
		for resource, server := range first.servers {
			startBusy[resource] = server.getBusyDuration()
		}
		for _, m := range members {
			m.sentBytes.Store(0)
		}
		first.mutex.Lock()
		clear(first.delays[:])
		first.mutex.Unlock()

		time.Sleep(measuredTime)
		first.mutex.Lock()
		defer first.mutex.Unlock()
		for resource, server := range first.servers {
			result.utilization[resource] = float64(server.getBusyDuration()-startBusy[resource]) / float64(measuredTime)
			if delays := slices.Sorted(slices.Values(first.delays[resource])); len(delays) > 0 {
				result.delay[resource] = float64(delays[len(delays)*95/100]) / float64(delayTargets[resource])
			}
		}
		var rates []float64
		for _, m := range members {
			rates = append(rates, float64(m.sentBytes.Load())/measuredTime.Seconds())
			result.sentBytesPerSecond += rates[len(rates)-1]
		}
		result.fairness = slices.Min(rates) / slices.Max(rates)
	})
	t.Log(result)
	return result
}
