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

// findRecoveredRevision returns the first revision that has the recovered keys. After a forced
// recovery, the uncommitted tail of the survivor's log may follow that revision.
func (c *checker) findRecoveredRevision(recovery *history.Recovery) (revision int64, isFound bool) {
	recovered := newRecoveredState(history.NewPrefixRange(c.history.KeyPrefix), recovery.FirstRead.KeyValues)
	var lastPutRevision int64
	for _, keyValue := range recovered.keyValues {
		lastPutRevision = max(lastPutRevision, keyValue.ModRevision)
	}
	// A replaced version never returns, so the loop ends at the first revision that lacks one.
	for revision = max(recovery.LowestRevision, lastPutRevision); c.model.hasRevision(revision) && recovered.hasCurrentVersions(c.model, revision); revision++ {
		if recovered.matchesKeyValues(c.model.readRange(recovered.allKeys, revision)) {
			return revision, true
		}
	}
	if recovery.IsForced {
		return c.findLogTailStart(recovered, recovery.LowestRevision)
	}
	return 0, false
}
