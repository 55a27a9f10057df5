package valuestore

import "slices"

// journal/partitioned-values.md has the measurements behind these values.
const (
	// minMergeWidth trades the runs that a scan touches against how often a record is rewritten.
	minMergeWidth = 8
	// maxMergeWidth bounds the read buffers of a merge.
	maxMergeWidth = 12
	// A run joins the newer ones once they are together runGrowthFactor times as large. That is late,
	// because its garbage usually gets it merged first.
	runGrowthFactor = 8
	// bulkGrowthFactor applies during a bulk load.
	bulkGrowthFactor = 2
	// Above maxLazyRunCount runs, a run joins newer ones of its own size.
	maxLazyRunCount = 18

	// Adjacent runs with more than joinGarbageFraction each are merged once the oldest of them have mergeGarbageFraction.
	joinGarbageFraction  = 0.04
	mergeGarbageFraction = 0.3
	// A file is rewritten alone above rewriteFraction of garbage, and before any merge above cheapRewriteFraction.
	rewriteFraction      = 0.45
	cheapRewriteFraction = 0.6
	// fullDiskRewriteFraction replaces both on a nearly full disk.
	fullDiskRewriteFraction = 1.0 / 24
)

// MinPressureRunCount is the number of runs above which back-pressure delays writes, if CanReduceRunCount. It is complete at twice that.
const MinPressureRunCount = 24

// Conditions is what the choice of a merge depends on, apart from the runs.
type Conditions struct {
	// WorkingSpaceBytes is the disk space that a merge may take before it frees any.
	WorkingSpaceBytes int64
	// IsDiskNearlyFull makes free space worth far more writes.
	IsDiskNearlyFull bool
	// IsBulkLoading means that the new runs hold new keys, so no garbage will lead to their merge.
	IsBulkLoading bool
}

// task is a merge of the runs [start, end), or the continuation of the merge into the one run.
type task struct {
	start, end int
	// file, if not nil, limits the task to that file of the one run.
	file           *runFile
	mayKeepGarbage bool
}

// hasSpaceFor reports whether the merge of runs fits. It holds a second copy of at most one file of each input.
func (c Conditions) hasSpaceFor(runs []*run) bool {
	var neededBytes int64
	for _, current := range runs {
		if current.isMerging() {
			// A paused merge would keep its second copies, so only oversized inputs pause it.
			for _, file := range listFiles(current.inputs...) {
				if file.isOversized {
					neededBytes += file.getLiveBytes()
				}
			}
			neededBytes -= measureRuns(&run{files: current.files}).SizeBytes
			continue
		}
		var largestBytes int64
		for _, file := range current.files {
			largestBytes = max(largestBytes, file.getLiveBytes())
		}
		neededBytes += largestBytes
	}
	return neededBytes <= c.WorkingSpaceBytes
}

// chooseTask returns the most urgent work on runs.
func chooseTask(runs []*run, conditions Conditions) (_ task, isDue bool) {
	if chosen, isDue := chooseUrgentTask(runs, conditions); isDue {
		return chosen, true
	}
	urgentFraction := cheapRewriteFraction
	if conditions.IsDiskNearlyFull {
		urgentFraction = fullDiskRewriteFraction
	}
	if chosen, isDue := chooseFileRewrite(runs, urgentFraction, conditions); isDue {
		return chosen, true
	}
	if chosen, isDue := chooseGarbageMerge(runs, conditions); isDue {
		return chosen, true
	}
	if chosen, isDue := chooseRunCountTask(runs, 0, conditions); isDue {
		return chosen, true
	}
	if chosen, isDue := chooseFileRewrite(runs, rewriteFraction, conditions); isDue {
		return chosen, true
	}
	return chooseOversizedRun(runs, conditions)
}

// hasManyRuns counts the runs as back-pressure does: an incomplete merge has each of its inputs.
func hasManyRuns(runs []*run) bool { return measureRuns(runs...).RunCount > maxLazyRunCount }

