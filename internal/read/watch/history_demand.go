package watch

// reportHistoryDemand tells the history reader what the watchers need it to keep.
func (m *monitor) reportHistoryDemand() {
	m.mutex.Lock()
	hasWatcher, hasPreviousWatcher := !m.index.isEmpty(), m.index.hasPreviousWatcher()
	m.mutex.Unlock()
	m.history.ResizePreviousValues(hasPreviousWatcher)
	if hasWatcher {
		m.history.RecordWatchers()
	}
}
