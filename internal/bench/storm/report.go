package storm

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"levee.example/levee/internal/bench/workload"
)

// The limits of a valid run. The first also ensures that at least 99% of the
// offered writes are acknowledged, because every other write counts as failed.
const (
	maxFailedWriteFraction     = 0.001
	maxWriteP99Milliseconds    = 1000
	maxWatchLagP99Milliseconds = 2000
)

// Report is the result of a run. A storm with a stopped follower has both Storm and CatchUp.
type Report struct {
	// Name is that of a storm of the set.
	Name    string `json:"name,omitempty"`
	IsValid bool   `json:"valid"`
	// InvalidReasons is empty if IsValid is true.
	InvalidReasons []string       `json:"invalid_reasons"`
	Storm          *StormResult   `json:"storm,omitempty"`
	CatchUp        *CatchUpResult `json:"catch_up,omitempty"`
	Bound          Bound          `json:"bound,omitzero"`
	// RooflinePhase is the same storm on the roofline server. Its latencies are those of the clients and the machine.
	RooflinePhase Phase `json:"roofline_phase,omitzero"`
	// Repeats holds the storms after the first.
	Repeats []*StormResult `json:"repeats,omitempty"`
	// Phases begins with the warm-up.
	Phases      []Phase `json:"phases"`
	LoadSeconds float64 `json:"load_seconds"`

	// MemoryPeaks covers the time from the first byte loaded, or from the end of the cluster's previous storm.
	MemoryPeaks []MemoryPeak `json:"memory_peaks,omitempty"`
	// MemoryLimitBytes is zero unless cgroups enforced it.
	MemoryLimitBytes  int64 `json:"memory_limit_bytes"`
	OOMKillCount      int64 `json:"oom_kills"`
	LeaderChangeCount int   `json:"leader_changes"`
	CompactionCount   int   `json:"compactions"`
	// RelistCount is the number of watches that compaction ended.
	RelistCount           int `json:"relists"`
	watcherRelistCount    int
	controllerMemberCount int
	ExpiredLeaseCount     int            `json:"expired_leases"`
	ErrorCounts           map[string]int `json:"errors"`
	// DatabaseSizeBytes is the largest dbSize in the members' Status after a storm. etcd compares it with its quota.
	DatabaseSizeBytes int64 `json:"database_size_bytes,omitempty"`

	// Verified and WrongAnswers cover all storms of one cluster.
	Verified     VerifiedCounts `json:"verified"`
	WrongAnswers []string       `json:"wrong_answers"`

	ServerCommand []string         `json:"server_command,omitempty"`
	Endpoints     []string         `json:"endpoints"`
	CPUCount      int              `json:"cpus"`
	Traffic       workload.Traffic `json:"traffic"`
	// Parameters describes a storm's data, clients and limits.
	Parameters []string `json:"parameters,omitempty"`
}

// VerifiedCounts counts the answers that were compared with the write history.
type VerifiedCounts struct {
	WriteCount    int   `json:"writes"`
	ListCount     int   `json:"lists"`
	ReadCount     int   `json:"probe_reads"`
	KeyValueCount int64 `json:"listed_keys"`
	WatchCount    int   `json:"watches"`
	EventCount    int64 `json:"events"`
}

// newReport returns the part of a report that all scenarios share, with the
// reasons that make any run invalid. The caller adds its own, and sets IsValid.
func (s *session) newReport(phases ...Phase) *Report {
	report := &Report{
		InvalidReasons:    append([]string{}, s.failures...),
		Phases:            phases,
		LoadSeconds:       s.loadDuration.Seconds(),
		LeaderChangeCount: max(0, len(s.terms)-1),
		CompactionCount:   s.compactionCount,
		RelistCount:       s.relistCount,
		ErrorCounts:       s.problems.ErrorCounts,
		Endpoints:         s.getAllEndpoints(),
		CPUCount:          runtime.NumCPU(),
		Traffic:           s.options.Traffic,
	}
	report.controllerMemberCount = len(s.config.GetControllerEndpoints())
	if len(s.samples) > 0 {
		first, last := s.reportStart.watchers, s.samples[len(s.samples)-1].watchers
		report.watcherRelistCount, report.ExpiredLeaseCount = last.RelistCount-first.RelistCount, s.expiredLeaseCount+last.ExpiredLeaseCount-first.ExpiredLeaseCount
		report.RelistCount += report.watcherRelistCount
		report.MemoryPeaks = findMemoryPeaks(s.samples[s.findSampleIndex(s.reportStart.time):])
	}
	if s.cluster != nil {
		report.ServerCommand = slices.Concat(s.options.Cluster.Command, s.options.Cluster.ExtraArguments)
		if s.cluster.HasCgroups() {
			report.MemoryLimitBytes = s.options.Cluster.MemoryLimitBytes
		}
		for _, member := range s.cluster.GetMembers() {
			usage, err := member.GetUsage()
			report.OOMKillCount += usage.OOMKillCount
			if err = errors.Join(err, member.GetExitError()); err != nil {
				report.addInvalidReason("%v", err)
			}
		}
	}
	s.addVerification(report)
	if report.OOMKillCount > 0 {
		report.addInvalidReason("%d OOM kills", report.OOMKillCount)
	}
	if report.ExpiredLeaseCount > 0 {
		report.addInvalidReason("%d renewed leases expired", report.ExpiredLeaseCount)
	}
	return report
}

