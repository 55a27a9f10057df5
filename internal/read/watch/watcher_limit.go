package watch

// WatcherLimit counts the watchers of a stream. It is safe for concurrent use, and does not block.
type WatcherLimit interface {
	// AddWatcher follows the authorization of a watch. An error refuses that watch, and leaves the others running unless the client would drop the refusal.
	AddWatcher() error
	// RemoveWatcher follows each successful AddWatcher once.
	RemoveWatcher()
}

// SetWatcherLimit must precede HandleRequest. Without it, only memory limits the watchers.
func (s *Stream) SetWatcherLimit(limit WatcherLimit) { s.watcherLimit = limit }

// countWatcher returns "" and nil if the stream may have another watcher. An error ends the stream.
func (s *Stream) countWatcher() (denial string, err error) {
	if s.watcherLimit == nil {
		return "", nil
	}
	// A watch that an earlier request cancels must not count against this one.
	hasPendingCancels := s.hasPendingCancels()
	if err = s.watcherLimit.AddWatcher(); err != nil && hasPendingCancels {
		if err := s.waitForCancels(); err != nil {
			return "", err
		}
		err = s.watcherLimit.AddWatcher()
	}
	if err == nil || s.dropsRefusals {
		return "", err
	}
	return err.Error(), nil
}

func (s *Stream) hasPendingCancels() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pendingCancelCount > 0
}

// waitForCancels returns the stream's failure, if it has one.
func (s *Stream) waitForCancels() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.pendingCancelCount > 0 && !s.isEnded {
		s.waitForSenderLocked()
	}
	return s.err
}

// finishCancel follows the execution of a commandCancel.
func (s *Stream) finishCancel() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingCancelCount--
	s.changed.Broadcast()
}

// releaseWatcherCharges returns what prepareCreate has acquired for w.
func (s *Stream) releaseWatcherCharges(w *watcher) {
	w.reservation.Release()
	s.reservedWatcherCount.Add(-1)
	if s.watcherLimit != nil && !w.isDenied {
		s.watcherLimit.RemoveWatcher()
	}
}
