package follow

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/changes"
)

// loadFilter keeps the events of a standby's load from one watch stream. They are not the history of the standby's source.
// Members from release 0.5.0 on send none, and those of 0.4.0 do.
type loadFilter struct {
	source *source
	member *grpc.ClientConn
	// isFinal means that member sends no event of a load that firstCompleteRevision does not cover.
	isFinal               bool
	firstCompleteRevision mvcc.Revision
}

// checkRevision must run before the stream opens and after each response, with the first revision that is not delivered yet.
// It returns a transient error during a load, and ErrHistoryCompacted if one has passed next.
func (f *loadFilter) checkRevision(ctx context.Context, next mvcc.Revision) error {
	if f.source.isLevee && !f.isFinal {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		current, err := f.source.sendRequest(ctx, f.member, changes.Request{Header: changes.Header{Action: changes.GetStatus}})
		if err != nil {
			return err
		} else if current.Phase == changes.Loading {
			return status.Error(codes.Unavailable, "the cluster is loading a snapshot of its source")
		}
		// Only a cluster without writes can start to follow, and only one whose members all have release 0.5.0 stores CompleteMicroseconds.
		f.isFinal = !current.Phase.IsFollowing() && next > 2 || current.CompleteMicroseconds != 0
		f.firstCompleteRevision = current.FirstCompleteRevision
	}
	if next < f.firstCompleteRevision {
		return fmt.Errorf("%w: revision %d < revision %d, from which the last loaded snapshot has its history", ErrHistoryCompacted, next, f.firstCompleteRevision)
	}
	return nil
}
