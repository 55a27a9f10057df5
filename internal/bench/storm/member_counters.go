package storm

import (
	"context"
	"fmt"
	"sync"

	"levee.example/levee/internal/tools/exposition"
)

// MemberCounters holds the increase of Levee's metrics during a storm, summed over the members. Other servers give zeros.
type MemberCounters struct {
	// ListReadBytes were read from the store, and ListSentBytes sent, before compression.
	ListReadBytes float64 `json:"list_read_bytes"`
	ListSentBytes float64 `json:"list_sent_bytes"`
	// The remaining counters cover the watchers and the controllers. LoadedEventCount events were read from the store.
	LoadedEventCount   float64 `json:"loaded_events"`
	SentEventCount     float64 `json:"sent_events"`
	WatchResponseCount float64 `json:"watch_responses"`
	WatchBytes         float64 `json:"watch_bytes"`
}

// String returns the counters' ratios.
func (c MemberCounters) String() string {
	return fmt.Sprintf("%.2f bytes read per listed byte; %.1f GB in %.1fM events, %.1f per response, %.1fM loaded",
		c.ListReadBytes/max(1, c.ListSentBytes), c.WatchBytes/1e9, c.SentEventCount/1e6, c.SentEventCount/max(1, c.WatchResponseCount), c.LoadedEventCount/1e6)
}

// scrapeMembers returns the metrics by endpoint index, with nil for a member that does not answer. It is safe for concurrent use.
func (s *session) scrapeMembers(ctx context.Context) []exposition.Families {
	endpoints := s.getAllEndpoints()
	families := make([]exposition.Families, len(endpoints))
	var scrapes sync.WaitGroup
	for index, endpoint := range endpoints {
		scrapes.Go(func() { families[index], _ = readMetrics(ctx, s.metricsClient, endpoint) })
	}
	scrapes.Wait()
	return families
}

// computeMemberCounters takes two results of scrapeMembers. A member that has restarted counts from its restart.
func computeMemberCounters(first, last []exposition.Families) MemberCounters {
	const startTimeName = "process_start_time_seconds"
	sumIncreases := func(name string) (sum float64) {
		for index, families := range last {
			if sum += families.SumSeries(name); families.SumSeries(startTimeName) == first[index].SumSeries(startTimeName) {
				sum -= first[index].SumSeries(name)
			}
		}
		return sum
	}
	privateBytes := sumIncreases("levee_list_sent_private_bytes_total")
	return MemberCounters{
		ListReadBytes:      sumIncreases("levee_list_cache_read_bytes_total") + privateBytes,
		ListSentBytes:      sumIncreases("levee_list_sent_shared_bytes_total") + privateBytes,
		LoadedEventCount:   sumIncreases("levee_watch_loaded_events_total"),
		SentEventCount:     sumIncreases("levee_watch_sent_events_total"),
		WatchResponseCount: sumIncreases("levee_watch_sent_responses_total"),
		WatchBytes:         sumIncreases("levee_watch_sent_bytes_total"),
	}
}
