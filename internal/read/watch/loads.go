package watch

import (
	"errors"
	"fmt"

	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/storage/mvcc"
)

// A catch-up is sparse for its first maxSparseLoadCount loads. A watch that resumes after its last event rarely needs more.
const maxSparseLoadCount = 4

// watcherLoad is the load that a watcher waits for.
type watcherLoad struct {
	history.Load
	watcher *watcher
}

// startLoad sets w.load until the first events of query are cached, or known to be compacted.
func (s *Stream) startLoad(w *watcher, query history.Query, values history.ValueSelection) {
	load := &watcherLoad{history.Load{Query: query, Cohort: s.selectCohort(w, query.From.Revision), Requester: s.transport, Values: values}, w}
	load.OnDone, w.load = load.notifySender, load
	s.hub.history.StartLoad(&load.Load)
}

func (s *Stream) selectCohort(w *watcher, revision mvcc.Revision) history.Cohort {
	// Within a large revision, the stream's other watchers wait for the load too.
	if w.isLiveAt(revision) || s.large != nil && len(s.watchers) > 1 {
		return history.Live
	}
	switch backlogCount := s.round.revision + 1 - revision; w.catchUpLoadCount {
	case 0:
		w.catchUpCohort = s.hub.history.JoinCohort(history.Sparse, backlogCount)
	case maxSparseLoadCount:
		w.catchUpCohort = s.hub.history.JoinCohort(history.Dense, backlogCount)
	}
	w.catchUpLoadCount = min(w.catchUpLoadCount, maxSparseLoadCount) + 1
	return w.catchUpCohort
}

func (l *watcherLoad) notifySender() {
	s := l.watcher.stream
	s.mutex.Lock()
	if s.err == nil {
		s.doneLoads = append(s.doneLoads, l)
	} else {
		l.Release()
	}
	s.mutex.Unlock()
	s.wakeSender()
}

// takeDoneLoads applies the results of the loads that are done, and adds them to heldLoads.
func (s *Stream) takeDoneLoads() {
	s.mutex.Lock()
	loads := s.doneLoads
	s.doneLoads = nil
	s.mutex.Unlock()
	for _, load := range loads {
		w := load.watcher
		w.load = nil
		s.requeueWatcher(w)
		switch {
		case w.isRemoved:
		case errors.Is(load.Err, mvcc.ErrCompacted):
			w.advanceCursor(load.From)
			w.isCompacted = true
		case load.Err != nil:
			s.fail(s.convertReadError(fmt.Errorf("read events from %s: %w", load.From, load.Err)))
		case s.large != nil && s.large.watcher == w:
			s.large.next = load.From
		default:
			w.advanceCursor(load.From)
		}
	}
	s.heldLoads = append(s.heldLoads, loads...)
}

// requeueWatcher moves w to the queue, if it is in loadingWatchers.
func (s *Stream) requeueWatcher(w *watcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isLoading := s.loadingWatchers[w]; isLoading {
		s.queue = append(s.queue, w)
		if delete(s.loadingWatchers, w); len(s.loadingWatchers) == 0 {
			s.loadingWatchers = nil
		}
	}
}

func (s *Stream) addLoadingWatcherLocked(w *watcher) {
	if s.loadingWatchers == nil {
		s.loadingWatchers = map[*watcher]struct{}{}
	}
	s.loadingWatchers[w] = struct{}{}
}

func (s *Stream) releaseLoads() {
	for _, load := range s.heldLoads {
		load.Release()
	}
	s.heldLoads = nil
}