// chooseUrgentTask reduces a number of runs that would soon delay the writes. Steady compaction
// always leaves some file to rewrite, so this precedes the rewrites. On a nearly full disk, which
// needs their space, it precedes them only above MinPressureRunCount.
func chooseUrgentTask(runs []*run, conditions Conditions) (_ task, isDue bool) {
	if !hasManyRuns(runs) || conditions.IsDiskNearlyFull && measureRuns(runs...).RunCount <= MinPressureRunCount {
		return task{}, false
	}
	return chooseRunCountTask(runs, 0, conditions)
}

// chooseFileRewrite returns the file with the highest garbage fraction, if that is above minFraction.
func chooseFileRewrite(runs []*run, minFraction float64, conditions Conditions) (chosen task, isDue bool) {
	for index, current := range runs {
		for _, file := range current.files {
			if fraction := file.getGarbageFraction(); fraction > minFraction && !current.isMerging() && file.getLiveBytes() <= conditions.WorkingSpaceBytes {
				if chosen, minFraction, isDue = (task{start: index, end: index + 1}), fraction, true; !file.isOversized {
					chosen.file = file
				}
			}
		}
	}
	return chosen, isDue
}

// chooseRunCountTask starts a merge of the newest runs, or else continues the newest incomplete merge. It
// ignores the runs before first. Sizes grow geometrically with age, so the run count is logarithmic in the size of the store.
func chooseRunCountTask(runs []*run, first int, conditions Conditions) (_ task, isDue bool) {
	start, minWidth, growthFactor := len(runs), minMergeWidth, int64(runGrowthFactor)
	if hasManyRuns(runs) {
		minWidth, growthFactor = minWidth/2, 1
	} else if conditions.IsBulkLoading {
		growthFactor = bulkGrowthFactor
	}
	var newerBytes int64
	for index := len(runs) - 1; index >= max(first, len(runs)-maxMergeWidth) && !runs[index].isMerging(); index-- {
		liveBytes := measureRuns(runs[index]).getLiveBytes()
		if growthFactor*liveBytes <= newerBytes && len(runs)-index >= minWidth && conditions.hasSpaceFor(runs[index:]) {
			start = index
		}
		newerBytes += liveBytes
	}
	if start < len(runs) {
		return task{start: start, end: len(runs), mayKeepGarbage: true}, true
	}
	for index := len(runs) - 1; index >= first; index-- {
		if runs[index].isMerging() && conditions.hasSpaceFor(runs[index:index+1]) {
			return task{start: index, end: index + 1, mayKeepGarbage: true}, true
		}
	}
	return task{}, false
}

// chooseGarbageMerge merges a run that is worth rewriting with its neighbors that have garbage too.
func chooseGarbageMerge(runs []*run, conditions Conditions) (_ task, isDue bool) {
	for start := 0; start < len(runs); start++ {
		end := start
		for end < min(start+maxMergeWidth, len(runs)) && !runs[end].isMerging() &&
			measureRuns(runs[end]).getGarbageFraction() > joinGarbageFraction && conditions.hasSpaceFor(runs[start:end+1]) {
			end++
		}
		for last := start; last < end; last++ {
			// A small run must not cause the rewrite of large ones that have little garbage.
			oldest, others := measureRuns(runs[start:last+1]...), measureRuns(runs[last+1:end]...)
			if oldest.getGarbageFraction() > mergeGarbageFraction && oldest.SizeBytes >= others.SizeBytes/2 {
				return task{start: start, end: end, mayKeepGarbage: true}, true
			}
		}
	}
	return task{}, false
}

// chooseOversizedRun partitions a run of release 0.1.0 while its second copy still fits, so that its garbage
// can be collected on a full disk. With ample space that is left to the next merge, which does it at no cost.
func chooseOversizedRun(runs []*run, conditions Conditions) (_ task, isDue bool) {
	index := slices.IndexFunc(runs, func(r *run) bool {
		return len(r.files) == 1 && r.files[0].isOversized && r.files[0].getLiveBytes() > conditions.WorkingSpaceBytes/4 && conditions.hasSpaceFor([]*run{r})
	})
	return task{start: index, end: index + 1, mayKeepGarbage: true}, index >= 0
}
