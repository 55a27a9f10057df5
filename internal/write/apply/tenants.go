package apply

import (
	"errors"
	"fmt"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
)

const (
	commandChangeTenant commandKind = 22
	// commandGrantTenantLease is commandGrantLease, followed by the name of the tenant.
	commandGrantTenantLease commandKind = 23
)

// GetTenantRegistry returns the tenants that this member has applied.
func (a *Applier) GetTenantRegistry() *tenant.Registry { return &a.tenants }

// EncodeTenantChangeCommand returns the command that applies change.
func EncodeTenantChangeCommand(change tenant.Change) ([]byte, error) {
	encoded, err := tenant.EncodeChange(change)
	return append(beginCommand(nil, commandChangeTenant), encoded...), err
}

// EncodeGrantTenantLeaseCommand returns the command that creates the lease id, within the limit of tenantName.
func EncodeGrantTenantLeaseCommand(id mvcc.LeaseID, ttlSeconds int64, tenantName string) []byte {
	return appendBytes(appendSigned(appendSigned(beginCommand(nil, commandGrantTenantLease), int64(id)), ttlSeconds), []byte(tenantName))
}

func (a *Applier) applyTenantChange(writer *mvcc.Writer, fields decoder) (result any, _ error) {
	change, err := tenant.DecodeChange(fields.data[fields.offset:])
	// Release 0.4.0 proposes such a change, and stops at it. So no member has applied it in another way.
	if errors.Is(err, tenant.ErrChangeTooLarge) {
		return err, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedCommand, err)
	}
	if result = a.tenants.ApplyChange(writer, change, a.applied.Index); result == nil {
		result = newCommandResult(writer, 0)
	}
	return result, nil
}
