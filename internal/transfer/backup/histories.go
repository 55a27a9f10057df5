package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup/objectstore"
)

// chain describes segments that continue each other. Within it, a revision has one meaning.
type chain struct {
	// last is the last intact segment. first equals it if retention or damage has removed the first.
	first, last segmentRecord
	snapshots   []Snapshot
	// The chain has no revision above lastRevision, and was the cluster's history until at least endTime.
	lastRevision mvcc.Revision
	endTime      time.Time
}

// mayHaveOtherHistory reports whether the revisions of c can differ from the same ones of previous, which is the chain before it.
func (c chain) mayHaveOtherHistory(previous chain) bool {
	return c.first.ClusterID != previous.last.ClusterID || c.mayHaveGoneBack(previous)
}

// mayHaveGoneBack reports whether the cluster may have lost writes of previous, and reused their revisions.
// No comparison can exclude that after a new history ID: the writes that differ can be compacted, and the last ones equal.
func (c chain) mayHaveGoneBack(previous chain) bool {
	return c.first.HasDiverged || c.first.isRollbackOf(previous.last)
}

// findBase returns the newest snapshot from which c reaches revision.
func (c chain) findBase(revision mvcc.Revision) (_ Snapshot, isFound bool) {
	base, isFound := findLastSnapshot(c.snapshots, func(s Snapshot) bool { return s.Revision <= revision })
	return base, isFound && revision <= c.lastRevision
}

// readChains returns the chains that have an intact segment, oldest first.
func (c *catalog) readChains(ctx context.Context, store objectstore.Store, directory string) (chains []chain, _ error) {
	readRecord := func(index segmentIndex, record *segmentRecord) error {
		err := readSegment(ctx, store, directory, index, func(s *segment) error {
			*record = s.segmentRecord
			return nil
		})
		if isArchiveDefect(err) {
			return nil
		}
		return err
	}
	laterTime := c.head.CompleteTime
	for _, index := range slices.Backward(c.segmentIndexes) {
		if len(chains) > 0 && index >= chains[len(chains)-1].last.ChainIndex {
			continue
		}
		var read chain
		if err := readRecord(index, &read.last); err != nil {
			return nil, err
		} else if read.last.Index == 0 {
			laterTime = time.Time{}
			continue
		}
		read.first, read.lastRevision = read.last, read.last.LastRevision
		if err := readRecord(read.last.ChainIndex, &read.first); err != nil {
			return nil, err
		}
		times := []time.Time{read.last.EndTime, laterTime}
		for _, s := range c.snapshots {
			if s.firstIndex >= read.last.ChainIndex && s.firstIndex <= index {
				read.snapshots, read.lastRevision, times = append(read.snapshots, s), max(read.lastRevision, s.Revision), append(times, s.Time)
			}
		}
		read.endTime, laterTime = slices.MaxFunc(times, time.Time.Compare), read.first.PreviousChainTime
		chains = append(chains, read)
	}
	slices.Reverse(chains)
	return chains, nil
}

// selectHistory returns the chains of the history that the cluster had at point.
func selectHistory(chains []chain, point time.Time) ([]chain, error) {
	var neighborTimes []string
	for start, end := 0, 1; end <= len(chains); end++ {
		if end < len(chains) && !chains[end].mayHaveOtherHistory(chains[end-1]) {
			continue
		}
		history := chains[start:end]
		start = end
		index := slices.IndexFunc(history, func(c chain) bool { return len(c.snapshots) > 0 })
		if index < 0 {
			continue
		}
		startTime, endTime := history[index].snapshots[0].Time, history[len(history)-1].endTime
		if point.Before(startTime) {
			neighborTimes = append(neighborTimes, FormatTime(startTime))
			break
		} else if !point.After(endTime) {
			return history[index:], nil
		}
		neighborTimes = []string{FormatTime(endTime)}
	}
	return nil, fmt.Errorf("%w: it does not show which history the cluster had at %s; the nearest values of --time that select one are %v", ErrNotArchived, FormatTime(point), neighborTimes)
}

// listBases returns a snapshot of each chain that reaches revision, newest first. It fails if the cluster may have lost the writes of one of those.
func listBases(chains []chain, revision mvcc.Revision) (bases []Snapshot, _ error) {
	mayHaveGoneBack := false
	for index, c := range slices.Backward(chains) {
		if base, isFound := c.findBase(revision); isFound && mayHaveGoneBack {
			return nil, fmt.Errorf("%w: after revision %d, the cluster started from a disk that may be an old copy, so two histories can have revision %d; add --time %s for the earlier one, or a time of the later",
				ErrNotArchived, c.lastRevision, revision, FormatTime(c.endTime))
		} else if isFound {
			bases = append(bases, base)
		}
		mayHaveGoneBack = mayHaveGoneBack || index > 0 && c.mayHaveGoneBack(chains[index-1])
	}
	return bases, nil
}
