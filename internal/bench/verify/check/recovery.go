package check

import (
	"math"
	"slices"

	"levee.example/levee/internal/bench/verify/history"
)

// checkBackups checks that each saved backup has every revision that was visible before it started.
func (c *checker) checkBackups() {
	for _, backup := range c.history.Backups {
		if backup.Error != nil {
			c.result.Counts[RefusedBackups]++
			continue
		}
		c.result.Counts[Backups]++
		if floor := max(c.history.InitialRevision, c.floor.getRevisionBefore(backup.StartTime)); backup.Revision < floor {
			c.reportViolation(BackupFreshness, "the backup %v has revision %d, but revision %d was visible before it started", backup.Call, backup.Revision, floor)
		}
	}
}

// checkRecovery checks the first answers of a restored or forced cluster, and begins the next round with its keys.
func (c *checker) checkRecovery(recovery *history.Recovery) {
	read, seenRevision := &recovery.FirstRead, c.floor.getRevisionBefore(math.MaxInt64)
	if revision, isFound := c.findRecoveredRevision(recovery); isFound {
		c.result.Counts[UndoneRevisions] += c.model.revision - revision
	} else {
		c.reportViolation(Durability, "the %d keys after the recovery are not those of any revision from %d to %d", len(read.KeyValues), recovery.LowestRevision, c.model.revision)
	}
	if read.GetHeaderRevision() <= seenRevision {
		c.reportViolation(UniqueRevisions, "the cluster serves revision %d after the recovery, and a client saw revision %d before it", read.GetHeaderRevision(), seenRevision)
	}
	for _, stream := range recovery.ResumedWatches {
		if !slices.ContainsFunc(stream.Responses, func(response history.WatchResponse) bool {
			return response.IsCanceled && response.CompactRevision > seenRevision
		}) {
			c.reportViolation(UniqueRevisions, "the watch %v resumed at revision %d after the recovery, and did not end as compacted above revision %d", stream.Call, stream.Watches[0].StartRevision, seenRevision)
		}
	}
	for _, repeated := range recovery.RepeatedReads {
		if !repeated.Error.IsCompacted() {
			c.reportViolation(UniqueRevisions, "the read %v of revision %d after the recovery did not fail as compacted: %v", repeated.Call, repeated.Revision, repeated.Error)
		}
	}
	c.result.Next = &history.History{
		KeyPrefix: c.history.KeyPrefix, InitialRevision: read.GetHeaderRevision(), InitialState: read.KeyValues,
		// The recovery compacted at or below this revision, as a request with an unknown outcome may have.
		Compactions: []history.Compaction{{Call: history.Call{Error: &history.Error{IsLocal: true}}, Revision: read.GetHeaderRevision()}},
	}
}

// findRecoveredRevision returns the first revision that has the recovered keys. It ignores
// the keys of leases, which may have expired between the recovery and the first read.
func (c *checker) findRecoveredRevision(recovery *history.Recovery) (revision int64, isFound bool) {
	hasLease := func(keyValue history.KeyValue) bool { return keyValue.Lease != 0 }
	recovered := slices.DeleteFunc(slices.Clone(recovery.FirstRead.KeyValues), hasLease)
	var lastPutRevision int64
	for _, keyValue := range recovered {
		lastPutRevision = max(lastPutRevision, keyValue.ModRevision)
	}
	for revision = max(recovery.LowestRevision, lastPutRevision); c.model.hasRevision(revision); revision++ {
		if slices.Equal(recovered, slices.DeleteFunc(c.model.readRange(history.NewPrefixRange(c.history.KeyPrefix), revision), hasLease)) {
			return revision, true
		}
	}
	for revision = recovery.LowestRevision; recovery.IsForced && c.model.hasRevision(revision); revision++ {
		if c.isExplainedByPendingWrites(recovered, revision) {
			return revision, true
		}
	}
	return 0, false
}

// isExplainedByPendingWrites reports whether recovered, which has no leased keys, differs from revision only by the writes that were pending then.
func (c *checker) isExplainedByPendingWrites(recovered []history.KeyValue, revision int64) bool {
	pending, recoveredKeys := c.findPendingActions(revision), map[string]bool{}
	for _, keyValue := range recovered {
		recoveredKeys[keyValue.Key] = true
		isWrite := func(action history.Action) bool {
			return action.Kind == history.ActionPut && action.Keys.Start == keyValue.Key && action.ValueHash == keyValue.ValueHash
		}
		if keyValue != c.model.readKey(keyValue.Key, revision) && (keyValue.ModRevision <= revision || !slices.ContainsFunc(pending, isWrite)) {
			return false
		}
	}
	return !slices.ContainsFunc(c.model.readRange(history.NewPrefixRange(c.history.KeyPrefix), revision), func(expected history.KeyValue) bool {
		return expected.Lease == 0 && !recoveredKeys[expected.Key] && !slices.ContainsFunc(pending, func(action history.Action) bool {
			return (action.Kind == history.ActionDelete || action.Lease != 0) && action.Keys.Contains(expected.Key)
		})
	})
}

// findPendingActions returns the actions of the writes that can follow revision in a log whose end the cluster has replaced.
// Such a write began before the cluster's next revision, and has no acknowledged change up to revision.
// A member proposes a replaced write again, so the cluster can later have refused it, or failed its conditions.
func (c *checker) findPendingActions(revision int64) (actions []history.Action) {
	nextIndex := slices.IndexFunc(c.history.Revisions, func(next history.Revision) bool { return next.Number > revision })
	for index := range c.history.Writes {
		write := &c.history.Writes[index]
		isIncomplete := write.Error != nil || write.HeaderRevision > revision || write.HeaderRevision == revision && !claimsRevision(write)
		if isIncomplete && (nextIndex < 0 || write.StartTime < c.history.Revisions[nextIndex].ReceiveTime) {
			actions = slices.Concat(actions, write.Then, write.Else)
		}
	}
	return actions
}
