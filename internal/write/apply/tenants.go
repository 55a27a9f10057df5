package apply

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
)

const (
	commandChangeTenant commandKind = 22
	// commandGrantTenantLease is commandGrantLease, followed by the name of the tenant.
	commandGrantTenantLease commandKind = 23
	// commandWithQuotaVersion precedes commandTxn, and follows any permit. It exists from version.Format5.
	commandWithQuotaVersion commandKind = 24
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

// AddQuotaVersion returns a Txn command whose Puts take effect only if no quota is newer than quotaVersion. It must precede AddPermit.
func AddQuotaVersion(command []byte, quotaVersion uint64) []byte {
	if quotaVersion == 0 {
		return command
	}
	return slices.Concat(command[:1], binary.AppendUvarint([]byte{byte(commandWithQuotaVersion)}, quotaVersion), command[1:])
}

// readQuotaVersion reads what follows the permit of a command, if that is a quota version.
func (d *decoder) readQuotaVersion() uint64 {
	if !d.hasMore() || commandKind(d.data[d.offset]) != commandWithQuotaVersion {
		return 0
	}
	d.offset++
	return d.readUnsigned()
}

// checkQuotaVersion returns the rejection of a Txn command with Puts, or nil. Before version.Format5 every version is 0.
func (a *Applier) checkQuotaVersion(command []byte) (rejection error) {
	prefixes := decoder{data: command, offset: 1}
	prefixes.readPermit()
	return a.tenants.CheckQuotaVersion(prefixes.readQuotaVersion())
}
