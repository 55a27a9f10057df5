package watch

import (
	"context"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

// pinRenewer renews the pins of all large revisions on one goroutine. The zero value has no pins.
type pinRenewer struct {
	// mutex protects deadlines, and precedes the mutex of the store's pins.
	mutex sync.Mutex
	// deadlines has the time of each pin from which it is not renewed. It is nil while empty, because a map never shrinks.
	deadlines map[*mvcc.Pin]time.Time
}

// addPin renews pin until removePin, for at most maxPinDuration.
func (r *pinRenewer) addPin(pin *mvcc.Pin) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.deadlines == nil {
		r.deadlines = map[*mvcc.Pin]time.Time{}
	}
	r.deadlines[pin] = time.Now().Add(maxPinDuration)
}

func (r *pinRenewer) removePin(pin *mvcc.Pin) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if delete(r.deadlines, pin); len(r.deadlines) == 0 {
		r.deadlines = nil
	}
}

// renewPins returns when ctx ends.
func (r *pinRenewer) renewPins(ctx context.Context, interval time.Duration) {
	for wait.SleepFor(ctx, interval) == nil {
		now := time.Now()
		r.mutex.Lock()
		for pin, deadline := range r.deadlines {
			if now.Before(deadline) {
				pin.Renew()
			}
		}
		r.mutex.Unlock()
	}
}
