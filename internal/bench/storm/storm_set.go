package storm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"levee.example/levee/internal/bench/workload"
)

const (
	// AllStormsName stands for every name of GetStormNames.
	AllStormsName   = "all"
	randomStormName = "random"
)

// definition is a storm under construction. It begins as the plain storm at scale.
type definition struct {
	StormOptions
	scale float64
}

type namedStorm struct {
	name      string
	configure func(*definition)
}

// getNamedStorms returns the storm set. Among storms that share a cluster, one that may never end is the last.
func getNamedStorms() []namedStorm {
	return []namedStorm{
		{"plain", func(*definition) {}},
		{"production", (*definition).useProduction},
		{"production-leader-kill", func(d *definition) {
			d.useProduction()
			d.killLeaderAtPeak()
		}},
		{"production-cloud-disk", func(d *definition) {
			d.useProduction()
			d.limitDisks()
		}},
		{"slow-member", func(d *definition) {
			d.useProduction()
			d.limitOneFollower()
		}},
		{"kubernetes", (*definition).useKubernetes},
		{"kubernetes-cloud-disk", func(d *definition) {
			d.useKubernetes()
			d.limitDisks()
		}},
		{"incompressible", func(d *definition) {
			d.Traffic.CompressionRatio, d.Traffic.ObjectCount = 1, workload.ScaleCount(1_200_000, d.scale)
			d.mixControllers()
		}},
		{"compressed-pods", func(d *definition) {
			d.Traffic.SetDataSet(workload.DataSetPods)
			d.Traffic.ControllersUseCompression = true
		}},
		{"large-objects", func(d *definition) {
			d.Traffic.ObjectCount, d.Traffic.MeanObjectSizeBytes, d.Traffic.ObjectSizeSkew = workload.ScaleCount(400_000, d.scale), 15_000, 1.1
		}},
		{"small-memory", func(d *definition) { d.Cluster.MemoryLimitBytes = 512 << 20 }},
		{"small-pages", func(d *definition) { d.Traffic.PageSize = 500 }},
		{"large-pages", func(d *definition) { d.Traffic.PageSize = 10_000 }},
		{"namespaces", func(d *definition) { d.useSmallRanges(3000) }},
		{"cloud-disk", func(d *definition) {
			d.limitDisks()
			d.Traffic.ArrivalSpread = d.scaleDuration(arrivalSpread, 0)
		}},
		{"object-writes", func(d *definition) { d.Traffic.HeartbeatFraction = 0 }},
		{"small-members", (*definition).limitCores},
		{"priority", (*definition).usePriorities},
		{"warm", (*definition).useSavedViews},
		{randomStormName, (*definition).drawStorm},
	}
}

// GetStormNames returns the names of the storm set.
func GetStormNames() []string { return getNames(getNamedStorms()) }

func getNames(storms []namedStorm) (names []string) {
	for _, storm := range storms {
		names = append(names, storm.name)
	}
	return names
}

// ValidateStormNames returns an error for the first name that selects no storm.
func ValidateStormNames(names []string) error {
	for _, name := range names {
		if err := checkChoice("storm", name, slices.Concat(GetStormNames(), GetFleetStormNames(), []string{AllStormsName})...); err != nil {
			return err
		}
	}
	return nil
}

// NewStormSet returns the storms that names selects. plain holds the default traffic, with its counts
// multiplied by scale. Each random storm after the first adds 1 to the seed.
func NewStormSet(names []string, plain StormOptions, scale float64) (storms []StormOptions) {
	var randomCount uint64
	for _, name := range names {
		candidates := getNamedStorms()
		if name != AllStormsName {
			candidates = append(candidates, getFleetStorms()...)
		}
		for _, storm := range candidates {
			if name != storm.name && name != AllStormsName {
				continue
			}
			d := definition{plain, scale}
			d.Name, d.SharedWarmUp = storm.name, min(plain.Traffic.WarmUp, d.scaleDuration(20*time.Second, 5*time.Second))
			if storm.name == randomStormName {
				if d.Traffic.Seed += randomCount; randomCount > 0 {
					d.Name = fmt.Sprintf("%s+%d", storm.name, randomCount)
				}
				randomCount++
			}
			storm.configure(&d)
			storms = append(storms, d.StormOptions)
		}
	}
	return storms
}

