package watch

// maxBackupStreamCount bounds the catch-up that bypasses the scheduler, because any client can claim to be a backup.
const maxBackupStreamCount = 4

// isBackup reports whether w copies the cluster. Paced as bulk work, it would stay behind for as long as writes saturate
// a resource, and the loss of the cluster would lose those writes. So it is live at any distance.
func (w *watcher) isBackup() bool {
	keys := w.group.keyRange
	return w.stream.isBackup && !w.stream.isShared.Load() && keys.End == nil && (len(keys.Start) == 0 || string(keys.Start) == "\x00")
}

// addBackupStreamLocked clears s.isBackup if the Hub has maxBackupStreamCount such streams.
func (h *Hub) addBackupStreamLocked(s *Stream) {
	if s.isBackup = s.isBackup && h.backupStreamCount < maxBackupStreamCount; s.isBackup {
		h.backupStreamCount++
	}
}

func (h *Hub) removeBackupStreamLocked(s *Stream) {
	if s.isBackup {
		h.backupStreamCount--
	}
}
