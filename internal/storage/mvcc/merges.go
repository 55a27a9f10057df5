package mvcc

import (
	"cmp"
	"context"
	"time"

	"levee.example/levee/internal/storage/mvcc/valuestore"
)

const (
	maxOpenValueFileCount = 512

	// Garbage is estimated again once physical compaction has removed this fraction of the value store.
	estimateFraction = 1.0 / 16
	// fullDiskEstimateFraction applies on a nearly full disk.
	fullDiskEstimateFraction = 1.0 / 256
	// earlyEstimateFraction applies while physical compaction continues, because a merge would copy what it is about to remove.
	earlyEstimateFraction = 1.0 / 2
	// While merges are due, estimates take at most one part in estimateIntervalFactor of the time. On a saturated disk their small reads are slow.
	estimateIntervalFactor = 8
)

func (e *engine) openValueStore(directory string) (*valuestore.Store, error) {
	return valuestore.Open(valuestore.Options{
		FS: e.options.FS, Directory: directory, MemoryBytes: e.limits.runBytes, IsReadOnly: e.options.isReadOnly, DataLimit: e.options.DataLimit,
		MaxOpenFileCount: cmp.Or(min(e.options.MaxIndexFileCount, maxOpenValueFileCount), maxOpenValueFileCount),
		FileSizeBytes:    e.options.Disk.GetMaxStepBytes() / 2,
	})
}

func (e *engine) newMergeOptions(runStep valuestore.StepRunner) valuestore.MergeOptions {
	return valuestore.MergeOptions{Checker: &livenessChecker{engine: e}, RunStep: runStep, GetConditions: e.getMergeConditions}
}

func (e *engine) getMergeConditions() valuestore.Conditions {
	disk := e.options.Disk
	return valuestore.Conditions{WorkingSpaceBytes: disk.GetWorkingSpaceBytes(), IsDiskNearlyFull: disk.IsNearlyFull(), IsBulkLoading: e.isBulkLoading.Load()}
}

// mergeDueRuns performs the merges that the number of runs and their garbage call for.
func (e *engine) mergeDueRuns(ctx context.Context) error {
	if err := e.mergeSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer e.mergeSlot.Release(1)
	options := e.newMergeOptions(e.newStepRunner(ctx))
	var nextEstimateTime time.Time
	// Under overload some merge is always due, and it would keep the garbage that no estimate has shown.
	options.UpdateEstimate = func() error {
		startTime := time.Now()
		if startTime.Before(nextEstimateTime) || !e.isEstimateDue() {
			return nil
		}
		err := e.estimateGarbage(options)
		nextEstimateTime = startTime.Add(estimateIntervalFactor * time.Since(startTime))
		return err
	}
	return e.values.MergeDueRuns(options)
}

func (e *engine) mergeAllRuns(ctx context.Context) error {
	if err := e.mergeSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer e.mergeSlot.Release(1)
	options := e.newMergeOptions(e.newStepRunner(ctx))
	if err := e.estimateGarbage(options); err != nil {
		return err
	}
	return e.values.MergeAllRuns(options)
}

// isEstimateDue requires mergeSlot.
func (e *engine) isEstimateDue() bool {
	reclamation, fraction := e.durable.Load().reclamation, estimateFraction
	switch {
	case e.estimatedAt == nil:
		return reclamation.floor > 0
	case e.options.Disk.IsNearlyFull():
		fraction = fullDiskEstimateFraction
	case reclamation.getCompletedRevision() < reclamation.floor:
		fraction = earlyEstimateFraction
	}
	return float64(reclamation.removedBytes-e.estimatedAt.removedBytes) > fraction*float64(e.statistics.Load().values.SizeBytes)
}

// estimateGarbage requires mergeSlot.
func (e *engine) estimateGarbage(options valuestore.MergeOptions) error {
	reclamation := e.durable.Load().reclamation
	err := e.values.EstimateGarbage(getVersionID(AtRevision(e.getStateFloor())), options)
	if err == nil {
		e.estimatedAt = &reclamation
	}
	return err
}
