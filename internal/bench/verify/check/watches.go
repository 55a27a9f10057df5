package check

import (
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"

	"levee.example/levee/internal/bench/verify/history"
)

// catchUpRevisionCount is how far in the past a watch must start to count as a catch-up.
const catchUpRevisionCount = 500

// watchCursor follows one watch through the model's events.
type watchCursor struct {
	history.Watch
	isCanceled bool
	// deliveredRevision is the revision of the last event or progress
	// notification, or the one before the start.
	deliveredRevision int64
	// lastEventRevision is 0 before the first event.
	lastEventRevision int64
	createdRevision   int64
	// remaining holds the events after the last delivered one, matching or not.
	remaining []history.Event
}

// findNextEvent returns the event that the watch must deliver next, or nil.
func (w *watchCursor) findNextEvent() *history.Event {
	for ; len(w.remaining) > 0; w.remaining = w.remaining[1:] {
		event := &w.remaining[0]
		if w.Keys.Contains(event.KeyValue.Key) && (event.IsDelete && !w.OmitsDeletes || !event.IsDelete && !w.OmitsPuts) {
			return event
		}
	}
	return nil
}

// findSkippedEvent returns an undelivered event at or below revision, or nil.
func (w *watchCursor) findSkippedEvent(revision int64) *history.Event {
	if next := w.findNextEvent(); next != nil && next.KeyValue.ModRevision <= revision {
		return next
	}
	return nil
}

// needsPreviousValueAt reports whether the next events are of revision, and one of them has a previous value.
func (w *watchCursor) needsPreviousValueAt(revision int64) bool {
	cursor := *w
	for next := cursor.findNextEvent(); next != nil && next.KeyValue.ModRevision == revision; next = cursor.findNextEvent() {
		if next.Previous.Version != 0 {
			return true
		}
		cursor.remaining = cursor.remaining[1:]
	}
	return false
}

// streamChecker checks one watch stream, and stops at its first violation.
type streamChecker struct {
	*checker
	stream *history.WatchStream
	// cursors is indexed by watch ID - 1, and grows with each created response.
	cursors []*watchCursor
	// fragmentWatchID is the watch whose last response was a fragment, or 0. fragmentRevision is that response's header revision.
	fragmentWatchID, fragmentRevision int64
}

func newViolation(promise Promise, format string, arguments ...any) *Violation {
	return &Violation{promise, fmt.Sprintf(format, arguments...)}
}

func (c *checker) checkWatchStreams() {
	for i := range c.history.WatchStreams {
		stream := &c.history.WatchStreams[i]
		if violation := (&streamChecker{checker: c, stream: stream}).checkStream(); violation != nil {
			c.reportViolation(violation.Promise, "watch stream %d %v: %s", i, stream.Call, violation.Description)
		}
	}
}

func (s *streamChecker) checkStream() *Violation {
	for i := range s.stream.Responses {
		response := &s.stream.Responses[i]
		if violation := s.checkResponse(response); violation != nil {
			return newViolation(violation.Promise, "response %d at %v for watch %d: %s", i, response.ReceiveTime, response.WatchID, violation.Description)
		}
	}
	for _, cursor := range s.cursors {
		if cursor.StartRevision+catchUpRevisionCount <= cursor.createdRevision && cursor.lastEventRevision > cursor.createdRevision {
			s.result.Counts[WatchCatchUps]++
		}
	}
	switch err := s.stream.Error; {
	case err == nil:
		return newViolation(WatchEviction, "the server ended the stream without an error")
	case err.Code == codes.ResourceExhausted && !err.Matches(rpctypes.ErrGRPCRequestTooManyRequests):
		s.result.Counts[Evictions]++
		return checkLastDelivered(err.Message, s.getActiveCursors())
	}
	return nil
}

func (s *streamChecker) getActiveCursors() (active []*watchCursor) {
	for _, cursor := range s.cursors {
		if !cursor.isCanceled {
			active = append(active, cursor)
		}
	}
	return active
}

