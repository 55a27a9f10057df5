package storm

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"levee.example/levee/internal/bench/clients"
)

// keyFormattingTimePerObject covers the controllers' table of keys.
const keyFormattingTimePerObject = time.Microsecond

// WarmResult holds the figures of controllers that restart from checkpoints.
type WarmResult struct {
	// CompactedViewCount checkpoints were older than the compaction revision, and ResynchronizationCount differences were requested.
	CompactedViewCount     int `json:"compacted_views"`
	ResynchronizationCount int `json:"resynchronizations"`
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
		slices.Sort(saved.Revisions)
		// A watch starts one above its view's revision, and may start at the compaction revision.
		oldestRetained := saved.Revisions[len(saved.Revisions)/2]
		r.compactedViewCount, _ = slices.BinarySearch(saved.Revisions, oldestRetained-1)
		_, err = clients.CallService[clients.None](ctx, r.writer, "CompactHistory", oldestRetained)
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
	warm := WarmResult{CompactedViewCount: r.compactedViewCount, ResynchronizationCount: r.findSample(r.rounds[0].endTime).controllers.ResynchronizationCount}
	for _, controller := range r.options.Traffic.GenerateControllers() {
		for _, sizeBytes := range valueSizes[controller[0].Range.First:controller[0].Range.End] {
			warm.FullListBytes += int64(sizeBytes)
		}
	}
	warm.WireFraction = float64(storm.ListWireBytes+storm.WatchWireBytes) / float64(max(1, warm.FullListBytes))
	storm.Warm = warm
	r.report.Parameters = append(r.report.Parameters, fmt.Sprintf("saved views of up to %s (%d compacted; %.2f%% of the bytes of full lists received)",
		r.options.Traffic.MaxViewAge, warm.CompactedViewCount, 100*warm.WireFraction))
	if warm.ResynchronizationCount < warm.CompactedViewCount {
		r.report.addInvalidReason("only %d of %d compacted views requested their difference", warm.ResynchronizationCount, warm.CompactedViewCount)
	}
}
