package valuestore

import (
	"slices"

	"levee.example/levee/internal/diskio"
)

const (
	// minMergeWidth trades the runs that a scan touches against how often a record is rewritten.
	minMergeWidth = 4
	// minBulkMergeWidth applies during a bulk load, when disk bandwidth matters more than scans.
	minBulkMergeWidth = 10
	// maxMergeWidth bounds the read buffers of a merge.
	maxMergeWidth = 12
	// A merge is interrupted for merges of newer runs that write at most 1/nestedMergeDivisor of its input.
	nestedMergeDivisor = 4
	// A run is rewritten when more than 1/garbageDivisor of it is garbage.
	garbageDivisor = 3
	// garbageSampleCount blocks estimate a run's garbage fraction to about 0.04.
	garbageSampleCount = 128
	// A merge keeps the garbage of a run that has less than 1/keptGarbageDivisor, because checking a
	// record costs five times as much as copying it. Sampling pays only from minSampledRunBytes on.
	keptGarbageDivisor = 16
	minSampledRunBytes = 8 * garbageSampleCount * targetBlockSizeBytes
	// maxRecordsPerStep bounds a merge step over tiny records, each of which costs a liveness check.
	maxRecordsPerStep = 4096
)

// LivenessChecker tells which records are still needed. A record that is not live must never
// become live again, even after a crash.
type LivenessChecker interface {
	// IsLive is called with keys in record order, until the next call of Reset.
	IsLive(key *RecordKey) (bool, error)
	// Reset ends a step. The checker holds no resources afterwards.
	Reset() error
}

// chooseMerge returns the interval [start, end) of runs to merge next, which is empty if none is
// due. A run joins the newer ones once they are together at least as large. Sizes therefore grow
// geometrically with age, and the run count is logarithmic in the size of the store. The
// output is at most maxOutputBytes.
func chooseMerge(runs []RunUsage, minWidth int, maxOutputBytes int64) (start, end int) {
	start = len(runs)
	var newerBytes int64
	for index := len(runs) - 1; index >= 0; index-- {
		liveBytes := runs[index].SizeBytes - runs[index].GarbageBytes
		if newerBytes+liveBytes > maxOutputBytes {
			break
		}
		if liveBytes <= newerBytes && len(runs)-index >= minWidth {
			start = index
		}
		newerBytes += liveBytes
	}
	if start < len(runs) {
		return max(start, len(runs)-maxMergeWidth), len(runs)
	}
	for index, usage := range runs {
		if usage.GarbageBytes > usage.SizeBytes/garbageDivisor && usage.SizeBytes-usage.GarbageBytes <= maxOutputBytes {
			return index, index + 1
		}
	}
	return 0, 0
}

// MergeDueRuns merges runs until no merge is due. Merges are wider and rarer while isBulkLoading.
func (s *Store) MergeDueRuns(isBulkLoading func() bool, checker LivenessChecker, runStep StepRunner) error {
	s.mergeMutex.Lock()
	defer s.mergeMutex.Unlock()
	for {
		minWidth := minMergeWidth
		if isBulkLoading() {
			minWidth = minBulkMergeWidth
		}
		// The margin covers the error of the garbage estimates, and the growth of the log meanwhile.
		start, end := chooseMerge(s.GetUsage(), minWidth, s.getWorkingSpaceBytes()/2)
		if start == end {
			return nil
		}
		if err := s.mergeRunsLocked(start, end, 0, true, checker, runStep); err != nil {
			return err
		}
	}
}

// MergeAllRuns rewrites the existing runs without garbage, as far as the working space permits.
func (s *Store) MergeAllRuns(checker LivenessChecker, runStep StepRunner) error {
	s.mergeMutex.Lock()
	defer s.mergeMutex.Unlock()
	if err := s.EstimateGarbage(checker, runStep); err != nil {
		return err
	}
	for end := len(s.GetUsage()); end > 0; {
		runs, start := s.GetUsage(), end
		for spaceBytes := s.getWorkingSpaceBytes(); start > max(0, end-maxMergeWidth); start-- {
			if spaceBytes -= runs[start-1].SizeBytes - runs[start-1].GarbageBytes; spaceBytes < 0 {
				break
			}
		}
		if start == end {
			end--
			continue
		}
		if err := s.mergeRunsLocked(start, end, 0, false, checker, runStep); err != nil {
			return err
		}
		if end-start == maxMergeWidth && start > 0 {
			// The output, which is missing if no record was live, joins the next merge.
			start = min(start+1, len(s.GetUsage()))
		}
		end = start
	}
	return nil
}

