package follow

import (
	"context"
	"fmt"
	"math"

	"google.golang.org/grpc"

	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/changes"
)

// targetLimits is what a member admits regardless of its free space.
type targetLimits struct{ leaseCount, keyBytes, requestBytes int64 }

var noTargetLimits = targetLimits{leaseCount: math.MaxInt64, keyBytes: math.MaxInt64, requestBytes: math.MaxInt64}

func readTargetLimits(ctx context.Context, member *grpc.ClientConn) (targetLimits, error) {
	limits := noTargetLimits
	for action, limit := range map[changes.Action]*int64{changes.ReadLeaseLimit: &limits.leaseCount, changes.ReadKeyLimit: &limits.keyBytes, changes.ReadRequestLimit: &limits.requestBytes} {
		if value, err := readMemberLimit(ctx, member, action); err != nil {
			return limits, err
		} else if value > 0 {
			*limit = value
		}
	}
	return limits, nil
}

// checkReloadLimits returns an error if one of members would refuse the leases of file, or one of its Puts that the target lacks.
// The users and roles need no check, because they precede changes.BeginSnapshot.
func (c *copier) checkReloadLimits(ctx context.Context, file *etcdfile.File, members []memberSpace) error {
	if c.status.Phase == changes.Loading {
		return nil // The target has no complete revision that a refusal would keep.
	}
	var needed targetLimits
	err := file.VisitLeases(func(etcdfile.Lease) error {
		needed.leaseCount++
		return nil
	})
	if err != nil {
		return err
	}
	revisions := changes.RevisionMeter{RequestLimitBytes: c.batcher.RequestLimitBytes}
	err = file.VisitEvents(func(event etcdfile.Event) error {
		if keyBytes := int64(len(event.KeyValue.Key)); !event.IsDelete && event.Sequence.Revision > c.lastRevision {
			needed.keyBytes, needed.requestBytes = max(needed.keyBytes, keyBytes), max(needed.requestBytes, keyBytes+int64(len(event.KeyValue.Value)))
			revisions.AddPut(event.Sequence.Revision, event.KeyValue)
		}
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	for _, member := range members {
		for _, check := range []struct {
			subject, flag string
			needed, limit int64
		}{
			{"%d leases", "--memory-budget", needed.leaseCount, member.limits.leaseCount},
			{"a key of %d bytes", "--memory-budget", needed.keyBytes, member.limits.keyBytes},
			{"a Put of %d bytes", "--max-request-bytes", needed.requestBytes, member.limits.requestBytes},
			{"a revision of %d bytes with too many Puts to stage", "--max-request-bytes", int64(revisions.NeededLimitBytes), member.limits.requestBytes},
		} {
			if check.needed > check.limit {
				return fmt.Errorf("the source's snapshot has %s, and the member at %s allows %d; the target stays at revision %d: raise %s on all its members",
					fmt.Sprintf(check.subject, check.needed), member.endpoint, check.limit, c.lastRevision, check.flag)
			}
		}
	}
	return nil
}
