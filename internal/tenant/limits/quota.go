package limits

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
)

// quotaQueueTimeout is how long a write waits for the earlier ones of a nearly full prefix.
const quotaQueueTimeout = 5 * time.Second

// maxRejectionCount is how often writes through other members may take the space of one write before it is refused.
const maxRejectionCount = 32

var (
	errQuotaContention   = fmt.Errorf("%w: writes through other members have taken the space of a nearly full prefix %d times", budget.ErrExhausted, maxRejectionCount)
	errQuotaQueueTimeout = fmt.Errorf("%w: waited %s for earlier writes under a nearly full prefix", budget.ErrExhausted, quotaQueueTimeout)
	// errObsoleteDecision means that the tenants have changed, or that a compaction has overtaken the measurement.
	errObsoleteDecision = errors.New("the quota must be checked again")
)

// Growth bounds the bytes that one request adds to each prefix that has a quota.
type Growth map[*account]int64

// FinishWrite must follow the execution of the request. isOutcomeUnknown means that its command may still be applied.
func (g Growth) FinishWrite(isOutcomeUnknown bool) {
	for owner, sizeBytes := range g {
		owner.storage.finishWrite(sizeBytes, isOutcomeUnknown)
	}
}

// includesPrefix reports whether an account of g has usage.
func (g Growth) includesPrefix(usage *prefixUsage) bool {
	for owner := range g {
		if owner.storage == usage {
			return true
		}
	}
	return false
}

// tryReserve reserves all of g or nothing. It fails for a prefix with waiting writes, unless the caller is the first of them.
func (g Growth) tryReserve(isFirstWaiter bool) bool {
	reserved := Growth{}
	for owner, sizeBytes := range g {
		if !owner.storage.tryReserve(sizeBytes, owner.QuotaBytes, isFirstWaiter) {
			reserved.FinishWrite(false)
			return false
		}
		reserved[owner] = sizeBytes
	}
	return true
}

// ReserveGrowth returns tenant.ErrLimitExceeded if a branch of request can grow a prefix beyond its quota. It reserves the
// full size of each Put, because a deletion can precede an overwrite, and reads the store only if that does not fit.
// The command of request must have check.
func (l *Limiter) ReserveGrowth(ctx context.Context, client budget.ClientID, request *pb.TxnRequest) (growth Growth, check tenant.QuotaCheck, err error) {
	for isCurrent := false; ; isCurrent = true {
		accounts := l.getAccounts()
		if len(accounts.byPrefix) == 0 {
			return nil, l.newQuotaCheck(accounts, nil), nil
		}
		growth = accounts.computeGrowth(request, getPutSizeBytes)
		if err := l.measureUncountedWrites(ctx, growth); err != nil {
			return nil, tenant.QuotaCheck{}, err
		}
		if len(growth) == 0 || growth.tryReserve(false) {
			return growth, l.newQuotaCheck(accounts, growth), nil
		}
		if isOverwrite, err := l.isGuardedOverwrite(ctx, client, request, accounts); isOverwrite || err != nil {
			return nil, l.newQuotaCheck(accounts, nil), err
		}
		if !isCurrent {
			// Another member may have acknowledged a deletion, or a larger quota.
			err = l.cluster.WaitLinearizable(ctx)
		} else if err = l.reserveInOrder(ctx, client, request, accounts, growth); err == nil {
			return growth, l.newQuotaCheck(accounts, growth), nil
		}
		if err != nil && !errors.Is(err, errObsoleteDecision) {
			return nil, tenant.QuotaCheck{}, err
		}
	}
}

// measureUncountedWrites brings the prefixes of growth to the store's revision, unless apply counts all that their measurements lack.
func (l *Limiter) measureUncountedWrites(ctx context.Context, growth Growth) error {
	for owner := range growth {
		if sizes := owner.storage.getSizes(); sizes.isMeasured && !sizes.isGrowthCounted {
			revision, _ := l.meter.store.GetRevisions()
			_, err := l.meter.updateSizes(ctx, l.getAccounts, growth.includesPrefix, revision)
			return err
		}
	}
	return nil
}

// newQuotaCheck lets each prefix of growth grow by the space that its last measurement has left, unless uncounted writes can follow that.
func (l *Limiter) newQuotaCheck(accounts *accountSet, growth Growth) tenant.QuotaCheck {
	check := tenant.QuotaCheck{QuotaVersion: accounts.quotaVersion}
	for owner := range growth {
		sizes := owner.storage.getSizes()
		if !sizes.isGrowthCounted {
			continue
		}
		sizes.growthCount.Bytes += uint64(max(owner.QuotaBytes-sizes.storedBytes, 0))
		check.Allowances = append(check.Allowances, tenant.Allowance{Name: owner.Name, GrowthCount: sizes.growthCount})
	}
	return check
}

// PrepareRetry follows tenant.ErrAllowanceExceeded for request. rejectionCount includes that rejection.
func (l *Limiter) PrepareRetry(ctx context.Context, request *pb.TxnRequest, rejectionCount int) error {
	if rejectionCount >= maxRejectionCount {
		return errQuotaContention
	}
	_, err := l.meter.updateSizes(ctx, l.getAccounts, l.getAccounts().computeGrowth(request, getPutSizeBytes).includesPrefix, latestRevision)
	return err
}

