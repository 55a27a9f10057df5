package storm

import (
	"fmt"
	"time"

	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
)

// BoundName identifies what limits a storm's time.
type BoundName string

// The terms of a bound.
const (
	// BoundRoofline is the roofline server's storm time with the same clients.
	BoundRoofline BoundName = "roofline"
	// BoundRooflineLists is its time for the lists, if its storm did not end: the events alone exceed the machine.
	BoundRooflineLists BoundName = "roofline-lists"
	// BoundClient is the largest sum of a controller's arrival time and its own reading time.
	BoundClient BoundName = "client"
	// BoundDisk is the time in which a member reads the listed data once, beside writing its log.
	BoundDisk BoundName = "disk"
	// BoundLink is the time in which a member sends its lists, beside the log and the events.
	BoundLink BoundName = "link"
)

// Bound is the storm time that the clients and the machine allow.
type Bound struct {
	// Seconds is the largest term, and Name its name.
	Seconds float64   `json:"seconds"`
	Name    BoundName `json:"name"`
	// TermSeconds lacks the disk and the link unless their rates are known, and the roofline unless it was measured.
	TermSeconds map[BoundName]float64 `json:"terms"`
	// DiskBytes is the most that a member must read, and LinkBytes what all members must send of the lists.
	DiskBytes float64 `json:"disk_bytes"`
	LinkBytes float64 `json:"link_bytes"`
}

func (b *Bound) addTerm(name BoundName, seconds float64) {
	if seconds <= 0 {
		return
	}
	if b.TermSeconds == nil {
		b.TermSeconds = map[BoundName]float64{}
	}
	if b.TermSeconds[name] = seconds; seconds > b.Seconds {
		b.Seconds, b.Name = seconds, name
	}
}

// addRooflineTerm takes the report of the roofline server's storm. Its latencies may be of any size.
func (b *Bound) addRooflineTerm(roofline *Report) {
	switch result := roofline.Storm; {
	case result.Seconds != nil:
		b.addTerm(BoundRoofline, *result.Seconds)
	case result.ListsSeconds != nil:
		b.addTerm(BoundRooflineLists, *result.ListsSeconds)
	}
}

// String returns the time and the name. ">=" marks a bound that lacks the roofline server's storm time.
func (b Bound) String() string {
	if b.Seconds == 0 {
		return "-"
	}
	text := fmt.Sprintf("%.1f %s", b.Seconds, b.Name)
	if b.TermSeconds[BoundRoofline] == 0 {
		return ">=" + text
	}
	return text
}

// newRooflineOptions returns the same clients' storm on the roofline server, which has the
// CPU quota of all members together, and no fault, slow follower, disk limit or history to wait for.
func (o StormOptions) newRooflineOptions() StormOptions {
	// The server holds about 3 times the data. The limit ends a storm whose events would exhaust the machine.
	const baseMemoryBytes, memoryBytesPerDataByte = 4 << 30, 6
	o.Cluster = localcluster.Options{
		Command: o.RooflineCommand, MemberCount: 1,
		MemoryLimitBytes: baseMemoryBytes + memoryBytesPerDataByte*int64(o.Traffic.ObjectCount)*int64(o.Traffic.MeanObjectSizeBytes),
		CPULimitCores:    o.Cluster.CPULimitCores * float64(o.Cluster.MemberCount),
		UsesTLS:          o.Cluster.UsesTLS,
	}
	o.Name += " on the roofline server"
	o.Fault, o.EndsAfterLists, o.RepeatCount, o.FollowerStopDuration, o.RoundTrips = FaultNone, false, 0, 0, peerproxy.Topology{}
	o.DiskBytesPerSecond, o.DiskOperationsPerSecond, o.SlowFollowerCores, o.LearnerCount, o.StalledWatcherCount = 0, 0, 0, 0, 0
	const warmUp = 3 * time.Second
	o.Traffic.WarmUp, o.SharedWarmUp = min(o.Traffic.WarmUp, warmUp), min(o.SharedWarmUp, warmUp)
	return o
}

