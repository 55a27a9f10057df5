package storm

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
)

// keyFormattingTimePerObject covers the controllers' table of keys.
const keyFormattingTimePerObject = time.Microsecond

// WarmResult holds the figures of controllers that restart from checkpoints.
type WarmResult struct {
	// CompactedViewCount checkpoints were older than the compaction revision, and ResynchronizationCount differences were requested.
	CompactedViewCount     int `json:"compacted_views"`
	ResynchronizationCount int `json:"resynchronizations"`
	// OutdatedViewCount of the compacted checkpoints have a compacted change in their range. A member may let the others resume their watches.
	OutdatedViewCount int `json:"outdated_views"`
	// FullListBytes is the size of the values in all controllers' ranges, and WireFraction the part of it that their lists and watches received.
	FullListBytes int64   `json:"full_list_bytes"`
	WireFraction  float64 `json:"wire_fraction"`
}

func (d *definition) useSavedViews() {
	d.Traffic.MaxViewAge, d.Traffic.CompactionInterval = 30*time.Second, 0
}

func (o StormOptions) validateSavedViews() error {
	traffic := o.Traffic
	if traffic.MaxViewAge == 0 {
		return nil
	}
	if traffic.UsesStockControllers || o.UsesStandardDecoder || traffic.SmallRangeCount > 0 || traffic.CompactionInterval > 0 ||
		o.Listener != nil || o.RepeatCount > 0 || o.FollowerStopDuration > 0 || traffic.ControllerCount == 0 {
		return errors.New("saved views need controllers, and exclude stock-controllers, standard-decoder, small-ranges, compaction-interval, listen, repeats and stopped-follower")
	}
	return o.requireOwnCluster("a storm from saved views")
}

// startFromSavedViews saves the controllers' views, compacts the history of the older half, and returns when the storm begins.
func (r *stormRun) startFromSavedViews(ctx context.Context) (startTime time.Duration, err error) {
	r.config.ViewDirectory = filepath.Join(r.cluster.GetDataDirectory(), "views")
	r.logProgress("saving %d views over %s", r.options.Traffic.ControllerCount, r.options.Traffic.MaxViewAge)
	var saved clients.SavedViews
	if err := r.pollDuring(ctx, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, r.options.Traffic.MaxViewAge+r.options.Timeout)
		defer cancel()
		if saved, err = clients.CallService[clients.SavedViews](ctx, r.lister, "SaveViews", r.config); err != nil {
			return err
		}
		r.viewRevisions, r.viewCompactionRevision = saved.Revisions, slices.Sorted(slices.Values(saved.Revisions))[len(saved.Revisions)/2]
		_, err = clients.CallService[clients.None](ctx, r.writer, "CompactHistory", r.viewCompactionRevision)
		return err
	}); err != nil {
		return 0, fmt.Errorf("save the views: %w", err)
	}
	r.addReaderResult(saved.Records)
	startTime = roundUpToSecond(r.clock.GetTime() + scheduleMargin + time.Duration(r.options.Traffic.ObjectCount)*keyFormattingTimePerObject)
	return startTime, r.startControllers(ctx, startTime)
}

// addWarmResult completes r.report.Storm if the controllers had checkpoints.
func (r *stormRun) addWarmResult() {
	if r.options.Traffic.MaxViewAge == 0 || len(r.rounds) == 0 {
		return
	}
	storm, valueSizes := r.report.Storm, r.collectValueSizes()
	warm := WarmResult{ResynchronizationCount: r.findSample(r.rounds[0].endTime).controllers.ResynchronizationCount}
	for index, controller := range r.options.Traffic.GenerateControllers() {
		// A watch starts one above its view's revision, and may start at the compaction revision.
		if startRevision := r.viewRevisions[index] + 1; startRevision < r.viewCompactionRevision {
			warm.CompactedViewCount++
			if r.hasCompactedWrite(controller[0].Range, startRevision) {
				warm.OutdatedViewCount++
			}
		}
		for _, sizeBytes := range valueSizes[controller[0].Range.First:controller[0].Range.End] {
			warm.FullListBytes += int64(sizeBytes)
		}
	}
	warm.WireFraction = float64(storm.ListWireBytes+storm.WatchWireBytes) / float64(max(1, warm.FullListBytes))
	storm.Warm = warm
	r.report.Parameters = append(r.report.Parameters, fmt.Sprintf("saved views of up to %s (%d compacted; %.2f%% of the bytes of full lists received)",
		r.options.Traffic.MaxViewAge, warm.CompactedViewCount, 100*warm.WireFraction))
	if warm.ResynchronizationCount < warm.OutdatedViewCount {
		r.report.addInvalidReason("only %d of %d outdated views requested their difference", warm.ResynchronizationCount, warm.OutdatedViewCount)
	}
}

// hasCompactedWrite reports whether keys have changed from startRevision through r.viewCompactionRevision.
func (r *stormRun) hasCompactedWrite(keys workload.KeyRange, startRevision int64) bool {
	return slices.ContainsFunc(r.run.Writes, func(write history.Write) bool {
		return write.Outcome == history.OutcomeApplied && write.Revision >= startRevision && write.Revision <= r.viewCompactionRevision &&
			int(write.KeyIndex) >= keys.First && int(write.KeyIndex) < keys.End
	})
}
