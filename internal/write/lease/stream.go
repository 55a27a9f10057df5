package lease

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	inputSampleInterval = 100 * time.Millisecond
	// A stream is delayed if it has had pending input in delayedSampleCount consecutive samples. A single one shows only a busy connection.
	delayedSampleCount = 3
)

// streamID identifies a Stream to the leader. It is random, because a collision can only postpone an expiry.
type streamID uint32

const noStream streamID = 0

// Stream is one client's sequence of renewals. While this member delays its input,
// the leader postpones the expiry of the leases that it renewed last.
type Stream struct {
	manager         *Manager
	id              streamID
	hasPendingInput func() bool
	// pendingSampleCount is protected by streamSet.mutex.
	pendingSampleCount int
}

// streamSet holds a member's open streams.
type streamSet struct {
	mutex   sync.Mutex
	streams map[*Stream]struct{}
}

// OpenStream returns a Stream, which the caller must close. hasPendingInput must not block.
// It reports whether a renewal may be waiting for this member to read it.
func (m *Manager) OpenStream(hasPendingInput func() bool) *Stream {
	s := &Stream{manager: m, id: streamID(1 + rand.Uint32N(math.MaxUint32)), hasPendingInput: hasPendingInput}
	m.openStreams.mutex.Lock()
	defer m.openStreams.mutex.Unlock()
	m.openStreams.streams[s] = struct{}{}
	return s
}

// Close ends the calls of hasPendingInput.
func (s *Stream) Close() {
	set := &s.manager.openStreams
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(set.streams, s)
}

// Renew is Manager.Renew, and assigns the leases to s. It returns auth.ErrPermitRevoked if the leader
// has applied a revocation of the permit of ctx.
func (s *Stream) Renew(ctx context.Context, ids []mvcc.LeaseID, waitsForApply bool) (renewals []Renewal, undecidedIDs []mvcc.LeaseID, err error) {
	template := query{kind: queryRenew, permit: auth.GetPermit(ctx), streamID: s.id}
	return s.manager.renewLeases(ctx, template, ids, waitsForApply)
}

// sampleInput returns a report for each delayed stream.
func (s *streamSet) sampleInput() (reports []query) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for stream := range s.streams {
		if stream.pendingSampleCount++; !stream.hasPendingInput() {
			stream.pendingSampleCount = 0
		}
		if stream.pendingSampleCount >= delayedSampleCount {
			reports = append(reports, query{kind: queryReportDelay, streamID: stream.id})
		}
	}
	return reports
}

// reportDelayedStreams runs until ctx ends.
func (m *Manager) reportDelayedStreams(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for wait.SleepFor(ctx, inputSampleInterval) == nil {
		reports := m.openStreams.sampleInput()
		if len(reports) == 0 {
			continue
		}
		m.delayedSecondsTotal.Add(float64(len(reports)) * inputSampleInterval.Seconds())
		// A slow or lost call must not delay the next sample, which also replaces any retry.
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, delayReportLifetime)
			defer cancel()
			for batch := range slices.Chunk(reports, maxCallQueryCount) {
				if _, err := m.immediateCalls.callLeader(ctx, batch); err != nil {
					m.options.Logger.Debug("reporting delayed renewal streams failed", "stream_count", len(reports), "error", err)
					return
				}
			}
		})
	}
}
