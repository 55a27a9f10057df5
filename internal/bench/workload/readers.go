package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Reader describes a watcher, or one range of a controller. It mirrors a key range.
type Reader struct {
	Range              KeyRange
	UsesPreviousValues bool
	// ArrivalDelay is the time from the start of the storm to the reader's list.
	ArrivalDelay time.Duration
	// ListBytesPerSecond limits how fast the reader accepts a list. Zero is unlimited.
	ListBytesPerSecond int
	// PageSize is the limit of each Range request. With zero, the reader lists with RangeStream.
	PageSize int
	// UsesPackageClient selects package client with compression, whatever the traffic's other options say.
	UsesPackageClient bool
}

// Controller holds the readers of one client, which differ only in their ranges.
type Controller []Reader

// GenerateWatchers returns the long-lived watchers. PrefixWatcherCount of them,
// on different streams, follow a whole prefix with previous values. Of the rest,
// half follow a namespace, a quarter an object and a quarter a heartbeat key.
func (t Traffic) GenerateWatchers() []Reader {
	random, keyspace := t.newRandom(watcherStream), t.GetKeyspace()
	watchers := make([]Reader, t.WatcherCount)
	for i := range watchers {
		keyIndex := random.IntN(t.ObjectCount)
		if i%4 == 3 {
			keyIndex = t.ObjectCount + random.IntN(keyspace.GetKeyCount()-t.ObjectCount)
		}
		watchers[i].Range = KeyRange{keyIndex, keyIndex + 1}
		if i%2 == 0 {
			watchers[i].Range = keyspace.GetNamespaceRange(keyIndex)
		}
	}
	// Consecutive streams use consecutive members, so this spreads the busiest watchers evenly.
	prefixWatcherCount, prefixCount := min(t.PrefixWatcherCount, t.WatcherCount), keyspace.GetPrefixCount()
	for i := range prefixWatcherCount {
		stride := min(t.WatchersPerStream, t.WatcherCount/prefixWatcherCount)
		watchers[i*stride] = Reader{Range: keyspace.GetPrefixRange((i + i/prefixCount) % prefixCount), UsesPreviousValues: true}
	}
	for i := range watchers {
		watchers[i].PageSize = t.PageSize
	}
	return watchers
}

// GenerateControllers returns the controllers of the storm, spread evenly over the object prefixes.
//
// They are ordered by their first key. Consecutive controllers use consecutive members, so every
// member serves every prefix, even if the number of members is a multiple of the number of prefixes.
func (t Traffic) GenerateControllers() []Controller {
	random, keyspace := t.newRandom(controllerStream), t.GetKeyspace()
	paginationRanks := t.newRandom(paginationStream).Perm(t.ControllerCount)
	packageClientRanks := t.newRandom(packageClientStream).Perm(t.ControllerCount)
	controllers := make([]Controller, t.ControllerCount)
	prefixCount := t.ObjectPrefixCount
	if t.ControllersListHeartbeats {
		prefixCount = keyspace.GetPrefixCount()
	}
	for i := range controllers {
		keyRanges := make([]KeyRange, max(1, t.SmallRangeCount))
		for rangeIndex := range keyRanges {
			keyRanges[rangeIndex] = t.drawRange(random, i, keyspace.GetPrefixRange((i+rangeIndex)%prefixCount))
		}
		reader := Reader{UsesPreviousValues: t.ControllersUsePreviousValues, ArrivalDelay: time.Duration(random.Float64() * float64(t.ArrivalSpread))}
		if random.Float64() < t.SlowControllerFraction {
			reader.ListBytesPerSecond = max(1, t.SlowControllerBytesPerSecond/len(keyRanges))
		}
		if float64(paginationRanks[i]) < t.PaginatedFraction*float64(t.ControllerCount) {
			reader.PageSize = t.PageSize
		}
		reader.UsesPackageClient = float64(packageClientRanks[i]) < t.PackageClientFraction*float64(t.ControllerCount)
		for _, reader.Range = range keyRanges {
			controllers[i] = append(controllers[i], reader)
		}
	}
	slices.SortStableFunc(controllers, func(a, b Controller) int { return a[0].Range.First - b[0].Range.First })
	return controllers
}

// drawRange returns the part of prefixRange that controller controllerIndex lists.
func (t Traffic) drawRange(random *rand.Rand, controllerIndex int, prefixRange KeyRange) KeyRange {
	prefixLength := prefixRange.End - prefixRange.First
	length := int(float64(prefixLength) * (1 - (1-t.MinRangeFraction)*random.Float64()))
	if t.SmallRangeCount > 0 {
		length = t.drawSmallRangeBytes(random, controllerIndex) / t.getMeanSizeBytes(prefixRange)
	}
	length = min(max(1, length), prefixLength)
	first := prefixRange.First + random.IntN(prefixLength-length+1)
	return KeyRange{first, first + length}
}

func (t Traffic) drawSmallRangeBytes(random *rand.Rand, controllerIndex int) int {
	spanBytes := t.MaxSmallRangeBytes - t.MinSmallRangeBytes
	if t.MeanSmallRangeBytes == 0 {
		return t.MinSmallRangeBytes + random.IntN(spanBytes+1)
	}
	// The mean of quantile^exponent is 1/(exponent+1). The quantiles are evenly spaced, so the total does not depend on the seed.
	exponent := float64(spanBytes)/float64(t.MeanSmallRangeBytes-t.MinSmallRangeBytes) - 1
	quantile := (float64(controllerIndex) + 0.5) / float64(t.ControllerCount)
	return t.MinSmallRangeBytes + int(float64(spanBytes)*math.Pow(quantile, exponent))
}

// GetControllerProcessCount returns the number of processes that the controllers need.
func (t Traffic) GetControllerProcessCount() int {
	if t.ControllersPerProcess == 0 {
		return 1
	}
	return max(1, (t.ControllerCount+t.ControllersPerProcess-1)/t.ControllersPerProcess)
}

// GetWatcherBytesPerSecond returns the mean rate of the values in the events of all long-lived watchers.
func (t Traffic) GetWatcherBytesPerSecond() (bytesPerSecond float64) {
	for _, watcher := range t.GenerateWatchers() {
		keyBytesPerSecond := t.GetObjectWriteBytesPerSecond() / float64(t.ObjectCount) * float64(t.getMeanSizeBytes(watcher.Range)) / float64(t.MeanObjectSizeBytes)
		if watcher.Range.First >= t.ObjectCount {
			keyBytesPerSecond = (t.GetWriteBytesPerSecond() - t.GetObjectWriteBytesPerSecond()) / float64(t.GetKeyspace().GetKeyCount()-t.ObjectCount)
		}
		if watcher.UsesPreviousValues {
			keyBytesPerSecond *= 2
		}
		bytesPerSecond += keyBytesPerSecond * float64(watcher.Range.End-watcher.Range.First)
	}
	return bytesPerSecond
}
