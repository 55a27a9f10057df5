package scan

import (
	"hash/maphash"
	"maps"
	"sync"
	"time"

	"levee.example/levee/internal/storage/mvcc"
)

// maxPaginatedListCount bounds the memory of the lists that are between two pages.
const maxPaginatedListCount = 2048

var listIDSeed = maphash.MakeSeed()

// paginatedListID identifies a list by its revision, and by the bound of its range that stays the same on every page.
type paginatedListID struct {
	revision  mvcc.Revision
	boundHash uint64
}

// activeLists holds the revisions of the lists that make progress or are between two pages.
type activeLists struct {
	mutex   sync.Mutex
	running map[*reader]mvcc.Revision
	// paginated has the time until which the next page of each list is expected.
	paginated map[paginatedListID]time.Time
}

func newActiveLists() *activeLists {
	return &activeLists{running: map[*reader]mvcc.Revision{}, paginated: map[paginatedListID]time.Time{}}
}

// markRunning adds the reader's list, if it has one, until markStopped.
func (r *reader) markRunning() {
	if lists := r.scanner.activeLists; r.listedRevision != 0 && !r.isRunning {
		lists.mutex.Lock()
		defer lists.mutex.Unlock()
		lists.running[r], r.isRunning = r.listedRevision, true
	}
}

func (r *reader) markStopped() {
	if lists := r.scanner.activeLists; r.isRunning {
		lists.mutex.Lock()
		defer lists.mutex.Unlock()
		delete(lists.running, r)
		r.isRunning = false
	}
}

// getFixedBound returns the bound of the range that stays the same on every page.
func (q *query) getFixedBound() []byte {
	if q.isReversed {
		return q.keyRange.Start
	}
	return q.keyRange.End
}

func newPaginatedListID(q *query, revision mvcc.Revision) paginatedListID {
	return paginatedListID{revision, maphash.Bytes(listIDSeed, q.getFixedBound())}
}

// isPageExpected reports whether this member has recently sent an earlier page of the list.
func (l *activeLists) isPageExpected(q *query, revision mvcc.Revision) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Now().Before(l.paginated[newPaginatedListID(q, revision)])
}

// recordPage follows each complete response of a range read.
func (l *activeLists) recordPage(page *selection, isLong bool) {
	if !page.hasMore && !page.isContinuation {
		return
	}
	id := newPaginatedListID(&page.query, page.point.Revision)
	// Most short reads with a limit have no second page, and must not displace the lists that do.
	timeout, maxCount := shortHintTimeout, maxPaginatedListCount/2
	if isLong || page.isContinuation {
		timeout, maxCount = longHintTimeout, maxPaginatedListCount
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if delete(l.paginated, id); page.hasMore && len(l.paginated) < maxCount {
		l.paginated[id] = time.Now().Add(timeout)
	}
}

// GetOldestListedRevision returns the lowest uncompacted revision of the lists that make progress or are between two
// pages, and false if there is none. Only this call removes abandoned lists, so its user calls it periodically.
func (s *Scanner) GetOldestListedRevision() (oldest mvcc.Revision, isListed bool) {
	_, compacted := s.store.GetRevisions()
	addRevision := func(revision mvcc.Revision) {
		if revision >= compacted && (!isListed || revision < oldest) {
			oldest, isListed = revision, true
		}
	}
	lists, now := s.activeLists, time.Now()
	lists.mutex.Lock()
	defer lists.mutex.Unlock()
	maps.DeleteFunc(lists.paginated, func(_ paginatedListID, expiryTime time.Time) bool { return now.After(expiryTime) })
	for id := range lists.paginated {
		addRevision(id.revision)
	}
	for _, revision := range lists.running {
		addRevision(revision)
	}
	return oldest, isListed
}