// addVerification adds the wrong answers and the verified counts of the whole session.
func (s *session) addVerification(report *Report) {
	if report.WrongAnswers = append([]string{}, s.problems.Violations...); len(report.WrongAnswers) > 0 {
		report.addInvalidReason("the cluster gave wrong answers")
	}
	if !s.isVerified {
		return
	}
	report.Verified = VerifiedCounts{WriteCount: len(s.run.Writes), ListCount: len(s.run.Lists) - s.recordedReadCount, ReadCount: s.recordedReadCount, WatchCount: len(s.run.Watches)}
	for _, list := range s.run.Lists {
		report.Verified.KeyValueCount += list.Summary.Count
	}
	for _, watch := range s.run.Watches {
		report.Verified.EventCount += watch.Summary.Count
	}
}

// resetReportCounters makes the next report begin at the latest sample.
func (s *session) resetReportCounters() {
	s.reportStart, s.terms = s.samples[len(s.samples)-1], s.terms[max(0, len(s.terms)-1):]
	s.relistCount, s.compactionCount, s.expiredLeaseCount, s.problems.ErrorCounts, s.failures = 0, 0, 0, map[string]int{}, nil
}

const stormPhaseName = "storm"

// GetWarmUpPhase returns the zero Phase if the warm-up did not end.
func (r *Report) GetWarmUpPhase() Phase {
	if len(r.Phases) == 0 {
		return Phase{}
	}
	return r.Phases[0]
}

// GetStormPhase returns the zero Phase if no storm began.
func (r *Report) GetStormPhase() Phase {
	if index := slices.IndexFunc(r.Phases, func(phase Phase) bool { return phase.Name == stormPhaseName }); index >= 0 {
		return r.Phases[index]
	}
	return Phase{}
}

func (r *Report) addInvalidReason(format string, arguments ...any) {
	r.InvalidReasons = append(r.InvalidReasons, fmt.Sprintf(format, arguments...))
}

// checkRenewalCounts applies with a fault too, because a failed renewal is sent again.
func (r *Report) checkRenewalCounts() {
	for _, phase := range r.Phases {
		dueCount := r.Traffic.GetRenewalsPerSecond() * phase.Seconds
		if count := phase.RenewalLatency.Count; float64(count+1) < (1-maxFailedWriteFraction)*dueCount {
			r.addInvalidReason("%s: only %d of %.0f lease renewals were acknowledged", phase.Name, count, dueCount)
		}
	}
}

// checkUndisturbedService applies the limits of a run whose clients no fault should affect.
func (r *Report) checkUndisturbedService() {
	if count := r.watcherRelistCount; count > 0 {
		r.addInvalidReason("compaction ended %d watches of long-lived watchers", count)
	}
	if r.LeaderChangeCount > 0 {
		r.addInvalidReason("%d leader changes", r.LeaderChangeCount)
	}
	for _, phase := range r.Phases {
		if writes := phase.Writes; float64(writes.FailedCount) > maxFailedWriteFraction*float64(writes.OfferedCount) {
			r.addInvalidReason("%s: %d of %d writes failed, over %g%%", phase.Name, writes.FailedCount, writes.OfferedCount, 100*maxFailedWriteFraction)
		}
		if p99 := phase.Writes.Latency.P99Milliseconds; p99 > maxWriteP99Milliseconds {
			r.addInvalidReason("%s: write p99 is %.0f ms, over %d ms", phase.Name, p99, maxWriteP99Milliseconds)
		}
		if p99 := phase.RenewalLatency.P99Milliseconds; p99 > maxWriteP99Milliseconds {
			r.addInvalidReason("%s: lease renewal p99 is %.0f ms, over %d ms", phase.Name, p99, maxWriteP99Milliseconds)
		}
		if p99 := phase.WatchLag.P99Milliseconds; p99 > maxWatchLagP99Milliseconds {
			r.addInvalidReason("%s: watch lag p99 is %.0f ms, over %d ms", phase.Name, p99, maxWatchLagP99Milliseconds)
		}
	}
}
