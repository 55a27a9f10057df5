package compare

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/emptyserver"
)

const (
	// leaseTTLSeconds is long enough that no lease expires in a run.
	leaseTTLSeconds = emptyserver.LeaseTTLSeconds
	// The next three counts are those at scale 1.
	renewedLeaseCount = 2000
	revokedLeaseCount = 4000
	expiredLeaseCount = 2000
	// expiringTTLSeconds is the minimum with the default election timeout.
	expiringTTLSeconds = 2
	// maxGrantCount ends the grant row before a 2 GiB Levee member refuses further leases.
	maxGrantCount = 100_000
)

// leaseSet holds granted leases. grantLease is safe for concurrent use.
type leaseSet struct {
	mutex     sync.Mutex
	ids       []clientv3.LeaseID
	isGranted map[clientv3.LeaseID]bool
}

func newLeaseSet() *leaseSet { return &leaseSet{isGranted: map[clientv3.LeaseID]bool{}} }

func (l *leaseSet) grantLease(ctx context.Context, client *clientv3.Client) error {
	response, err := client.Grant(ctx, leaseTTLSeconds)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if response.ID == clientv3.NoLease || l.isGranted[response.ID] || response.TTL != leaseTTLSeconds {
		return fmt.Errorf("a grant returned lease %d with TTL %d, expected a new lease with TTL %d", response.ID, response.TTL, leaseTTLSeconds)
	}
	l.ids, l.isGranted[response.ID] = append(l.ids, response.ID), true
	return nil
}

func (l *leaseSet) getCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.ids)
}

func measureGrants(ctx context.Context, s *session) (Measurement, error) {
	leases := newLeaseSet()
	measurement, err := s.measureTask(ctx, func() (tally, error) {
		deadline := time.Now().Add(s.RowDuration)
		return s.runClosedLoop(ctx, s.ClientCount, func() bool { return time.Until(deadline) <= 0 || leases.getCount() >= maxGrantCount }, leases.grantLease)
	})
	if err != nil {
		return Measurement{}, err
	}
	// A sample of the granted leases must exist.
	for range s.ClientCount {
		if err := leases.renewRandomLease(ctx, s.connections[0], renewOnNewStream); err != nil {
			return Measurement{}, err
		}
	}
	return measurement, nil
}

// renewal renews one lease, and returns the response.
type renewal func(context.Context, *clientv3.Client, clientv3.LeaseID) (*pb.LeaseKeepAliveResponse, error)

// renewRandomLease must not run concurrently with grantLease.
func (l *leaseSet) renewRandomLease(ctx context.Context, client *clientv3.Client, renew renewal) error {
	id := l.ids[rand.IntN(len(l.ids))]
	response, err := renew(ctx, client, id)
	if err == nil && (response.ID != int64(id) || response.TTL != leaseTTLSeconds) {
		return fmt.Errorf("the renewal of lease %d returned lease %d with TTL %d, expected TTL %d", id, response.ID, response.TTL, leaseTTLSeconds)
	}
	return err
}

func (s *session) measureRenewals(ctx context.Context, renew renewal) (Measurement, error) {
	leases, leaseCount := newLeaseSet(), s.scaleCount(renewedLeaseCount)
	if _, err := s.runClosedLoop(ctx, s.ClientCount, func() bool { return leases.getCount() >= leaseCount }, leases.grantLease); err != nil {
		return Measurement{}, err
	}
	return s.measureClosedLoop(ctx, s.ClientCount, func(ctx context.Context, client *clientv3.Client) error {
		return leases.renewRandomLease(ctx, client, renew)
	})
}

func renewOnNewStream(ctx context.Context, client *clientv3.Client, id clientv3.LeaseID) (*pb.LeaseKeepAliveResponse, error) {
	response, err := client.KeepAliveOnce(ctx, id)
	if err != nil {
		return nil, err
	}
	return &pb.LeaseKeepAliveResponse{ID: int64(response.ID), TTL: response.TTL}, nil
}

func measureUnaryRenewals(ctx context.Context, s *session) (Measurement, error) {
	return s.measureRenewals(ctx, renewOnNewStream)
}

// measureStreamedRenewals sends renewals on long-lived streams, as clientv3's KeepAlive does.
func measureStreamedRenewals(ctx context.Context, s *session) (Measurement, error) {
	// Each goroutine of the closed loop has its own context, which also ends its stream.
	var streamsByContext sync.Map
	return s.measureRenewals(ctx, func(ctx context.Context, client *clientv3.Client, id clientv3.LeaseID) (_ *pb.LeaseKeepAliveResponse, err error) {
		entry, exists := streamsByContext.Load(ctx)
		if !exists {
			if entry, err = clientv3.RetryLeaseClient(client).LeaseKeepAlive(ctx); err != nil {
				return nil, err
			}
			streamsByContext.Store(ctx, entry)
		}
		stream := entry.(pb.Lease_LeaseKeepAliveClient)
		if err := stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}); err != nil {
			return nil, err
		}
		return stream.Recv()
	})
}

// grantLeasesWithKeys attaches one scratch key to each new lease.
func (s *session) grantLeasesWithKeys(ctx context.Context, leaseCount int, ttlSeconds int64) ([]clientv3.LeaseID, error) {
	ids := make([]clientv3.LeaseID, leaseCount)
	_, err := s.runForEachIndex(ctx, s.ClientCount, leaseCount, func(ctx context.Context, client *clientv3.Client, index int) error {
		response, err := client.Grant(ctx, ttlSeconds)
		if err != nil {
			return err
		}
		ids[index] = response.ID
		return s.putGroup(ctx, client, index, 1, clientv3.WithLease(response.ID))
	})
	return ids, err
}

func measureRevocations(ctx context.Context, s *session) (Measurement, error) {
	ids, err := s.grantLeasesWithKeys(ctx, s.scaleCount(revokedLeaseCount), leaseTTLSeconds)
	if err != nil {
		return Measurement{}, err
	}
	measurement, err := s.measureTask(ctx, func() (tally, error) {
		return s.runForEachIndex(ctx, s.ClientCount, len(ids), func(ctx context.Context, client *clientv3.Client, index int) error {
			_, err := client.Revoke(ctx, ids[index])
			return err
		})
	})
	if err != nil {
		return Measurement{}, err
	}
	return measurement, s.checkScratchKeyCount(ctx, 0)
}

// measureExpiry measures the time from the earliest possible expiry of leases
// that were granted together until all of their keys are gone.
func measureExpiry(ctx context.Context, s *session) (Measurement, error) {
	expiryTime := s.clock.GetTime() + expiringTTLSeconds*time.Second
	ids, err := s.grantLeasesWithKeys(ctx, s.scaleCount(expiredLeaseCount), expiringTTLSeconds)
	if err != nil {
		return Measurement{}, err
	}
	if err := s.clock.SleepUntil(ctx, expiryTime); err != nil {
		return Measurement{}, err
	}
	return s.measureTask(ctx, func() (tally, error) {
		result, err := s.runOnce(ctx, func(ctx context.Context) error {
			for {
				if keyCount, err := s.countScratchKeys(ctx); err != nil || keyCount == 0 {
					return err
				}
				if err := wait.SleepFor(ctx, readerPollInterval); err != nil {
					return err
				}
			}
		})
		result.unitCount = float64(len(ids))
		return result, err
	})
}
