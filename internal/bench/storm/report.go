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

// Report is the result of a run. Exactly one of Storm and CatchUp is set.
type Report struct {
	IsValid bool `json:"valid"`
	// InvalidReasons is empty if IsValid is true.
	InvalidReasons []string       `json:"invalid_reasons"`
	Storm          *StormResult   `json:"storm,omitempty"`
	CatchUp        *CatchUpResult `json:"catch_up,omitempty"`
	// Repeats holds the storms after the first.
	Repeats []*StormResult `json:"repeats,omitempty"`
	// Phases begins with the warm-up.
	Phases      []Phase `json:"phases"`
	LoadSeconds float64 `json:"load_seconds"`

	// MemoryPeaks covers the whole run, from the first byte loaded.
	MemoryPeaks []MemoryPeak `json:"memory_peaks,omitempty"`
	// MemoryLimitBytes is zero unless cgroups enforced it.
	MemoryLimitBytes  int64 `json:"memory_limit_bytes"`
	OOMKillCount      int64 `json:"oom_kills"`
	LeaderChangeCount int   `json:"leader_changes"`
	CompactionCount   int   `json:"compactions"`
	// RelistCount is the number of watches that compaction ended.
	RelistCount int            `json:"relists"`
	ErrorCounts map[string]int `json:"errors"`

	Verified     VerifiedCounts `json:"verified"`
	WrongAnswers []string       `json:"wrong_answers"`

	ServerCommand []string         `json:"server_command,omitempty"`
	Endpoints     []string         `json:"endpoints"`
	CPUCount      int              `json:"cpus"`
	Traffic       workload.Traffic `json:"traffic"`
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
		MemoryPeaks:       findMemoryPeaks(s.samples),
		LeaderChangeCount: max(0, len(s.terms)-1),
		CompactionCount:   s.compactionCount,
		RelistCount:       s.relistCount,
		ErrorCounts:       s.problems.ErrorCounts,
		WrongAnswers:      append([]string{}, s.problems.Violations...),
		Endpoints:         s.getAllEndpoints(),
		CPUCount:          runtime.NumCPU(),
		Traffic:           s.options.Traffic,
	}
	if s.isVerified {
		report.Verified = VerifiedCounts{WriteCount: len(s.run.Writes), ListCount: len(s.run.Lists) - len(s.probeReads), ReadCount: len(s.probeReads), WatchCount: len(s.run.Watches)}
		for _, list := range s.run.Lists {
			report.Verified.KeyValueCount += list.Summary.Count
		}
		for _, watch := range s.run.Watches {
			report.Verified.EventCount += watch.Summary.Count
		}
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
	if len(report.WrongAnswers) > 0 {
		report.addInvalidReason("the cluster gave wrong answers")
	}
	if report.OOMKillCount > 0 {
		report.addInvalidReason("%d OOM kills", report.OOMKillCount)
	}
	return report
}

func (r *Report) addInvalidReason(format string, arguments ...any) {
	r.InvalidReasons = append(r.InvalidReasons, fmt.Sprintf(format, arguments...))
}

// checkUndisturbedService applies the limits of a run whose clients no fault should affect.
func (s *session) checkUndisturbedService(r *Report) {
	if count := s.watcherResult.RelistCount; count > 0 {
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
		if p99 := phase.WatchLag.P99Milliseconds; p99 > maxWatchLagP99Milliseconds {
			r.addInvalidReason("%s: watch lag p99 is %.0f ms, over %d ms", phase.Name, p99, maxWatchLagP99Milliseconds)
		}
	}
}
