package workload

import "time"

// Reader describes a watcher or a controller: a client that mirrors a key range.
type Reader struct {
	Range              KeyRange
	UsesPreviousValues bool
	// ArrivalDelay is the time from the start of the storm to the reader's list.
	ArrivalDelay time.Duration
	// ListBytesPerSecond limits how fast the reader accepts a list. Zero is unlimited.
	ListBytesPerSecond int
}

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
	return watchers
}

// GenerateControllers returns the controllers of the storm, spread evenly over the object prefixes.
func (t Traffic) GenerateControllers() []Reader {
	random, keyspace := t.newRandom(controllerStream), t.GetKeyspace()
	controllers := make([]Reader, t.ControllerCount)
	for i := range controllers {
		prefixRange := keyspace.GetPrefixRange(i % t.ObjectPrefixCount)
		prefixLength := prefixRange.End - prefixRange.First
		length := max(1, int(float64(prefixLength)*(1-(1-t.MinRangeFraction)*random.Float64())))
		first := prefixRange.First + random.IntN(prefixLength-length+1)
		controllers[i] = Reader{
			Range:              KeyRange{first, first + length},
			UsesPreviousValues: t.ControllersUsePreviousValues,
			ArrivalDelay:       time.Duration(random.Float64() * float64(t.ArrivalSpread)),
		}
		if random.Float64() < t.SlowControllerFraction {
			controllers[i].ListBytesPerSecond = t.SlowControllerBytesPerSecond
		}
	}
	return controllers
}
