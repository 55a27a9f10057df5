package api

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/wire"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/rpc"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
)

const (
	timeToLiveKeysField protowire.Number = 5
	leaseListField      protowire.Number = 2
	leaseStatusIDField  protowire.Number = 1
	// maxLeaseStatusBytes is the largest encoding of one element of a lease list.
	maxLeaseStatusBytes = 13
	leaseIDBytes        = 8
	leaseGrowthDivisor  = 16

	// leaseKeyPieceBytes is the size above which a lease's keys are sent in several pieces.
	leaseKeyPieceBytes = 256 << 10
	// leaseKeyStepCount is the number of index rows in one step of a search for a lease's keys.
	leaseKeyStepCount = 8192
)

// beginSplitMessage sends head as the start of a message. The caller then writes
// tailSizeBytes of further fields.
func beginSplitMessage(stream Stream, head proto.Message, tailSizeBytes int) error {
	encoded, err := proto.Marshal(head)
	if err != nil {
		return err
	}
	sizeBytes := len(encoded) + tailSizeBytes
	if sizeBytes > rpc.MaxResponseBytes {
		return status.Errorf(codes.ResourceExhausted, "grpc: trying to send message larger than max (%d vs. %d)", sizeBytes, rpc.MaxResponseBytes)
	}
	stream.BeginMessage(sizeBytes)
	return stream.WritePiece([][]byte{encoded}, nil, nil)
}

// writeReservedPiece takes over reservation, which pays for piece until it is sent.
func writeReservedPiece(stream Stream, piece []byte, reservation *budget.Reservation) error {
	reservation.Shrink(int64(cap(piece)))
	if len(piece) == 0 {
		reservation.Release()
		return nil
	}
	return stream.WritePiece([][]byte{piece}, reservation, nil)
}

func sendWithReservedTail(stream Stream, head proto.Message, tail []byte, reservation *budget.Reservation) error {
	if err := beginSplitMessage(stream, head, len(tail)); err != nil {
		reservation.Release()
		return err
	}
	return writeReservedPiece(stream, tail, reservation)
}

// reserveLeaseList reserves again if the leases have grown by over 1/leaseGrowthDivisor during its wait.
func (s *Server) reserveLeaseList(stream Stream) (*budget.Reservation, error) {
	for {
		leaseCount := s.Leases.GetCount()
		reservation, err := stream.ReservePiece(int64(leaseCount) * (leaseIDBytes + maxLeaseStatusBytes))
		if addedCount := s.Leases.GetCount() - leaseCount; err != nil || addedCount <= max(leaseCount/leaseGrowthDivisor, maxWaitingResponseBytes/maxLeaseStatusBytes) {
			return reservation, err
		}
		reservation.Release()
	}
}

func (s *Server) sendLeaseList(stream Stream, _ *pb.LeaseLeasesRequest) error {
	if err := s.Node.WaitLinearizable(stream.Context()); err != nil {
		return err
	}
	// A cutover lists the leases under its fence. The leader renews them without waiting for apply, and so must have applied the fence by then.
	if getFollowRole(stream) != "" && errors.Is(s.Executor.CheckPrimary(), apply.ErrFenced) {
		if err := s.Leases.WaitForLeaderApply(stream.Context()); err != nil {
			return err
		}
	}
	reservation, err := s.reserveLeaseList(stream)
	if err != nil {
		return err
	}
	ids := s.Leases.ListIDs()
	if err := stream.(*guardedStream).authorizeLeaseList(ids); err != nil {
		reservation.Release()
		return err
	}
	slices.Sort(ids)
	encoded := make([]byte, 0, len(ids)*maxLeaseStatusBytes)
	for _, id := range ids {
		encoded = wire.AppendFieldPrefix(encoded, leaseListField, wire.GetVarintFieldSizeBytes(id))
		encoded = wire.AppendVarintField(encoded, leaseStatusIDField, id)
	}
	return sendWithReservedTail(stream, &pb.LeaseLeasesResponse{Header: s.newCurrentHeader()}, encoded, reservation)
}

// getTimeToLive returns a response without keys. Its TTL is -1 if the lease does not exist.
func (s *Server) getTimeToLive(caller Caller, id mvcc.LeaseID) (*pb.LeaseTimeToLiveResponse, error) {
	queryLeader := s.Leases.GetTimeToLive
	if getFollowRole(caller) != "" {
		queryLeader = s.Leases.GetTimeToLiveForCopy
	}
	remainingSeconds, grantedSeconds, err := queryLeader(caller.Context(), id)
	if errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		remainingSeconds, err = -1, nil
	}
	return &pb.LeaseTimeToLiveResponse{Header: s.newCurrentHeader(), ID: int64(id), TTL: remainingSeconds, GrantedTTL: grantedSeconds}, err
}

// sendTimeToLive reads the keys before the TTL, so that a concurrent revoke cannot yield a live lease without its keys.
func (s *Server) sendTimeToLive(stream Stream, request *pb.LeaseTimeToLiveRequest) error {
	id := mvcc.LeaseID(request.ID)
	var keys []byte
	var reservation *budget.Reservation
	if request.Keys && id != mvcc.NoLease {
		var err error
		keys, reservation, err = s.readLeaseKeys(stream, id)
		if errors.Is(err, errLeaseKeysNeedSearch) {
			return s.sendTimeToLiveInPieces(stream, id)
		}
		if err != nil {
			return err
		}
	}
	response, err := s.getTimeToLive(stream, id)
	if err == nil && len(keys) != 0 && response.TTL >= 0 {
		return sendWithReservedTail(stream, response, keys, reservation)
	}
	reservation.Release()
	if err != nil {
		return err
	}
	return stream.Send(response)
}

