package rpc

import (
	"context"
	"time"

	"levee.example/levee/internal/resource/budget"
)

// headroomPollInterval is the period at which a stream without credit checks the headroom of its pool again.
const headroomPollInterval = time.Second

// takesHeadroom reports whether a piece of sizeBytes, of which addedBytes are not yet reserved, must wait for credit.
//
// Events that wait for a stream's window never take the headroom of their pool. The streams that are read therefore get memory
// without a reset of the others, which would hide their last delivered revisions. A watch that waits holds only its cursor.
func (s *Stream) takesHeadroom(sizeBytes, addedBytes int64) bool {
	return s.method.SendsEvents && s.transport.GetStream().LacksCredit(sizeBytes) && !s.method.Pools.Responses.HasHeadroom(s.GetClientID(), addedBytes)
}

// reserveOutsideHeadroom waits for sizeBytes of RequestPools.Responses, and until takesHeadroom is false.
func (s *Stream) reserveOutsideHeadroom(sizeBytes int64) (*budget.Reservation, error) {
	for {
		if !s.takesHeadroom(sizeBytes, sizeBytes) {
			s.pieceWaitStartTime.Store(int64(s.connection.server.getRunningTime()))
			reservation, err := s.method.Pools.Responses.ReserveWithoutTimeout(s.Context(), s.GetClientID(), sizeBytes)
			// Many streams can pass the first check before any of them is granted its piece.
			if s.pieceWaitStartTime.Store(0); err != nil || !s.takesHeadroom(sizeBytes, 0) {
				return reservation, err
			}
			reservation.Release()
		}
		ctx, cancel := context.WithTimeout(s.Context(), headroomPollInterval)
		s.transport.GetStream().WaitForCredit(ctx, sizeBytes)
		if cancel(); s.Context().Err() != nil {
			return nil, s.Context().Err()
		}
	}
}
