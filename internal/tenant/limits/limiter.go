// Package limits enforces the settings of tenants on one member, and measures their usage.
package limits

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
)

// Limit names a setting that refuses requests.
type Limit int

// The limits.
const (
	RequestRate Limit = iota
	Watchers
	Leases
	Quota
	limitCount
)

// Cluster orders the decisions on quotas with the log.
type Cluster struct {
	// WaitLinearizable returns nil when the store has every acknowledged write.
	WaitLinearizable func(context.Context) error
	// ResolveProposals returns nil when each command of this process whose call has ended is in the store, or never will be.
	ResolveProposals func(context.Context) error
	// IsFollowing reports whether the cluster is a standby. It turns false only after the store has every copied write.
	IsFollowing func() bool
}

// Limiter is safe for concurrent use. A name that is not that of a tenant has only the limits of the prefixes that it writes to.
type Limiter struct {
	registry *tenant.Registry
	meter    *storageMeter
	watchers watcherCounts
	cluster  Cluster
	// rebuildMutex serializes the replacement of accounts.
	rebuildMutex sync.Mutex
	accounts     atomic.Pointer[accountSet]
}

// accountSet has an account for each of tenants. It is immutable.
type accountSet struct {
	tenants *tenant.Set
	// quotaVersion is tenants.GetQuotaVersion.
	quotaVersion uint64
	byName       map[string]*account
	// byPrefix has the accounts with a prefix, in its order. No prefix starts with another.
	byPrefix []*account
}

// account is one version of a tenant's settings. The later versions share its counters, and its storage while the prefix is the same.
type account struct {
	*tenant.Tenant
	*counters
	// requestTokens is nil without a MaxRequestRate, and storage without a Prefix.
	requestTokens *rate.Limiter
	storage       *prefixUsage
}

type counters struct {
	requestCount  atomic.Int64
	refusalCounts [limitCount]atomic.Int64
}

// NewLimiter returns a Limiter for the tenants of registry, which mirrors store. The caller must run MeasureStorage.
func NewLimiter(registry *tenant.Registry, store *mvcc.Store, scheduler *admission.Scheduler, cluster Cluster) *Limiter {
	l := &Limiter{cluster: cluster, registry: registry, meter: newStorageMeter(store, scheduler, cluster.IsFollowing), watchers: watcherCounts{byName: map[string]int64{}}}
	l.accounts.Store(&accountSet{})
	return l
}

// getAccounts reflects every change that the member has applied.
func (l *Limiter) getAccounts() *accountSet {
	if accounts := l.accounts.Load(); accounts.tenants == l.registry.GetTenants() {
		return accounts
	}
	l.rebuildMutex.Lock()
	defer l.rebuildMutex.Unlock()
	if previous, tenants := l.accounts.Load(), l.registry.GetTenants(); previous.tenants != tenants {
		l.accounts.Store(newAccountSet(tenants, previous))
	}
	return l.accounts.Load()
}

func newAccountSet(tenants *tenant.Set, previous *accountSet) *accountSet {
	accounts := &accountSet{tenants: tenants, quotaVersion: tenants.GetQuotaVersion(), byName: make(map[string]*account, len(*tenants))}
	for name, current := range *tenants {
		added := newAccount(current, previous.byName[name])
		if accounts.byName[name] = added; added.storage != nil {
			accounts.byPrefix = append(accounts.byPrefix, added)
		}
	}
	slices.SortFunc(accounts.byPrefix, func(a, b *account) int { return bytes.Compare(a.Prefix, b.Prefix) })
	return accounts
}

// newAccount takes a nil previous for a new tenant.
func newAccount(current *tenant.Tenant, previous *account) *account {
	if previous == nil {
		previous = &account{Tenant: &tenant.Tenant{}, counters: &counters{}}
	}
	added := &account{Tenant: current, counters: previous.counters}
	if current.MaxRequestRate == previous.MaxRequestRate {
		added.requestTokens = previous.requestTokens
	} else if current.MaxRequestRate > 0 {
		added.requestTokens = rate.NewLimiter(rate.Limit(current.MaxRequestRate), int(current.MaxRequestRate))
	}
	// The writes that preceded a first quota have no reservations, so the prefix is measured again.
	if bytes.Equal(current.Prefix, previous.Prefix) && (previous.QuotaBytes > 0 || current.QuotaBytes == 0) {
		added.storage = previous.storage
	} else if len(current.Prefix) > 0 {
		added.storage = newPrefixUsage()
	}
	return added
}

// GetTenant returns the zero Tenant for a name without settings.
func (l *Limiter) GetTenant(name string) fairqueue.Tenant {
	if found := l.getAccounts().byName[name]; found != nil {
		return fairqueue.Tenant{Name: found.Name, Priority: found.Priority, Weight: found.Weight}
	}
	return fairqueue.Tenant{}
}

type admittedKey struct{}

// MarkAdmitted returns a context whose requests AdmitRequest neither counts nor refuses.
func MarkAdmitted(ctx context.Context) context.Context {
	return context.WithValue(ctx, admittedKey{}, true)
}

// AdmitRequest counts a request of name, or returns tenant.ErrRateExceeded.
func (l *Limiter) AdmitRequest(ctx context.Context, name string) error {
	found := l.getAccounts().byName[name]
	if found == nil || ctx.Value(admittedKey{}) != nil {
		return nil
	}
	if found.requestTokens != nil && !found.requestTokens.Allow() {
		found.refusalCounts[RequestRate].Add(1)
		return fmt.Errorf("%w: --max-request-rate of tenant %q is %d per second", tenant.ErrRateExceeded, name, found.MaxRequestRate)
	}
	found.requestCount.Add(1)
	return nil
}

// ReadLeaseOwner is tenant.Set.ReadLeaseOwner in the state that this member has applied.
func (l *Limiter) ReadLeaseOwner(id mvcc.LeaseID) (string, error) {
	return l.registry.GetTenants().ReadLeaseOwner(l.meter.store, id)
}

// RecordRefusal counts a refusal that apply has decided.
func (l *Limiter) RecordRefusal(name string, limit Limit) {
	if found := l.getAccounts().byName[name]; found != nil {
		found.refusalCounts[limit].Add(1)
	}
}

// ListStatuses returns the tenants in the order of their names.
func (l *Limiter) ListStatuses() []tenant.Status {
	accounts := l.getAccounts().byName
	statuses := make([]tenant.Status, 0, len(accounts))
	for _, listed := range accounts {
		statuses = append(statuses, l.getStatus(listed))
	}
	slices.SortFunc(statuses, func(a, b tenant.Status) int { return cmp.Compare(a.Name, b.Name) })
	return statuses
}

func (l *Limiter) getStatus(a *account) tenant.Status {
	status := tenant.Status{Settings: a.Settings, RequestCount: a.requestCount.Load(), WatcherCount: l.watchers.getCount(a.Name), LeaseCount: a.GetLeaseCount()}
	for limit := range limitCount {
		status.RefusalCount += a.refusalCounts[limit].Load()
	}
	if a.storage != nil {
		status.StoredBytes = a.storage.getSizes().storedBytes
	}
	return status
}
