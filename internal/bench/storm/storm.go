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

// RunStorm runs one restart storm. An error means that the storm did not begin.
// Any later failure, or the end of ctx, gives an invalid report with the figures so far.
func RunStorm(ctx context.Context, options StormOptions) (_ *Report, err error) {
	injector, err := newFaultInjector(&options)
	if err = errors.Join(options.validate(), err); err != nil {
		return nil, err
	}
	defer injector.close()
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

	controllerCount := options.Traffic.ControllerCount
	s.logProgress("storm: %d controllers restart", controllerCount)
	result := &StormResult{Fault: options.Fault}
	var listsEndTime time.Duration
	fault := startTask(ctx, func(ctx context.Context) error { return injector.injectFault(ctx, s, startTime) })
	err = s.pollUntil(ctx, func(latest sample) bool {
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
	if err == nil {
		s.finishTraffic(ctx, s.config.GetControllerEndpoints())
	}
	s.addFailure(err)

	report := s.newReport(s.measurePhase("warm-up", s.writeStartTime, startTime), s.measurePhase("storm", startTime, endTime))
	report.Storm, result.ListedCount = result, atEnd.ListedCount
	result.measureListCost(s.findSample(startTime), s.findSample(cmp.Or(listsEndTime, endTime)), report.Phases[0])
	if result.Seconds == nil {
		report.addInvalidReason("the storm did not end: %d of %d controllers had listed, and %d were current", atEnd.ListedCount, controllerCount, atEnd.CurrentCount)
	}
	if options.Fault == FaultNone {
		s.checkUndisturbedService(report)
	}
	report.IsValid = len(report.InvalidReasons) == 0
	return report, nil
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
