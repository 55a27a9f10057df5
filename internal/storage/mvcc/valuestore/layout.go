package valuestore

import (
	"sort"
	"sync"
)

// run holds the records of one interval of IDs, which starts after the lastID of the preceding run. It is immutable.
type run struct {
	lastID VersionID
	// files is in key order. It is empty only if the run has inputs.
	files []*runFile
	// inputs is not empty while a merge into this run is incomplete. files then holds the records before
	// resumeKey, and inputs holds the others. An input has no inputs of its own.
	inputs    []*run
	resumeKey RecordKey
}

func (r *run) isMerging() bool { return len(r.inputs) > 0 }

// findFileIndex returns the last file that starts at or before key, or -1.
func (r *run) findFileIndex(key *RecordKey) int {
	return sort.Search(len(r.files), func(index int) bool { return r.files[index].firstKey.compareKey(key) > 0 }) - 1
}

// listFiles returns the files of runs and of their inputs.
func listFiles(runs ...*run) (files []*runFile) {
	for _, current := range runs {
		files = append(append(files, current.files...), listFiles(current.inputs...)...)
	}
	return files
}

// Usage describes the files of a Store.
type Usage struct {
	SizeBytes int64
	// GarbageBytes is an estimate.
	GarbageBytes int64
	// RunCount is the highest number of files that overlap at one key.
	RunCount, FileCount int
}

func (u Usage) getLiveBytes() int64         { return u.SizeBytes - u.GarbageBytes }
func (u Usage) getGarbageFraction() float64 { return float64(u.GarbageBytes) / float64(u.SizeBytes) }

func measureRuns(runs ...*run) (usage Usage) {
	for _, current := range runs {
		usage.RunCount += max(len(current.inputs), 1)
	}
	for _, file := range listFiles(runs...) {
		usage.SizeBytes += file.getSizeBytes()
		usage.GarbageBytes += file.garbageBytes.Load()
		usage.FileCount++
	}
	return usage
}

// layout is one immutable state of the store. Its files exist until its readers are done.
type layout struct {
	// runs is ordered by ID.
	runs    []*run
	readers sync.WaitGroup
}

// locateFiles visits the one file that can hold each of keys. The order is by run, and then that of keys.
func (l *layout) locateFiles(keys []RecordKey, visit func(keyIndex int, file *runFile) error) error {
	return locateInRuns(l.runs, &VersionID{}, nil, keys, visit)
}

// locateInRuns skips the keys whose ID is at most previousID, and those before firstKey unless that is nil.
func locateInRuns(runs []*run, previousID *VersionID, firstKey *RecordKey, keys []RecordKey, visit func(int, *runFile) error) error {
	for _, current := range runs {
		for keyIndex := range keys {
			key := &keys[keyIndex]
			if key.ID.Compare(previousID) <= 0 || key.ID.Compare(&current.lastID) > 0 ||
				firstKey != nil && key.compareKey(firstKey) < 0 || current.isMerging() && key.compareKey(&current.resumeKey) >= 0 {
				continue
			}
			if fileIndex := current.findFileIndex(key); fileIndex >= 0 {
				if err := visit(keyIndex, current.files[fileIndex]); err != nil {
					return err
				}
			}
		}
		if err := locateInRuns(current.inputs, previousID, &current.resumeKey, keys, visit); err != nil {
			return err
		}
		previousID = &current.lastID
	}
	return nil
}
