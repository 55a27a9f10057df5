package valuestore

import (
	"errors"
	"math"
	"slices"
)

// garbageSampleCount blocks of 1 kB records estimate the garbage fraction of a file to about 0.03.
const garbageSampleCount = 32

// LivenessChecker tells which records are still needed. A record that is not live must never
// become live again, even after a crash.
type LivenessChecker interface {
	// IsLive is called with keys in record order, until the next call of Reset.
	IsLive(key *RecordKey) (bool, error)
	// Reset ends a step. The checker holds no resources afterwards.
	Reset() error
}

func resetChecker(checker LivenessChecker, err *error) {
	if resetError := checker.Reset(); *err == nil {
		*err = resetError
	}
}

// EstimateGarbage checks sample blocks of each file, so that MergeDueRuns can tell which files are
// worth rewriting. All records after lastGarbageID must be live. Sampling needs no persistent counters.
// Its time follows the size of the store, so between two files it performs the merges of chooseUrgentTask.
func (s *Store) EstimateGarbage(lastGarbageID VersionID, options MergeOptions) error {
	var files []*runFile
	for _, sampled := range s.getRuns() {
		if files = append(files, listFiles(sampled)...); sampled.lastID.Compare(&lastGarbageID) >= 0 {
			break
		}
	}
	for len(files) > 0 {
		if err := options.RunStep(func() error { return files[0].sampleBlocks(options.Checker) }); err != nil {
			return err
		}
		files = files[1:]
		if urgent, isDue := chooseUrgentTask(s.getRuns(), options.GetConditions()); isDue {
			if _, err := (merger{s, options}).writeNextFile(urgent); err != nil && !errors.Is(err, errFilesAreLinked) {
				return err
			}
			files = s.removeDeletedFiles(files)
		}
	}
	return nil
}

func (s *Store) removeDeletedFiles(files []*runFile) []*runFile {
	exists := map[*runFile]bool{}
	for _, file := range listFiles(s.getRuns()...) {
		exists[file] = true
	}
	return slices.DeleteFunc(files, func(file *runFile) bool { return !exists[file] })
}

func (f *runFile) sampleBlocks(checker LivenessChecker) (err error) {
	defer resetChecker(checker, &err)
	var block blockHandle
	var blockFraction, fractionSum float64
	for sampleIndex := range garbageSampleCount {
		// Equal distances could miss the deletion of every nth key.
		_, jitter := math.Modf(float64(f.getSerialNumber()+uint64(sampleIndex*sampleIndex)) * math.Phi)
		offset := int64(float64(f.Root.Offset) * (float64(sampleIndex) + jitter) / garbageSampleCount)
		leaf, err := f.findNode(leafLevel, func(n node) int { return n.findChildByOffset(offset) })
		if err != nil {
			return err
		}
		if child := leaf.getChild(leaf.findChildByOffset(offset)); child != block {
			block = child
			if blockFraction, err = f.measureGarbageFraction(block, checker); err != nil {
				return err
			}
		}
		fractionSum += blockFraction
	}
	f.garbageBytes.Store(int64(fractionSum / garbageSampleCount * float64(f.getSizeBytes())))
	return nil
}

func (f *runFile) measureGarbageFraction(block blockHandle, checker LivenessChecker) (float64, error) {
	if key, err := f.readOversizedKey(block); err != nil {
		return 0, err
	} else if key != nil {
		if isLive, err := checker.IsLive(key); err != nil || isLive {
			return 0, err
		}
		return 1, nil
	}
	records, err := f.readBlock(block)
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
