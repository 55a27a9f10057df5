package writes

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/tools/exposition"
)

// Report describes the writes that ended after the warm-up.
type Report struct {
	WritesPerSecond float64       `json:"writes_per_second"`
	Latency         storm.Latency `json:"latency"`
	// ErrorCounts counts the failed writes by their status and message.
	ErrorCounts map[string]int `json:"errors"`
	Members     []MemberCost   `json:"members"`
	// CompactionCount and EventCount include the warm-up.
	CompactionCount int     `json:"compactions"`
	EventCount      int64   `json:"events"`
	RestartSeconds  float64 `json:"restart_seconds,omitempty"`
}

// MemberCost is what one member spent for each acknowledged write of the cluster.
type MemberCost struct {
	IsLeader        bool    `json:"leader"`
	CoreCount       float64 `json:"cores"`
	CPUMicroseconds float64 `json:"cpu_us"`
	LogBytes        float64 `json:"log_bytes"`
	// IndexBytes and ValueBytes are the writes of Levee's store.
	IndexBytes float64 `json:"index_bytes"`
	ValueBytes float64 `json:"value_bytes"`
	// DiskBytes is the kernel's count, and is zero for a member that the run did not start.
	DiskBytes float64 `json:"disk_bytes"`
}

// counters is the difference of two samples of a member.
type counters struct {
	before, after exposition.Families
	diskBytes     int64
}

func (c counters) divideByWrites(writeCount int64, duration time.Duration) MemberCost {
	divisor := float64(max(writeCount, 1))
	getChange := func(name string) float64 { return c.after.SumSeries(name) - c.before.SumSeries(name) }
	cpuSeconds := getChange("process_cpu_seconds_total")
	return MemberCost{
		IsLeader: c.after.SumSeries("etcd_server_is_leader") == 1, CoreCount: cpuSeconds / duration.Seconds(), CPUMicroseconds: 1e6 * cpuSeconds / divisor,
		LogBytes:   max(getChange("levee_log_written_bytes_total"), getChange("etcd_disk_wal_write_bytes_total")) / divisor,
		IndexBytes: getChange("levee_mvcc_index_written_bytes_total") / divisor, ValueBytes: getChange("levee_mvcc_value_store_written_bytes_total") / divisor,
		DiskBytes: float64(c.diskBytes) / divisor,
	}
}

// measureMembers samples each member at both ends of interval.
func (r *run) measureMembers(ctx context.Context, interval timeInterval) ([]counters, error) {
	tlsConfig, err := r.config.Certificate.NewClientTLS()
	if err != nil {
		return nil, err
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	defer client.CloseIdleConnections()
	results := make([]counters, len(r.config.Endpoints))
	group, ctx := errgroup.WithContext(ctx)
	for index, endpoint := range r.config.Endpoints {
		sampleAt := func(sampleTime time.Time) (families exposition.Families, diskBytes int64, err error) {
			if err := wait.SleepFor(ctx, time.Until(sampleTime)); err != nil {
				return nil, 0, err
			}
			if families, err = exposition.FetchFamilies(ctx, client, endpoint); err != nil || r.cluster == nil {
				return families, 0, err
			}
			usage, err := r.cluster.GetMembers()[index].GetUsage()
			return families, usage.DiskWriteBytes, err
		}
		group.Go(func() error {
			before, bytesBefore, err := sampleAt(interval.start)
			if err != nil {
				return err
			}
			if r.ProfileDirectory != "" {
				group.Go(func() error {
					return clients.SaveCPUProfile(ctx, client, endpoint, r.Duration, filepath.Join(r.ProfileDirectory, fmt.Sprintf("member%d.pprof", index)))
				})
			}
			after, bytesAfter, err := sampleAt(interval.end)
			results[index] = counters{before, after, bytesAfter - bytesBefore}
			return err
		})
	}
	return results, group.Wait()
}

// FormatTable returns the report as text.
func (r *Report) FormatTable() string {
	text := fmt.Sprintf("%.0f writes/s; p50 %.1f ms, p99 %.1f ms, maximum %.1f ms; %d compactions; %d verified events\n",
		r.WritesPerSecond, r.Latency.P50Milliseconds, r.Latency.P99Milliseconds, r.Latency.MaxMilliseconds, r.CompactionCount, r.EventCount)
	lines := []string{"member       cores  CPU us/write  bytes/write: log  index  values   disk  disk/log"}
	for index, m := range r.Members {
		role := map[bool]string{true: "leader"}[m.IsLeader]
		lines = append(lines, fmt.Sprintf("%-2d %-7s %7.2f %13.1f %17.0f %6.0f %7.0f %6.0f %9.2f",
			index, role, m.CoreCount, m.CPUMicroseconds, m.LogBytes, m.IndexBytes, m.ValueBytes, m.DiskBytes, m.DiskBytes/m.LogBytes))
	}
	for _, message := range slices.Sorted(maps.Keys(r.ErrorCounts)) {
		lines = append(lines, fmt.Sprintf("%d writes failed: %q", r.ErrorCounts[message], message))
	}
	if r.RestartSeconds > 0 {
		lines = append(lines, fmt.Sprintf("restart after SIGKILL: %.2f s", r.RestartSeconds))
	}
	return text + strings.Join(lines, "\n") + "\n"
}
