package watch

import (
	"sync/atomic"

	"levee.example/levee/internal/storage/mvcc"
)

// maxBackupStreamCount bounds the catch-up that bypasses the scheduler, because any client can claim to be a backup.
const maxBackupStreamCount = 4

// isBackup reports whether w copies the cluster. Paced as bulk work, it would stay behind for as long as writes saturate
// a resource, and the loss of the cluster would lose those writes. So it is live at any distance.
func (w *watcher) isBackup() bool {
	return w.stream.mayBeBackup(w.group.keyRange) && w.stream.hub.backupSlots.hasStream(w.stream)
}

func (s *Stream) mayBeBackup(keys mvcc.KeyRange) bool {
	return s.isBackup && !s.isShared.Load() && keys.End == nil && (len(keys.Start) == 0 || string(keys.Start) == "\x00")
}

// backupSlots has the streams that have created an authorized watch of all keys. So a client that may not read every key cannot displace a backup.
type backupSlots [maxBackupStreamCount]atomic.Pointer[Stream]

func (b *backupSlots) hasStream(s *Stream) bool {
	for index := range b {
		if b[index].Load() == s {
			return true
		}
	}
	return false
}

// addStream does nothing if every slot is in use.
func (b *backupSlots) addStream(s *Stream) {
	for index := 0; index < len(b) && !b.hasStream(s); index++ {
		b[index].CompareAndSwap(nil, s)
	}
}

func (b *backupSlots) removeStream(s *Stream) {
	for index := range b {
		b[index].CompareAndSwap(s, nil)
	}
}
