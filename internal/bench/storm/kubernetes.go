package storm

import (
	"slices"
	"time"

	"levee.example/levee/internal/bench/workload"
)

// useKubernetes replays the storage calls of five kube-apiservers for 100,000 nodes, of which three restart.
// Each has a watch cache of the Pods and one of the nodes' Leases. A cache is one watcher or one controller.
func (d *definition) useKubernetes() {
	const runningServerCount, restartingServerCount, cachesPerServer = 2, 3, 2
	const heartbeatsPerSecond, podWritesPerSecond = 10_000, 2000
	traffic := &d.Traffic
	traffic.SetDataSet(workload.DataSetPods)
	traffic.ObjectPrefixCount, traffic.HeartbeatKeyCount, traffic.HeartbeatSizeBytes = 1, workload.ScaleCount(100_000, d.scale), 560
	traffic.WritesPerSecond = workload.ScaleCount(heartbeatsPerSecond+podWritesPerSecond, d.scale)
	traffic.HeartbeatFraction = float64(heartbeatsPerSecond) / (heartbeatsPerSecond + podWritesPerSecond)
	traffic.UsesKubernetesWrites, traffic.ZipfExponent = true, 0
	traffic.WatcherCount, traffic.PrefixWatcherCount, traffic.UsesStockWatchers = runningServerCount*cachesPerServer, runningServerCount*cachesPerServer, true
	traffic.ControllerCount, traffic.ControllersListHeartbeats, traffic.ControllersUsePreviousValues = restartingServerCount*cachesPerServer, true, true
	traffic.UsesStockControllers, traffic.ControllersPerProcess = true, cachesPerServer
	traffic.ConsistentReadInterval = 100 * time.Millisecond
	d.Cluster.UsesTLS = true
	d.useKubeadmProgressInterval()
}

// useKubeadmProgressInterval lets an idle watch that moves to another member resume at a recent notification.
func (d *definition) useKubeadmProgressInterval() {
	d.Cluster.ExtraArguments = slices.Concat([]string{"--watch-progress-notify-interval=5s"}, d.Cluster.ExtraArguments)
}
