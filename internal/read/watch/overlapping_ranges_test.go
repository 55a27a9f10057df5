package watch

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
)

// The test compares the fastest of several runs of two sizes, so it does not depend on the machine's speed.
func TestMatchingCostIsNotTheProductOfEventsAndRanges(t *testing.T) {
	const rangeCount, eventCount = 5000, 4096
	d, s := dispatcher{Hub: new(Hub)}, new(Stream)
	for index := range rangeCount {
		d.index.add(&watcher{stream: s}, mvcc.NewKeyRange(fmt.Appendf(nil, "a/%06d", index), []byte{0}))
	}
	events := make([]mvcc.Event, eventCount)
	for index := range events {
		events[index].Version = mvcc.Version{Key: fmt.Appendf(nil, "b/%06d", index), Sequence: mvcc.Sequence{Revision: mvcc.Revision(index + 1)}}
	}
	measureFastestRun := func(events []mvcc.Event) time.Duration {
		fastest := time.Duration(math.MaxInt64)
		for range 10 {
			startTime := time.Now()
			d.matchEvents(events)
			fastest = min(fastest, time.Since(startTime))
		}
		return fastest
	}
	// The ratio is about 5. With a visit of each range for each event, it is above 500.
	require.Less(t, measureFastestRun(events), 100*measureFastestRun(events[:1]))
}
