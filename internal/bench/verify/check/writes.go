package check

import (
	"cmp"
	"slices"
	"strings"

	"levee.example/levee/internal/bench/verify/history"
)

func isOutcomeUnknown(write *history.Write) bool {
	return write.Error != nil && !write.Error.HasNoEffect()
}

// claimsRevision reports whether an acknowledged write's response shows a change.
func claimsRevision(write *history.Write) bool {
	actions := write.Else
	if write.IsSucceeded {
		actions = write.Then
	}
	for i, action := range actions {
		if action.Kind == history.ActionPut || action.Kind == history.ActionDelete && i < len(write.Results) && write.Results[i].Count > 0 {
			return true
		}
	}
	return false
}

// writeIndex finds the write that caused a revision.
type writeIndex struct {
	acknowledgedByRevision map[int64]*history.Write
	byValueHash            map[uint64]*history.Write
	// unknownDeletes holds the writes with an unknown outcome that put no value.
	// The conditional ones come first, because each can match only one revision.
	unknownDeletes []*history.Write
}

func (c *checker) indexWrites() writeIndex {
	index := writeIndex{acknowledgedByRevision: map[int64]*history.Write{}, byValueHash: map[uint64]*history.Write{}}
	for i := range c.history.Writes {
		write := &c.history.Writes[i]
		hasPut := false
		for _, action := range slices.Concat(write.Then, write.Else) {
			if action.Kind == history.ActionPut {
				index.byValueHash[action.ValueHash], hasPut = write, true
			}
		}
		if isOutcomeUnknown(write) {
			c.result.Counts[UnknownWrites]++
			if !hasPut {
				index.unknownDeletes = append(index.unknownDeletes, write)
			}
		}
		if write.Error != nil || !claimsRevision(write) {
			continue
		}
		if other := index.acknowledgedByRevision[write.HeaderRevision]; other != nil {
			c.reportViolation(Durability, "two writes were acknowledged at revision %d: %v and %v", write.HeaderRevision, other.Call, write.Call)
		}
		index.acknowledgedByRevision[write.HeaderRevision] = write
	}
	slices.SortFunc(index.unknownDeletes, func(a, b *history.Write) int {
		return cmp.Or(cmp.Compare(len(b.Conditions), len(a.Conditions)), cmp.Compare(a.StartTime, b.StartTime))
	})
	return index
}

// replayWrites builds the model from the reference history. Each revision must
// be the exact effect of one write or lease, and each acknowledged write must
// have had exactly its effect, at the revision in its response.
func (c *checker) replayWrites() {
	index := c.indexWrites()
	for i := range c.history.Revisions {
		revision := &c.history.Revisions[i]
		if revision.Number != c.model.revision+1 {
			c.reportViolation(WatchDelivery, "the watch of all keys delivered revision %d after revision %d", revision.Number, c.model.revision)
			return
		}
		c.explainRevision(revision, index)
		c.model.appendRevision(revision.Events)
	}
	for i := range c.history.Writes {
		if write := &c.history.Writes[i]; write.Error == nil {
			c.result.Counts[AcknowledgedWrites]++
			c.checkWriteResponse(write)
		}
	}
}

func (c *checker) explainRevision(revision *history.Revision, index writeIndex) {
	write := index.acknowledgedByRevision[revision.Number]
	for _, event := range revision.Events {
		if write == nil && !event.IsDelete {
			write = index.byValueHash[event.KeyValue.ValueHash]
		}
	}
	if write == nil {
		if !strings.HasPrefix(revision.Events[0].KeyValue.Key, c.history.KeyPrefix) || c.explainByLease(revision) {
			return
		}
		write = c.findUnknownDelete(revision, index.unknownDeletes)
	}
	switch {
	case write == nil:
		c.reportViolation(Durability, "no request explains revision %d: %+v", revision.Number, revision.Events[0])
		return
	case c.appliedWrites[write] != nil:
		c.reportViolation(Durability, "the write %v was applied twice, at revisions %d and %d", write.Call, c.appliedWrites[write].Number, revision.Number)
		return
	case write.Error.HasNoEffect():
		c.reportViolation(Durability, "the write %v was refused (%v) but applied at revision %d", write.Call, write.Error, revision.Number)
	case write.Error != nil:
		c.result.Counts[AppliedUnknownWrites]++
	case write.HeaderRevision != revision.Number || !claimsRevision(write):
		c.reportViolation(Durability, "the write %v was applied at revision %d, but its response has revision %d and succeeded=%t",
			write.Call, revision.Number, write.HeaderRevision, write.IsSucceeded)
	}
	c.appliedWrites[write] = revision
	expected := c.model.executeTransaction(write.Transaction, c.model.revision)
	if difference := describeDifference(expected.events, revision.Events); difference != "" {
		c.reportViolation(Durability, "revision %d is not the effect of the write %v: %s", revision.Number, write.Call, difference)
	}
}

// explainByLease reports whether the revision deletes exactly one lease's keys.
func (c *checker) explainByLease(revision *history.Revision) bool {
	lease := c.model.readKey(revision.Events[0].KeyValue.Key, c.model.revision).Lease
	if lease == 0 {
		return false
	}
	var expected []history.Event
	for _, keyValue := range c.model.readRange(history.NewPrefixRange(c.history.KeyPrefix), c.model.revision) {
		if keyValue.Lease == lease {
			expected = append(expected, newDeleteEvent(keyValue.Key, revision.Number))
		}
	}
	if !slices.Equal(expected, revision.Events) {
		return false
	}
	if earlier := c.leaseDeletions[lease]; earlier != nil {
		c.reportViolation(LeaseLifetime, "lease %x ended twice, at revisions %d and %d", lease, earlier.Number, revision.Number)
	}
	c.leaseDeletions[lease] = revision
	return true
}

func (c *checker) findUnknownDelete(revision *history.Revision, candidates []*history.Write) *history.Write {
	for _, write := range candidates {
		if c.appliedWrites[write] == nil && slices.Equal(c.model.executeTransaction(write.Transaction, c.model.revision).events, revision.Events) {
			return write
		}
	}
	return nil
}

func (c *checker) checkWriteResponse(write *history.Write) {
	stateRevision := write.HeaderRevision
	if claimsRevision(write) {
		stateRevision--
		if c.appliedWrites[write] == nil {
			c.reportViolation(Durability, "the write %v was acknowledged at revision %d, but is not in the history, which ends at revision %d",
				write.Call, write.HeaderRevision, c.model.revision)
			return
		}
	}
	if !c.model.hasRevision(stateRevision) {
		c.reportViolation(Linearizability, "the write %v returned revision %d, which is not in the history", write.Call, write.HeaderRevision)
		return
	}
	expected := c.model.executeTransaction(write.Transaction, stateRevision)
	isEqual := slices.EqualFunc(expected.results, write.Results, func(a, b history.Result) bool {
		return a.Count == b.Count && slices.Equal(a.KeyValues, b.KeyValues)
	})
	if !isEqual || expected.isSucceeded != write.IsSucceeded {
		c.reportViolation(Linearizability, "the write %v of %+v on revision %d: expected succeeded=%t %+v, actual succeeded=%t %+v",
			write.Call, write.Transaction, stateRevision, expected.isSucceeded, expected.results, write.IsSucceeded, write.Results)
	}
}
