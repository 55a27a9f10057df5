package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/lease"
)

const (
	// maxUnsentRenewalBytes limits the work that is done for a client that does not read.
	maxUnsentRenewalBytes = 512
	// deferredRenewalBytes is the memory of one deferred request, with spare capacity.
	deferredRenewalBytes = 24
	// deferralWorkerBytes is the stack and the working memory of the goroutine that answers them.
	deferralWorkerBytes = 32 << 10
	// deferralRetryInterval follows an attempt that decided no deferred request.
	deferralRetryInterval = 25 * time.Millisecond
)

// keepAliveStream serves one LeaseKeepAlive call. It answers in request order, except that a
// request whose lease is being granted or removed is deferred until the leader has applied that.
type keepAliveStream struct {
	server   *Server
	stream   Stream
	session  session
	renewals *lease.Stream
	// worker runs answerDeferredRequests, which owns workerErr.
	worker    sync.WaitGroup
	workerErr error
	// sendMutex is held by the goroutine that sends on stream, or waits to.
	sendMutex sync.Mutex

	// mutex protects the fields below.
	mutex       sync.Mutex
	deferredIDs []mvcc.LeaseID
	// reservation covers the worker and all requests deferred since its start. It is nil unless the worker runs or has failed.
	reservation *budget.Reservation
}

func (s *Server) serveKeepAlives(stream Stream) error {
	k := &keepAliveStream{server: s, stream: stream, session: session{server: s, caller: stream}, renewals: s.Leases.OpenStream(stream.HasPendingInput)}
	return stream.ServeRequests(k.renewBatch, k.finishCall)
}

// finishCall answers the deferred requests first, if the client has only half-closed the stream.
func (k *keepAliveStream) finishCall(err error) error {
	if errors.Is(err, io.EOF) {
		err = nil
	} else {
		k.stream.Interrupt()
	}
	k.worker.Wait()
	k.renewals.Close()
	k.reservation.Release()
	return k.server.redirectUnconfirmedCall(pb.Lease_LeaseKeepAlive_FullMethodName, k.stream, cmp.Or(k.workerErr, err))
}

// renewBatch handles the requests that have arrived. A client renews all of its leases on one
// stream, so the requests that arrive during one leader call share the next.
func (k *keepAliveStream) renewBatch() error {
	k.sendMutex.Lock()
	err := k.stream.WaitQueuedAtMost(k.stream.Context(), maxUnsentRenewalBytes)
	k.sendMutex.Unlock()
	if err != nil {
		return err
	}
	var ids []mvcc.LeaseID
	id, receiveErr := receiveKeepAlive(k.stream)
	for ; receiveErr == nil; id, receiveErr = receiveKeepAlive(k.stream) {
		if ids = append(ids, id); len(ids) == lease.MaxRenewalCount || !k.stream.HasInput() {
			break
		}
	}
	if len(ids) == 0 {
		return receiveErr
	}
	undecidedIDs, denial, err := k.renewPermittedLeases(ids, false)
	if len(undecidedIDs) > 0 && err == nil {
		err = k.deferRequests(undecidedIDs)
	}
	return cmp.Or(err, denial, receiveErr)
}

func receiveKeepAlive(stream Stream) (mvcc.LeaseID, error) {
	var request pb.LeaseKeepAliveRequest
	reservation, err := stream.Receive(&request)
	reservation.Release()
	return mvcc.LeaseID(request.ID), err
}

// renewPermittedLeases is renewLeases for those of ids that the caller may renew. denial is the reason for the others.
// If the leader knows of a revocation that this member lacks, it catches up and decides again.
func (k *keepAliveStream) renewPermittedLeases(ids []mvcc.LeaseID, waitsForApply bool) (undecidedIDs []mvcc.LeaseID, denial, err error) {
	for {
		permittedIDs, permit, currentDenial := k.session.authorizeRenewals(ids)
		if ids, denial = permittedIDs, cmp.Or(currentDenial, denial); len(ids) == 0 {
			return nil, denial, nil
		}
		ctx := k.server.attachPermit(k.stream.Context(), permit, nil)
		if undecidedIDs, err = k.renewLeases(ctx, ids, waitsForApply); !errors.Is(err, auth.ErrPermitRevoked) {
			return undecidedIDs, denial, err
		}
		// The delay paces the attempts while the leader has not applied `auth disable`.
		if err := cmp.Or(k.server.confirmPermissions(ctx, k.session.catchUp), wait.SleepFor(ctx, deferralRetryInterval)); err != nil {
			return nil, denial, err
		}
	}
}

// renewLeases sends a response for each of ids that is not in the result.
func (k *keepAliveStream) renewLeases(ctx context.Context, ids []mvcc.LeaseID, waitsForApply bool) (undecidedIDs []mvcc.LeaseID, err error) {
	// The revision is read first, so that no response shows a lease alive at a revision that deleted its keys.
	response := &pb.LeaseKeepAliveResponse{Header: k.server.newCurrentHeader()}
	renewals, undecidedIDs, err := k.renewUntilRedirected(ctx, ids, waitsForApply)
	if len(renewals) == 0 {
		return undecidedIDs, err
	}
	k.sendMutex.Lock()
	defer k.sendMutex.Unlock()
	return undecidedIDs, k.stream.SendAll(len(renewals), func(index int) proto.Message {
		response.ID, response.TTL = int64(renewals[index].ID), renewals[index].TTLSeconds
		return response
	})
}

// deferRequests does not wait for memory, because that would delay the other leases. After the refusal, clientv3 opens a new stream.
func (k *keepAliveStream) deferRequests(ids []mvcc.LeaseID) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	pool, reservation, sizeBytes := k.server.Plan.Renewals.IdleStreams, k.reservation, int64(len(ids))*deferredRenewalBytes
	if reservation == nil {
		reservation, sizeBytes = pool.NewReservation(k.stream.GetClientID()), sizeBytes+deferralWorkerBytes
	}
	if !reservation.TryGrow(sizeBytes) {
		return pool.Refuse(sizeBytes)
	}
	if k.reservation == nil {
		k.worker.Go(k.answerDeferredRequests)
	}
	k.reservation, k.deferredIDs = reservation, append(k.deferredIDs, ids...)
	return nil
}

// takeDeferredBatch queues undecidedIDs again, and removes the next batch. The worker ends after an empty one.
func (k *keepAliveStream) takeDeferredBatch(undecidedIDs []mvcc.LeaseID) []mvcc.LeaseID {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.deferredIDs = append(k.deferredIDs, undecidedIDs...); len(k.deferredIDs) == 0 {
		k.reservation.Release()
		k.reservation, k.deferredIDs = nil, nil
		return nil
	}
	batch := slices.Clone(k.deferredIDs[:min(len(k.deferredIDs), lease.MaxRenewalCount)])
	k.deferredIDs = k.deferredIDs[len(batch):]
	return batch
}

func (k *keepAliveStream) answerDeferredRequests() {
	ctx := k.stream.Context()
	for ids := k.takeDeferredBatch(nil); len(ids) > 0; {
		undecidedIDs, denial, err := k.renewPermittedLeases(ids, true)
		if err = cmp.Or(err, denial); err == nil && len(undecidedIDs) == len(ids) {
			err = wait.SleepFor(ctx, deferralRetryInterval)
		}
		if err != nil {
			// Once ctx has ended, finishCall has the cause.
			if ctx.Err() == nil {
				k.workerErr = err
				k.stream.Interrupt()
			}
			return
		}
		ids = k.takeDeferredBatch(undecidedIDs)
	}
}
