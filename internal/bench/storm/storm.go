package storm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"levee.example/levee/internal/bench/clients"
)

// StormOptions configures RunStorm.
type StormOptions struct {
	Options
	// EndsAfterLists ends the storm without waiting for the controllers' watches,
	// for a server whose watches never become current.
	EndsAfterLists bool
	Fault          Fault
	// FaultDelay is the time from the start of the storm to the fault, and
	// FaultDuration the time from the fault to its repair.
	FaultDelay, FaultDuration time.Duration
	// RepeatCount further storms follow the first, each RepeatPause after the end of the one before.
	RepeatCount int
	RepeatPause time.Duration
	// Listener, if not nil, accepts RemoteProcessCount processes that call clients.JoinRun, which then run the controllers.
	Listener           net.Listener
	RemoteProcessCount int
}

// StormResult holds the figures of the controllers.
type StormResult struct {
	// Seconds is the time until every controller had listed, and every
	// controller's watch was within one second of the writes. ListsSeconds is the
	// time until every controller had listed. Each is nil if that never happened.
	Seconds      *float64 `json:"seconds"`
	ListsSeconds *float64 `json:"lists_seconds"`
	ListedCount  int      `json:"listed_controllers"`
	// The remaining figures cover the time until the last list ended.
	ListedBytes int64 `json:"listed_bytes"`
	// ServerCPUSecondsPerGB includes the writes and watches. NetServerCPUSecondsPerGB
	// subtracts the warm-up's CPU time per write for each acknowledged write.
	ServerCPUSecondsPerGB     float64 `json:"server_cpu_seconds_per_gb,omitempty"`
	NetServerCPUSecondsPerGB  float64 `json:"net_server_cpu_seconds_per_gb,omitempty"`
	ControllerCPUSecondsPerGB float64 `json:"controller_cpu_seconds_per_gb"`
	Fault                     Fault   `json:"fault"`
}

type controllerProcess interface {
	readerProcess
	StartControllers(ctx context.Context, config clients.Config, startTime time.Duration) error
}

// RunStorm runs the restart storm and its repeats. An error means that the first did not begin.
// Any later failure, or the end of ctx, gives an invalid report with the figures so far.
func RunStorm(ctx context.Context, options StormOptions) (_ *Report, err error) {
	injector, err := newFaultInjector(&options)
	if err = errors.Join(options.validate(), err); err != nil {
		return nil, err
	}
	defer injector.close()
	if options.RepeatCount < 0 || options.RepeatPause < 0 {
		return nil, fmt.Errorf("repeats (%d) and repeat-pause (%s) must not be negative", options.RepeatCount, options.RepeatPause)
	}
	s, err := openSession(ctx, options.Options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.close()) }()
	var controllers controllerProcess = s.lister
	if options.Listener != nil {
		s.logProgress("waiting for %d client processes at %s", options.RemoteProcessCount, options.Listener.Addr())
		joinCtx, cancel := context.WithTimeout(ctx, options.Timeout)
		defer cancel()
		remote, err := clients.AcceptControllers(joinCtx, options.Listener, options.RemoteProcessCount, s.clock, s.logProgress)
		if err != nil {
			return nil, err
		}
		defer remote.Close()
		controllers = remote
	}
	startTime, err := s.startTraffic(ctx)
	if err != nil {
		return nil, err
	}
	if err := controllers.StartControllers(ctx, s.config, startTime); err != nil {
		return nil, err
	}
	s.controllers = controllers
	if err := s.pollUntilTime(ctx, startTime); err != nil {
		return nil, err
	}

	latest, err := s.runRound(ctx, injector, startTime)
	rounds := []round{latest}
	for err == nil && len(rounds) <= options.RepeatCount && latest.result.Seconds != nil {
		if startTime, err = s.restartControllers(ctx, controllers, latest.endTime+options.RepeatPause); err == nil {
			latest, err = s.runRound(ctx, injector, startTime)
			rounds = append(rounds, latest)
		}
	}
	if err == nil {
		s.finishTraffic(ctx, s.config.GetControllerEndpoints())
	}
	s.addFailure(err)

	report := s.newStormReport(rounds)
	if latest.result.Seconds == nil {
		report.addInvalidReason("the storm did not end: %d of %d controllers had listed, and %d were current",
			latest.result.ListedCount, options.Traffic.ControllerCount, latest.currentCount)
	}
	if options.Fault == FaultNone {
		s.checkUndisturbedService(report)
	}
	report.IsValid = len(report.InvalidReasons) == 0
	return report, nil
}

