package workload

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// Each use of the seed has its own random stream, so that changing one option
// does not change what the others generate.
const (
	corpusStream = iota + 1
	loadStream
	writeStream
	watcherStream
	controllerStream
	objectStream
	paginationStream
	packageClientStream
	heartbeatStream
)

const (
	// MaxCompressionRatio is the highest ratio that the value generator reaches.
	MaxCompressionRatio = 6
	maxObjectCount      = 500_000_000
)

// Traffic describes the data and the clients of a run.
type Traffic struct {
	Seed uint64 `json:"seed,string"`

	// DataSet is changed with SetDataSet.
	DataSet             DataSet `json:"data_set"`
	ObjectCount         int     `json:"objects"`
	ObjectPrefixCount   int     `json:"prefixes"`
	MeanObjectSizeBytes int     `json:"mean_object_size_bytes"`
	// ObjectSizeSkew is the standard deviation of the logarithm of object sizes.
	ObjectSizeSkew     float64 `json:"object_size_skew"`
	HeartbeatSizeBytes int     `json:"heartbeat_size_bytes"`
	// HeartbeatKeyCount is zero for one heartbeat key to every 20 objects.
	HeartbeatKeyCount int     `json:"heartbeat_keys,omitempty"`
	CompressionRatio  float64 `json:"compression_ratio"`

	WritesPerSecond int `json:"writes_per_second"`
	// WriteClientCount clients share the writes. Each has a connection to every member.
	WriteClientCount  int     `json:"write_clients"`
	HeartbeatFraction float64 `json:"heartbeat_fraction"`
	// CompareFraction and ChurnFraction are fractions of the object writes: those
	// sent as compare-and-swap, and those that delete or recreate an object.
	CompareFraction float64 `json:"compare_fraction"`
	ChurnFraction   float64 `json:"churn_fraction"`
	// ZipfExponent is 0 for uniform keys.
	ZipfExponent float64 `json:"zipf_exponent"`
	// UsesKubernetesWrites makes every write a compare-and-swap that is repeated after a conflict. A read
	// of its key precedes each object write, and the heartbeats take their keys in turn.
	UsesKubernetesWrites bool `json:"kubernetes_writes,omitempty"`

	// LeaseCount objects each have a lease, which is renewed after every third of LeaseTTL.
	LeaseCount int           `json:"leases"`
	LeaseTTL   time.Duration `json:"lease_ttl_ns"`

	// WatcherCount includes PrefixWatcherCount.
	WatcherCount       int `json:"watchers"`
	PrefixWatcherCount int `json:"prefix_watchers"`
	WatchersPerStream  int `json:"watchers_per_stream"`
	// UsesStockWatchers gives each watcher its own client, with clientv3's default options and a connection to every member.
	UsesStockWatchers bool `json:"stock_watchers"`
	// WatcherLeaseTTL, if not zero, is the TTL of a lease that each of those clients renews.
	WatcherLeaseTTL           time.Duration `json:"watcher_lease_ttl_ns"`
	WatchersUseProgressNotify bool          `json:"watcher_progress_notify"`

	ControllerCount int           `json:"controllers"`
	ArrivalSpread   time.Duration `json:"arrival_spread_ns"`
	// ControllersListHeartbeats gives the heartbeats' prefix an equal share of the controllers.
	ControllersListHeartbeats bool `json:"controllers_list_heartbeats,omitempty"`
	// MinRangeFraction is the smallest part of its prefix that a controller lists.
	MinRangeFraction float64 `json:"min_range_fraction"`
	// With a positive SmallRangeCount, a controller instead lists that many ranges concurrently, each
	// at a random key and with a size between MinSmallRangeBytes and MaxSmallRangeBytes.
	SmallRangeCount    int `json:"small_ranges"`
	MinSmallRangeBytes int `json:"min_small_range_bytes"`
	MaxSmallRangeBytes int `json:"max_small_range_bytes"`
	// MeanSmallRangeBytes, if not zero, skews the sizes so that this is their mean. Otherwise they are uniform.
	MeanSmallRangeBytes int `json:"mean_small_range_bytes"`
	// PageSize is the limit of each Range request of the PaginatedFraction of the controllers.
	// The other controllers use RangeStream, as all do if PageSize is zero.
	PageSize                     int     `json:"page_size"`
	PaginatedFraction            float64 `json:"paginated_fraction"`
	SlowControllerFraction       float64 `json:"slow_controller_fraction"`
	SlowControllerBytesPerSecond int     `json:"slow_controller_bytes_per_second"`
	ControllersUsePreviousValues bool    `json:"controller_prev_kv"`
	// ControllerWindowBytes is the HTTP/2 stream window. With zero, gRPC sizes it dynamically.
	ControllerWindowBytes int `json:"controller_window_bytes"`
	// UsesStockControllers gives the controllers clientv3's default options and decoder, and a connection to every member.
	UsesStockControllers bool `json:"stock_controllers"`
	// ControllersUseCompression makes the controllers accept masked MinLZ.
	ControllersUseCompression bool `json:"controller_compression"`
	// PackageClientFraction of the controllers use package client with compression, whatever the other options say.
	PackageClientFraction float64 `json:"package_client_fraction"`
	// MaxViewAge, if not zero, makes the controllers restart from checkpoints whose ages are spread evenly up to it.
	MaxViewAge time.Duration `json:"max_view_age_ns,omitempty"`
	// ControllersPerProcess is a maximum. With zero, there is none.
	ControllersPerProcess int `json:"controllers_per_process"`

	// ReadProbeInterval is the pause between linearizable reads from each member. With zero there are none.
	ReadProbeInterval time.Duration `json:"read_probe_interval_ns"`
	// ConsistentReadInterval, if not zero, makes each watcher and controller a watch cache of kube-apiserver. It sets
	// progress_notify, and at this interval reads the store's revision and waits until its watch has reached it.
	ConsistentReadInterval time.Duration `json:"consistent_read_interval_ns,omitempty"`

	// WarmUp is how long the writes run before the storm or the fault.
	WarmUp    time.Duration `json:"warm_up_ns"`
	Retention time.Duration `json:"retention_ns"`
	// CompactionInterval is zero if no client compacts.
	CompactionInterval time.Duration `json:"compaction_interval_ns"`
}