// computeBound returns the terms that follow from the options and the sizes of the written values.
func (r *stormRun) computeBound() Bound {
	wireFraction := 1.0
	if traffic := r.options.Traffic; len(r.rounds) > 0 && (traffic.ControllersUseCompression || traffic.PackageClientFraction > 0) {
		wireFraction = min(1, float64(r.rounds[0].result.ListWireBytes)/float64(max(1, r.rounds[0].result.ListedBytes)))
	}
	return r.options.computeBound(r.collectValueSizes(), len(r.config.GetControllerEndpoints()), wireFraction)
}

// collectValueSizes returns the size of each key's last value in bytes, by key index.
func (r *stormRun) collectValueSizes() []int32 {
	valueSizes := make([]int32, r.run.Keyspace.GetKeyCount())
	for _, write := range r.run.Writes {
		if write.Outcome == history.OutcomeApplied {
			valueSizes[write.KeyIndex] = write.SizeBytes
		}
	}
	return valueSizes
}

// computeBound takes the value sizes in bytes by key index, and the fraction of the lists' bytes that remains after compression.
// It assumes that consecutive controllers use consecutive members.
func (o StormOptions) computeBound(valueSizes []int32, memberCount int, wireFraction float64) (bound Bound) {
	// precedingBytes[i] is the size of the values before key index i.
	precedingBytes := make([]float64, len(valueSizes)+1)
	for keyIndex, sizeBytes := range valueSizes {
		precedingBytes[keyIndex+1] = precedingBytes[keyIndex] + float64(sizeBytes)
	}
	traffic := o.Traffic
	memberRanges := make([][]workload.KeyRange, memberCount)
	var clientSeconds, listedBytes float64
	for index, controller := range traffic.GenerateControllers() {
		for _, reader := range controller {
			sizeBytes, seconds := precedingBytes[reader.Range.End]-precedingBytes[reader.Range.First], reader.ArrivalDelay.Seconds()
			if reader.ListBytesPerSecond > 0 {
				seconds += sizeBytes / float64(reader.ListBytesPerSecond)
			}
			clientSeconds, listedBytes = max(clientSeconds, seconds), listedBytes+sizeBytes
			memberRanges[index%memberCount] = append(memberRanges[index%memberCount], reader.Range)
		}
	}
	bound.addTerm(BoundClient, clientSeconds)

	logBytesPerSecond := traffic.GetWriteBytesPerSecond() / traffic.CompressionRatio
	var storedBytes float64
	for _, keyRanges := range memberRanges {
		storedBytes = max(storedBytes, sumUnionBytes(keyRanges, valueSizes)/traffic.CompressionRatio)
	}
	// Data that fits a member's memory need not be read at all.
	if storedBytes > float64(o.Cluster.MemoryLimitBytes) {
		bound.DiskBytes = storedBytes
	}
	if spareBytesPerSecond := float64(o.DiskBytesPerSecond) - logBytesPerSecond; spareBytesPerSecond > 0 {
		bound.addTerm(BoundDisk, bound.DiskBytes/spareBytesPerSecond)
	}

	// Unless they serve only the controllers, the members together send the log to each follower, and the events to the long-lived watchers.
	spareBytesPerSecond := float64(memberCount * o.LinkBytesPerSecond)
	if len(o.ControllerEndpoints) == 0 && (o.LearnerCount == 0 || len(o.Endpoints) > 0) {
		spareBytesPerSecond -= float64(memberCount-1)*logBytesPerSecond + traffic.GetWatcherBytesPerSecond()
	}
	if bound.LinkBytes = wireFraction * listedBytes; spareBytesPerSecond > 0 {
		bound.addTerm(BoundLink, bound.LinkBytes/spareBytesPerSecond)
	}
	return bound
}

// sumUnionBytes returns the size of the values that at least one of keyRanges contains.
func sumUnionBytes(keyRanges []workload.KeyRange, valueSizes []int32) (unionBytes float64) {
	endByFirstIndex := make([]int, len(valueSizes))
	for _, keyRange := range keyRanges {
		endByFirstIndex[keyRange.First] = max(endByFirstIndex[keyRange.First], keyRange.End)
	}
	end := 0
	for keyIndex, sizeBytes := range valueSizes {
		if end = max(end, endByFirstIndex[keyIndex]); keyIndex < end {
			unionBytes += float64(sizeBytes)
		}
	}
	return unionBytes
}
