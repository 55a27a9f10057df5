package limits

import (
	"bytes"
	"context"
	"fmt"
	"sort"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
)

// prefixUsage is the size of the current keys and values under one prefix.
type prefixUsage struct {
	mutex sync.Mutex
	prefixSizes
}

type prefixSizes struct {
	// storedBytes is the size at storageMeter.revision, if isMeasured.
	isMeasured  bool
	storedBytes int64
	// reservedBytes bounds what this member's writes add after that revision. finishedBytes is the part whose calls have ended.
	reservedBytes, finishedBytes int64
}

func (u *prefixUsage) getSizes() prefixSizes {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.prefixSizes
}

func (u *prefixUsage) tryReserve(sizeBytes, quotaBytes int64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	isAvailable := u.isMeasured && u.storedBytes+u.reservedBytes+sizeBytes <= quotaBytes
	if isAvailable {
		u.reservedBytes += sizeBytes
	}
	return isAvailable
}

// Growth bounds the bytes that one request adds to each prefix that has a quota.
type Growth map[*account]int64

// FinishWrite must follow the execution of the request, whatever its result.
func (g Growth) FinishWrite() {
	for owner, sizeBytes := range g {
		owner.storage.mutex.Lock()
		owner.storage.finishedBytes += sizeBytes
		owner.storage.mutex.Unlock()
	}
}

// tryReserve returns nil, or else an account whose quota is too small.
func (g Growth) tryReserve() (exceeded *account) {
	reserved := Growth{}
	for owner, sizeBytes := range g {
		if !owner.storage.tryReserve(sizeBytes, owner.QuotaBytes) {
			reserved.FinishWrite()
			return owner
		}
		reserved[owner] = sizeBytes
	}
	return nil
}

// ReserveGrowth returns tenant.ErrLimitExceeded if a branch of request can grow a prefix beyond its quota.
// It reads the store only if request would not fit with all its keys being new.
func (l *Limiter) ReserveGrowth(ctx context.Context, client budget.ClientID, request *pb.TxnRequest) (Growth, error) {
	accounts := l.getAccounts()
	if len(accounts.byPrefix) == 0 {
		return nil, nil
	}
	growth := accounts.computeGrowth(request, getPutSizeBytes)
	if len(growth) == 0 || growth.tryReserve() == nil {
		return growth, nil
	}
	return l.reserveMeasuredGrowth(ctx, client, request)
}

func (l *Limiter) reserveMeasuredGrowth(ctx context.Context, client budget.ClientID, request *pb.TxnRequest) (growth Growth, err error) {
	// Another member may have acknowledged a deletion, or a larger quota.
	if err := l.waitLinearizable(ctx); err != nil {
		return nil, err
	}
	accounts, err := l.meter.updateSizes(ctx, l.getAccounts)
	if err != nil {
		return nil, err
	}
	if err := l.meter.scheduler.RunStep(ctx, admission.PointRead, client, func() (readErr error) {
		growth = accounts.computeGrowth(request, func(put *pb.PutRequest) int64 {
			revision, _ := l.meter.store.GetRevisions()
			previous, isLive, err := l.meter.store.GetVersion(put.Key, mvcc.AtRevision(revision))
			if err != nil {
				readErr = err
			} else if isLive {
				return getPutSizeBytes(put) - previous.GetSizeBytes()
			}
			return getPutSizeBytes(put)
		})
		return readErr
	}); err != nil {
		return nil, err
	}
	exceeded := growth.tryReserve()
	if exceeded == nil {
		return growth, nil
	}
	exceeded.refusalCounts[Quota].Add(1)
	sizes := exceeded.storage.getSizes()
	return nil, fmt.Errorf("%w: prefix %q of tenant %q holds %d bytes, the request adds %d, and --quota is %d",
		tenant.ErrLimitExceeded, exceeded.Prefix, exceeded.Name, sizes.storedBytes+sizes.reservedBytes, growth[exceeded], exceeded.QuotaBytes)
}

func getPutSizeBytes(put *pb.PutRequest) int64 { return int64(len(put.Key) + len(put.Value)) }

// findAccount returns the account whose prefix key has, or nil.
func (s *accountSet) findAccount(key []byte) *account {
	index := sort.Search(len(s.byPrefix), func(index int) bool { return bytes.Compare(s.byPrefix[index].Prefix, key) > 0 })
	if index == 0 || !bytes.HasPrefix(key, s.byPrefix[index-1].Prefix) {
		return nil
	}
	return s.byPrefix[index-1]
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