// NewDefaultTraffic returns the full-scale traffic.
func NewDefaultTraffic(seed uint64) Traffic {
	return Traffic{
		Seed: seed, DataSet: DataSetSynthetic,
		ObjectCount: 2_000_000, ObjectPrefixCount: 4, MeanObjectSizeBytes: 3000, ObjectSizeSkew: 0.8, HeartbeatSizeBytes: 300, CompressionRatio: 2.5,
		WritesPerSecond: 15_000, WriteClientCount: 12, HeartbeatFraction: 0.8, CompareFraction: 0.9, ChurnFraction: 0.05, ZipfExponent: 1.1,
		LeaseTTL: 5 * time.Minute, WatcherCount: 8000, PrefixWatcherCount: 10, WatchersPerStream: 10,
		ControllerCount: 300, MinRangeFraction: 1, SlowControllerBytesPerSecond: 25_000_000, ControllerWindowBytes: 1 << 20,
		MinSmallRangeBytes: 1_000_000, MaxSmallRangeBytes: 15_000_000, PaginatedFraction: 1,
		WarmUp: 20 * time.Second, Retention: 5 * time.Minute, CompactionInterval: 15 * time.Second,
	}
}

// Validate reports every option that is out of range.
func (t Traffic) Validate() error {
	var violations []error
	checkRange := func(name string, value, minimum, maximum float64) {
		if !(value >= minimum && value <= maximum) {
			violations = append(violations, fmt.Errorf("%s (%.10g) must be between %.10g and %.10g", name, value, minimum, maximum))
		}
	}
	const maxSeconds = 24 * 60 * 60
	if properties, isKnown := t.DataSet.getProperties(); !isKnown {
		violations = append(violations, fmt.Errorf("data-set (%q) must be one of %q", t.DataSet, []DataSet{DataSetSynthetic, DataSetPods, DataSetMix, DataSetFleet}))
	} else if t.DataSet != DataSetSynthetic && (t.MeanObjectSizeBytes != properties.meanObjectSizeBytes || t.CompressionRatio != properties.compressionRatio) {
		violations = append(violations, fmt.Errorf("data-set %q excludes object-size and compression-ratio", t.DataSet))
	}
	checkRange("prefixes", float64(t.ObjectPrefixCount), 1, maxObjectPrefixCount)
	checkRange("objects", float64(t.ObjectCount), float64(t.ObjectPrefixCount), maxObjectCount)
	checkRange("object-size", float64(t.MeanObjectSizeBytes), MinValueSizeBytes, MaxValueSizeBytes)
	checkRange("object-size-skew", t.ObjectSizeSkew, 0, 3)
	checkRange("heartbeat-size", float64(t.HeartbeatSizeBytes), MinValueSizeBytes, MaxValueSizeBytes)
	checkRange("heartbeat-keys", float64(t.HeartbeatKeyCount), 0, maxObjectCount)
	checkRange("compression-ratio", t.CompressionRatio, 1, MaxCompressionRatio)
	checkRange("write-rate", float64(t.WritesPerSecond), 1, 10_000_000)
	checkRange("write-clients", float64(t.WriteClientCount), 1, 10_000)
	checkRange("heartbeat-fraction", t.HeartbeatFraction, 0, 1)
	checkRange("compare-fraction", t.CompareFraction, 0, 1)
	checkRange("churn-fraction", t.ChurnFraction, 0, 1)
	if t.ZipfExponent != 0 {
		checkRange("zipf-exponent", t.ZipfExponent, 1.001, 10)
	}
	checkRange("leases", float64(t.LeaseCount), 0, float64(t.ObjectCount))
	if t.LeaseCount > 0 {
		checkRange("lease-ttl in seconds", t.LeaseTTL.Seconds(), 3, maxSeconds)
	}
	checkRange("watchers", float64(t.WatcherCount), 0, 10_000_000)
	checkRange("prefix-watchers", float64(t.PrefixWatcherCount), 0, 10_000_000)
	checkRange("watchers-per-stream", float64(t.WatchersPerStream), 1, 10_000_000)
	if t.WatcherLeaseTTL != 0 {
		checkRange("watcher-lease-ttl in seconds", t.WatcherLeaseTTL.Seconds(), 1, maxSeconds)
		if !t.UsesStockWatchers {
			violations = append(violations, fmt.Errorf("watcher-lease-ttl (%s) needs stock-watchers", t.WatcherLeaseTTL))
		}
	}
	checkRange("controllers-per-process", float64(t.ControllersPerProcess), 0, 1_000_000)
	checkRange("small-ranges", float64(t.SmallRangeCount), 0, 1000)
	checkRange("min-small-range", float64(t.MinSmallRangeBytes), 1, float64(t.MaxSmallRangeBytes))
	if t.MeanSmallRangeBytes != 0 {
		checkRange("mean-small-range", float64(t.MeanSmallRangeBytes), float64(t.MinSmallRangeBytes+1), float64(t.MaxSmallRangeBytes))
	}
	checkRange("package-client-fraction", t.PackageClientFraction, 0, 1)
	checkRange("paginated-fraction", t.PaginatedFraction, 0, 1)
	checkRange("controllers", float64(t.ControllerCount), 0, 1_000_000)
	checkRange("arrival-spread in seconds", t.ArrivalSpread.Seconds(), 0, maxSeconds)
	checkRange("min-range-fraction", t.MinRangeFraction, 0, 1)
	checkRange("page-size", float64(t.PageSize), 0, maxObjectCount)
	checkRange("slow-controller-fraction", t.SlowControllerFraction, 0, 1)
	checkRange("slow-controller-rate", float64(t.SlowControllerBytesPerSecond), 1, 1e12)
	if t.ControllerWindowBytes != 0 {
		checkRange("controller-window", float64(t.ControllerWindowBytes), 64<<10, 16<<20)
	}
	checkRange("read-probe-interval in seconds", t.ReadProbeInterval.Seconds(), 0, maxSeconds)
	if t.ConsistentReadInterval != 0 {
		checkRange("consistent-read-interval in seconds", t.ConsistentReadInterval.Seconds(), 0.001, maxSeconds)
		if !t.UsesStockWatchers || !t.UsesStockControllers || t.PackageClientFraction > 0 || t.SmallRangeCount > 1 || t.MaxViewAge > 0 {
			violations = append(violations, fmt.Errorf("consistent-read-interval (%s) needs stock-watchers, and stock-controllers that each have one range", t.ConsistentReadInterval))
		}
	}
	checkRange("warm-up in seconds", t.WarmUp.Seconds(), 1, maxSeconds)
	checkRange("retention in seconds", t.Retention.Seconds(), 0, maxSeconds)
	checkRange("compaction-interval in seconds", t.CompactionInterval.Seconds(), 0, maxSeconds)
	return errors.Join(violations...)
}

