package tenant

import "errors"

// ErrQuotaChanged rejects a Txn whose member has checked it against older quotas. That member checks it again.
var ErrQuotaChanged = errors.New("a quota has changed since the request was checked")

// GetQuotaVersion returns the highest QuotaVersion.
func (s Set) GetQuotaVersion() (highest uint64) {
	for _, listed := range s {
		highest = max(highest, listed.QuotaVersion)
	}
	return highest
}

// CheckQuotaVersion returns ErrQuotaChanged if a quota is newer than checkedVersion.
func (r *Registry) CheckQuotaVersion(checkedVersion uint64) error {
	if tenants := r.GetTenants(); tenants != r.versionedTenants {
		r.versionedTenants, r.quotaVersion = tenants, tenants.GetQuotaVersion()
	}
	if checkedVersion < r.quotaVersion {
		return ErrQuotaChanged
	}
	return nil
}
