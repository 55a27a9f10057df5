package limits

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
)

const (
	// measurementInterval is how long the writes of other members can go unnoticed by all but apply.
	measurementInterval = 50 * time.Millisecond
	// stepItemCount is the number of keys or events that one step reads.
	stepItemCount = 4096
	// countStepsPerAdvance bounds how long the count of one prefix delays the measurements of the others.
	countStepsPerAdvance = 2
)

// storageMeter counts the keys of each prefix once, and then follows the store's events. It adds no work to apply.
type storageMeter struct {
	store     *mvcc.Store
	scheduler *admission.Scheduler
	// isFollowing is Cluster.IsFollowing.
	isFollowing func() bool
	// lock protects the fields below, prefixUsage.partialCount, and prefixSizes.storedBytes against other writers.
	lock *semaphore.Weighted
	// revision is 0 if the prefixes must be counted again. Otherwise pin keeps the later events readable.
	revision mvcc.Revision
	pin      *mvcc.Pin
	// storeGeneration is the store's generation at revision.
	storeGeneration uint32
}

// prefixCount is the size of the keys of a prefix that precede nextKey.
type prefixCount struct {
	nextKey   []byte
	sizeBytes int64
}

func newStorageMeter(store *mvcc.Store, scheduler *admission.Scheduler, isFollowing func() bool) *storageMeter {
	return &storageMeter{store: store, scheduler: scheduler, isFollowing: isFollowing, lock: semaphore.NewWeighted(1)}
}

// MeasureStorage calls UpdateStoredSizes periodically, until ctx ends.
func (l *Limiter) MeasureStorage(ctx context.Context, logger *slog.Logger) {
	for hasFailed := false; wait.SleepFor(ctx, measurementInterval) == nil; {
		err := l.UpdateStoredSizes(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			logger.Warn("cannot measure the prefixes of tenants", "error", err)
		}
		hasFailed = err != nil
	}
}

// UpdateStoredSizes brings the size of each prefix to the store's revision.
func (l *Limiter) UpdateStoredSizes(ctx context.Context) error {
	_, err := l.meter.updateSizes(ctx, l.getAccounts, func(*prefixUsage) bool { return true }, latestRevision)
	return err
}

// latestRevision is the minRevision that no earlier measurement has.
const latestRevision mvcc.Revision = math.MaxInt64

// updateSizes returns once each prefix that isNeeded has the size of minRevision or later, or that of a new measurement.
// It returns the accounts that it has measured. It gets them under the lock, so no measured prefix misses an event.
func (m *storageMeter) updateSizes(ctx context.Context, getAccounts func() *accountSet, isNeeded func(*prefixUsage) bool, minRevision mvcc.Revision) (accounts *accountSet, err error) {
	isPartial := func(owner *account) bool { return owner.storage.partialCount != nil && isNeeded(owner.storage) }
	for hasPartialCount := true; hasPartialCount && err == nil; m.lock.Release(1) {
		if err := m.lock.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		if accounts = getAccounts(); m.revision < minRevision || slices.ContainsFunc(accounts.byPrefix, isPartial) {
			accounts, err = m.updateSizesLocked(ctx, getAccounts)
		}
		hasPartialCount = slices.ContainsFunc(accounts.byPrefix, isPartial)
	}
	return accounts, err
}

func (m *storageMeter) updateSizesLocked(ctx context.Context, getAccounts func() *accountSet) (*accountSet, error) {
	for {
		accounts := getAccounts()
		if len(accounts.byPrefix) == 0 {
			m.pin.Release()
			m.revision, m.pin = 0, nil
			return accounts, nil
		}
		if err := m.advanceRevision(ctx, accounts); !errors.Is(err, mvcc.ErrCompacted) {
			return accounts, err
		}
		m.revision = 0
	}
}

