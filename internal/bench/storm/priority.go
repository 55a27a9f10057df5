package storm

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/workload"
)

const (
	tenantProbeBytes = 60e6
	// tenantProbePause is the time between two probes of one tenant.
	tenantProbePause = time.Second
	// tenantProbeStream is distinct from the workload's random streams.
	tenantProbeStream = 1 << 33
)

// TenantResult holds the times in which one tenant has connected, listed tenantProbeBytes and brought a watch up to date.
type TenantResult struct {
	Priority string `json:"priority"`
	// IdleSeconds is the median of the probes that ended before the storm, or zero if none did.
	IdleSeconds float64 `json:"idle_seconds"`
	// StormSeconds has the probes that overlapped the storm, in order.
	StormSeconds []float64 `json:"storm_seconds"`
}

// usePriorities needs TLS, because a tenant is a certificate name. Each name is its tenant's priority.
func (d *definition) usePriorities() {
	d.Cluster.UsesTLS, d.Cluster.ClientNames = true, []string{"high", "normal", "low"}
}

// tenantProber restarts one controller for each of Cluster.ClientNames again and again, beside the storm's controllers.
type tenantProber struct {
	process    *clients.Process
	task       *backgroundTask
	isStopping atomic.Bool
	// probes is indexed like Cluster.ClientNames. It belongs to task until that is done.
	probes [][]timedProbe
}

type timedProbe struct {
	clients.TenantProbe
	startTime time.Duration
}

// startTenantProbes sets r.prober if the storm has tenants. The caller must call r.prober.close.
func (r *stormRun) startTenantProbes(ctx context.Context) error {
	names := r.options.Cluster.ClientNames
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if err := r.config.SetTenantPriority(ctx, name, name); status.Code(err) == codes.Unimplemented {
			r.logProgress("the server has no tenants, so %q has no priority", name)
		} else if err != nil {
			return fmt.Errorf("create tenant %q: %w", name, err)
		}
	}
	process, err := clients.StartProcess(r.options.ClientCommand)
	if err != nil {
		return err
	}
	// warmUpNewCluster has reported this error for the writer.
	_ = process.RaisePriority(ctx)
	prober, config := &tenantProber{process: process, probes: make([][]timedProbe, len(names))}, r.config
	prober.task = startTask(ctx, func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		for index, name := range names {
			tenantConfig := config
			tenantConfig.Certificate = config.Certificate.GetNamed(name)
			group.Go(func() error { return prober.probeRepeatedly(ctx, tenantConfig, index) })
		}
		return group.Wait()
	})
	r.prober = prober
	return nil
}

// probeRepeatedly draws a new range for each probe, and uses the members in turn.
func (p *tenantProber) probeRepeatedly(ctx context.Context, config clients.Config, tenantIndex int) error {
	traffic, clock := config.Traffic, clients.NewClock(config.Epoch)
	random := rand.New(rand.NewPCG(traffic.Seed, tenantProbeStream+uint64(tenantIndex)))
	// The offset keeps the tenants' idle probes apart.
	pause := tenantProbePause * time.Duration(tenantIndex) / time.Duration(len(p.probes))
	for probeIndex := 0; wait.SleepFor(ctx, pause) == nil && (probeIndex == 0 || !p.isStopping.Load()); probeIndex++ {
		prefixRange := traffic.GetKeyspace().GetPrefixRange(random.IntN(traffic.ObjectPrefixCount))
		keyCount := min(max(1, tenantProbeBytes/traffic.MeanObjectSizeBytes), prefixRange.End-prefixRange.First)
		first := prefixRange.First + random.IntN(prefixRange.End-prefixRange.First-keyCount+1)
		request := clients.TenantProbeRequest{Config: config, Range: workload.KeyRange{First: first, End: first + keyCount}, MemberIndex: tenantIndex + probeIndex}
		startTime := clock.GetTime()
		probe, err := clients.CallService[clients.TenantProbe](ctx, p.process, "ProbeTenant", request)
		if err != nil {
			return err
		}
		p.probes[tenantIndex], pause = append(p.probes[tenantIndex], timedProbe{probe, startTime}), tenantProbePause
	}
	return ctx.Err()
}

// close accepts a nil p.
func (p *tenantProber) close() {
	if p != nil {
		_ = p.task.stopTask() // finishTenantProbes reports it, unless the run has failed earlier.
		p.process.Close()
	}
}

// finishTenantProbes waits for the running probes, and adds the figures to the first round.
func (r *stormRun) finishTenantProbes(ctx context.Context) error {
	if r.prober == nil {
		return nil
	}
	r.prober.isStopping.Store(true)
	deadline := r.clock.GetTime() + r.options.DrainTimeout
	err := r.pollUntil(ctx, func(latest sample) bool { return r.prober.task.isDone() || latest.time > deadline })
	if probeErr := r.prober.task.stopTask(); probeErr != nil {
		r.addFailure(fmt.Errorf("a tenant's probe did not end: %w", probeErr))
	}
	storm := r.rounds[0]
	for index, probes := range r.prober.probes {
		result := TenantResult{Priority: r.options.Cluster.ClientNames[index]}
		var idleSeconds []float64
		for _, probe := range probes {
			if r.addReaderResult(probe.Records); probe.startTime+probe.Duration < storm.startTime {
				idleSeconds = append(idleSeconds, probe.Duration.Seconds())
			} else if probe.startTime < storm.endTime {
				result.StormSeconds = append(result.StormSeconds, probe.Duration.Seconds())
			}
		}
		result.IdleSeconds, _ = getMedianAndMaximum(idleSeconds)
		storm.result.Tenants = append(storm.result.Tenants, result)
	}
	return err
}

func getMedianAndMaximum(values []float64) (median, maximum float64) {
	if len(values) == 0 {
		return 0, 0
	}
	sorted := slices.Sorted(slices.Values(values))
	return sorted[len(sorted)/2], sorted[len(sorted)-1]
}

func formatTenants(tenants []TenantResult) string {
	var descriptions []string
	for _, tenant := range tenants {
		median, maximum := getMedianAndMaximum(tenant.StormSeconds)
		descriptions = append(descriptions, fmt.Sprintf("%s %.2f/%.2f/%.2f (%d)", tenant.Priority, tenant.IdleSeconds, median, maximum, len(tenant.StormSeconds)))
	}
	return "idle/median/worst s (probes): " + strings.Join(descriptions, ", ")
}
