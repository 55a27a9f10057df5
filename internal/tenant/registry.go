package tenant

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/mvcc"
)

// The values are part of the format.
const (
	tableTenants      mvcc.Table = 13
	tableLeaseOwners  mvcc.Table = 14
	tableGrowthCounts mvcc.Table = 15
	rowFormatVersion             = 1
)

// GetTables returns the tables that hold the tenants and the owners of leases.
func GetTables() []mvcc.Table { return []mvcc.Table{tableTenants, tableLeaseOwners} }

// Tenant is the replicated state of one tenant. Its Settings are immutable.
type Tenant struct {
	Settings
	// CreationIndex is the log index that created the tenant. It excludes the leases of a deleted tenant of the same name.
	CreationIndex uint64 `json:"creation_index"`
	// QuotaVersion identifies the last change of Prefix or QuotaBytes, and exceeds all earlier ones. It is 0 before version.Format5.
	QuotaVersion uint64 `json:"quota_version,omitempty"`
	// leaseCount is the number of rows of tableLeaseOwners that have this Name and CreationIndex.
	leaseCount *atomic.Int64
}

// GetLeaseCount returns the number of existing leases that t has granted.
func (t *Tenant) GetLeaseCount() int64 { return t.leaseCount.Load() }

// Set maps names to tenants. It is immutable.
type Set map[string]*Tenant

// Registry mirrors the tenants of a store. GetTenants is safe for concurrent use; the other methods belong to the apply goroutine.
type Registry struct {
	tenants atomic.Pointer[Set]
	// ownedLeaseCount is the number of rows of tableLeaseOwners.
	ownedLeaseCount int64
	// newestLeaseCounts has the counters of the tenants that the entry at newestCreationIndex has created.
	// One entry can create, delete and create a name, and these tenants have the same rows in tableLeaseOwners.
	newestCreationIndex uint64
	newestLeaseCounts   map[string]*atomic.Int64
	// quotaVersion is versionedTenants.GetQuotaVersion.
	versionedTenants *Set
	quotaVersion     uint64
	txnGrowth        TxnGrowth
}

// GetTenants returns a new pointer after each change. LoadTenants must have succeeded.
func (r *Registry) GetTenants() *Set { return r.tenants.Load() }

// LoadTenants replaces the content of r with that of store.
func (r *Registry) LoadTenants(store *mvcc.Store) error {
	tenants := Set{}
	if err := visitRows(store, tableTenants, func(fields []byte) error {
		loaded := &Tenant{leaseCount: new(atomic.Int64)}
		err := json.Unmarshal(fields, loaded)
		tenants[loaded.Name] = loaded
		return err
	}); err != nil {
		return fmt.Errorf("load tenants: %w", err)
	}
	r.ownedLeaseCount, r.newestCreationIndex = 0, 0
	if err := visitRows(store, tableLeaseOwners, func(fields []byte) error {
		r.ownedLeaseCount++
		return tenants.addToLeaseCount(fields, 1)
	}); err != nil {
		return fmt.Errorf("load lease owners: %w", err)
	}
	r.tenants.Store(&tenants)
	return nil
}

// visitRows passes the value of each row to visit, without its version.
func visitRows(store *mvcc.Store, table mvcc.Table, visit func(fields []byte) error) (visitErr error) {
	err := store.VisitRecords(table, func(key, value []byte) bool {
		if fields, isSupported := bytes.CutPrefix(value, []byte{rowFormatVersion}); isSupported {
			visitErr = visit(fields)
		} else {
			visitErr = fmt.Errorf("row %q is not in format version %d", key, rowFormatVersion)
		}
		return visitErr == nil
	})
	return errors.Join(err, visitErr)
}