var errLeaseKeysNeedSearch = errors.New("the lease's keys are too many, or changed while they were read")

func appendLeaseKey(encoded, key []byte) []byte {
	return append(wire.AppendFieldPrefix(encoded, timeToLiveKeysField, len(key)), key...)
}

// readLeaseKeys returns the encoded keys of a lease from its attachment rows, and the reservation that pays for them.
func (s *Server) readLeaseKeys(stream Stream, id mvcc.LeaseID) (encoded []byte, reservation *budget.Reservation, err error) {
	if err := s.Node.WaitLinearizable(stream.Context()); err != nil {
		return nil, nil, err
	}
	// The slice's capacity can be twice its length.
	if reservation, err = stream.ReservePiece(2 * leaseKeyPieceBytes); err != nil {
		return nil, nil, err
	}
	fits := true
	revision, _ := s.Store.GetRevisions()
	err = s.Scheduler.RunStep(stream.Context(), admission.PointRead, stream.GetClientID(), func() error {
		return s.Store.VisitLeaseKeys(id, nil, func(key []byte) bool {
			if fits = len(encoded)+len(key) <= leaseKeyPieceBytes; fits {
				encoded = appendLeaseKey(encoded, key)
			}
			return fits
		})
	})
	if err == nil && !fits {
		err = errLeaseKeysNeedSearch
	}
	if err == nil {
		err = s.checkLeaseKeysWereAtomic(stream, id, revision)
	}
	if err == nil {
		err = s.authorizeLeaseKeys(stream, encoded)
	}
	if err != nil {
		reservation.Release()
		return nil, nil, err
	}
	reservation.Shrink(int64(cap(encoded)))
	return encoded, reservation, nil
}

// checkLeaseKeysWereAtomic returns errLeaseKeysNeedSearch if attachment rows that
// were read after startRevision may have shown only part of a revision's events.
func (s *Server) checkLeaseKeysWereAtomic(stream Stream, id mvcc.LeaseID, startRevision mvcc.Revision) error {
	ctx := stream.Context()
	// The revision that was being applied is committed, so this waits for it.
	if err := s.Node.WaitLinearizable(ctx); err != nil {
		return err
	}
	endRevision, _ := s.Store.GetRevisions()
	if endRevision == startRevision {
		return nil
	}
	var changedRevision mvcc.Revision
	isAtomic := true
	err := s.Scheduler.RunStep(ctx, admission.PointRead, stream.GetClientID(), func() error {
		return s.Store.VisitEvents(mvcc.Sequence{Revision: startRevision + 1}, endRevision, func(event *mvcc.Event) bool {
			if event.Version.Lease == id || (event.HasPrevious && event.Previous.Lease == id) {
				changedRevision = event.Version.Sequence.Revision
			}
			isAtomic = event.Version.Sequence.Revision != changedRevision || event.Version.Sequence.SubRevision == 0
			return isAtomic
		})
	})
	if !isAtomic || errors.Is(err, mvcc.ErrCompacted) {
		return errLeaseKeysNeedSearch
	}
	return err
}

// sendTimeToLiveInPieces needs two passes that agree, because a message starts
// with its length. Both read one pinned revision.
func (s *Server) sendTimeToLiveInPieces(stream Stream, id mvcc.LeaseID) error {
	revision, _ := s.Store.GetRevisions()
	pin, err := s.Store.AcquirePin(revision)
	if err != nil {
		return err
	}
	defer pin.Release()
	sizeBytes := 0
	if err := s.searchLeaseKeys(stream, id, revision, pin, func(piece []byte, reservation *budget.Reservation) error {
		sizeBytes += len(piece)
		reservation.Release()
		return nil
	}); err != nil {
		return err
	}
	response, err := s.getTimeToLive(stream, id)
	if err != nil {
		return err
	}
	if response.TTL < 0 {
		return stream.Send(response)
	}
	if err := beginSplitMessage(stream, response, sizeBytes); err != nil {
		return err
	}
	return s.searchLeaseKeys(stream, id, revision, pin, func(piece []byte, reservation *budget.Reservation) error {
		return writeReservedPiece(stream, piece, reservation)
	})
}

// searchLeaseKeys passes the encoded keys that were attached to a lease at
// revision to consume, in pieces. consume takes over each piece's reservation.
func (s *Server) searchLeaseKeys(stream Stream, id mvcc.LeaseID, revision mvcc.Revision, pin *mvcc.Pin,
	consume func(piece []byte, reservation *budget.Reservation) error,
) error {
	reader := leaseKeyReader{server: s, stream: stream, id: id, revision: revision, checkedRevision: revision}
	for nextKey := []byte{0}; nextKey != nil; pin.Renew() {
		// A piece can exceed its size by one key.
		reservation, err := stream.ReservePiece(int64(2*leaseKeyPieceBytes + s.MaxRequestBytes))
		if err != nil {
			return err
		}
		var piece []byte
		piece, nextKey, err = reader.readPiece(nextKey)
		if err == nil {
			err = s.authorizeLeaseKeys(stream, piece)
		}
		if err != nil {
			reservation.Release()
			return err
		}
		if err := consume(piece, reservation); err != nil {
			return err
		}
	}
	return nil
}
