package valuestore

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
)

const (
	// A merge keeps the garbage of a file that has less than maxKeptGarbageFraction, because checking a
	// record costs five times as much as copying it.
	maxKeptGarbageFraction = 1.0 / 16
	// maxRecordsPerStep bounds a merge step over tiny records, each of which costs a liveness check.
	maxRecordsPerStep = 4096
)

var errFilesAreLinked = fmt.Errorf("a snapshot or backup in progress holds the space that a merge would free: %w", syscall.ENOSPC)

// MergeOptions connects merges to their caller. All fields but UpdateEstimate are required.
type MergeOptions struct {
	Checker LivenessChecker
	RunStep StepRunner
	// GetConditions is called before each file that a merge writes.
	GetConditions func() Conditions
	// UpdateEstimate is called before MergeDueRuns chooses each file, and may call EstimateGarbage.
	UpdateEstimate func() error
}

// merger runs the merges of one call.
type merger struct {
	*Store
	MergeOptions
}

// MergeDueRuns merges runs and rewrites files until no such work is due.
func (s *Store) MergeDueRuns(options MergeOptions) error {
	for {
		if options.UpdateEstimate != nil {
			if err := options.UpdateEstimate(); err != nil {
				return err
			}
		}
		next, isDue := chooseTask(s.getRuns(), options.GetConditions())
		if !isDue {
			return nil
		}
		if _, err := (merger{s, options}).writeNextFile(next); errors.Is(err, errFilesAreLinked) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// CanReduceRunCount reports whether MergeDueRuns would merge runs because of their number.
func (s *Store) CanReduceRunCount(conditions Conditions) bool {
	_, isDue := chooseRunCountTask(s.getRuns(), 0, conditions)
	return isDue && !s.AreMergesPaused(conditions)
}

// AreMergesPaused reports whether the hard links of a checkpoint would keep the space of rewritten files on a nearly full disk.
func (s *Store) AreMergesPaused(conditions Conditions) bool {
	return conditions.IsDiskNearlyFull && s.hasCheckpoint()
}

// MergeAllRuns rewrites the existing runs without garbage, as few runs as the working space permits.
func (s *Store) MergeAllRuns(options MergeOptions) error {
	m := merger{s, options}
	for end := len(s.getRuns()); end > 0; {
		runs, conditions := s.getRuns(), options.GetConditions()
		start, wasMerging := end-1, runs[end-1].isMerging()
		if !conditions.hasSpaceFor(runs[start:end]) {
			end--
			continue
		}
		for !wasMerging && start > max(end-maxMergeWidth, 0) && !runs[start-1].isMerging() && conditions.hasSpaceFor(runs[start-1:end]) {
			start--
		}
		output, err := m.completeMerge(task{start: start, end: end})
		if err != nil {
			return err
		}
		// The output of an earlier merge can have garbage, and any other should join the older runs.
		isOutputMergedAgain := wasMerging || end-start > 1 && start > 0 && conditions.hasSpaceFor([]*run{runs[start-1], output})
		if end = start; len(output.files) > 0 && isOutputMergedAgain {
			end++
		}
	}
	return nil
}

// completeMerge also merges the runs that are appended meanwhile, whose number would otherwise delay the writes.
func (m merger) completeMerge(current task) (*run, error) {
	for {
		output, err := m.writeNextFile(current)
		if err != nil || !output.isMerging() {
			return output, err
		}
		current.end = current.start + 1
		if newer, isDue := chooseRunCountTask(m.getRuns(), current.end, m.GetConditions()); isDue {
			if _, err := m.writeNextFile(newer); err != nil {
				return nil, err
			}
		}
	}
}

// writeNextFile commits one output file of t, and returns the run that replaces those of t.
func (m merger) writeNextFile(t task) (output *run, err error) {
	if m.AreMergesPaused(m.GetConditions()) {
		return nil, errFilesAreLinked
	}
	runs := m.getRuns()[t.start:t.end]
	switch {
	case t.file != nil:
		output, err = m.rewriteFile(runs[0], t.file)
	case runs[0].isMerging():
		output, err = m.extendRun(runs[0], true, t.mayKeepGarbage)
	default:
		output, err = m.extendRun(newMergingRun(runs...), true, t.mayKeepGarbage)
	}
	if err != nil {
		return nil, err
	}
	return output, m.replaceRuns(t.start, t.end, output)
}

func newMergingRun(inputs ...*run) *run {
	return &run{lastID: inputs[len(inputs)-1].lastID, inputs: inputs, resumeKey: newLowestKey()}
}

// rewriteFile returns owner with the live records of file in a new file.
func (m merger) rewriteFile(owner *run, file *runFile) (*run, error) {
	rewritten, err := m.extendRun(newMergingRun(&run{files: []*runFile{file}}), false, false)
	if err != nil {
		return nil, err
	}
	index := slices.Index(owner.files, file)
	return &run{lastID: owner.lastID, files: slices.Concat(owner.files[:index], rewritten.files, owner.files[index+1:])}, nil
}

// extendRun returns merging with one more file, and without the input files that are then consumed.
func (m merger) extendRun(merging *run, hasSizeLimit, mayKeepGarbage bool) (_ *run, err error) {
	scanners := make([]*runScanner, len(merging.inputs))
	for index, input := range merging.inputs {
		if scanners[index], err = newRunScanner(input, &merging.resumeKey, m.bufferSizeBytes); err != nil {
			return nil, err
		}
		limitBuffers(scanners[:index+1], m.options.MemoryBytes)
	}
	copier := recordCopier{
		scanners: slices.DeleteFunc(slices.Clone(scanners), (*runScanner).isExhausted),
		checker:  m.Checker, mayKeepGarbage: mayKeepGarbage, maxBufferBytes: m.options.MemoryBytes,
	}
	slices.SortFunc(copier.scanners, compareScanners)
	written, err := m.writeFile(hasSizeLimit, m.RunStep, copier.copyNextRecords)
	if err != nil {
		return nil, err
	}
	for _, file := range written {
		file.garbageBytes.Store(int64(copier.keptGarbageBytes))
	}
	extended := &run{lastID: merging.lastID, files: slices.Concat(merging.files, written)}
	for index, scanner := range scanners {
		if !scanner.isExhausted() {
			extended.inputs = append(extended.inputs, &run{lastID: merging.inputs[index].lastID, files: scanner.files})
		}
	}
	if extended.isMerging() {
		extended.resumeKey = copier.scanners[0].current.cloneKey()
	}
	return extended, nil
}

// recordCopier copies the records of several scanners in order.
type recordCopier struct {
	// scanners is ordered by current record, and has no exhausted one. There are too few for a heap to be faster.
	scanners         []*runScanner
	checker          LivenessChecker
	mayKeepGarbage   bool
	maxBufferBytes   int64
	keptGarbageBytes float64
}

func (c *recordCopier) copyNextRecords(writer *fileWriter) (hasMore bool, err error) {
	defer resetChecker(c.checker, &err)
	for inputBytes, recordCount := 0, 0; len(c.scanners) > 0 && inputBytes < stepSizeBytes && recordCount < maxRecordsPerStep && !writer.isFull(); recordCount++ {
		if err := c.scanners[0].restoreBuffer(); err != nil {
			return false, err
		}
		current, oversizedBlock := &c.scanners[0].current, c.scanners[0].oversizedBlock
		sizeBytes, isKept := max(len(current.Key)+len(current.value), int(oversizedBlock.SizeBytes)), true
		inputBytes += sizeBytes
		if fraction := c.scanners[0].files[0].getGarbageFraction(); c.mayKeepGarbage && fraction < maxKeptGarbageFraction {
			c.keptGarbageBytes += fraction * float64(sizeBytes)
		} else if isKept, err = c.checker.IsLive(&current.RecordKey); err != nil {
			return false, err
		}
		if isKept && oversizedBlock.SizeBytes == 0 {
			writer.addRecord(current)
		} else if isKept {
			if err := writer.copyOversizedBlock(&current.RecordKey, c.scanners[0].files[0], oversizedBlock); err != nil {
				return false, err
			}
		}
		if err := c.advanceFirstScanner(); err != nil {
			return false, err
		}
	}
	return len(c.scanners) > 0, nil
}

func compareScanners(a, b *runScanner) int { return a.current.compareKey(&b.current.RecordKey) }

func (c *recordCopier) advanceFirstScanner() error {
	scanners := c.scanners
	if err := scanners[0].advanceRecord(); err != nil || scanners[0].isExhausted() {
		scanners[0].releaseBuffer()
		c.scanners = scanners[1:]
		return err
	}
	for index := 1; index < len(scanners) && compareScanners(scanners[index-1], scanners[index]) > 0; index++ {
		scanners[index-1], scanners[index] = scanners[index], scanners[index-1]
	}
	limitBuffers(scanners, c.maxBufferBytes)
	return nil
}

// limitBuffers releases the buffers of the later scanners beyond limitBytes. A buffer grows to its largest record.
func limitBuffers(scanners []*runScanner, limitBytes int64) {
	for index, scanner := range scanners {
		if sizeBytes := int64(len(scanner.buffer)); index > 0 && sizeBytes > max(limitBytes, 2*scanner.readSizeBytes) {
			scanner.releaseBuffer()
		} else {
			limitBytes -= sizeBytes
		}
	}
}
