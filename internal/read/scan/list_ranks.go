package scan

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"sync"
	"time"

	"levee.example/levee/internal/resource/budget"
)

// With equal shares, lists that together need longer than the retention are all compacted, restart, and never finish.
// So after such failures each long list gets a pseudo-random rank, and lower ranks are served first. Each rank has half
// the lists of the next one, so some ranks finish, whatever the capacity is. See journal/bugs/lists-restart-forever.md.
const (
	maxRank listRank = 7
	// Lists are ranked after minCompactedListCount failures, until none has failed for rankingTimeout.
	minCompactedListCount = 4
	rankingTimeout        = 10 * time.Minute
	// loadsPerRank later loads may overtake one whose rank is one step higher. All steps together are below loadsPerPriority.
	loadsPerRank = loadsPerPriority / (int64(maxRank) + 1)
	// rankShift puts a rank above the revision in a cohort.
	rankShift = 56
)

// listRank is zero for a list that yields to no other.
type listRank uint8

// getSendClient gives all lists of a positive rank one turn together in the scheduler's queue.
func (r listRank) getSendClient(client budget.ClientID) budget.ClientID {
	if r == 0 {
		return client
	}
	return math.MaxUint64 - budget.ClientID(r)
}

// adjustCohort makes the lists of a higher rank count as younger, so that no list waits for them.
func (r listRank) adjustCohort(cohort int64) int64 { return cohort + int64(r)<<rankShift }

// listRanking is safe for concurrent use.
type listRanking struct {
	mutex              sync.Mutex
	compactedListCount int
	expiryTime         time.Time
}

func (l *listRanking) recordCompactedList() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.After(l.expiryTime) {
		l.compactedListCount = 0
	}
	l.compactedListCount++
	l.expiryTime = now.Add(rankingTimeout)
}

func (l *listRanking) isActive() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.compactedListCount >= minCompactedListCount && time.Now().Before(l.expiryTime)
}

// computeRank returns the same rank for all pages of a long list, on all members.
func (l *listRanking) computeRank(selected *selection, client budget.ClientID) listRank {
	if !l.isActive() {
		return 0
	}
	identity := binary.BigEndian.AppendUint64(nil, uint64(selected.point.Revision))
	if selected.limit == noLimit {
		identity = binary.BigEndian.AppendUint64(identity, uint64(client))
	}
	digest := sha256.Sum256(append(identity, selected.getFixedBound()...))
	return listRank(bits.Len8(digest[0] >> 1))
}
