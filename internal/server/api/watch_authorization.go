package api

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/read/watch"
	"levee.example/levee/internal/storage/mvcc"
)

// errWatchPermitRevoked ends a stream with Unavailable. Its client then resumes every watch, and only the forbidden ones are refused.
var errWatchPermitRevoked = errors.New("the user's permissions have changed; resume the watches")

// authorizeWatch implements watch.Authorizer. clientv3 recognizes a refusal by the text of the whole status.
func (g *guardedStream) authorizeWatch(keys mvcc.KeyRange) (refusalReason string, err error) {
	err = g.authorizeRequest(keys)
	switch denial, isDenial := status.FromError(err); {
	case err == nil:
		return "", nil
	case isDenial && denial.Code() != codes.Unavailable:
		return denial.String(), nil
	}
	return "", fmt.Errorf("%w: %w", watch.ErrAborted, err)
}

// endRevokedWatches ends the streams that have no event to send, and so would not notice a revocation.
func (s *Server) endRevokedWatches() {
	for {
		select {
		case <-s.Executor.GetAuthChanges():
			s.WatchHub.AbortSelectedStreams(errWatchPermitRevoked, func(stream watch.Transport) bool { return stream.(*guardedStream).checkPermit() != nil })
		case <-s.stopping.Done():
			return
		}
	}
}
