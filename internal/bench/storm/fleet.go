package storm

import (
	"time"

	"levee.example/levee/internal/bench/workload"
)

// getFleetStorms returns the storms that AllStormsName omits, because their full scale needs separate machines.
func getFleetStorms() []namedStorm {
	return []namedStorm{
		{"fleet", (*definition).useFleet},
		{"fleet-leader-kill", func(d *definition) {
			d.useFleet()
			d.killLeaderAtPeak()
		}},
	}
}

// GetFleetStormNames returns the names of the storms that AllStormsName omits.
func GetFleetStormNames() []string { return getNames(getFleetStorms()) }

func (d *definition) useFleet() {
	scaleCount := func(count int) int { return workload.ScaleCount(count, d.scale) }
	traffic := &d.Traffic
	traffic.SetDataSet(workload.DataSetFleet)
	traffic.ObjectCount, traffic.ObjectPrefixCount, traffic.LeaseCount = scaleCount(10_000_000), 10, scaleCount(1_000_000)
	traffic.WritesPerSecond, traffic.HeartbeatFraction = scaleCount(50_000), 0.9
	traffic.WatcherCount, traffic.WatchersPerStream, traffic.WatchersUseProgressNotify = scaleCount(100_000), 4, true
	traffic.PrefixWatcherCount = 2 * traffic.GetKeyspace().GetPrefixCount()
	traffic.ControllerCount, traffic.UsesStockControllers, traffic.PackageClientFraction = scaleCount(3000), true, 0.5
	traffic.SmallRangeCount = 1
	traffic.MinSmallRangeBytes, traffic.MeanSmallRangeBytes, traffic.MaxSmallRangeBytes = scaleCount(50e6), scaleCount(333_333_333), scaleCount(1500e6)
	d.useFullHistory()
	d.Cluster.UsesTLS, d.LearnerCount, d.ForbidsCompactedReaders = true, min(10, scaleCount(10)), true
	d.useKubeadmProgressInterval()
	// The final lists are 32 GB.
	d.DrainTimeout = max(d.DrainTimeout, d.scaleDuration(10*time.Minute, 0))
}
