package clients

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
)

const (
	grantConcurrency = 1024
	// renewalBatchInterval is how often a stream sends the renewals that are due. clientv3 does so every 500 ms.
	renewalBatchInterval = 10 * time.Millisecond
)

// grantLeases grants the keyspace's leases, and renews each from its grant until ctx ends.
func (w *writer) grantLeases(ctx context.Context) error {
	isGranted := make([]atomic.Bool, w.keyspace.LeaseCount)
	for index := range min(len(w.clients), len(isGranted)) {
		keeper := &leaseKeeper{writer: w, isGranted: isGranted, startTime: w.clock.GetTime(), nextIndex: index, pending: map[int64]OfferedWrite{}}
		go keeper.renewLeases(ctx, index)
	}
	var nextIndex atomic.Int64
	group, grantCtx := errgroup.WithContext(ctx)
	for range grantConcurrency {
		group.Go(func() error {
			for index := int(nextIndex.Add(1) - 1); index < len(isGranted); index = int(nextIndex.Add(1) - 1) {
				if err := w.grantLease(grantCtx, w.keyspace.GetLeaseID(index)); err != nil {
					return fmt.Errorf("lease %d of %d: %w", index+1, len(isGranted), err)
				}
				isGranted[index].Store(true)
			}
			return nil
		})
	}
	return group.Wait()
}

func (w *writer) grantLease(ctx context.Context, leaseID int64) error {
	request := &pb.LeaseGrantRequest{ID: leaseID, TTL: int64(w.config.Traffic.LeaseTTL / time.Second)}
	return w.retryRequest(ctx, "grant a lease", func(ctx context.Context) error {
		response, err := pb.NewLeaseClient(w.getNextClient().ActiveConnection()).LeaseGrant(ctx, request)
		if errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseExist) {
			// An earlier attempt was applied.
			return nil
		}
		if err == nil && (response.ID != request.ID || response.TTL != request.TTL) {
			w.problems.AddViolation("lease grant", fmt.Errorf("the response has ID %x and TTL %d, expected %x and %d", response.ID, response.TTL, request.ID, request.TTL))
		}
		return err
	})
}

// leaseKeeper renews a share of the leases on a connection of its own. Renewal i of all keepers
// together is for lease i modulo the lease count, and is due at a constant rate from startTime on.
type leaseKeeper struct {
	*writer
	isGranted []atomic.Bool
	startTime time.Duration
	nextIndex int

	// mutex protects pending, which holds the unanswered renewals by lease ID.
	mutex   sync.Mutex
	pending map[int64]OfferedWrite
}

// renewLeases moves to the next member after each error, until ctx ends.
func (k *leaseKeeper) renewLeases(ctx context.Context, memberIndex int) {
	for ; ctx.Err() == nil; memberIndex++ {
		if err := k.renewOnOneStream(ctx, memberIndex); wait.SleepFor(ctx, retryInterval) == nil {
			k.problems.AddError("renew leases", err)
		}
	}
}

func (k *leaseKeeper) renewOnOneStream(ctx context.Context, memberIndex int) error {
	client, err := k.config.DialOneMember(memberIndex, NewWindowOptions(defaultWindowBytes)...)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }() // The error is only the cancellation.
	group, ctx := errgroup.WithContext(ctx)
	stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
	if err != nil {
		return err
	}
	group.Go(func() error { return k.receiveResponses(stream) })
	// Send fails only if the stream has ended, and receiveResponses returns the cause.
	for leaseIDs := k.getPendingLeases(); ctx.Err() == nil; leaseIDs = k.takeDueLeases() {
		for _, leaseID := range leaseIDs {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: leaseID})
		}
		_ = wait.SleepFor(ctx, renewalBatchInterval)
	}
	return group.Wait()
}

func (k *leaseKeeper) getPendingLeases() []int64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.Collect(maps.Keys(k.pending))
}

// takeDueLeases adds the renewals that are due to k.pending. It skips a lease whose previous renewal is still pending.
func (k *leaseKeeper) takeDueLeases() (leaseIDs []int64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for sendTime := k.clock.GetTime(); ; k.nextIndex += len(k.clients) {
		scheduledTime := k.startTime + time.Duration(float64(k.nextIndex)/k.config.Traffic.GetRenewalsPerSecond()*float64(time.Second))
		if scheduledTime > sendTime {
			return leaseIDs
		}
		leaseIndex := k.nextIndex % len(k.isGranted)
		leaseID := k.keyspace.GetLeaseID(leaseIndex)
		if _, isPending := k.pending[leaseID]; !isPending && k.isGranted[leaseIndex].Load() {
			k.pending[leaseID], leaseIDs = OfferedWrite{ScheduledTime: scheduledTime, SendTime: sendTime}, append(leaseIDs, leaseID)
		}
	}
}

func (k *leaseKeeper) receiveResponses(stream pb.Lease_LeaseKeepAliveClient) error {
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		k.mutex.Lock()
		renewal, isPending := k.pending[response.ID]
		delete(k.pending, response.ID)
		k.mutex.Unlock()
		switch expectedTTL := int64(k.config.Traffic.LeaseTTL / time.Second); {
		case !isPending:
			k.problems.AddViolation("lease renewal", fmt.Errorf("a response for lease %x has no request", response.ID))
		case response.TTL <= 0:
			k.expiredLeaseCount.Add(1)
		case response.TTL != expectedTTL:
			k.problems.AddViolation("lease renewal", fmt.Errorf("lease %x has TTL %d, expected %d", response.ID, response.TTL, expectedTTL))
		default:
			renewal.EndTime, renewal.IsAcknowledged = k.clock.GetTime(), true
			k.journal.addRenewal(renewal)
		}
	}
}
