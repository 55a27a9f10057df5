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
	// commandWithQuotaCheck precedes commandTxn, and follows any permit. It exists from version.Format5.
	commandWithQuotaCheck commandKind = 24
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

// AddQuotaCheck returns a Txn command whose Puts take effect only while check holds. It must precede AddPermit.
func AddQuotaCheck(command []byte, check tenant.QuotaCheck) []byte {
	if check.IsZero() {
		return command
	}
	var allowances []byte
	for _, allowance := range check.Allowances {
		allowances = binary.AppendUvarint(binary.AppendUvarint(appendBytes(allowances, []byte(allowance.Name)), allowance.QuotaVersion), allowance.Bytes)
	}
	return slices.Concat(command[:1], appendBytes(binary.AppendUvarint([]byte{byte(commandWithQuotaCheck)}, check.QuotaVersion), allowances), command[1:])
}

// readQuotaCheck reads what follows the permit of a command, if that is a quota check.
func (d *decoder) readQuotaCheck() (quotaVersion uint64, allowances decoder) {
	if !d.hasMore() || commandKind(d.data[d.offset]) != commandWithQuotaCheck {
		return 0, decoder{}
	}
	d.offset++
	return d.readUnsigned(), decoder{data: d.readBytes()}
}

func openQuotaCheck(command []byte) (quotaVersion uint64, allowances decoder) {
	prefixes := decoder{data: command, offset: 1}
	prefixes.readPermit()
	return prefixes.readQuotaCheck()
}

// checkQuotaVersion returns the rejection of a Txn command with Puts, or nil. Before version.Format5 every version is 0.
func (a *Applier) checkQuotaVersion(command []byte) (rejection error) {
	quotaVersion, _ := openQuotaCheck(command)
	return a.tenants.CheckQuotaVersion(quotaVersion)
}

// recordGrowth is tenant.TxnGrowth.RecordGrowth with the allowances of a Txn command.
func recordGrowth(writer *mvcc.Writer, growth *tenant.TxnGrowth, command []byte) (rejection, err error) {
	var allowances []tenant.Allowance
	_, fields := openQuotaCheck(command)
	for fields.hasMore() {
		allowance := tenant.Allowance{Name: string(fields.readBytes())}
		allowance.QuotaVersion, allowance.Bytes = fields.readUnsigned(), fields.readUnsigned()
		allowances = append(allowances, allowance)
	}
	if fields.isMalformed {
		return nil, ErrMalformedCommand
	}
	return growth.RecordGrowth(writer, allowances)
}
