package execute

import (
	"context"
	"errors"
	"fmt"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/lease"
)

// measuredKeysPerStep keeps one step of a measurement as short as a point read.
const measuredKeysPerStep = 1024

// measureRangeDeletion measures the keys in ranges, which it sorts.
func (e *Executor) measureRangeDeletion(ctx context.Context, client budget.ClientID, ranges []mvcc.KeyRange) (sizes mvcc.DeletionSizes, err error) {
	// A member that is behind would miss keys.
	if err := e.node.WaitLinearizable(ctx); err != nil {
		return sizes, convertMeasurementError(err)
	}
	for _, remaining := range mvcc.MergeRanges(ranges) {
		for remaining.Start != nil && err == nil {
			err = e.scheduler.RunStep(ctx, admission.GetShortReadClass(!remaining.IsSingleKey()), client, func() (err error) {
				revision, _ := e.store.GetRevisions()
				_, remaining.Start, err = e.store.VisitVersionsInStep(remaining, mvcc.AtRevision(revision), measuredKeysPerStep, func(version *mvcc.Version) bool {
					sizes.AddKey(version.Key, version.Lease)
					return true
				})
				return err
			})
		}
	}
	return sizes, convertMeasurementError(err)
}

// measureLeaseDeletion measures the keys of grants.
func (e *Executor) measureLeaseDeletion(ctx context.Context, grants []lease.Grant) (sizes mvcc.DeletionSizes, err error) {
	err = e.node.WaitLinearizable(ctx)
	for _, grant := range grants {
		for nextKey := []byte{}; nextKey != nil && err == nil; {
			err = e.scheduler.RunStep(ctx, admission.PointRead, admission.NoClient, func() error {
				fromKey, keyCount := nextKey, 0
				nextKey = nil
				return e.store.VisitLeaseKeys(grant.ID, fromKey, func(key []byte) bool {
					sizes.AddKey(key, grant.ID)
					if keyCount++; keyCount == measuredKeysPerStep {
						nextKey = mvcc.GetSuccessorKey(key)
					}
					return nextKey == nil
				})
			})
		}
	}
	return sizes, convertMeasurementError(err)
}

// convertMeasurementError turns an interrupted measurement into a retryable refusal, because nothing was proposed.
func convertMeasurementError(err error) error {
	if errors.Is(err, mvcc.ErrCompacted) {
		return fmt.Errorf("%w: a compaction overtook the measurement of a deletion", budget.ErrExhausted)
	}
	return err
}