// ApplyChange executes change, which is in the entry at logIndex. After a rejection nothing has changed.
func (r *Registry) ApplyChange(writer *mvcc.Writer, change Change, logIndex uint64) (rejection error) {
	tenants := maps.Clone(*r.GetTenants())
	previous := tenants[change.Name]
	delete(tenants, change.Name)
	if change.IsDeletion {
		if previous == nil {
			return fmt.Errorf("%w: %q", ErrNotFound, change.Name)
		}
		deleteTenantRows(writer, change.Name)
		r.tenants.Store(&tenants)
		return nil
	}
	changed := Tenant{Settings: Settings{Name: change.Name, Weight: 1}, CreationIndex: logIndex}
	if previous != nil {
		changed = *previous
	}
	change.updateSettings(&changed.Settings)
	if err := tenants.checkAddition(&changed.Settings); err != nil {
		return err
	}
	if (change.Prefix != nil || change.QuotaBytes != nil) && changed.QuotaBytes > 0 && writer.GetFormat() >= version.Format5 {
		changed.QuotaVersion = max(logIndex, r.GetTenants().GetQuotaVersion()+1)
		revision, _ := writer.GetRevisions()
		writeGrowthCount(writer, changed.Name, GrowthCount{QuotaVersion: changed.QuotaVersion}, revision)
	}
	if previous == nil {
		changed.leaseCount = r.getLeaseCounter(change.Name, logIndex)
	}
	if err := writeTenantRow(writer, &changed); err != nil {
		return err
	}
	tenants[change.Name] = &changed
	r.tenants.Store(&tenants)
	return nil
}

// ReplaceTenants takes an input of DecodeSettingsList from the entry at logIndex. The cluster must have no lease with an owner.
func (r *Registry) ReplaceTenants(writer *mvcc.Writer, settingsList []byte, logIndex uint64) error {
	return r.replaceTenants(writer, settingsList, logIndex, nil)
}

// RestoreTenants is ReplaceTenants, except that a tenant that exists already keeps its leases.
func (r *Registry) RestoreTenants(writer *mvcc.Writer, settingsList []byte, logIndex uint64) error {
	return r.replaceTenants(writer, settingsList, logIndex, *r.GetTenants())
}

func (r *Registry) replaceTenants(writer *mvcc.Writer, settingsList []byte, logIndex uint64, leaseOwners Set) error {
	tenants, err := DecodeSettingsList(settingsList)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(*r.GetTenants())) {
		deleteTenantRows(writer, name)
	}
	for _, name := range slices.Sorted(maps.Keys(tenants)) {
		added := tenants[name]
		added.CreationIndex, added.leaseCount = logIndex, r.getLeaseCounter(name, logIndex)
		if previous := leaseOwners[name]; previous != nil {
			added.CreationIndex, added.leaseCount = previous.CreationIndex, previous.leaseCount
		}
		if err := writeTenantRow(writer, added); err != nil {
			return err
		}
	}
	r.tenants.Store(&tenants)
	return nil
}

func writeTenantRow(writer *mvcc.Writer, written *Tenant) error {
	encoded, err := json.Marshal(written)
	if err == nil {
		writer.SetRecord(tableTenants, []byte(written.Name), append([]byte{rowFormatVersion}, encoded...))
	}
	return err
}

func (s Set) checkAddition(added *Settings) error {
	if len(s) >= maxTenantCount {
		return fmt.Errorf("%w: the cluster has %d tenants, which is the limit", ErrInvalid, len(s))
	}
	for _, other := range s {
		if sharedBytes := min(len(added.Prefix), len(other.Prefix)); sharedBytes > 0 && bytes.Equal(added.Prefix[:sharedBytes], other.Prefix[:sharedBytes]) {
			return fmt.Errorf("%w: prefix %q overlaps prefix %q of tenant %q", ErrInvalid, added.Prefix, other.Prefix, other.Name)
		}
	}
	return added.checkFields()
}

// tenantSizeBytes bounds the memory of one tenant in the Registry and in package limits.
const tenantSizeBytes = 1536

// GetSizeBytes returns the memory of all tenants. It is safe for concurrent use.
func (r *Registry) GetSizeBytes() int64 { return int64(len(*r.GetTenants())) * tenantSizeBytes }
