package apply

import (
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/storage/mvcc"
)

// leaseWriterCount is the size of Applier.leaseWriters.
const leaseWriterCount = 4096

// leaseWriter records that a user may write every key of a lease. It saves a flush and a seek of the index, and never changes a result.
type leaseWriter struct {
	lease     mvcc.LeaseID
	principal auth.Principal
}

// AddPermit returns a command that takes effect only while permit is valid. It leaves command unchanged, because a refused one is proposed again.
func AddPermit(command []byte, permit auth.Permit) []byte {
	if permit == (auth.Permit{}) {
		return command
	}
	prefix := append(make([]byte, 0, maxItemOverheadBytes), byte(commandWithPermit))
	return slices.Concat(command[:1], binary.AppendUvarint(appendBytes(prefix, []byte(permit.Name)), permit.Revision), command[1:])
}

// readPermit reads what follows the version of a command, if that is a permit. name aliases the command.
func (d *decoder) readPermit() (name []byte, revision uint64) {
	if !d.hasMore() || commandKind(d.data[d.offset]) != commandWithPermit {
		return nil, 0
	}
	d.offset++
	return d.readBytes(), d.readUnsigned()
}

// readCommandPermit returns the zero Permit if command has none.
func readCommandPermit(command []byte) auth.Permit {
	name, revision := (&decoder{data: command, offset: 1}).readPermit()
	return auth.Permit{Name: string(name), Revision: revision}
}

// checkPermit completes the authorization of a command. The member that received the request has checked the keys
// that it names. That leaves two things which can change until the command is applied: permissions, and the keys of leases.
func (a *Applier) checkPermit(writer *mvcc.Writer, kind commandKind, fields decoder) (rejection, err error) {
	state := a.GetAuthState()
	if !state.IsEnabled() {
		return nil, nil
	}
	name, revision := (&decoder{data: fields.data, offset: 1}).readPermit()
	// Members propose the other kinds by themselves.
	if revision == 0 && !slices.Contains([]commandKind{commandTxn, commandGrantLease, commandGrantTenantLease, commandChangeAuth, commandChangeTenant}, kind) {
		return nil, nil
	}
	principal, isValid := state.RedeemPermit(auth.Permit{Name: string(name), Revision: revision})
	if !isValid {
		return auth.ErrPermitRevoked, nil
	}
	check := leaseCheck{writers: &a.leaseWriters, index: writer, principal: principal}
	if err = check.checkCommand(kind, fields); errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		return err, nil
	}
	return nil, err
}

// leaseCheck decides whether principal may attach keys to leases, or remove them.
type leaseCheck struct {
	writers   *[leaseWriterCount]leaseWriter
	index     *mvcc.Writer
	principal auth.Principal
}

func (c leaseCheck) checkCommand(kind commandKind, fields decoder) (err error) {
	switch kind {
	case commandTxn:
		var t transaction
		if hasPut := fields.readTxnCommand(&t); hasPut {
			err = c.checkTransaction(&t)
		}
	case commandRemoveLeases:
		VisitAffectedLeases(fields.data, func(id mvcc.LeaseID) {
			if err == nil {
				err = c.checkLease(id)
			}
		})
	default:
	}
	return err
}

// checkTransaction covers both branches, as etcd does.
func (c leaseCheck) checkTransaction(t *transaction) (err error) {
	var o operation
	for _, branch := range [...]decoder{t.success, t.failure} {
		for branch.hasMore() && err == nil {
			switch branch.readOperation(&o, t.impliedKey); {
			case o.kind == operationPut && o.lease != mvcc.NoLease:
				err = c.checkLease(o.lease)
			case o.kind == operationTxn:
				err = c.checkTransaction(&o.nested)
			}
		}
	}
	return err
}

// checkLease precedes every attachment by a Txn while Auth is enabled. It replaces the record of any other user, who may not be able to write the new key.
func (c leaseCheck) checkLease(id mvcc.LeaseID) error {
	recorded, expected := &c.writers[uint64(id)%leaseWriterCount], leaseWriter{lease: id, principal: c.principal}
	if *recorded != expected {
		if err := c.principal.AuthorizeLease(auth.Write, id, c.index); err != nil {
			return err
		}
		*recorded = expected
	}
	return nil
}