// GetKeyspace returns the keys of the run. Their root depends on the seed.
func (t Traffic) GetKeyspace() Keyspace {
	runID := uint32(t.Seed ^ t.Seed>>32)
	return Keyspace{
		Root: fmt.Sprintf("/storm-%08x/", runID), ObjectCount: t.ObjectCount, ObjectPrefixCount: t.ObjectPrefixCount,
		HeartbeatKeyCount: t.HeartbeatKeyCount, LeaseCount: t.LeaseCount, FirstLeaseID: 1 + int64(runID)*maxObjectCount,
	}
}

// GetRenewalsPerSecond returns the rate at which the LeaseCount leases are renewed.
func (t Traffic) GetRenewalsPerSecond() float64 {
	const renewalsPerTTL = 3
	return renewalsPerTTL * float64(t.LeaseCount) / max(1, t.LeaseTTL.Seconds())
}

// GetObjectWriteBytesPerSecond returns the mean rate at which the writes add object values.
func (t Traffic) GetObjectWriteBytesPerSecond() float64 {
	return float64(t.WritesPerSecond) * (1 - t.HeartbeatFraction) * float64(t.MeanObjectSizeBytes)
}

// GetWriteBytesPerSecond returns the mean rate at which the writes add values, heartbeats included.
func (t Traffic) GetWriteBytesPerSecond() float64 {
	return t.GetObjectWriteBytesPerSecond() + float64(t.WritesPerSecond)*t.HeartbeatFraction*float64(t.HeartbeatSizeBytes)
}

