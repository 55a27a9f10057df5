package api

import (
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/budget"
)

// maxWaitingResponseBytes is the size of a response that the charge of its call covers.
const maxWaitingResponseBytes = 4 << 10

// buildFunction returns a response whose size depends on the member's state. It has no effect, does not wait, and may run repeatedly.
type buildFunction func() (proto.Message, error)

// responseBuilder sends the responses of one method. It builds one at a time, and keeps none
// while its call waits, so at most one response above maxWaitingResponseBytes has no reservation.
type responseBuilder struct {
	running *semaphore.Weighted
	// refusingPool, if not nil, is the pool of the responses. It refuses one that would have to wait.
	refusingPool *budget.Pool
}

func newResponseBuilder(refusingPool *budget.Pool) responseBuilder {
	return responseBuilder{running: semaphore.NewWeighted(1), refusingPool: refusingPool}
}

// builtResponse has a small message, or encoded and the reservation for it, or neither if sizeBytes could not be reserved.
type builtResponse struct {
	small       proto.Message
	encoded     []byte
	reservation *budget.Reservation
	sizeBytes   int64
}

func (b responseBuilder) sendResponse(stream Stream, build buildFunction) (err error) {
	for response := (builtResponse{}); ; {
		if response, err = b.buildResponse(stream, build, response.reservation, response.sizeBytes); err != nil {
			return err
		}
		switch {
		case response.small != nil:
			return stream.Send(response.small)
		case response.encoded != nil:
			stream.BeginMessage(len(response.encoded))
			return writeReservedPiece(stream, response.encoded, response.reservation)
		case b.refusingPool != nil:
			return b.refusingPool.Refuse(response.sizeBytes)
		}
		if response.reservation, err = stream.ReservePiece(response.sizeBytes); err != nil {
			return err
		}
	}
}

// buildResponse takes over reservation, which has reservedBytes and may be nil.
func (b responseBuilder) buildResponse(stream Stream, build buildFunction, reservation *budget.Reservation, reservedBytes int64) (response builtResponse, err error) {
	defer func() {
		if response.reservation != reservation {
			reservation.Release()
		}
	}()
	if err := b.running.Acquire(stream.Context(), 1); err != nil {
		return builtResponse{}, err
	}
	defer b.running.Release(1)
	message, err := build()
	if err != nil {
		return builtResponse{}, err
	}
	sizeBytes := int64(proto.Size(message))
	if sizeBytes <= maxWaitingResponseBytes {
		return builtResponse{small: message}, nil
	}
	if sizeBytes > reservedBytes {
		var isReserved bool
		reservation.Release()
		if reservation, isReserved = stream.TryReservePiece(sizeBytes); !isReserved {
			return builtResponse{sizeBytes: sizeBytes}, nil
		}
	}
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, sizeBytes), message)
	if err != nil {
		return builtResponse{}, err
	}
	return builtResponse{encoded: encoded, reservation: reservation, sizeBytes: sizeBytes}, nil
}