// round is one storm of a run.
type round struct {
	result *StormResult
	// listsEndTime is zero unless every controller has listed.
	startTime, listsEndTime, endTime time.Duration
	// currentCount controllers were current at the end.
	currentCount int
}

// restartControllers stops the controllers at stopTime, and returns when new ones begin to arrive.
func (s *session) restartControllers(ctx context.Context, controllers controllerProcess, stopTime time.Duration) (startTime time.Duration, err error) {
	if err := s.pollUntilTime(ctx, stopTime); err != nil {
		return 0, err
	}
	result, err := controllers.FinishReaders(ctx)
	if err != nil {
		return 0, err
	}
	s.addReaderResult(result)
	startTime = roundUpToSecond(s.clock.GetTime() + scheduleMargin)
	if err := controllers.StartControllers(ctx, s.config, startTime); err != nil {
		return 0, err
	}
	return startTime, s.pollUntilTime(ctx, startTime)
}

// runRound follows the storm that began at startTime to its end. With an error, it returns the figures so far.
func (s *session) runRound(ctx context.Context, injector *faultInjector, startTime time.Duration) (round, error) {
	options := injector.options
	controllerCount := options.Traffic.ControllerCount
	s.logProgress("storm: %d controllers restart", controllerCount)
	result := &StormResult{Fault: options.Fault}
	var listsEndTime time.Duration
	fault := startTask(ctx, func(ctx context.Context) error { return injector.injectFault(ctx, s, startTime) })
	err := s.pollUntil(ctx, func(latest sample) bool {
		if result.ListsSeconds == nil && latest.controllers.ListedCount == controllerCount {
			listsEndTime = max(startTime, latest.controllers.LastListTime)
			result.ListsSeconds = new((listsEndTime - startTime).Seconds())
			s.logProgress("storm: all controllers have listed after %.1f s", *result.ListsSeconds)
		}
		if result.Seconds == nil && latest.controllers.CurrentCount == controllerCount {
			result.Seconds = new((s.clock.GetTime() - startTime).Seconds())
			s.logProgress("storm: all controllers are current after %.1f s", *result.Seconds)
		}
		isOver := result.Seconds != nil || options.EndsAfterLists && result.ListsSeconds != nil
		// A controller that has received a wrong list never becomes current.
		return isOver && fault.isDone() || len(s.problems.Violations) > 0 || latest.time > startTime+options.Timeout
	})
	if faultErr := fault.stopTask(); faultErr != nil {
		s.addFailure(fmt.Errorf("fault %s: %w", options.Fault, faultErr))
	}
	atEnd := s.samples[len(s.samples)-1].controllers
	endTime := roundUpToSecond(s.clock.GetTime())
	if err == nil {
		err = s.pollUntilTime(ctx, endTime)
	}
	result.ListedCount = atEnd.ListedCount
	return round{result: result, startTime: startTime, listsEndTime: listsEndTime, endTime: endTime, currentCount: atEnd.CurrentCount}, err
}

// newStormReport has two phases for each round: the time before it, and the storm.
func (s *session) newStormReport(rounds []round) *Report {
	report, pauseStartTime := s.newReport(), s.writeStartTime
	for index, current := range rounds {
		pauseName, stormName := "warm-up", "storm"
		if index > 0 {
			pauseName, stormName = fmt.Sprintf("pause %d", index), fmt.Sprintf("repeat %d", index)
			report.Repeats = append(report.Repeats, current.result)
		}
		report.Phases = append(report.Phases,
			s.measurePhase(pauseName, pauseStartTime, current.startTime), s.measurePhase(stormName, current.startTime, current.endTime))
		current.result.measureListCost(s.findSample(current.startTime), s.findSample(cmp.Or(current.listsEndTime, current.endTime)), report.Phases[0])
		pauseStartTime = current.endTime
	}
	report.Storm = rounds[0].result
	return report
}

func (r *StormResult) measureListCost(first, last sample, warmUp Phase) {
	r.ListedBytes = last.controllers.ListedBytes
	if r.ListedBytes == 0 {
		return
	}
	gigabytes := float64(r.ListedBytes) / 1e9
	serverSeconds := (last.getServerCPUTime() - first.getServerCPUTime()).Seconds()
	writeSeconds := float64(last.acknowledgedCount-first.acknowledgedCount) * warmUp.ServerCores / max(1, warmUp.WritesPerSecond)
	r.ServerCPUSecondsPerGB = serverSeconds / gigabytes
	r.NetServerCPUSecondsPerGB = (serverSeconds - writeSeconds) / gigabytes
	r.ControllerCPUSecondsPerGB = (last.controllers.CPUTime - first.controllers.CPUTime).Seconds() / gigabytes
}
