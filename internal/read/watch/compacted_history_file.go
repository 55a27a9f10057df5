package watch

import (
	"encoding/json"
	"fmt"

	"levee.example/levee/internal/storage/mvcc"
)

const storedSummaryVersion = 1

// SummaryStorage keeps the keys that changed in compacted revisions across a restart. It must lose them when the store's history is replaced.
type SummaryStorage interface {
	// ReadChangedKeys returns nil if nothing was written.
	ReadChangedKeys() ([]byte, error)
	WriteChangedKeys(summary []byte) error
}

// storedSummary is the format of a compactedHistory. See docs/internals/formats/data-directory.md.
type storedSummary struct {
	Version       int              `json:"version"`
	FirstRevision mvcc.Revision    `json:"first_revision"`
	NextRevision  mvcc.Revision    `json:"next_revision"`
	Intervals     []storedInterval `json:"intervals"`
}

type storedInterval struct {
	First    []byte        `json:"first"`
	Last     []byte        `json:"last"`
	Revision mvcc.Revision `json:"revision"`
}

// newStoredSummary requires lock, and that no scan is running.
func (c *compactedHistory) newStoredSummary() *storedSummary {
	summary := &storedSummary{Version: storedSummaryVersion, FirstRevision: c.firstRevision, NextRevision: c.next.Revision}
	for _, interval := range c.changes.intervals {
		summary.Intervals = append(summary.Intervals, storedInterval{[]byte(interval.first), []byte(interval.last), interval.revision})
	}
	return summary
}

// writeSummary leaves the previous summary after an error. That stays true, and only ends at an earlier revision.
func (c *compactedHistory) writeSummary(summary *storedSummary) {
	if c.options.SummaryStorage == nil || c.options.GetSpareDiskBytes() == 0 {
		return
	}
	encoded, err := json.Marshal(summary)
	if err == nil {
		err = c.options.SummaryStorage.WriteChangedKeys(encoded)
	}
	if err != nil {
		c.options.Logger.Warn("cannot store the keys of compacted revisions; after a restart, idle watches of ranges can end as compacted", "error", err)
	}
}

// loadSummary extends a new compactedHistory by the revisions that an earlier process has recorded.
func (c *compactedHistory) loadSummary() error {
	if c.options.SummaryStorage == nil {
		return nil
	}
	encoded, err := c.options.SummaryStorage.ReadChangedKeys()
	if err != nil || encoded == nil {
		return err
	}
	var summary storedSummary
	if err := json.Unmarshal(encoded, &summary); err != nil {
		return err
	} else if summary.Version != storedSummaryVersion {
		return fmt.Errorf("the summary has version %d, expected %d", summary.Version, storedSummaryVersion)
	}
	if summary.FirstRevision >= c.firstRevision {
		return nil
	}
	// A crash can leave the store behind the summary. The revisions that it applies again are scanned again.
	c.firstRevision, c.next.Revision = summary.FirstRevision, min(summary.NextRevision, c.next.Revision)
	for _, interval := range summary.Intervals {
		c.changes.intervals = append(c.changes.intervals, changedInterval{string(interval.First), string(interval.Last), interval.Revision})
	}
	return nil
}
