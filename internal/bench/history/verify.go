package history

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"
)

// maxViolationCount limits the violations that Verify describes.
const maxViolationCount = 20

// clockTolerance covers the difference between the clocks of a run's processes.
const clockTolerance = time.Millisecond

type verifier struct {
	run   *Run
	model *model
	// acknowledgementTimes[i] is the earliest time at which a writer saw a
	// revision above run.InitialRevision+i.
	acknowledgementTimes []time.Duration

	mutex      sync.Mutex
	violations []string
}

// Verify returns descriptions of the first wrong answers in run, or nil if it has none.
func Verify(run *Run) []string {
	v := &verifier{run: run}
	changes := v.collectChanges()
	if len(v.violations) > 0 {
		// Without the true history, every further comparison could mislead.
		return v.violations
	}
	v.model = newModel(run.Keyspace, changes)
	runInParallel(run.Keyspace.GetKeyCount(), v.verifyChanges)
	runInParallel(len(run.Writes), func(i int) { v.verifyIneffectiveWrite(&run.Writes[i]) })
	v.collectAcknowledgementTimes()
	runInParallel(len(run.Lists), func(i int) { v.verifyList(&run.Lists[i]) })
	runInParallel(len(run.Watches), func(i int) { v.verifyWatch(&run.Watches[i]) })
	return v.violations
}

func runInParallel(count int, function func(index int)) {
	var group sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		group.Go(func() {
			for index := worker * count / workerCount; index < (worker+1)*count/workerCount; index++ {
				function(index)
			}
		})
	}
	group.Wait()
}

func (v *verifier) addViolation(format string, arguments ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.violations) < maxViolationCount {
		v.violations = append(v.violations, fmt.Sprintf(format, arguments...))
	}
}

// collectChanges returns the acknowledged writes, and the writes with an unknown
// outcome that an observation shows to have taken effect.
func (v *verifier) collectChanges() []change {
	run := v.run
	changes := make([]change, 0, len(run.Writes))
	unknownPuts := map[uint64]*Write{}
	unknownDeletes := map[int32][]*Write{}
	for i := range run.Writes {
		switch write := &run.Writes[i]; {
		case write.Outcome == OutcomeApplied:
			changes = append(changes, change{revision: write.Revision, write: write})
		case write.Outcome == OutcomeUnknown && write.IsDelete:
			unknownDeletes[write.KeyIndex] = append(unknownDeletes[write.KeyIndex], write)
		case write.Outcome == OutcomeUnknown:
			unknownPuts[write.ID] = write
		}
	}
	isRevisionUsed := make([]bool, max(0, run.FinalRevision-run.InitialRevision))
	markRevision := func(added change) {
		if added.revision <= run.InitialRevision || added.revision > run.FinalRevision {
			v.addViolation("a write has revision %d, outside the run's revisions (%d, %d]", added.revision, run.InitialRevision, run.FinalRevision)
			return
		}
		isUsed := &isRevisionUsed[added.revision-run.InitialRevision-1]
		if *isUsed && !added.write.ContinuesTransaction {
			v.addViolation("two requests share revision %d", added.revision)
		}
		*isUsed = true
	}
	for _, acknowledged := range changes {
		markRevision(acknowledged)
	}
	// An acknowledgement can arrive after its revision was observed.
	observations := slices.DeleteFunc(slices.Clone(run.Observations), func(observation Observation) bool {
		index := observation.Revision - run.InitialRevision - 1
		return index >= 0 && index < int64(len(isRevisionUsed)) && isRevisionUsed[index]
	})
	for _, observation := range observations {
		keyIndex, isValid := run.Keyspace.ParseKey(observation.Key)
		var write *Write
		if !observation.IsDelete {
			write = unknownPuts[observation.WriteID]
			delete(unknownPuts, observation.WriteID)
		} else if candidates := unknownDeletes[int32(keyIndex)]; len(candidates) > 0 {
			// An event does not identify its delete, so the comparison is not checked.
			write = &Write{KeyIndex: int32(keyIndex), IsDelete: true}
			unknownDeletes[int32(keyIndex)] = candidates[1:]
		}
		if !isValid || write == nil || int(write.KeyIndex) != keyIndex {
			v.addViolation("revision %d changed key %q by a write that was applied twice, refused or never sent", observation.Revision, observation.Key)
			continue
		}
		changes = append(changes, change{revision: observation.Revision, write: write})
		markRevision(changes[len(changes)-1])
	}
	if index := slices.Index(isRevisionUsed, false); run.IsExclusive && index >= 0 {
		v.addViolation("revision %d has no acknowledged write, and a watch delivered no event for it", run.InitialRevision+int64(index)+1)
	}
	return changes
}

