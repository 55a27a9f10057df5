package authenticate

import (
	"sync"
	"time"
)

// maxLeaderCallInterval separates two leaderships of a member. A leader calls itself in every exchange interval.
const maxLeaderCallInterval = 2 * maxExchangeInterval

// tableFreshness tracks whether an extensionTable has the extensions of the whole cluster. It is safe for concurrent use.
type tableFreshness struct {
	mutex sync.Mutex
	// exchangeTime is the start of the last exchange that has returned all extensions of a leader with a current table.
	exchangeTime time.Time
	// These times belong to the calls that this member has answered in its latest leadership.
	firstCallTime, lastCallTime time.Time
}

func (f *tableFreshness) recordExchange(startTime time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.exchangeTime = startTime
}

func (f *tableFreshness) hasExchangedSince(minTime time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.exchangeTime.After(minTime)
}

// recordLeaderCall reports whether the table was current when the leadership began, or the other members have since had maxAge to send theirs.
func (f *tableFreshness) recordLeaderCall(now time.Time, maxAge time.Duration) (isCurrent bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now.Sub(f.lastCallTime) > maxLeaderCallInterval {
		f.firstCallTime = now
	}
	f.lastCallTime = now
	return now.Sub(f.exchangeTime) < maxAge || now.Sub(f.firstCallTime) >= maxAge
}
