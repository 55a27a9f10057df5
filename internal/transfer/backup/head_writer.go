package backup

import (
	"context"
	"fmt"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
)

// headWriter replaces the head before its DueTime, also between distant segments and during a slow upload. Another command would otherwise take the archive over.
type headWriter struct {
	*recorder
	// mutex orders the uploads of the head.
	mutex sync.Mutex
	// last has a zero WriteTime before the first upload.
	last head
}

// getValidity returns the time between head.WriteTime and head.DueTime.
func (w *headWriter) getValidity() time.Duration {
	return min(activeIntervalCount*w.Interval, maxResumptionDelay)
}

func (w *headWriter) replaceHead(ctx context.Context, written head) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.replaceHeadLocked(ctx, written)
}

func (w *headWriter) replaceHeadLocked(ctx context.Context, written head) error {
	// After DueTime, another command can have taken the archive over.
	if time.Now().After(w.last.DueTime) {
		if stored, err := readHead(ctx, w.Store); err != nil && !isArchiveDefect(err) {
			return err
		} else if stored.LastIndex > written.LastIndex {
			return fmt.Errorf("%w: its head names %s", ErrOtherWriter, stored.LastIndex.getName())
		}
	}
	written.WriteTime = time.Now().UTC()
	written.DueTime = written.WriteTime.Add(w.getValidity())
	if err := writeHead(ctx, w.Store, written); err != nil {
		return err
	}
	w.last, w.ownsArchive = written, true
	return nil
}

// renewHead writes the last head again at once, and whenever half of its validity has passed. It always returns an error.
func (w *headWriter) renewHead(ctx, uploadContext context.Context) (err error) {
	getDelayLocked := func() time.Duration { return time.Until(w.last.WriteTime.Add(w.getValidity() / 2)) }
	for delay := time.Duration(0); err == nil; {
		if err := wait.SleepFor(ctx, delay); err != nil {
			return err
		}
		w.mutex.Lock()
		if getDelayLocked() <= 0 {
			err = w.replaceHeadLocked(uploadContext, w.last)
		}
		delay = getDelayLocked()
		w.mutex.Unlock()
	}
	return err
}
