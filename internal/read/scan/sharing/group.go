// Package sharing is the policy by which readers that move through an ordered space share what is
// loaded for them. It has no locks, clocks or goroutines. journal/list-sharing.md has the measurements.
//
// Readers share a load only if they reach it at about the same time. So a reader waits for those behind it.
package sharing

// loadsPerFollower is the number of other loads that may overtake that of a lone reader for each of its followers.
const loadsPerFollower = 100

// A Group describes the readers that have yet to read one position.
type Group struct {
	// SharerCount readers have requested the position.
	SharerCount int
	// FollowerCount readers are farther behind, and may have to load it again.
	FollowerCount int
}

// ComputeDelay returns how many later loads may start before that of the group. The delay is
// divided among the sharers, which all suffer it. It counts loads and not time, so that leading
// readers take the same small fraction of a slow disk as of a fast one.
func (g Group) ComputeDelay() int64 {
	return loadsPerFollower * int64(g.FollowerCount) / int64(g.SharerCount)
}

// ComputeReadAheadBytes returns how much of a cache sharerCount readers at one position may fill ahead
// of it. Each of readerCount readers has an equal part of half of the cache, and sharers pool theirs. So any
// number of lone readers evict neither each other's blocks nor those that others share.
func ComputeReadAheadBytes(cacheBytes int64, sharerCount, readerCount int) int64 {
	return cacheBytes / 2 * int64(sharerCount) / int64(max(readerCount, sharerCount))
}
