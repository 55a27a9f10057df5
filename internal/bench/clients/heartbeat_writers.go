package clients

import (
	"context"
	"errors"
	"time"

	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
)

// writesPerProcess keeps a process that sends writes at about 2.5 cores.
const writesPerProcess = 16_000

// GetHeartbeatProcessCount returns the number of processes that send the heartbeats. With zero, the writer sends them.
func (c Config) GetHeartbeatProcessCount() int { return c.Traffic.WritesPerSecond / writesPerProcess }

// OpenHeartbeatWriter connects a process that sends a share of the heartbeats. It must precede the load.
func (s *Service) OpenHeartbeatWriter(share Share, _ *None) error {
	// writeIDBits gives each process disjoint write IDs.
	const writeIDBits = 48
	config := share.Config
	// Heartbeats are synthetic in every data set, so this process needs no Kubernetes objects.
	config.Traffic.DataSet = workload.DataSetSynthetic
	opened, err := openWriter(s.ctx, config, uint64(share.Index+1)<<writeIDBits)
	if err != nil {
		return err
	}
	s.tuneRuntime(config, 2*share.Count+config.Traffic.WritesPerSecond/writesPerThread, share.Count)
	s.writer.Store(opened)
	return nil
}

var errWriterNotOpen = errors.New("OpenHeartbeatWriter was not called")

// OpenHeartbeatWriter calls Service.OpenHeartbeatWriter.
func (s *RemoteService) OpenHeartbeatWriter(share Share, _ *None) error {
	return s.startShare(RoleHeartbeats, share, func(share Share, _ int) error { return s.local.OpenHeartbeatWriter(share, nil) })
}

// StartWrites calls Service.StartWrites for a share of the heartbeats.
func (s *RemoteService) StartWrites(schedule WriteSchedule, _ *None) error {
	if s.local.writer.Load() == nil {
		return errWriterNotOpen
	}
	if err := schedule.Traffic.Validate(); err != nil {
		return err
	}
	schedule.IsHeartbeatProcess = true
	return s.local.StartWrites(schedule, nil)
}

// PollWriter calls Service.PollWriter.
func (s *RemoteService) PollWriter(poll WriterPoll, update *WriterUpdate) error {
	opened := s.local.writer.Load()
	if opened == nil {
		return errWriterNotOpen
	}
	opened.clockOffset.Store(int64(s.addClockSample(poll.SendTime, opened.clock)))
	return s.local.PollWriter(poll, update)
}

// StopWrites calls Service.StopWrites.
func (s *RemoteService) StopWrites(_ None, revision *int64) error {
	if s.local.writer.Load() == nil {
		return errWriterNotOpen
	}
	s.isFinished.Store(true)
	return s.local.StopWrites(None{}, revision)
}

// OpenHeartbeatWriters calls Service.OpenHeartbeatWriter in every process.
func (p *ProcessPool) OpenHeartbeatWriters(ctx context.Context, config Config) error {
	return p.startShares(ctx, "OpenHeartbeatWriter", Share{Config: config})
}

// StartWrites gives each process an equal share of the heartbeats of traffic, and writer the remaining writes.
func (p *ProcessPool) StartWrites(ctx context.Context, writer *Process, traffic workload.Traffic, startTime time.Duration) error {
	schedule := WriteSchedule{Traffic: traffic, StartTime: startTime, HeartbeatProcessCount: len(p.processes)}
	_, err := callAllProcesses[None](ctx, p, "StartWrites", func(index int) any {
		share := schedule
		share.IsHeartbeatProcess, share.HeartbeatProcessIndex = true, index
		return share
	})
	return errors.Join(err, writer.StartWrites(ctx, schedule))
}

// PollWriters returns the new records of the pool's processes and of writer together.
func (p *ProcessPool) PollWriters(ctx context.Context, writer *Process) (WriterUpdate, error) {
	updates, err := callAllProcesses[WriterUpdate](ctx, p, "PollWriter", func(int) any { return WriterPoll{SendTime: p.clock.GetTime()} })
	if err != nil {
		return WriterUpdate{}, err
	}
	var poll WriterPoll
	replyTime := p.clock.GetTime()
	for _, update := range updates {
		for index := range update.Writes {
			// Another machine's clock must not make a list look stale. The writer's own acknowledgements keep that check exact.
			write := &update.Writes[index]
			if write.EndTime = replyTime; write.Outcome == history.OutcomeApplied {
				poll.AcknowledgedRevisions = append(poll.AcknowledgedRevisions, write.Revision)
			}
		}
	}
	total, err := writer.PollWriter(ctx, poll)
	for _, update := range updates {
		total.Writes, total.OfferedWrites = append(total.Writes, update.Writes...), append(total.OfferedWrites, update.OfferedWrites...)
		total.Problems.AddProblems(update.Problems)
		total.CPUTime += update.CPUTime
	}
	return total, err
}

// StopWrites stops the pool's processes and writer, and returns a revision that follows every acknowledged write.
func (p *ProcessPool) StopWrites(ctx context.Context, writer *Process) (revision int64, err error) {
	if _, err := callAllProcesses[int64](ctx, p, "StopWrites", newNone); err != nil {
		return 0, err
	}
	return writer.StopWrites(ctx)
}
