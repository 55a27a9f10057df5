package limits

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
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
)

// storageMeter counts the keys of each prefix once, and then follows the store's events. It adds no work to apply.
type storageMeter struct {
	store     *mvcc.Store
	scheduler *admission.Scheduler
	// isFollowing is Cluster.IsFollowing.
	isFollowing func() bool
	// lock protects the fields below, and prefixSizes.storedBytes against other writers.
	lock *semaphore.Weighted
	// revision is 0 if the prefixes must be counted again. Otherwise pin keeps the later events readable.
	revision mvcc.Revision
	pin      *mvcc.Pin
	// storeGeneration is the store's generation at revision.
	storeGeneration uint32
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
	_, err := l.meter.updateSizes(ctx, l.getAccounts)
	return err
}

// updateSizes returns the accounts that it has measured. It gets them under the lock, so no measured prefix misses an event.
func (m *storageMeter) updateSizes(ctx context.Context, getAccounts func() *accountSet) (*accountSet, error) {
	if err := m.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer m.lock.Release(1)
	return m.updateSizesLocked(ctx, getAccounts)
}

// waitForRevision is updateSizes, unless the sizes are those of minRevision or later. Concurrent callers so share a measurement.
func (m *storageMeter) waitForRevision(ctx context.Context, minRevision mvcc.Revision, getAccounts func() *accountSet) (err error) {
	if err := m.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.lock.Release(1)
	if m.revision < minRevision {
		_, err = m.updateSizesLocked(ctx, getAccounts)
	}
	return err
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

// advanceRevision changes nothing if it fails.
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
	if canFollowEvents {
		err = m.visitSizeChanges(ctx, revision, skipper, func(key []byte, addedBytes int64) {
			if owner := accounts.findAccount(key); owner != nil {
				sizes[owner].storedBytes += addedBytes
			}
		})
	}
	for owner, measured := range sizes {
		if storedBytes, isCounted := skipper.storedBytes[owner]; isCounted {
			measured.storedBytes = storedBytes
		} else if err == nil && (!canFollowEvents || !measured.isMeasured) {
			measured.storedBytes, _, err = m.countPrefix(ctx, owner.Prefix, revision, pin, math.MaxInt)
		}
	}
	if err != nil {
		return err
	}
	for owner, measured := range sizes {
		owner.storage.recordMeasurement(revision, measured)
	}
	m.revision, m.storeGeneration, m.pin, pin = revision, generation, pin, m.pin
	return nil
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

func (m *storageMeter) countPrefix(ctx context.Context, prefix []byte, revision mvcc.Revision, pin *mvcc.Pin, maxStepCount int) (sizeBytes int64, isComplete bool, err error) {
	for nextKey := prefix; bytes.HasPrefix(nextKey, prefix) && err == nil; pin.Renew() {
		if maxStepCount--; maxStepCount < 0 {
			return 0, false, nil
		}
		err = m.scheduler.RunStep(ctx, admission.ShortRangeRead, admission.NoClient, func() (err error) {
			_, nextKey, err = m.store.VisitVersionsInStep(mvcc.KeyRange{Start: nextKey}, mvcc.AtRevision(revision), stepItemCount, func(version *mvcc.Version) bool {
				hasPrefix := bytes.HasPrefix(version.Key, prefix)
				if hasPrefix {
					sizeBytes += version.GetSizeBytes()
				}
				return hasPrefix
			})
			return err
		})
	}
	return sizeBytes, true, err
}