// mergeRunsLocked replaces runs[start:end] with one run of their live records, and if mayKeepGarbage
// also a few others. The caller holds mergeMutex.
//
// Between its steps it merges the runs after end. They would otherwise accumulate for as
// long as a large merge takes, until their number delays the writes. depth counts the merges
// that this one interrupts.
func (s *Store) mergeRunsLocked(start, end, depth int, mayKeepGarbage bool, checker LivenessChecker, runStep StepRunner) error {
	// Only a merge releases a run, so the inputs need no reference.
	s.runsMutex.Lock()
	inputs := s.runs[start:end]
	s.runsMutex.Unlock()
	// The first nested level does most of the work. Smaller buffers below it bound those of all levels together.
	bufferSizeBytes := int(diskio.AlignUp(int64(s.bufferSizeBytes >> (2 * max(depth-1, 0)))))
	var totalBytes, keptGarbageBytes int64
	// scanners is ordered by current record. There are too few for a heap to be faster.
	var scanners []*runScanner
	for _, input := range inputs {
		totalBytes += input.getSizeBytes()
		scanner := newRunScanner(input, bufferSizeBytes)
		if mayKeepGarbage && input.getSizeBytes() >= minSampledRunBytes {
			if err := s.sampleRun(input, checker, runStep); err != nil {
				return err
			}
			if garbageBytes := input.garbageBytes.Load(); garbageBytes < input.getSizeBytes()/keptGarbageDivisor {
				scanner.keepsGarbage = true
				keptGarbageBytes += garbageBytes
			}
		}
		if _, err := scanner.advanceRecord(); err != nil {
			return err
		}
		scanners = append(scanners, scanner)
	}
	slices.SortFunc(scanners, compareScanners)

	runStepAfterNewerMerge := func(step func() error) error {
		if first, last := chooseMerge(s.GetUsage()[end:], minBulkMergeWidth, totalBytes/nestedMergeDivisor); first < last {
			if err := s.mergeRunsLocked(end+first, end+last, depth+1, true, checker, runStep); err != nil {
				return err
			}
		}
		return runStep(step)
	}
	merged, err := s.writeRun(inputs[len(inputs)-1].LastID, runStepAfterNewerMerge, func(writer *runWriter) (hasMore bool, err error) {
		defer resetChecker(checker, &err)
		for inputBytes, recordCount := 0, 0; len(scanners) > 0 && inputBytes < stepSizeBytes && recordCount < maxRecordsPerStep; recordCount++ {
			current := &scanners[0].current
			inputBytes += len(current.Key) + len(current.value)
			isKept := scanners[0].keepsGarbage
			if !isKept {
				if isKept, err = checker.IsLive(&current.RecordKey); err != nil {
					return false, err
				}
			}
			if isKept {
				writer.addRecord(current)
			}
			if scanners, err = advanceFirstScanner(scanners); err != nil {
				return false, err
			}
		}
		return len(scanners) > 0, nil
	})
	if err != nil {
		return err
	}
	for _, output := range merged {
		output.garbageBytes.Store(keptGarbageBytes)
	}
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	return s.replaceRunsLocked(start, end, merged, s.progress)
}

func compareScanners(a, b *runScanner) int { return a.current.compareKey(&b.current.RecordKey) }

// advanceFirstScanner advances scanners[0], and restores the order of scanners.
func advanceFirstScanner(scanners []*runScanner) ([]*runScanner, error) {
	if hasRecord, err := scanners[0].advanceRecord(); !hasRecord {
		return scanners[1:], err
	}
	for index := 1; index < len(scanners) && compareScanners(scanners[index-1], scanners[index]) > 0; index++ {
		scanners[index-1], scanners[index] = scanners[index], scanners[index-1]
	}
	return scanners, nil
}

func resetChecker(checker LivenessChecker, err *error) {
	if resetError := checker.Reset(); *err == nil {
		*err = resetError
	}
}

// EstimateGarbage checks evenly spaced blocks of each run, so that MergeDueRuns can tell which runs
// are worth rewriting. Sampling needs no persistent counters, and its cost does not grow with a run.
func (s *Store) EstimateGarbage(checker LivenessChecker, runStep StepRunner) error {
	runs := s.acquireRuns()
	defer releaseRuns(runs)
	for _, sampled := range runs {
		if err := s.sampleRun(sampled, checker, runStep); err != nil {
			return err
		}
	}
	return nil
}

// sampleRun updates the garbage estimate of sampled, in one step.
func (s *Store) sampleRun(sampled *run, checker LivenessChecker, runStep StepRunner) error {
	return runStep(func() (err error) {
		defer resetChecker(checker, &err)
		return s.sampleBlocks(sampled, checker)
	})
}

func (s *Store) sampleBlocks(sampled *run, checker LivenessChecker) error {
	var block blockHandle
	var blockFraction, fractionSum float64
	for sampleIndex := range int64(garbageSampleCount) {
		offset := sampled.Root.Offset * (2*sampleIndex + 1) / (2 * garbageSampleCount)
		leaf, err := sampled.findNode(s.cache, leafLevel, func(n node) int { return n.findChildByOffset(offset) })
		if err != nil {
			return err
		}
		if child := leaf.getChild(leaf.findChildByOffset(offset)); child != block {
			block = child
			if blockFraction, err = measureGarbageFraction(sampled, block, checker); err != nil {
				return err
			}
		}
		fractionSum += blockFraction
	}
	sampled.garbageBytes.Store(int64(fractionSum / garbageSampleCount * float64(sampled.getSizeBytes())))
	return nil
}

func measureGarbageFraction(sampled *run, block blockHandle, checker LivenessChecker) (float64, error) {
	records, err := sampled.readBlock(block)
	if err != nil {
		return 0, err
	}
	var current record
	garbageBytes := 0
	for remaining := records; len(remaining) > 0; {
		next := decodeRecord(remaining, &current)
		isLive, err := checker.IsLive(&current.RecordKey)
		if err != nil {
			return 0, err
		}
		if !isLive {
			garbageBytes += len(remaining) - len(next)
		}
		remaining = next
	}
	return float64(garbageBytes) / float64(len(records)), nil
}
