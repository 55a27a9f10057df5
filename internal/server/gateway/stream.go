package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/rpc"
)

// maxUnreservedBytes is the size of a piece that callBytes covers.
const maxUnreservedBytes = 1 << 10

// stream is the api.Stream of one HTTP request. rpc.Stream documents the methods.
type stream struct {
	api.PlainStream
	*rpc.HTTPCall
	*requestReader
	*pieceQueue
	ctx         context.Context
	cancel      context.CancelFunc
	header      http.Header
	responses   *budget.Pool
	pieceWaiter budget.Waiter

	certificateName string
	// nextMessageBytes is the argument of BeginMessage, until the following WritePiece.
	nextMessageBytes int
	// Both are nil before InterruptAfter.
	cancelInterruption   func() bool
	getInterruptionError func() error
}

func (s *stream) Context() context.Context { return s.ctx }
func (s *stream) Interrupt()               { s.cancel() }

func (s *stream) GetMetadata(key string) []string {
	if values := s.header["Authorization"]; key == "authorization" && len(values) > 0 {
		return values
	} else if key == api.IntermediaryMetadataKey {
		return []string{"*/*"}
	} else if key == "user-agent" {
		return s.header["User-Agent"]
	}
	return s.header.Values("Grpc-Metadata-" + key)
}

// GetCertificateName names a tenant and the caller in the audit log. As in etcd it names no user: see api.IntermediaryMetadataKey.
func (s *stream) GetCertificateName() string { return s.certificateName }

func (s *stream) InterruptAfter(lifetime context.Context, getError func() error) {
	s.cancelInterruption, s.getInterruptionError = context.AfterFunc(lifetime, s.cancel), getError
}

// mapResult applies InterruptAfter to the handler's result.
func (s *stream) mapResult(err error) error {
	if s.cancelInterruption != nil && !s.cancelInterruption() {
		return s.getInterruptionError()
	}
	return err
}

// ServeRequests blocks until the call ends, because net/http ends a response when its handler returns.
func (s *stream) ServeRequests(handleRequest func() error, finish func(error) error) error {
	for !s.hasReturnedEOF.Load() {
		if err := handleRequest(); err != nil {
			return finish(err)
		}
	}
	return finish(s.KeepOpen())
}

func (s *stream) KeepOpen() error {
	<-s.ctx.Done()
	return s.ctx.Err()
}

func (s *stream) Send(message proto.Message) error {
	reservation, err := s.ReservePiece(int64(proto.Size(message)) + pieceOverheadBytes)
	if err != nil {
		return err
	}
	encoded, err := proto.Marshal(message)
	if err != nil {
		reservation.Release()
		return fmt.Errorf("marshal %T: %w", message, err)
	}
	s.BeginMessage(len(encoded))
	return s.WritePiece([][]byte{encoded}, reservation, nil)
}

func (s *stream) SendAll(messageCount int, getMessage func(index int) proto.Message) (err error) {
	for index := 0; index < messageCount && err == nil; index++ {
		err = s.Send(getMessage(index))
	}
	return err
}

func (s *stream) ReservePiece(sizeBytes int64) (*budget.Reservation, error) {
	if err := s.responses.CheckResponseSize(sizeBytes); err != nil {
		return nil, err
	}
	if err := s.WaitWritable(s.ctx); err != nil || s.isCovered(sizeBytes) {
		return nil, err
	}
	return s.responses.ReserveWithoutTimeout(s.ctx, s.GetClientID(), sizeBytes)
}

func (s *stream) TryReservePiece(sizeBytes int64) (*budget.Reservation, bool) {
	if isWritable := s.IsWritable(); !isWritable || s.isCovered(sizeBytes) {
		return nil, isWritable
	}
	return s.responses.TryReserve(s.GetClientID(), sizeBytes)
}

func (s *stream) PollPiece(sizeBytes int64, notify func()) *budget.Reservation {
	return s.pieceWaiter.Poll(s.responses, s.GetClientID(), sizeBytes, notify)
}

func (s *stream) CancelPoll() { s.pieceWaiter.Cancel() }

func (s *stream) isCovered(sizeBytes int64) bool {
	return sizeBytes <= maxUnreservedBytes && s.getQueuedBytes() == 0
}

func (s *stream) BeginMessage(sizeBytes int) {
	s.nextMessageBytes = sizeBytes
	s.RecordResponse()
}

func (s *stream) WritePiece(buffers [][]byte, reservation *budget.Reservation, release func()) error {
	p := &piece{buffers: slices.Clone(buffers), messageBytes: s.nextMessageBytes, reservation: reservation, releaseBuffers: release}
	if s.nextMessageBytes = 0; s.ctx.Err() != nil || !s.pushPiece(p) {
		p.release()
		return s.ctx.Err()
	}
	return nil
}

func (s *stream) WaitWritable(ctx context.Context) error {
	return s.WaitQueuedAtMost(ctx, maxQueuedBytes)
}

func (s *stream) WaitQueuedAtMost(ctx context.Context, limitBytes int64) error {
	for s.getQueuedBytes() > limitBytes {
		select {
		case <-s.writable:
		case <-ctx.Done():
			return ctx.Err()
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
	return nil
}
