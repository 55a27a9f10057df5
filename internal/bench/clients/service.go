package clients

import (
	"context"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"levee.example/levee/internal/bench/emptyserver"
	"levee.example/levee/internal/bench/workload"
)

// emptyServerBallastBytes makes garbage collections about as rare as in a member.
const emptyServerBallastBytes = 256 << 20

// Service is what a client process offers to its parent, in the form that
// net/rpc requires. A process is the writer, one group of readers or an empty server: the
// parent's first call is OpenWriter, OpenHeartbeatWriter, StartWatchers, StartControllers or StartEmptyServer.
type Service struct {
	// ctx ends when the parent is gone.
	ctx     context.Context
	writer  atomic.Pointer[writer]
	readers atomic.Pointer[readerGroup]
	// ballast is never touched, so it uses no memory. It counts as live heap, and
	// so lengthens the interval between garbage collections.
	ballast []byte
	// sharesProcess is JoinOptions.SharesProcess.
	sharesProcess bool
}

// tuneRuntime sizes the garbage collector's interval by the run's scale. It also
// limits the threads: at these request rates, waking idle ones costs more than the requests.
//
// The processCount processes that have one role on this machine divide the ballast and
// totalThreadCount. The kernel shares the cores by thread, so a role with more threads
// would take CPU time from the members and the other roles: see journal/storm-set.md.
func (s *Service) tuneRuntime(config Config, totalThreadCount, processCount int) {
	if s.sharesProcess {
		return
	}
	dataSizeBytes := config.Traffic.ObjectCount * config.Traffic.MeanObjectSizeBytes
	s.ballast = make([]byte, min(max(dataSizeBytes/10/processCount, 32<<20), 1<<30))
	runtime.GOMAXPROCS(min(workload.ScaleCount(totalThreadCount, 1/float64(processCount)), runtime.GOMAXPROCS(0)))
}

// writesPerThread keeps the threads of the writer and watcher processes mostly
// idle. In the storm the kernel gives each runnable thread only part of a core.
const writesPerThread = 1500

// GetCPUTime returns the CPU time of this process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measuringNiceValue gives a thread 9 times the default weight in Linux's scheduler.
const measuringNiceValue = -10

// RaisePriority reserves CPU time for a process that measures latencies. Without it, the controllers
// of a saturated machine delay the writer until its writes time out unsent: see journal/storm-set.md.
func (s *Service) RaisePriority(_ None, _ *None) error {
	// The process leads its own group, and on Linux only a group's priority applies to all threads.
	return syscall.Setpriority(syscall.PRIO_PGRP, syscall.Getpid(), measuringNiceValue)
}

// OpenWriter connects, and returns a revision at which the keyspace is empty.
func (s *Service) OpenWriter(config Config, initialRevision *int64) error {
	opened, err := openWriter(s.ctx, config, 0)
	if err != nil {
		return err
	}
	// This follows openWriter, which generates a Kubernetes data set on all cores.
	s.tuneRuntime(config, 2+config.Traffic.WritesPerSecond/writesPerThread, 1)
	s.writer.Store(opened)
	*initialRevision = opened.journal.initialRevision
	return nil
}

// LoadKeys grants the leases, writes every key once, and returns a revision that follows them all.
func (s *Service) LoadKeys(_ None, revision *int64) (err error) {
	*revision, err = s.writer.Load().loadKeys(s.ctx)
	return err
}

// StartWrites starts the open-loop writes and the compactions, or replaces the schedule of the writes.
func (s *Service) StartWrites(schedule WriteSchedule, _ *None) error {
	s.writer.Load().startWrites(s.ctx, schedule)
	return nil
}

// PollWriter returns the records that have accumulated since its last call.
func (s *Service) PollWriter(poll WriterPoll, update *WriterUpdate) error {
	s.writer.Load().journal.addAcknowledgedRevisions(poll.AcknowledgedRevisions)
	*update = s.writer.Load().takeUpdate()
	return nil
}

// StopWrites waits for the pending writes, and returns a revision that follows
// every acknowledged write.
func (s *Service) StopWrites(_ None, revision *int64) (err error) {
	*revision, err = s.writer.Load().stopWrites(s.ctx)
	return err
}

// FinishWriter takes a final revision, and finds the outcome of every write before it.
func (s *Service) FinishWriter(_ None, result *WriterResult) (err error) {
	*result, err = s.writer.Load().finishHistory(s.ctx)
	return err
}

// DeleteKeys deletes the keyspace.
func (s *Service) DeleteKeys(_ None, _ *None) error { return s.writer.Load().deleteKeys(s.ctx) }

// StartWatchers starts a share of the long-lived watchers, and does not wait for them.
func (s *Service) StartWatchers(share Share, _ *None) error {
	return s.startWatcherShare(share, share.Count)
}

func (s *Service) startWatcherShare(share Share, localProcessCount int) error {
	s.tuneRuntime(share.Config, 2*localProcessCount+share.Config.Traffic.WritesPerSecond/writesPerThread, localProcessCount)
	group, err := startWatchers(s.ctx, share)
	s.readers.Store(group)
	return err
}

// StartControllers schedules a share of the controllers, and does not wait for them.
func (s *Service) StartControllers(share Share, _ *None) error {
	return s.startControllerShare(share, share.Count)
}

func (s *Service) startControllerShare(share Share, localProcessCount int) error {
	s.tuneRuntime(share.Config, runtime.NumCPU(), localProcessCount)
	group, err := startControllers(s.ctx, share)
	s.readers.Store(group)
	return err
}

// PollReaders returns the readers' progress.
func (s *Service) PollReaders(poll ReaderPoll, update *ReaderUpdate) error {
	*update = s.readers.Load().getUpdate(poll.RequiredRevision)
	return nil
}

// TakeReaderProblems returns the readers' problems since its last call.
func (s *Service) TakeReaderProblems(_ None, problems *Problems) error {
	*problems = s.readers.Load().problems.TakeProblems()
	return nil
}

// RequestProgress makes the readers request progress notifications from now on,
// so that one with no events also learns how far its watch has come.
func (s *Service) RequestProgress(_ None, _ *None) error {
	s.readers.Load().startProgressRequests()
	return nil
}

// FinishReaders stops the readers, and returns their records.
func (s *Service) FinishReaders(_ None, result *ReaderResult) error {
	*result = s.readers.Load().stopReaders()
	return nil
}

// ListAllKeys lists every prefix once from config.Endpoints.
func (s *Service) ListAllKeys(config Config, result *ReaderResult) (err error) {
	*result, err = listAllKeys(s.ctx, config)
	return err
}

// StartEmptyServer serves package emptyserver's handlers until the process ends.
func (s *Service) StartEmptyServer(config Config, endpoint *string) (err error) {
	s.ballast = make([]byte, emptyServerBallastBytes)
	*endpoint, err = emptyserver.Start(s.ctx, config.Traffic)
	return err
}

// GetCPUTime returns the CPU time of this process.
func (s *Service) GetCPUTime(_ None, cpuTime *time.Duration) error {
	*cpuTime = GetCPUTime()
	return nil
}