// reserveInOrder reserves growth after the earlier writes of its prefixes have ended, while later ones wait. Stored bytes alone then decide.
func (l *Limiter) reserveInOrder(ctx context.Context, client budget.ClientID, request *pb.TxnRequest, accounts *accountSet, growth Growth) error {
	queueContext, cancel := context.WithTimeoutCause(ctx, quotaQueueTimeout, errQuotaQueueTimeout)
	defer cancel()
	// The order prevents a deadlock between requests with several prefixes.
	owners := slices.SortedFunc(maps.Keys(growth), func(a, b *account) int { return bytes.Compare(a.Prefix, b.Prefix) })
	for _, owner := range owners {
		if owner.storage.enterQueue(queueContext) != nil {
			return context.Cause(queueContext)
		}
		defer owner.storage.leaveQueue()
	}
	if growth.tryReserve(true) {
		return nil
	}
	for _, owner := range owners {
		if err := owner.storage.waitForWrites(queueContext, l.cluster.ResolveProposals); err != nil {
			return cmp.Or(context.Cause(queueContext), err)
		}
	}
	if err := l.checkStoredBytes(ctx, client, request, accounts, growth); err != nil {
		return err
	}
	for owner, sizeBytes := range growth {
		owner.storage.reserveBytes(sizeBytes)
	}
	return nil
}

// checkStoredBytes requires that no write of this member to the prefixes of request is in progress.
func (l *Limiter) checkStoredBytes(ctx context.Context, client budget.ClientID, request *pb.TxnRequest, accounts *accountSet, growth Growth) error {
	if measured, err := l.meter.updateSizes(ctx, l.getAccounts, growth.includesPrefix, latestRevision); err != nil {
		return err
	} else if measured != accounts {
		return errObsoleteDecision
	}
	sizesByOwner := map[*account]prefixSizes{}
	netGrowth, err := l.computeNetGrowth(ctx, client, request, accounts, func(owner *account) mvcc.Revision {
		if _, exists := sizesByOwner[owner]; !exists {
			sizesByOwner[owner] = owner.storage.getSizes()
		}
		return sizesByOwner[owner].revision
	})
	if errors.Is(err, mvcc.ErrCompacted) {
		return errObsoleteDecision
	} else if err != nil {
		return err
	}
	for owner, addedBytes := range netGrowth {
		if storedBytes := sizesByOwner[owner].storedBytes; storedBytes+addedBytes > owner.QuotaBytes {
			owner.refusalCounts[Quota].Add(1)
			return fmt.Errorf("%w: prefix %q of tenant %q holds %d bytes, the request adds %d, and --quota is %d",
				tenant.ErrLimitExceeded, owner.Prefix, owner.Name, storedBytes, addedBytes, owner.QuotaBytes)
		}
	}
	return nil
}

// isGuardedOverwrite reports whether request enlarges no key, and apply rejects it if it does by then. It needs no reservation.
func (l *Limiter) isGuardedOverwrite(ctx context.Context, client budget.ClientID, request *pb.TxnRequest, accounts *accountSet) (bool, error) {
	revision, _ := l.meter.store.GetRevisions()
	netGrowth, err := l.computeNetGrowth(ctx, client, request, accounts, func(*account) mvcc.Revision { return revision })
	if errors.Is(err, mvcc.ErrCompacted) {
		return false, nil
	}
	return err == nil && len(netGrowth) == 0, err
}

// computeNetGrowth subtracts from each Put the size that its key has at getRevision.
func (l *Limiter) computeNetGrowth(
	ctx context.Context, client budget.ClientID, request *pb.TxnRequest, accounts *accountSet, getRevision func(*account) mvcc.Revision,
) (netGrowth Growth, err error) {
	err = l.meter.scheduler.RunStep(ctx, admission.PointRead, client, func() (readErr error) {
		netGrowth = accounts.computeGrowth(request, func(put *pb.PutRequest) int64 {
			previous, isLive, err := l.meter.store.GetVersion(put.Key, mvcc.AtRevision(getRevision(accounts.findAccount(put.Key))))
			if err != nil {
				readErr = err
			} else if isLive {
				return getPutSizeBytes(put) - previous.GetSizeBytes()
			}
			return getPutSizeBytes(put)
		})
		return readErr
	})
	return netGrowth, err
}

func getPutSizeBytes(put *pb.PutRequest) int64 { return int64(len(put.Key) + len(put.Value)) }

// findAccount returns the account whose prefix key has, or nil.
func (s *accountSet) findAccount(key []byte) *account {
	return tenant.FindPrefixOwner(s.byPrefix, key)
}

// computeGrowth takes the larger branch for each prefix. Deletions do not count.
func (s *accountSet) computeGrowth(request *pb.TxnRequest, getAddedBytes func(*pb.PutRequest) int64) (growth Growth) {
	for _, branch := range [...][]*pb.RequestOp{request.Success, request.Failure} {
		var branchGrowth Growth
		for _, operation := range branch {
			if put := operation.GetRequestPut(); put != nil {
				if owner := s.findAccount(put.Key); owner != nil && owner.QuotaBytes > 0 {
					branchGrowth = branchGrowth.addPositiveBytes(owner, getAddedBytes(put))
				}
			} else if nested := operation.GetRequestTxn(); nested != nil {
				for owner, sizeBytes := range s.computeGrowth(nested, getAddedBytes) {
					branchGrowth = branchGrowth.addPositiveBytes(owner, sizeBytes)
				}
			}
		}
		for owner, sizeBytes := range branchGrowth {
			growth = growth.addPositiveBytes(owner, sizeBytes-growth[owner])
		}
	}
	return growth
}

// addPositiveBytes allocates the result if g is nil.
func (g Growth) addPositiveBytes(owner *account, sizeBytes int64) Growth {
	if sizeBytes <= 0 {
		return g
	}
	if g == nil {
		return Growth{owner: sizeBytes}
	}
	g[owner] += sizeBytes
	return g
}
