package election

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/activity"
	"levee.example/levee/internal/server/api"
)

const (
	cleanupRetryInterval = 500 * time.Millisecond
	// pendingCleanupBytes is the memory of a pendingCleanup, apart from its keys.
	pendingCleanupBytes = 2 << 10
)

// pendingCleanup is a result of newWaiterCleanup. It is also the caller of its retries, which outlive the stream of the failed call.
type pendingCleanup struct {
	request     *pb.TxnRequest
	clientID    budget.ClientID
	client      *activity.Client
	reservation *budget.Reservation
}

func (p *pendingCleanup) Context() context.Context     { return context.Background() }
func (p *pendingCleanup) GetClientID() budget.ClientID { return p.clientID }
func (p *pendingCleanup) GetClient() *activity.Client  { return p.client }
func (p *pendingCleanup) GetMetadata(string) []string  { return nil }
func (p *pendingCleanup) GetCertificateName() string   { return "" }

// cleanupQueue is safe for concurrent use.
type cleanupQueue struct {
	mutex    sync.Mutex
	cleanups []*pendingCleanup
}

func (q *cleanupQueue) addCleanup(cleanup *pendingCleanup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.cleanups = append(q.cleanups, cleanup)
}

// takeCleanup returns nil if the queue is empty.
func (q *cleanupQueue) takeCleanup() (cleanup *pendingCleanup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.cleanups) > 0 {
		cleanup, q.cleanups[0], q.cleanups = q.cleanups[0], nil, q.cleanups[1:]
	}
	return cleanup
}

// scheduleCleanup passes request to RetryCleanups, so that the caller need not wait for a quorum. Without memory for it, the key stays.
func (c call) scheduleCleanup(request *pb.TxnRequest) {
	pool, clientID := c.service.methodsByName[pb.Watch_Watch_FullMethodName].Pools.IdleStreams, c.stream.GetClientID()
	if reservation, isReserved := pool.TryReserve(clientID, pendingCleanupBytes+int64(proto.Size(request))); isReserved {
		c.service.cleanups.addCleanup(&pendingCleanup{request: request, clientID: clientID, client: c.stream.GetClient(), reservation: reservation})
	}
}

// RetryCleanups deletes the keys of failed calls until ctx ends. It leaves a key that a repetition has written, or that a Mutex or an Election has adopted.
func (s *Service) RetryCleanups(ctx context.Context) {
	for wait.SleepFor(ctx, cleanupRetryInterval) == nil {
		s.executeCleanups(ctx)
	}
	for cleanup := s.cleanups.takeCleanup(); cleanup != nil; cleanup = s.cleanups.takeCleanup() {
		cleanup.reservation.Release()
	}
}

// executeCleanups returns at the first failure, and moves that cleanup to the end of the queue.
func (s *Service) executeCleanups(ctx context.Context) {
	for cleanup := s.cleanups.takeCleanup(); cleanup != nil; cleanup = s.cleanups.takeCleanup() {
		if !isCleanupComplete(s.executeCleanup(ctx, cleanup)) {
			s.cleanups.addCleanup(cleanup)
			return
		}
		cleanup.reservation.Release()
	}
}

func isCleanupComplete(err error) bool { return err == nil || errors.Is(err, api.ErrNotServiceKey) }

func (s *Service) executeCleanup(ctx context.Context, cleanup *pendingCleanup) error {
	ctx, cancel := context.WithTimeout(api.MarkServiceKeyDeletion(api.AttachRootIdentity(api.ExemptFromRequestRate(ctx))), detachedWriteTimeout)
	defer cancel()
	txn := s.methodsByName[pb.KV_Txn_FullMethodName]
	return serveLocally(ctx, cleanup, txn, cleanup.request, func([]byte) error { return nil })
}