const arrivalSpread = 30 * time.Second

// scaleDuration shortens a duration with the data, as the time of a slow client or of a limited disk shortens.
func (d *definition) scaleDuration(duration, minimum time.Duration) time.Duration {
	return max(minimum, time.Duration(float64(duration)*min(1, d.scale)))
}

func (d *definition) mixControllers() {
	d.Traffic.ArrivalSpread, d.Traffic.MinRangeFraction, d.Traffic.SlowControllerFraction = d.scaleDuration(arrivalSpread, 0), 0.2, 0.1
}

func (d *definition) useSmallRanges(fullControllerCount int) {
	d.Traffic.ControllerCount, d.Traffic.SmallRangeCount = workload.ScaleCount(fullControllerCount, d.scale), 4
}

func (d *definition) useStockControllers() {
	d.Traffic.UsesStockControllers, d.Traffic.ControllersPerProcess = true, 10
}

// useFullHistory writes for the whole retention before the storm, so that compactions during it remove history.
func (d *definition) useFullHistory() {
	traffic := &d.Traffic
	traffic.Retention = d.scaleDuration(5*time.Minute, 30*time.Second)
	traffic.WarmUp, traffic.CompactionInterval = traffic.Retention, traffic.Retention/20
}

func (d *definition) useProduction() {
	d.Traffic.SetDataSet(workload.DataSetMix)
	d.Cluster.UsesTLS, d.Traffic.UsesStockWatchers = true, true
	d.Traffic.PageSize, d.Traffic.PaginatedFraction = 500, 0.5
	d.useStockControllers()
	d.mixControllers()
	d.useFullHistory()
}

// killLeaderAtPeak kills the leader when the last controller has arrived.
func (d *definition) killLeaderAtPeak() {
	d.Fault, d.FaultDuration = FaultKillLeader, d.scaleDuration(15*time.Second, 3*time.Second)
	d.FaultDelay = max(d.Traffic.ArrivalSpread, d.scaleDuration(10*time.Second, 0))
}

func (d *definition) limitDisks() { d.DiskBytesPerSecond, d.DiskOperationsPerSecond = 125<<20, 3000 }

func (d *definition) limitCores() { d.Cluster.CPULimitCores = max(1, 3*d.scale) }

// drawStorm draws again while the storm needs more disk space than production. That limit
// does not depend on the machine, so a seed gives the same storm everywhere.
func (d *definition) drawStorm() {
	// The workload's random streams have small numbers.
	const parameterStream = 1 << 32
	random := rand.New(rand.NewPCG(d.Traffic.Seed, parameterStream))
	plain, production := *d, *d
	production.useProduction()
	for d.drawParameters(random); d.estimateDiskUseBytes() > production.estimateDiskUseBytes(); d.drawParameters(random) {
		*d = plain
	}
}

// drawParameters draws each parameter in which a storm of the set differs from plain.
func (d *definition) drawParameters(random *rand.Rand) {
	traffic := &d.Traffic
	applyWithProbability := func(probability float64, configure func()) {
		if random.Float64() < probability {
			configure()
		}
	}
	traffic.ObjectCount = workload.ScaleCount(traffic.ObjectCount, 0.6+0.4*random.Float64())
	applyWithProbability(0.3, func() { traffic.HeartbeatFraction *= random.Float64() })
	traffic.SetDataSet([]workload.DataSet{workload.DataSetSynthetic, workload.DataSetPods, workload.DataSetMix}[random.IntN(3)])
	if traffic.DataSet == workload.DataSetSynthetic {
		traffic.CompressionRatio = 1 + 1.5*random.Float64()
	}
	traffic.ArrivalSpread = time.Duration(random.Float64() * float64(d.scaleDuration(arrivalSpread, 0)))
	traffic.MinRangeFraction = 0.2 + 0.8*random.Float64()
	applyWithProbability(0.5, func() { traffic.SlowControllerFraction = 0.2 * random.Float64() })
	applyWithProbability(0.5, func() { traffic.PageSize, traffic.PaginatedFraction = 500<<random.IntN(4), random.Float64() })
	applyWithProbability(0.25, func() { d.useSmallRanges(1000 + random.IntN(2001)) })
	applyWithProbability(0.5, func() { d.Cluster.UsesTLS = true })
	applyWithProbability(0.5, func() { traffic.UsesStockWatchers = true })
	applyWithProbability(0.5, func() {
		d.useStockControllers()
		// The many controllers with small ranges use as many processes as those of production.
		traffic.ControllersPerProcess = max(traffic.ControllersPerProcess, traffic.ControllerCount/workload.ScaleCount(30, d.scale))
	})
	applyWithProbability(0.3, d.useFullHistory)
	if len(d.Endpoints) == 0 {
		applyWithProbability(0.2, d.limitDisks)
		applyWithProbability(0.2, d.limitCores)
		applyWithProbability(0.15, d.killLeaderAtPeak)
	}
}

