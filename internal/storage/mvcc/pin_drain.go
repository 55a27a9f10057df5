package mvcc

import (
	"context"
	"maps"
	"slices"
	"time"

	"levee.example/levee/internal/base/wait"
)

const drainPollInterval = 10 * time.Millisecond

// DrainPins precedes a Replace, which ends every Pin. It returns once the pins that exist now
// are released or expired, or when ctx ends. WaitWhileDraining blocks until endDrain is called.
func (s *Store) DrainPins(ctx context.Context) (endDrain func()) {
	set := &s.pins
	set.drainCount.Add(1)
	set.mutex.Lock()
	remaining := slices.Collect(maps.Keys(set.pins))
	set.mutex.Unlock()
	for remaining = set.dropEnded(remaining); len(remaining) > 0 && wait.SleepFor(ctx, drainPollInterval) == nil; {
		remaining = set.dropEnded(remaining)
	}
	return func() { set.drainCount.Add(-1) }
}

func (s *pinSet) dropEnded(pins []*Pin) []*Pin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	return slices.DeleteFunc(pins, func(pin *Pin) bool { return pin.isReleased || now.After(pin.deadline) })
}

// IsDraining reports whether a Replace is imminent. It takes no lock.
func (s *Store) IsDraining() bool { return s.pins.drainCount.Load() > 0 }

// WaitWhileDraining delays a read whose Pin an imminent Replace would end.
func (s *Store) WaitWhileDraining(ctx context.Context) error {
	for s.IsDraining() {
		if err := wait.SleepFor(ctx, 10*drainPollInterval); err != nil {
			return err
		}
	}
	return nil
}