// advanceRevision changes nothing if it fails. A prefix whose count does not end keeps its earlier measurement, and gets a partialCount.
func (m *storageMeter) advanceRevision(ctx context.Context, accounts *accountSet) error {
	// These copies precede the revision, which therefore includes the writes of their finishedBytes and their growthCount, and all uncounted ones.
	isGrowthCounted := m.store.GetFormat() >= version.Format5 && !m.isFollowing()
	sizes := make(map[*account]*prefixSizes, len(accounts.byPrefix))
	for _, owner := range accounts.byPrefix {
		sizes[owner] = new(owner.storage.getSizes())
		sizes[owner].isGrowthCounted = isGrowthCounted
		if err := m.updateGrowthCount(owner, sizes[owner]); err != nil {
			return err
		}
	}
	generation := m.store.GetGeneration()
	revision, _ := m.store.GetRevisions()
	pin, err := m.store.AcquirePin(revision + 1)
	if err != nil {
		return err
	}
	defer func() { pin.Release() }()
	canFollowEvents := m.revision != 0 && generation == m.storeGeneration
	skipper := &deletionSkipper{meter: m, accounts: accounts, revision: revision, pin: pin, storedBytes: map[*account]int64{}}
	counts := resumeCounts(sizes, canFollowEvents)
	if canFollowEvents {
		err = m.visitSizeChanges(ctx, revision, skipper, func(key []byte, addedBytes int64) {
			if owner := accounts.findAccount(key); owner != nil && counts[owner] == nil {
				sizes[owner].storedBytes += addedBytes
			} else if owner != nil && bytes.Compare(key, counts[owner].nextKey) < 0 {
				counts[owner].sizeBytes += addedBytes
			}
		})
	}
	for owner, measured := range sizes {
		storedBytes, isComplete := skipper.storedBytes[owner]
		if count := counts[owner]; !isComplete && count != nil && err == nil {
			isComplete, err = m.countPrefix(ctx, owner.Prefix, count, revision, pin, countStepsPerAdvance)
			storedBytes = count.sizeBytes
		}
		if isComplete {
			measured.storedBytes = storedBytes
			delete(counts, owner)
		}
	}
	if err != nil {
		return err
	}
	for owner, measured := range sizes {
		if owner.storage.partialCount = counts[owner]; counts[owner] == nil {
			owner.storage.recordMeasurement(revision, measured)
		}
	}
	m.revision, m.storeGeneration, m.pin, pin = revision, generation, pin, m.pin
	return nil
}

// resumeCounts returns a copy of the count of each prefix whose size does not follow from the events alone.
func resumeCounts(sizes map[*account]*prefixSizes, canFollowEvents bool) map[*account]*prefixCount {
	counts := map[*account]*prefixCount{}
	for owner, measured := range sizes {
		if partial := owner.storage.partialCount; partial != nil && canFollowEvents {
			counts[owner] = new(*partial)
		} else if !canFollowEvents || !measured.isMeasured {
			counts[owner] = &prefixCount{nextKey: owner.Prefix}
		}
	}
	return counts
}

// updateGrowthCount keeps the earlier count while the store has not published the writes of the current one.
func (m *storageMeter) updateGrowthCount(owner *account, sizes *prefixSizes) error {
	if owner.QuotaBytes == 0 {
		return nil
	}
	count, minRevision, err := tenant.ReadGrowthCount(m.store, owner.Name)
	if revision, _ := m.store.GetRevisions(); err == nil && revision >= minRevision {
		sizes.growthCount = count
	}
	return err
}

// recordMeasurement takes sizes whose storedBytes includes the writes for which its finishedBytes were reserved.
func (u *prefixUsage) recordMeasurement(revision mvcc.Revision, sizes *prefixSizes) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.prefixSizes = prefixSizes{
		isMeasured: true, storedBytes: sizes.storedBytes, revision: revision, growthCount: sizes.growthCount, isGrowthCounted: sizes.isGrowthCounted,
		reservedBytes: u.reservedBytes - sizes.finishedBytes, finishedBytes: u.finishedBytes - sizes.finishedBytes,
	}
}

func (m *storageMeter) visitSizeChanges(ctx context.Context, through mvcc.Revision, skipper *deletionSkipper, visit func(key []byte, addedBytes int64)) (err error) {
	for after := mvcc.AtRevision(m.revision); after != mvcc.AtRevision(through) && err == nil; m.pin.Renew() {
		err = m.scheduler.RunStep(ctx, admission.ShortRangeRead, admission.NoClient, func() (err error) {
			after, err = m.store.VisitSizeChangesInStep(after, through, stepItemCount, visit)
			return err
		})
		if err == nil {
			after, err = skipper.skipDeletion(ctx, after)
		}
	}
	return err
}

// countPrefix adds the next keys of prefix to count.
func (m *storageMeter) countPrefix(ctx context.Context, prefix []byte, count *prefixCount, revision mvcc.Revision, pin *mvcc.Pin, maxStepCount int) (isComplete bool, err error) {
	for ; bytes.HasPrefix(count.nextKey, prefix) && err == nil; pin.Renew() {
		if maxStepCount--; maxStepCount < 0 {
			return false, nil
		}
		err = m.scheduler.RunStep(ctx, admission.ShortRangeRead, admission.NoClient, func() (err error) {
			_, count.nextKey, err = m.store.VisitVersionsInStep(mvcc.KeyRange{Start: count.nextKey}, mvcc.AtRevision(revision), stepItemCount, func(version *mvcc.Version) bool {
				hasPrefix := bytes.HasPrefix(version.Key, prefix)
				if hasPrefix {
					count.sizeBytes += version.GetSizeBytes()
				}
				return hasPrefix
			})
			return err
		})
	}
	return true, err
}