// estimateDiskUseBytes returns a member's peak use: its values, a merge's copy and the load's log, and the history.
func (d *definition) estimateDiskUseBytes() float64 {
	traffic := d.Traffic
	historyDuration := traffic.WarmUp + d.scaleDuration(2*time.Minute, 0)
	return 3 * (float64(traffic.ObjectCount)*float64(traffic.MeanObjectSizeBytes) + traffic.GetWriteBytesPerSecond()*historyDuration.Seconds()) / traffic.CompressionRatio
}

// describeParameters returns the parameters in which the storms of the set differ.
func (o StormOptions) describeParameters() []string {
	traffic := o.Traffic
	describeIf := func(isSet bool, format string, arguments ...any) string {
		if !isSet {
			return ""
		}
		return fmt.Sprintf(format, arguments...)
	}
	return slices.DeleteFunc([]string{
		fmt.Sprintf("%s objects of %d bytes that compress %.1f times", traffic.DataSet, traffic.MeanObjectSizeBytes, traffic.CompressionRatio),
		fmt.Sprintf("%.1f MB/s of object writes", traffic.GetObjectWriteBytesPerSecond()/1e6),
		describeIf(traffic.WarmUp >= traffic.Retention, "%s of history", traffic.Retention),
		describeIf(o.Cluster.UsesTLS, "TLS"),
		describeIf(traffic.UsesStockWatchers, "stock watchers"),
		describeIf(traffic.WatcherLeaseTTL > 0, "leases of %s", traffic.WatcherLeaseTTL),
		describeIf(traffic.UsesStockControllers, "stock controllers"),
		describeIf(traffic.ControllersUseCompression, "compression"),
		describeIf(traffic.PackageClientFraction > 0, "%.0f%% on package client with compression", 100*traffic.PackageClientFraction),
		describeIf(traffic.LeaseCount > 0, "%d leased objects", traffic.LeaseCount),
		describeIf(o.LearnerCount > 0 && len(o.Endpoints) == 0, "%d learners", o.LearnerCount),
		describeIf(traffic.ArrivalSpread > 0, "arrivals over %.1f s", traffic.ArrivalSpread.Seconds()),
		describeIf(traffic.SmallRangeCount > 0, "%d ranges of %d to %d MB each", traffic.SmallRangeCount, traffic.MinSmallRangeBytes/1e6, traffic.MaxSmallRangeBytes/1e6),
		describeIf(traffic.SmallRangeCount == 0 && traffic.MinRangeFraction < 1, "ranges from %.0f%% of a prefix", 100*traffic.MinRangeFraction),
		describeIf(traffic.SlowControllerFraction > 0, "%.0f%% slow", 100*traffic.SlowControllerFraction),
		describeIf(traffic.PageSize > 0, "%.0f%% in pages of %d", 100*traffic.PaginatedFraction, traffic.PageSize),
		describeIf(o.DiskBytesPerSecond > 0, "disks of %d MiB/s", o.DiskBytesPerSecond>>20),
		describeIf(o.DiskOperationsPerSecond > 0, "%d disk operations/s", o.DiskOperationsPerSecond),
		describeIf(o.Cluster.CPULimitCores > 0, "members of %.1f cores", o.Cluster.CPULimitCores),
		describeIf(o.RoundTrips.HasDelay(), "round trips of %s between members", o.RoundTrips),
		describeIf(o.SlowFollowerCores > 0, "one follower of %.2g cores", o.SlowFollowerCores),
		describeIf(traffic.UsesKubernetesWrites, "kube-apiserver's writes"),
		describeIf(traffic.ConsistentReadInterval > 0, "consistent reads every %s", traffic.ConsistentReadInterval),
	}, func(description string) bool { return description == "" })
}
