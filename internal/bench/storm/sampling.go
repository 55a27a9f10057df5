package storm

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/tools/localcluster"
)

// maxControllerLag is how far behind the writes a controller's watch may be at the end of the storm.
const maxControllerLag = time.Second

// takeSample collects the clients' records and the members' usage. It fails if
// the cluster cannot continue.
func (s *session) takeSample(ctx context.Context) (sample, error) {
	update, err := s.heartbeats.PollWriters(ctx, s.writer)
	if err != nil {
		return sample{}, err
	}
	s.run.Writes = append(s.run.Writes, update.Writes...)
	s.offeredWrites = append(s.offeredWrites, update.OfferedWrites...)
	s.pointReads = s.appendReads(s.pointReads, update.PointReads)
	s.renewals = append(s.renewals, update.Renewals...)
	s.expiredLeaseCount += update.ExpiredLeaseCount
	s.terms = append(s.terms, update.Terms...)
	s.compactionCount += update.CompactionCount
	s.addProblems(update.Problems)
	for _, write := range update.Writes {
		if write.Outcome == history.OutcomeApplied {
			s.latestRevision = max(s.latestRevision, write.Revision)
		}
	}
	for _, write := range update.OfferedWrites {
		if write.IsAcknowledged {
			s.acknowledgedCount++
		}
	}
	latest := sample{
		time: s.clock.GetTime(), writerCPUTime: update.CPUTime, latestRevision: s.latestRevision,
		acknowledgedCount: s.acknowledgedCount, offeredCount: len(s.offeredWrites), recordedWriteCount: len(s.run.Writes),
	}
	if latest.members, err = s.readMemberUsage(); err != nil {
		return sample{}, err
	}
	latest.host = readHostCPUTimes()
	if s.writeStartTime != 0 {
		// The first sample at or after a time has every revision acknowledged by that time.
		requiredRevision := s.findSample(latest.time - maxControllerLag).latestRevision
		if latest.watchers, err = s.pollReaders(ctx, s.watchers, 0); err == nil && s.controllers != nil {
			latest.controllers, err = s.pollReaders(ctx, s.controllers, requiredRevision)
		}
		if err != nil {
			return sample{}, err
		}
	}
	if latest.time-s.lastProgress.time >= progressInterval {
		latest.diskUseBytes = s.measureDiskUse()
		s.logSample(latest, s.lastProgress)
		s.lastProgress = latest
	}
	s.samples = append(s.samples, latest)
	if s.diskLimit.bytesPerSecond > 0 && latest.time-s.diskLimit.lastUpdate.time >= diskLimitInterval {
		err = s.updateDiskLimits(latest)
	}
	return latest, errors.Join(err, s.checkFreeSpace())
}

// hostCPUTimes divides the time of the CPUs on which this process may run: busy with any program, idle, or withheld by the hypervisor.
type hostCPUTimes struct{ busySeconds, idleSeconds, stealSeconds float64 }

// readHostCPUTimes returns zeros on a system without /proc.
func readHostCPUTimes() (times hostCPUTimes) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return times
	}
	stat, _ := fileSystem.Stat()
	process, _ := fileSystem.Self()
	status, _ := process.NewStatus()
	for _, cpuIndex := range status.CpusAllowedList {
		cpu := stat.CPU[int64(cpuIndex)]
		times.busySeconds += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		times.idleSeconds += cpu.Idle + cpu.Iowait
		times.stealSeconds += cpu.Steal
	}
	return times
}

func (s *session) pollReaders(ctx context.Context, process *clients.ProcessPool, requiredRevision int64) (clients.ReaderUpdate, error) {
	problems, err := process.TakeReaderProblems(ctx)
	if err != nil {
		return clients.ReaderUpdate{}, err
	}
	s.addProblems(problems)
	return process.PollReaders(ctx, requiredRevision)
}

func (s *session) readMemberUsage() (usages []localcluster.Usage, err error) {
	if s.cluster == nil {
		return s.scraper.getUsages(), nil
	}
	var exitErrors []error
	members := s.cluster.GetMembers()
	for _, member := range members {
		usage, err := member.GetUsage()
		if err != nil {
			return nil, err
		}
		usages = append(usages, usage)
		if err := member.GetExitError(); err != nil {
			exitErrors = append(exitErrors, fmt.Errorf("after %d OOM kills, %w", usage.OOMKillCount, err))
		}
	}
	if 2*len(exitErrors) >= len(members) {
		return nil, fmt.Errorf("the cluster has lost its quorum: %w", errors.Join(exitErrors...))
	}
	return usages, nil
}

// findSample returns the first sample at or after sampleTime, or else the last.
func (s *session) findSample(sampleTime time.Duration) sample {
	return s.samples[s.findSampleIndex(sampleTime)]
}

func (s *session) findSampleIndex(sampleTime time.Duration) int {
	return sort.Search(len(s.samples)-1, func(i int) bool { return s.samples[i].time >= sampleTime })
}

func (s sample) getServerCPUTime() (total time.Duration) {
	for _, member := range s.members {
		total += member.CPUTime
	}
	return total
}

// getControllerCPUTimeSince returns zero if new processes have replaced those of earlier.
func (s sample) getControllerCPUTimeSince(earlier sample) time.Duration {
	return max(0, s.controllers.CPUTime-earlier.controllers.CPUTime)
}

func (s sample) getClientCPUTimeSince(earlier sample) time.Duration {
	return s.writerCPUTime - earlier.writerCPUTime + s.watchers.CPUTime - earlier.watchers.CPUTime + s.getControllerCPUTimeSince(earlier)
}

func (s *session) logSample(latest, earlier sample) {
	seconds := (latest.time - earlier.time).Seconds()
	line := fmt.Sprintf("%d of %d keys", min(latest.recordedWriteCount, s.run.Keyspace.GetKeyCount()), s.run.Keyspace.GetKeyCount())
	if s.writeStartTime != 0 {
		writes := summarizeWrites(s.offeredWrites[earlier.offeredCount:latest.offeredCount])
		line = fmt.Sprintf("%.0f writes/s, p99 %.0f ms, %d failed", float64(writes.AcknowledgedCount)/seconds, writes.Latency.P99Milliseconds, writes.FailedCount)
	}
	if controllers := latest.controllers; controllers.ListedBytes > 0 {
		line += fmt.Sprintf("; %s at %.2f GB/s, %d listed, %d current", humanize.Bytes(uint64(controllers.ListedBytes)),
			float64(max(0, controllers.ListedBytes-earlier.controllers.ListedBytes))/1e9/seconds, controllers.ListedCount, controllers.CurrentCount)
	}
	line += fmt.Sprintf("; clients %.1f cores", latest.getClientCPUTimeSince(earlier).Seconds()/seconds)
	if len(latest.members) > 0 && len(earlier.members) > 0 {
		line += fmt.Sprintf("; servers %.1f cores, MiB", (latest.getServerCPUTime()-earlier.getServerCPUTime()).Seconds()/seconds)
		for _, member := range latest.members {
			line += fmt.Sprintf(" %d", member.GetNonReclaimableBytes()/humanize.MiByte)
		}
	}
	if latest.diskUseBytes > 0 {
		line += fmt.Sprintf("; disk %.1f GB", float64(latest.diskUseBytes)/1e9)
	}
	s.logProgress("%s", line)
}
