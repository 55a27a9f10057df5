package api

import (
	"errors"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/server/rpc"
)

// clientv3 repeats a refused Range on its next member, 40 times a second until its deadline. That helps while
// one member has capacity. Otherwise those attempts would take all of it, so refusals are then delayed.
const (
	// A refused call whose timeout is shorter than that of others by minRepetitionAge, or by a quarter, has been repeated in vain.
	minRepetitionAge = 200 * time.Millisecond
	// For pacingDuration after such a call, each refusal waits for refusalDelay or the deadline.
	pacingDuration = 5 * time.Second
	refusalDelay   = time.Second
)

// refusalPacer recognizes repeated attempts by their timeouts, which is all that distinguishes them.
type refusalPacer struct {
	mutex sync.Mutex
	// longestTimeout is that of the calls that were refused without a gap of pacingDuration, the last one at refusalTime.
	longestTimeout             time.Duration
	refusalTime, pacingEndTime time.Time
}

// recordRefusal reports whether the refusal of a call that has arrived with timeout should be delayed.
func (p *refusalPacer) recordRefusal(timeout time.Duration, now time.Time) (shouldDelay bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.refusalTime) > pacingDuration {
		p.longestTimeout = 0
	}
	p.longestTimeout, p.refusalTime = max(p.longestTimeout, timeout), now
	if p.longestTimeout-timeout > min(minRepetitionAge, p.longestTimeout/4) {
		p.pacingEndTime = now.Add(pacingDuration)
	}
	return now.Before(p.pacingEndTime)
}

// paceRangeRefusal follows a Range that has ended with err.
func (s *Server) paceRangeRefusal(stream Stream, err error) {
	if errors.Is(err, admission.ErrDeadlineUnreachable) && isClientV3(stream) && s.rangeRefusals.recordRefusal(stream.(*rpc.Stream).GetTimeout(), time.Now()) {
		_ = wait.SleepFor(stream.Context(), refusalDelay) // The call is refused in any case.
	}
}
