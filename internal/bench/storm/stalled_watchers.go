package storm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"levee.example/levee/internal/bench/overload/load"
)

// StalledWatcherResult counts the outcomes of the watchers that read nothing during a storm.
type StalledWatcherResult struct {
	Count int `json:"watchers"`
	// ResumedCount of the EvictedCount watchers received an event after the revision that their eviction named.
	EvictedCount int64 `json:"evicted"`
	ResumedCount int64 `json:"resumed"`
}

func (o StormOptions) validateStalledWatchers() error {
	if o.StalledWatcherCount < 0 {
		return fmt.Errorf("stalled-watchers (%d) must not be negative", o.StalledWatcherCount)
	}
	return nil
}

// runRoundsWithStalledWatchers is runRounds beside options.StalledWatcherCount watchers of all keys, each with its own connection.
// They read only after the last round, and their events are then verified like all others.
func (r *stormRun) runRoundsWithStalledWatchers(ctx context.Context, startTime time.Duration) error {
	if r.options.StalledWatcherCount == 0 {
		return r.runRounds(ctx, startTime)
	}
	process, err := load.StartProcess(r.options.StalledWatcherCommand)
	if err != nil {
		return err
	}
	defer process.Close()
	specification := load.Specification{Kind: load.StalledWatchers, Count: r.options.StalledWatcherCount, Config: r.config, DrainTimeout: r.options.DrainTimeout}
	roundsEnded := make(chan struct{})
	var result load.Result
	watchers := startTask(ctx, func(ctx context.Context) (err error) {
		startContext, cancel := context.WithTimeout(ctx, r.options.DrainTimeout)
		defer cancel()
		if err := process.StartLoad(startContext, specification); err != nil {
			return fmt.Errorf("start the stalled watchers: %w", err)
		}
		<-roundsEnded
		result, err = process.StopLoad(ctx)
		return err
	})
	err = r.runRounds(ctx, startTime)
	close(roundsEnded)
	if err == nil {
		err = r.pollUntil(ctx, func(sample) bool { return watchers.isDone() })
	}
	if err := cmp.Or(err, watchers.stopTask()); err != nil {
		return err
	}
	r.addReaderResult(result.Records)
	for _, failure := range result.Failures {
		r.addFailure(errors.New(failure))
	}
	outcome := StalledWatcherResult{Count: specification.Count, EvictedCount: result.Counters[load.EvictedCounter], ResumedCount: result.Counters[load.ResumedCounter]}
	r.rounds[0].result.StalledWatchers = outcome
	if outcome.ResumedCount != outcome.EvictedCount {
		r.addFailure(fmt.Errorf("only %d of %d evicted watchers resumed", outcome.ResumedCount, outcome.EvictedCount))
	}
	return nil
}
