package spread

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/read/scan"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
)

const (
	simulatedRoundTrip = time.Millisecond
	pageUnitCount      = 2
	// A fastRate member sends that many units per second.
	fastRate = 500
)

var unitBuffers = [][]byte{make([]byte, unitBytes)}

// simulatedCluster runs in a synctest bubble.
type simulatedCluster struct {
	t       *testing.T
	members []*simulatedMember
	leader  atomic.Pointer[simulatedMember]
}

// simulatedMember sends one unit at a time, in FIFO order.
type simulatedMember struct {
	scan.Stream
	*Balancer
	cluster        *simulatedCluster
	id             consensus.NodeID
	handler        consensus.LeaderCallHandler
	sender         chan struct{}
	unitsPerSecond atomic.Int64
	redirectsCalls atomic.Bool
}

func (m *simulatedMember) GetHeader() (uint64, consensus.NodeID, uint64)         { return 1, m.id, 1 }
func (m *simulatedMember) HandleLeaderCalls(handler consensus.LeaderCallHandler) { m.handler = handler }

func (m *simulatedMember) GetMembers() (members []consensus.Member) {
	for _, member := range m.cluster.members {
		members = append(members, consensus.Member{ID: member.id})
	}
	return members
}

func (m *simulatedMember) CallLeader(ctx context.Context, request []byte) ([]byte, error) {
	time.Sleep(simulatedRoundTrip)
	return m.cluster.leader.Load().handler(ctx, request)
}

func (*simulatedMember) WritePiece([][]byte, *budget.Reservation, func()) error { return nil }

func (m *simulatedMember) sendUnits(unitCount int) {
	stream := m.MeterList(m)
	defer stream.Close()
	for range unitCount {
		m.sender <- struct{}{}
		time.Sleep(time.Second / time.Duration(m.unitsPerSecond.Load()))
		<-m.sender
		require.NoError(m.cluster.t, stream.WritePiece(unitBuffers, nil, nil))
	}
}

// simulate runs test on members with the given rates, once the leader's first handoverDelay has passed.
func simulate(t *testing.T, rates []int64, test func(*testing.T, *simulatedCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &simulatedCluster{t: t}
		for index, rate := range rates {
			member := &simulatedMember{cluster: c, id: consensus.NodeID(1 + index), sender: make(chan struct{}, 1)}
			member.unitsPerSecond.Store(rate)
			member.Balancer = NewBalancer(Options{Node: member, Pool: budget.NewPool("records", 4<<20)})
			c.members = append(c.members, member)
		}
		c.leader.Store(c.members[0])
		for _, member := range c.members {
			go member.Run(t.Context(), member.redirectsCalls.Load)
		}
		time.Sleep(2 * handoverDelay)
		test(t, c)
	})
}

// simulatedClient sends its attempts to its endpoints in turn, as clientv3 does.
type simulatedClient struct {
	id        budget.ClientID
	endpoints []*simulatedMember
	nextIndex atomic.Int64
}

// callMember returns the first member that does not refuse the call.
func (c *simulatedClient) callMember(maxAttemptCount int, isRefusedBy func(*simulatedMember) bool) *simulatedMember {
	for attemptCount := 1; ; attemptCount++ {
		member := c.endpoints[int(c.nextIndex.Add(1))%len(c.endpoints)]
		if time.Sleep(simulatedRoundTrip); !isRefusedBy(member) {
			return member
		}
		require.Less(member.cluster.t, attemptCount, maxAttemptCount, "the last attempt was refused")
	}
}

func (c *simulatedClient) listPages(name string, unitCount int) {
	for pageIndex := range unitCount / pageUnitCount {
		request := &pb.RangeRequest{Key: fmt.Append(nil, name, pageIndex)}
		c.callMember(100, func(m *simulatedMember) bool { return m.RefusePage(c.id, request) }).sendUnits(pageUnitCount)
	}
}

func (c *simulatedClient) listStream(name string, unitCount int) {
	request := &pb.RangeRequest{Key: []byte(name)}
	c.callMember(2, func(m *simulatedMember) bool { return m.RefuseStream(c.id, request) }).sendUnits(unitCount)
}

// runStorm starts 100 lists over 10 s, five on each client. It returns the ratio of its duration to the time that the endpoints' rates allow.
func runStorm(endpoints []*simulatedMember, streamedFraction float64) float64 {
	const listCount, listsPerClient, meanUnitCount = 100, 5, 600
	var (
		lists                     sync.WaitGroup
		client                    *simulatedClient
		totalUnitCount, totalRate int64
	)
	random, startTime := rand.New(rand.NewPCG(1, 2)), time.Now()
	for index := range listCount {
		if index%listsPerClient == 0 {
			client = &simulatedClient{id: budget.ClientID(1 + index), endpoints: endpoints}
			client.nextIndex.Store(int64(random.IntN(len(endpoints))))
		}
		list, delay, unitCount := client.listPages, time.Duration(random.Int64N(int64(10*time.Second))), meanUnitCount/2+random.IntN(meanUnitCount)
		if random.Float64() < streamedFraction {
			list = client.listStream
		}
		totalUnitCount += int64(unitCount)
		lists.Go(func() {
			time.Sleep(delay)
			list(fmt.Sprint(index, "/"), unitCount)
		})
	}
	lists.Wait()
	for _, member := range endpoints {
		totalRate += member.unitsPerSecond.Load()
	}
	return time.Since(startTime).Seconds() * float64(totalRate) / float64(totalUnitCount)
}

func (c *simulatedCluster) countRefusedPages() (pageCount float64) {
	for _, member := range c.members {
		pageCount += testutil.ToFloat64(member.refusedPages)
	}
	return pageCount
}

