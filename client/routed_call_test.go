package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func (*simulatedMember) Put(context.Context, *pb.PutRequest) (*pb.PutResponse, error) {
	return new(pb.PutResponse), nil
}

func (m *simulatedMember) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	const ttlSeconds = 3
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		m.renewalCount.Add(1)
		if err := stream.Send(&pb.LeaseKeepAliveResponse{Header: scriptedHeader, ID: request.ID, TTL: ttlSeconds}); err != nil {
			return err
		}
	}
}

func TestReadsAndWritesAvoidAPausedMemberAfterASecond(t *testing.T) {
	for _, isWrite := range []bool{false, true} {
		runWithFakeClock(t, func(t *testing.T) {
			c, members := startSimulation(t, 3, memberBehavior{})
			makeCall := func() (err error) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if isWrite {
					_, err = c.Put(ctx, testPrefix, "")
				} else {
					_, err = c.Get(ctx, testPrefix)
				}
				return err
			}
			require.NoError(t, makeCall())
			synctest.Wait()
			members[0].isPaused.Store(true)
			startTime := time.Now()
			var failures []error
			for range 30 {
				if err := makeCall(); err != nil {
					failures = append(failures, err)
				}
			}
			require.LessOrEqual(t, time.Since(startTime), time.Second)
			if isWrite {
				require.Equal(t, []error{context.DeadlineExceeded}, failures, "a write that was sent is not repeated")
			} else {
				require.Empty(t, failures)
			}
		})
	}
}

// clientv3's Watcher, which resumes after Unavailable, waits on a global channel and cannot run in package synctest.
func TestWatchStreamOfClientv3EndsWithinASecondOfAPause(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		c, members := startSimulation(t, 2, memberBehavior{})
		stream, err := pb.NewWatchClient(c.ActiveConnection()).Watch(t.Context())
		require.NoError(t, err)
		time.Sleep(time.Second)
		members[members[1].watchCount.Load()].isPaused.Store(true)
		pauseTime := time.Now()
		_, err = stream.Recv()
		require.Equal(t, codes.Unavailable, status.Code(err), err)
		require.LessOrEqual(t, time.Since(pauseTime), time.Second)
	})
}

func TestLeaseSurvivesThePauseOfItsMember(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		c, members := startSimulation(t, 3, memberBehavior{})
		responses, err := c.KeepAlive(t.Context(), 1)
		require.NoError(t, err)
		require.NotNil(t, <-responses)
		for _, member := range members {
			member.isPaused.Store(member.renewalCount.Load() > 0)
		}
		for range 5 {
			require.NotNil(t, <-responses, "the lease has expired")
		}
	})
}

func TestGetCompletesIfEveryLinkIsSlow(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		const chunkDuration = 25 * time.Second
		c, _ := startSimulation(t, 2, memberBehavior{chunkDuration: chunkDuration, hasSlowLink: true})
		ctx, cancel := context.WithTimeout(t.Context(), 4*chunkDuration)
		defer cancel()
		_, err := c.Get(ctx, testPrefix)
		require.NoError(t, err)
	})
}

func TestWritesWithShortTimeoutsAvoidAPausedMember(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		c, members := startSimulation(t, 2, memberBehavior{})
		c.ActiveConnection().Connect()
		synctest.Wait()
		members[0].isPaused.Store(true)
		pauseTime := time.Now()
		for range 100 {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, _ = c.Put(ctx, testPrefix, "") // Only a timeout advances the clock.
			cancel()
		}
		require.Positive(t, time.Since(pauseTime))
		require.LessOrEqual(t, time.Since(pauseTime), time.Second)
	})
}
