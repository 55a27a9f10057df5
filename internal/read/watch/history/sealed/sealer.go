package sealed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// A sealer that has neither been current nor had a request for lagIntervalCount intervals lacks the CPU time or the disk: 30 s by default.
	lagIntervalCount = 120
	// It then pauses for pauseIntervalCount intervals, or until a request, as it does after a failure: 60 s by default.
	pauseIntervalCount = 240
)

var (
	errNoSpace = errors.New("the segments have reached their share of the disk space or of the memory")
	errLagging = errors.New("the sealer is slower than the writes")
)

// sealer is the state of the goroutine that builds segments. It has one position, which ascends through the gaps between
// the segments, and then follows the writes. A request moves it back.
type sealer struct {
	*Cache
	// builder is nil while the sealer is inactive. builderReservation has its memory.
	builder            *builder
	builderReservation *budget.Reservation
	previousRanges     keyRanges
	// The sealer pauses if it is not current by lagDeadline. Before resumeTime, only a request activates it.
	lagDeadline, resumeTime time.Time
	// retryTime delays a request after a failure.
	retryTime time.Time
	fileCount uint64
}

func (s *sealer) getTimeAfter(intervalCount time.Duration) time.Time {
	return time.Now().Add(intervalCount * s.options.Interval)
}

func (s *sealer) runSealer(ctx context.Context) {
	s.builderReservation = s.options.Pool.NewReservation(0)
	defer s.stopBuilder()
	for wait.SleepFor(ctx, s.options.Interval) == nil {
		var err error
		for isCurrent := false; !isCurrent && err == nil; {
			if err = s.applyDemand(ctx); err != nil || s.builder == nil {
				break
			}
			isCurrent, err = s.advanceBuilder(ctx)
		}
		if err == nil {
			continue
		}
		s.stopBuilder()
		if s.resumeTime = s.getTimeAfter(pauseIntervalCount); !errors.Is(err, errLagging) {
			s.retryTime = s.resumeTime
		}
	}
}

func (s *sealer) stopBuilder() {
	s.builder = nil
	s.builderReservation.Release()
}

// applyDemand starts, moves or stops the builder.
func (s *sealer) applyDemand(ctx context.Context) error {
	hasWatchers, requested, previousRanges := s.demand.takeDemand(s.getTimeAfter(-demandIntervalCount))
	s.previousRanges = previousRanges
	now, memoryBytes := time.Now(), getBuilderMemoryBytes(s.options.SegmentBytes)
	if !hasWatchers || memoryBytes > s.getMaxMemoryBytes() || now.Before(s.retryTime) || s.builder == nil && requested == 0 && now.Before(s.resumeTime) {
		s.stopBuilder()
		return nil
	}
	if s.builder == nil {
		if !s.builderReservation.TryGrow(memoryBytes) {
			return nil
		}
		current, _ := s.options.Store.GetRevisions()
		s.builder, s.lagDeadline = newBuilder(s.options.SegmentBytes), s.getTimeAfter(lagIntervalCount)
		s.builder.restartAt(current + 1)
	}
	if requested == 0 {
		return nil
	}
	s.lagDeadline = s.getTimeAfter(lagIntervalCount)
	if first, _ := s.findGap(requested); first < s.builder.first {
		if s.builder.isWorthSealing() {
			if err := s.sealSegment(ctx); err != nil {
				return err
			}
		}
		s.builder.restartAt(first)
	}
	return nil
}

// advanceBuilder adds events until it has sealed one segment, or has the store's current revision.
func (s *sealer) advanceBuilder(ctx context.Context) (isCurrent bool, err error) {
	b := s.builder
	current, compacted := s.options.Store.GetRevisions()
	first, gapEnd := s.findGap(max(b.next.Revision, compacted+1))
	if first > b.next.Revision {
		b.restartAt(first)
	}
	for end := min(gapEnd, current+1); b.next.Revision < end && !b.isFull; {
		if err := s.options.RunStep(ctx, func() error { return b.addEvents(s.options.Store, end, s.needsPreviousValue) }); err != nil {
			return false, s.skipCompacted(err)
		}
	}
	switch {
	case !b.isFull && b.next.Revision < gapEnd:
		s.lagDeadline = s.getTimeAfter(lagIntervalCount)
		return true, nil
	case b.isWorthSealing():
		err = s.sealSegment(ctx)
	default:
		// If the builder is full, its last revision is too large.
		s.excludeRevisions(min(b.next.Revision+1, gapEnd))
	}
	if err == nil && time.Now().After(s.lagDeadline) {
		err = errLagging
	}
	return false, err
}

func (s *sealer) needsPreviousValue(event *mvcc.Event) bool {
	return event.Previous.ValueSizeBytes > s.options.MaxOmittedPreviousBytes && s.previousRanges.containsKey(event.Version.Key)
}

// skipCompacted returns nil if a compaction has overtaken the builder and caused err.
func (s *sealer) skipCompacted(err error) error {
	if _, compacted := s.options.Store.GetRevisions(); errors.Is(err, mvcc.ErrCompacted) && compacted >= s.builder.first {
		s.builder.restartAt(compacted + 1)
		return nil
	}
	return err
}

// excludeRevisions records that the revisions of the builder up to end stay unsealed, so that no request repeats the attempt.
func (s *sealer) excludeRevisions(end mvcc.Revision) {
	s.insertSegment(&Segment{First: s.builder.first, End: end})
	s.builder.restartAt(end)
}

// sealSegment writes the complete revisions of the builder, and restarts it after them.
func (s *sealer) sealSegment(ctx context.Context) error {
	if s.getMaxFileBytes() < int64(s.options.SegmentBytes) {
		return errNoSpace
	}
	s.fileCount++
	segment := &Segment{First: s.builder.first, End: s.builder.next.Revision, salt: rand.Uint32(), path: s.options.FS.PathJoin(s.options.Directory, fmt.Sprint(s.fileCount, ".segment"))}
	if err := s.writeSegment(ctx, segment); err != nil {
		if _ = s.options.FS.Remove(segment.path); ctx.Err() == nil {
			s.reportFailure(segment, err)
		}
		return err
	}
	if segment.index = slices.Clone(segment.index); !s.insertSegment(segment) {
		return errNoSpace
	}
	s.sealedEvents.Add(float64(segment.Total.EventCount))
	s.builder.restartAt(segment.End)
	s.applyLimits()
	return nil
}

func (s *sealer) writeSegment(ctx context.Context, segment *Segment) (err error) {
	if err := s.options.FS.MkdirAll(s.options.Directory, 0o700); err != nil {
		return err
	}
	file, err := s.options.FS.Create(segment.path, diskio.WriteCategoryOptional)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	err = s.options.RunStep(ctx, func() error {
		s.builder.sortRecords()
		return nil
	})
	for err == nil && segment.Total.EventCount < len(s.builder.records) {
		err = s.options.RunStep(ctx, func() error { return s.builder.writeBlocks(segment, file) })
	}
	if err == nil {
		// The file need not be durable, but the kernel cannot evict its pages while they are dirty.
		_, err = file.SyncTo(int64(segment.Total.fileBytes))
	}
	return err
}