func (s *streamChecker) checkResponse(response *history.WatchResponse) *Violation {
	if s.fragmentWatchID != 0 && (response.WatchID != s.fragmentWatchID || len(response.Events) == 0) {
		return newViolation(WatchDelivery, "it interrupts the fragments of watch %d", s.fragmentWatchID)
	}
	if s.fragmentWatchID != 0 && response.HeaderRevision != s.fragmentRevision {
		return newViolation(WatchDelivery, "header revision %d differs from the previous fragment's %d", response.HeaderRevision, s.fragmentRevision)
	}
	s.fragmentWatchID = 0
	if response.IsCreated {
		return s.checkCreation(response)
	}
	if response.WatchID == history.BroadcastWatchID && response.IsProgress() {
		return s.checkProgress(response.HeaderRevision, s.getActiveCursors()...)
	}
	if response.WatchID < 1 || response.WatchID > int64(len(s.cursors)) || s.cursors[response.WatchID-1].isCanceled {
		return newViolation(WatchDelivery, "the watch is not active")
	}
	cursor := s.cursors[response.WatchID-1]
	switch {
	case response.IsCanceled:
		return s.checkCancellation(response, cursor)
	case response.IsProgress():
		return s.checkProgress(response.HeaderRevision, cursor)
	}
	return s.checkEvents(response, cursor)
}

// checkCreation relies on the rule that creates are answered in request order.
func (s *streamChecker) checkCreation(response *history.WatchResponse) *Violation {
	index := len(s.cursors)
	if index >= len(s.stream.Watches) || !response.IsCanceled && response.WatchID != int64(index+1) {
		return newViolation(WatchDelivery, "it does not answer create request %d", index+1)
	}
	cursor := &watchCursor{Watch: s.stream.Watches[index], isCanceled: response.IsCanceled, createdRevision: response.HeaderRevision}
	s.cursors = append(s.cursors, cursor)
	if cursor.StartRevision == 0 {
		cursor.StartRevision = response.HeaderRevision + 1
	}
	cursor.deliveredRevision, cursor.remaining = cursor.StartRevision-1, s.model.getEventsFrom(cursor.Keys, cursor.StartRevision)
	if response.IsCanceled {
		s.result.Counts[Refusals]++
		if response.CancelReason != rpctypes.ErrTooManyRequests.Error() {
			return newViolation(RetryableErrors, "the watch was refused with the reason %q", response.CancelReason)
		}
	}
	return nil
}

func (s *streamChecker) checkEvents(response *history.WatchResponse, cursor *watchCursor) *Violation {
	for _, actual := range response.Events {
		revision := actual.KeyValue.ModRevision
		cursor.lastEventRevision, cursor.deliveredRevision = revision, revision
		if cursor.StartRevision <= revision && revision <= s.model.initialRevision {
			continue // A lagging member started the watch in the previous round.
		}
		next := cursor.findNextEvent()
		if next == nil {
			return newViolation(WatchDelivery, "%+v: the event %+v is a duplicate or is not in the history", cursor.Watch, actual)
		}
		expected := *next
		isPreviousCompacted := revision <= s.requestedCompaction.getRevisionBefore(response.ReceiveTime)
		if !cursor.ReturnsPrevious || s.options.IsEtcd && isPreviousCompacted && actual.Previous.Version == 0 {
			expected.Previous = history.KeyValue{}
		}
		if actual != expected {
			return newViolation(WatchDelivery, "%+v: expected event %+v, actual %+v", cursor.Watch, expected, actual)
		}
		cursor.remaining = cursor.remaining[1:]
		s.result.Counts[WatchEvents]++
	}
	if response.IsFragment && cursor.AllowsFragments {
		s.fragmentWatchID, s.fragmentRevision = response.WatchID, response.HeaderRevision
	} else if skipped := cursor.findSkippedEvent(cursor.lastEventRevision); skipped != nil {
		return newViolation(WatchDelivery, "it splits revision %d before the event %+v", cursor.lastEventRevision, *skipped)
	} else if skipped := cursor.findSkippedEvent(response.HeaderRevision); skipped != nil && !s.options.IsEtcd {
		return newViolation(WatchDelivery, "%+v: header revision %d covers the undelivered event %+v", cursor.Watch, response.HeaderRevision, *skipped)
	}
	if response.HeaderRevision < cursor.lastEventRevision {
		return newViolation(WatchDelivery, "header revision %d is below the last event's revision %d", response.HeaderRevision, cursor.lastEventRevision)
	}
	return nil
}