// With equal shares, a member at a tenth of the others' rate makes a storm take 8.2 times its bound.
func TestSlowMembersLeaveTheirListsToTheOthers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rates                      []int64
		streamedFraction, maxRatio float64
	}{
		"pages":              {[]int64{fastRate, fastRate, fastRate, fastRate, fastRate / 10}, 0, 1.1},
		"pages, slow leader": {[]int64{fastRate / 10, fastRate, fastRate}, 0, 1.1},
		"pages, two slow":    {[]int64{fastRate, fastRate / 4, fastRate, fastRate / 10, fastRate}, 0, 1.1},
		"pages and streams":  {[]int64{fastRate, fastRate, fastRate, fastRate, fastRate / 10}, 0.5, 1.4},
		"streams":            {[]int64{fastRate, fastRate, fastRate, fastRate, fastRate / 10}, 1, 1.4},
		// Only one member may refuse streams. Equal shares take 1.6 times the bound.
		"pages and streams, 2 slow": {[]int64{fastRate, fastRate / 2, fastRate, fastRate / 2, fastRate}, 0.5, 1.55},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, test.rates, func(t *testing.T, c *simulatedCluster) {
				ratio := runStorm(c.members, test.streamedFraction)
				t.Logf("ratio %.2f, %.0f refused pages", ratio, c.countRefusedPages())
				require.Less(t, ratio, test.maxRatio)
			})
		})
	}
}

func TestEquallyBusyMembersRefuseFewPages(t *testing.T) {
	t.Parallel()
	simulate(t, []int64{fastRate, fastRate, fastRate, fastRate, fastRate}, func(t *testing.T, c *simulatedCluster) {
		require.Less(t, runStorm(c.members, 0), 1.1)
		require.Less(t, c.countRefusedPages(), 300.0, "of 30,000")
	})
}

func TestIdleMembersAreNoAlternative(t *testing.T) {
	t.Parallel()
	simulate(t, []int64{fastRate, fastRate, fastRate}, func(t *testing.T, c *simulatedCluster) {
		runStorm(c.members[:1], 0.5)
		require.Zero(t, c.countRefusedPages())
	})
}

func TestClientsWithOnlyTheSlowMemberAreServed(t *testing.T) {
	t.Parallel()
	simulate(t, []int64{fastRate, 10 * fastRate, 10 * fastRate}, func(t *testing.T, c *simulatedCluster) {
		var (
			other  sync.WaitGroup
			isDone atomic.Bool
		)
		other.Go(func() {
			for client := (&simulatedClient{id: 1000, endpoints: c.members[1:]}); !isDone.Load(); time.Sleep(100 * time.Millisecond) {
				client.listPages("", 2*pageUnitCount)
			}
		})
		require.Less(t, runStorm(c.members[:1], 0.5), 1.02)
		isDone.Store(true)
		other.Wait()
		require.Positive(t, c.countRefusedPages())
		require.Less(t, c.countRefusedPages(), 300.0, "of 15,000")
	})
}

// The slow member, the leader and the members' health change at random. listStream fails the test if a repetition is refused.
func TestOnlyOneMemberRefusesStreamsWithinARepetition(t *testing.T) {
	t.Parallel()
	simulate(t, []int64{fastRate / 10, fastRate / 10, fastRate / 10, fastRate / 10, fastRate / 10}, func(t *testing.T, c *simulatedCluster) {
		var (
			lists  sync.WaitGroup
			isDone atomic.Bool
		)
		for index := range 20 {
			lists.Go(func() {
				for client, listIndex := (&simulatedClient{id: budget.ClientID(1 + index), endpoints: c.members}), 0; !isDone.Load(); listIndex++ {
					client.listStream(fmt.Sprint(listIndex%3), 10)
				}
			})
		}
		random, refusingIDs := rand.New(rand.NewPCG(3, 4)), map[consensus.NodeID]bool{}
		var (
			lastRefusing    *simulatedMember
			lastRefusalTime time.Time
		)
		for range 6000 {
			switch member := c.members[random.IntN(len(c.members))]; random.IntN(600) {
			case 0, 1, 2:
				for _, other := range c.members {
					other.unitsPerSecond.Store(fastRate / 10)
				}
				member.unitsPerSecond.Store(fastRate / 100)
			case 3:
				c.leader.Store(member)
			}
			time.Sleep(100 * time.Millisecond)
			for _, member := range c.members {
				if view := member.getView(); view != nil && view.IsSlowest {
					require.True(t, member == lastRefusing || time.Since(lastRefusalTime) >= reportLifetime, "members %v refuse streams together", refusingIDs)
					lastRefusing, lastRefusalTime, refusingIDs[member.id] = member, time.Now(), true
				}
			}
		}
		isDone.Store(true)
		lists.Wait()
		require.Greater(t, len(refusingIDs), 2)
	})
}

func TestNoStreamIsRefusedBesideAMemberThatRedirects(t *testing.T) {
	t.Parallel()
	simulate(t, []int64{fastRate, fastRate, fastRate, fastRate / 2, fastRate / 4}, func(t *testing.T, c *simulatedCluster) {
		c.members[1].redirectsCalls.Store(true)
		time.Sleep(2 * idleInterval)
		runStorm(c.members, 0.5)
		for _, member := range c.members {
			require.Zero(t, testutil.ToFloat64(member.refusedStreams))
		}
		require.Positive(t, c.countRefusedPages())
		time.Sleep(connectionLifetime + 2*idleInterval)
		for _, member := range c.members {
			member.refusals.mutex.Lock()
			require.Zero(t, member.refusals.reservation.GetPool().GetUsedBytes())
			member.refusals.mutex.Unlock()
		}
	})
}
