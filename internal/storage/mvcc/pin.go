package mvcc

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Pin holds back physical compaction as if the compaction revision were at most its revision r:
// the events from r on, and the states from r-1 on, stay readable. It expires Options.PinTimeout
// after the last Advance or Renew, and does not survive a snapshot installation. Its methods are
// safe for concurrent use, and do nothing on nil or after Release.
type Pin struct {
	store *Store
	// The mutex of store.pins protects the fields below.
	revision   Revision
	deadline   time.Time
	isReleased bool
}

type pinSet struct {
	// drainCount counts the calls of DrainPins that have not ended.
	drainCount atomic.Int64
	// mutex is a leaf in the lock order.
	mutex sync.Mutex
	pins  map[*Pin]struct{}
}

// AcquirePin returns a Pin at revision, which may be in the future. It returns ErrCompacted if physical
// compaction has passed revision; that never happens at or above the compaction revision.
func (s *Store) AcquirePin(revision Revision) (*Pin, error) {
	pin := &Pin{store: s, revision: revision, deadline: time.Now().Add(s.options.PinTimeout)}
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	if floor := s.engine.Load().getFloor(); floor > 0 && revision <= floor {
		return nil, fmt.Errorf("%w: pin revision %d <= reclaimed revision %d", ErrCompacted, revision, floor)
	}
	s.pins.pins[pin] = struct{}{}
	return pin, nil
}

// Advance raises the revision of p to revision if that is higher, and renews p.
func (p *Pin) Advance(revision Revision) {
	if p == nil {
		return
	}
	deadline := time.Now().Add(p.store.options.PinTimeout)
	set := &p.store.pins
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if !p.isReleased {
		p.revision, p.deadline = max(p.revision, revision), deadline
		set.pins[p] = struct{}{}
	}
}

// Renew restarts the timeout. An expired Pin again protects what has not been reclaimed meanwhile.
func (p *Pin) Renew() { p.Advance(0) }

// Release ends p.
func (p *Pin) Release() {
	if p == nil {
		return
	}
	set := &p.store.pins
	set.mutex.Lock()
	defer set.mutex.Unlock()
	p.isReleased = true
	delete(set.pins, p)
}

// limitTargetLocked lowers target to below every pin, and drops the expired pins.
func (s *pinSet) limitTargetLocked(target Revision, now time.Time) Revision {
	for pin := range s.pins {
		if now.After(pin.deadline) {
			delete(s.pins, pin)
		} else {
			target = min(target, pin.revision-1)
		}
	}
	return target
}

func (s *pinSet) hasPinBelow(revision Revision) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.limitTargetLocked(revision-1, time.Now()) < revision-1
}

// raiseFloor raises the floor of e as far towards target as the pins permit, and returns it.
func (s *pinSet) raiseFloor(e *engine, target Revision, now time.Time) Revision {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	floor := max(e.getFloor(), s.limitTargetLocked(target, now))
	e.floor.Store(int64(floor))
	return floor
}

// raiseStateFloor raises the state floor of e to target if the pins permit, and reports whether they do.
func (s *pinSet) raiseStateFloor(e *engine, target Revision, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.limitTargetLocked(target, now) < target {
		return false
	}
	e.stateFloor.Store(max(e.stateFloor.Load(), int64(target)))
	return true
}
