package storm

import (
	"context"
	"errors"
	"sync"
	"time"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/tools/localcluster"
)

// Script is a scenario that another package runs beside the normal writes and
// watchers. It may write keys outside the traffic's keyspace.
type Script struct {
	// Run begins when the warm-up ends.
	Run func(context.Context, *Stage) error
	// InspectIdleCluster runs after the clients of the normal traffic have exited.
	InspectIdleCluster func(context.Context, *localcluster.Cluster)
}

// Stage is a script's access to the run. One goroutine calls its methods.
type Stage struct {
	Cluster *localcluster.Cluster
	Config  clients.Config

	session *session
	windows []window
	results []clients.ReaderResult
	// mutex protects revisions, which holds the latest acknowledged revision at each second after the warm-up.
	mutex     sync.Mutex
	revisions []int64
}

// RunScript reports the warm-up and the phases that the script measured, and
// applies only the checks that hold under any fault. An error means that the script did not begin.
func RunScript(ctx context.Context, options Options, script Script) (_ *Report, err error) {
	options.Traffic.ControllerCount = 0
	if err := errors.Join(options.validate(), options.requireOwnCluster("this scenario")); err != nil {
		return nil, err
	}
	s, err := openSession(ctx, options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.close()) }()
	s.run.IsExclusive = false
	startTime, err := s.startTraffic(ctx)
	if err == nil {
		err = s.pollUntilTime(ctx, startTime)
	}
	if err != nil {
		return nil, err
	}

	stage := &Stage{
		Cluster: s.cluster, Config: s.config, session: s,
		windows: []window{{"warm-up", s.writeStartTime, startTime}}, revisions: []int64{s.latestRevision},
	}
	task := startTask(ctx, func(ctx context.Context) error { return script.Run(ctx, stage) })
	err = s.pollUntil(ctx, func(latest sample) bool {
		stage.mutex.Lock()
		defer stage.mutex.Unlock()
		if latest.time >= startTime+time.Duration(len(stage.revisions))*time.Second {
			stage.revisions = append(stage.revisions, latest.latestRevision)
		}
		return task.isDone()
	})
	s.addFailure(task.stopTask())
	for _, result := range stage.results {
		s.addReaderResult(result)
	}
	if err == nil {
		// A watch that starts after the last write keeps its whole stream from reporting progress.
		s.addFailure(s.waitForReaders(ctx, s.watchers, options.Traffic.WatcherCount, 1))
		s.finishTraffic(ctx, s.config.Endpoints)
		s.closeClients()
		script.InspectIdleCluster(ctx, s.cluster)
	}
	s.addFailure(err)

	var phases []Phase
	for _, window := range stage.windows {
		phases = append(phases, s.measurePhase(window.name, window.startTime, window.endTime))
	}
	report := s.newReport(phases...)
	report.IsValid = len(report.InvalidReasons) == 0
	return report, nil
}

// MeasurePhase adds a phase to the report that covers runPhase, rounded outward to whole seconds.
func (s *Stage) MeasurePhase(ctx context.Context, name string, runPhase func() error) error {
	clock := s.session.clock
	startTime := roundUpToSecond(clock.GetTime())
	if err := clock.SleepUntil(ctx, startTime); err != nil {
		return err
	}
	err := runPhase()
	endTime := roundUpToSecond(clock.GetTime())
	s.windows = append(s.windows, window{name, startTime, endTime})
	return errors.Join(err, clock.SleepUntil(ctx, endTime))
}

// AddResult adds lists and watches to those that the run verifies.
func (s *Stage) AddResult(result clients.ReaderResult) { s.results = append(s.results, result) }

// GetPastRevision returns the revision that was acknowledged about age ago, or at the end of the warm-up if that is later.
func (s *Stage) GetPastRevision(age time.Duration) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.revisions[max(0, len(s.revisions)-1-int(age/time.Second))]
}

// LogProgress prints one line of progress.
func (s *Stage) LogProgress(format string, arguments ...any) {
	s.session.logProgress(format, arguments...)
}