func (s *streamChecker) checkProgress(revision int64, cursors ...*watchCursor) *Violation {
	s.result.Counts[ProgressResponses]++
	if revision > s.model.revision {
		return newViolation(WatchDelivery, "progress revision %d is after the history's last revision %d", revision, s.model.revision)
	}
	for _, cursor := range cursors {
		if skipped := cursor.findSkippedEvent(revision); skipped != nil {
			return newViolation(WatchDelivery, "%+v: progress revision %d precedes the event %+v", cursor.Watch, revision, *skipped)
		}
		// A client resumes after this revision, so a lower one would repeat events.
		if revision < cursor.deliveredRevision {
			return newViolation(WatchDelivery, "%+v: progress revision %d is below the delivered revision %d", cursor.Watch, revision, cursor.deliveredRevision)
		}
		cursor.deliveredRevision = revision
	}
	return nil
}

// checkCancellation accepts only a real compaction, because the recorder never
// cancels a single watch and clientv3 hides any other reason from its caller.
func (s *streamChecker) checkCancellation(response *history.WatchResponse, cursor *watchCursor) *Violation {
	cursor.isCanceled = true
	s.result.Counts[CompactedWatches]++
	neededRevision := cursor.deliveredRevision + 1
	if s.options.IsEtcd {
		neededRevision = max(cursor.StartRevision, cursor.lastEventRevision+1)
	}
	requested := s.requestedCompaction.getRevisionBefore(response.ReceiveTime)
	highestRevision := requested
	if cursor.ReturnsPrevious {
		neededRevision--
		// The previous values of the compaction revision's own events are compacted, so the watch can restart only after it.
		if !s.options.IsEtcd && cursor.needsPreviousValueAt(requested) {
			highestRevision++
		}
	}
	switch {
	case response.CompactRevision == 0:
		return newViolation(WatchEviction, "the cancellation (reason %q) has no error that clientv3 reports", response.CancelReason)
	case response.CompactRevision > highestRevision || response.CompactRevision <= neededRevision:
		return newViolation(WatchEviction, "%+v: canceled with compact_revision %d, but it needed revision %d and the highest requested compaction was %d",
			cursor.Watch, response.CompactRevision, neededRevision, requested)
	case s.options.IsEtcd:
		return nil
	}
	return checkLastDelivered(response.CancelReason, []*watchCursor{cursor})
}

// checkLastDelivered checks that a client can resume after the revision that
// the text names: no watch lacks an event up to it, and it is the lowest
// position, so at least one watch has received nothing after it.
func checkLastDelivered(text string, cursors []*watchCursor) *Violation {
	revision, isPresent := history.ParseLastDeliveredRevision(text)
	if !isPresent {
		return newViolation(WatchEviction, "the error %q does not name the last delivered revision", text)
	}
	isLowest := len(cursors) == 0
	for _, cursor := range cursors {
		if skipped := cursor.findSkippedEvent(revision); skipped != nil {
			return newViolation(WatchEviction, "%+v: last_delivered_revision=%d, but the event %+v was not delivered", cursor.Watch, revision, *skipped)
		}
		isLowest = isLowest || cursor.deliveredRevision <= revision
	}
	if !isLowest {
		return newViolation(WatchEviction, "last_delivered_revision=%d, but every watch is past it (the first at revision %d)", revision, cursors[0].deliveredRevision)
	}
	return nil
}
