package follow

import (
	"context"
	"fmt"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

const (
	// completenessInterval separates the reads of the source's revision, and the renewals that record how far the target has got.
	// It limits the precision of a restore to a time from the standby's archive.
	completenessInterval = 100 * time.Millisecond
	maxPendingReadCount  = 64
)

// CompleteRevision is a revision that includes every write which was acknowledged before Time.
type CompleteRevision struct {
	Revision mvcc.Revision
	Time     time.Time
	// IsStandby means that Time is the one until which a standby has the writes of its source.
	IsStandby bool
}

// readCompleteRevision returns the time of the call, unless the source is a standby. The writes of a standby are those of its own source.
func (s *source) readCompleteRevision(ctx context.Context) (result CompleteRevision, err error) {
	result.Time = time.Now()
	if s.isLevee {
		status, err := s.readStatus(ctx)
		if err != nil {
			return result, err
		} else if copiedTime := time.UnixMicro(int64(status.CompleteMicroseconds)); status.Phase.IsFollowing() && copiedTime.Before(result.Time) {
			result.Time = copiedTime
		}
		if result.IsStandby = status.Phase.IsFollowing(); result.IsStandby {
			s.wasFollowing.Store(true)
		}
	}
	result.Revision, err = s.readRevision(ctx)
	return result, err
}

// sourceReads has the results of readCompleteRevision that the target may lack. It is safe for concurrent use.
type sourceReads struct {
	mutex          sync.Mutex
	pending        []CompleteRevision
	lastAnswerTime time.Time
}

// readUntilCanceled ignores errors, which the copier's own reads report.
func (r *sourceReads) readUntilCanceled(ctx context.Context, source *source) {
	for wait.SleepFor(ctx, completenessInterval) == nil {
		read, err := source.readCompleteRevision(ctx)
		if err != nil {
			continue
		}
		// A fence precedes every write of the cluster that serves in the source's place.
		isFenced, err := source.isFenced(ctx)
		r.mutex.Lock()
		if r.lastAnswerTime = time.Now(); err == nil && !isFenced {
			r.pending = append(r.pending[:min(len(r.pending), maxPendingReadCount-1)], read)
		}
		r.mutex.Unlock()
	}
}

// takeCompleteMicroseconds removes the reads that a target with status has reached, and returns the time of the last, or zero.
func (r *sourceReads) takeCompleteMicroseconds(status changes.Status) (microseconds uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for ; status.Phase != changes.Loading && len(r.pending) > 0 && r.pending[0].Revision <= status.Revision; r.pending = r.pending[1:] {
		microseconds = uint64(r.pending[0].Time.UnixMicro())
	}
	return microseconds
}

func (r *sourceReads) isSourceSilent() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.lastAnswerTime) > sessionTimeout
}

// renewUntilReplaced always returns an error. It does not renew while the session needs a source that is silent,
// so that a command which reaches the source can take over.
func (c *copier) renewUntilReplaced(ctx context.Context) error {
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reads := &sourceReads{lastAnswerTime: time.Now()}
	if c.source != nil {
		reader.Go(func() { reads.readUntilCanceled(ctx, c.source) })
		reader.Go(func() { c.checkAuthUntilCanceled(ctx) })
	}
	for wait.SleepFor(ctx, completenessInterval) == nil {
		minRevision := c.copiedRevision.getRevision()
		status, err := c.session.executeAction(ctx, changes.GetStatus)
		if err != nil {
			return err
		} else if status.Revision < minRevision {
			return fmt.Errorf("%w, or it has started from an old copy of its disk: it has gone back from revision %d to %d", errSessionReplaced, minRevision, status.Revision)
		}
		if c.source == nil || status.Phase == changes.Stopping || !reads.isSourceSilent() {
			renewal := changes.Header{Action: changes.RenewSession, BatchIndex: reads.takeCompleteMicroseconds(status)}
			if _, err := c.session.executeRequest(ctx, changes.Request{Header: renewal}); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}
