package api

import (
	"context"

	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/rpc"
)

// maxWaitingReportBytes is the size of a response that the charge of its call covers.
const maxWaitingReportBytes = 4 << 10

// newReportMethod describes a control method whose response grows with the alarms or the members, and is large only if the
// call has had no effect. Such a response is refused instead of waiting for its memory, which it would hold meanwhile.
func newReportMethod[Request any, Pointer messagePointer[Request], Response proto.Message](
	s *Server, fullName string, handle func(context.Context, Pointer) (Response, error),
) Method {
	return newRequestMethod(s, fullName, rpc.Unary, controlClass, func(stream Stream, request Pointer) error {
		var response Response
		if err := stream.(*guardedStream).runWithPermit(func(ctx context.Context) (err error) {
			response, err = handle(ctx, request)
			return err
		}); err != nil {
			return err
		}
		if proto.Size(response) <= maxWaitingReportBytes {
			return stream.Send(response)
		}
		encoded, err := proto.Marshal(response)
		if err != nil {
			return err
		}
		reservation, isReserved := stream.TryReservePiece(int64(cap(encoded)))
		if !isReserved {
			return s.Plan.Control.Responses.Refuse(int64(cap(encoded)))
		}
		stream.BeginMessage(len(encoded))
		return writeReservedPiece(stream, encoded, reservation)
	})
}