// GetCompactionTime returns the time up to which history is compacted at time
// elapsed. Both count from the first write after the load.
//
// In the steady state that is elapsed - Retention. A short run would then never
// compact, so the history of a warm-up shorter than Retention is compacted
// gradually. A revision written after the warm-up is always kept for Retention.
func (t Traffic) GetCompactionTime(elapsed time.Duration) time.Duration {
	if t.WarmUp >= t.Retention {
		return max(0, elapsed-t.Retention)
	}
	return max(elapsed-t.Retention, time.Duration(float64(elapsed)*float64(t.WarmUp)/float64(t.WarmUp+t.Retention)))
}

func (t Traffic) newRandom(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(t.Seed, stream)) }

// drawSizeBytes returns the size of a new value for the key keyIndex.
func (t Traffic) drawSizeBytes(random *rand.Rand, keyIndex int) int {
	mean, skew := float64(t.HeartbeatSizeBytes), 0.1
	if keyIndex < t.ObjectCount {
		mean, skew = float64(t.getMeanSizeBytes(KeyRange{keyIndex, keyIndex + 1})), t.ObjectSizeSkew
	}
	size := mean * math.Exp(skew*random.NormFloat64()-skew*skew/2)
	return int(min(max(size, MinValueSizeBytes), MaxValueSizeBytes))
}