// verifyChanges checks that each change of a key was possible in the state before it.
func (v *verifier) verifyChanges(keyIndex int) {
	changes := v.model.getChanges(keyIndex)
	for i, current := range changes {
		var problem string
		switch _, modRevision := getLastKeyValue(changes[:i]); {
		case current.write.IsConditional && current.write.ComparedRevision != modRevision:
			problem = fmt.Sprintf("a comparison with revision %d succeeded, but the key was at revision %d", current.write.ComparedRevision, modRevision)
		case current.write.IsDelete && modRevision == 0:
			problem = "a delete removed a key that did not exist"
		default:
			continue
		}
		v.addViolation("key %q at revision %d: %s", v.run.Keyspace.FormatKey(keyIndex), current.revision, problem)
	}
}

// verifyIneffectiveWrite checks an answer that says that a write changed nothing.
func (v *verifier) verifyIneffectiveWrite(write *Write) {
	if write.Outcome != OutcomeConflict && write.Outcome != OutcomeAbsent {
		return
	}
	var problem string
	switch digest, modRevision := v.model.getKeyValue(int(write.KeyIndex), write.Revision); {
	case write.Outcome == OutcomeAbsent && modRevision != 0:
		problem = fmt.Sprintf("a delete found nothing, but the key was at revision %d", modRevision)
	case write.Outcome == OutcomeConflict && modRevision == write.ComparedRevision:
		problem = fmt.Sprintf("a comparison with revision %d failed, but the key was at that revision", modRevision)
	case write.Outcome == OutcomeConflict && digest != write.ConflictDigest:
		problem = fmt.Sprintf("a failed comparison did not return the key's version of revision %d", modRevision)
	default:
		return
	}
	v.addViolation("key %q at revision %d: %s", v.run.Keyspace.FormatKey(int(write.KeyIndex)), write.Revision, problem)
}

func (v *verifier) collectAcknowledgementTimes() {
	const never = time.Duration(1 << 62)
	times := slices.Repeat([]time.Duration{never}, int(v.run.FinalRevision-v.run.InitialRevision)+1)
	for i := range v.run.Writes {
		if write := &v.run.Writes[i]; write.Outcome == OutcomeApplied {
			index := write.Revision - v.run.InitialRevision - 1
			times[index] = min(times[index], write.EndTime)
		}
	}
	for i := len(times) - 2; i >= 0; i-- {
		times[i] = min(times[i], times[i+1])
	}
	v.acknowledgementTimes = times
}

func (v *verifier) verifyList(list *List) {
	var problem string
	switch expected := v.model.summarizeList(list); {
	case list.Revision < v.run.InitialRevision || list.Revision > v.run.FinalRevision:
		problem = fmt.Sprintf("the run's revisions are %d to %d", v.run.InitialRevision, v.run.FinalRevision)
	case v.acknowledgementTimes[list.Revision-v.run.InitialRevision]+clockTolerance < list.StartTime:
		problem = "it is stale: a later revision was acknowledged before the list began"
	case expected.Count != list.Summary.Count:
		problem = fmt.Sprintf("it has %d keys, expected %d", list.Summary.Count, expected.Count)
	case expected.Digest != list.Summary.Digest:
		problem = "it has a wrong key, revision, version or value"
	default:
		return
	}
	key, rangeEnd := v.run.Keyspace.FormatRange(list.Range)
	v.addViolation("%s: list of [%q, %q) at revision %d: %s", list.Client, key, rangeEnd, list.Revision, problem)
}

func (v *verifier) verifyWatch(watch *Watch) {
	var problem string
	switch expected := v.model.summarizeWatch(watch); {
	case watch.ThroughRevision > v.run.FinalRevision:
		problem = fmt.Sprintf("the run's final revision is %d", v.run.FinalRevision)
	case watch.MissingPreviousRevision > v.run.CompactionRevision:
		problem = fmt.Sprintf("the event at uncompacted revision %d lacks its previous value", watch.MissingPreviousRevision)
	case expected.Count != watch.Summary.Count:
		problem = fmt.Sprintf("it has %d events, expected %d", watch.Summary.Count, expected.Count)
	case expected.Digest != watch.Summary.Digest:
		problem = "an event has a wrong type, key, revision, version, value or previous value"
	default:
		return
	}
	key, rangeEnd := v.run.Keyspace.FormatRange(watch.Range)
	v.addViolation("%s: watch of [%q, %q) over revisions (%d, %d]: %s", watch.Client, key, rangeEnd, watch.AfterRevision, watch.ThroughRevision, problem)
}
