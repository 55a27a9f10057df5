package apply

import (
	"encoding/binary"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/lease"
)

// EncodeGrantLeaseCommand returns the command that creates the lease id.
func EncodeGrantLeaseCommand(id mvcc.LeaseID, ttlSeconds int64) []byte {
	return appendSigned(appendSigned(beginCommand(nil, commandGrantLease), int64(id)), ttlSeconds)
}

func (a *Applier) applyGrantLease(writer *mvcc.Writer, fields decoder, hasTenant bool) (any, error) {
	record := lease.Record{Grant: lease.Grant{ID: mvcc.LeaseID(fields.readSigned()), LogIndex: a.applied.Index}}
	record.TTLSeconds = fields.readSigned()
	var tenantName []byte
	if hasTenant {
		tenantName = fields.readBytes()
	}
	if !fields.isComplete() {
		return nil, ErrMalformedCommand
	}
	if a.alarms.Load().isOutOfSpace {
		return rpctypes.ErrGRPCNoSpace, nil
	}
	if _, exists := a.leaseTimers.FindRecord(record.ID); exists {
		return rpctypes.ErrGRPCLeaseExist, nil
	}
	if rejection := a.tenants.AddLease(writer, string(tenantName), record.ID); rejection != nil {
		return rejection, nil //nolint:nilerr // A rejection is a result.
	}
	if err := a.addLease(writer, record); err != nil {
		return nil, err
	}
	a.evaluator.counts.LeaseGrants.Add(1)
	return newCommandResult(writer, 0), nil
}

func (a *Applier) addLease(writer *mvcc.Writer, record lease.Record) error {
	if err := a.leaseTimers.CheckSize(a.leaseTimers.GetSizeBytes() + lease.TimerSizeBytes); err != nil {
		return err
	}
	lease.WriteRecord(writer, record)
	a.leaseTimers.Add(record)
	return nil
}

// EncodeRemoveLeasesCommand returns the command that removes grants if it is appended in term.
func EncodeRemoveLeasesCommand(term uint64, grants []lease.Grant) []byte {
	command := binary.AppendUvarint(beginCommand(nil, commandRemoveLeases), term)
	for _, grant := range grants {
		command = binary.AppendUvarint(appendSigned(command, int64(grant.ID)), grant.LogIndex)
	}
	return command
}

func (d *decoder) readGrant() lease.Grant {
	return lease.Grant{ID: mvcc.LeaseID(d.readSigned()), LogIndex: d.readUnsigned()}
}

func (a *Applier) applyRemoveLeases(writer *mvcc.Writer, fields decoder) (any, error) {
	if term := fields.readUnsigned(); term != a.applied.Term && !fields.isMalformed {
		return lease.ErrStaleTerm, nil
	}
	removedCount := 0
	for !fields.isComplete() {
		grant := fields.readGrant()
		if fields.isMalformed {
			return nil, ErrMalformedCommand
		}
		if record, exists := a.leaseTimers.FindRecord(grant.ID); !exists || record.Grant != grant {
			continue
		}
		if err := writer.CrossRevisionGap(); err != nil {
			return nil, err
		}
		if _, err := writer.DeleteLeaseKeys(grant.ID); err != nil {
			return nil, err
		}
		if err := a.tenants.RemoveLease(writer, grant.ID); err != nil {
			return nil, err
		}
		lease.DeleteRecord(writer, grant.ID)
		writer.EndRevision()
		a.leaseTimers.Remove(grant.ID)
		a.evaluator.counts.LeaseRemovals.Add(1)
		removedCount++
	}
	return newCommandResult(writer, removedCount), nil
}
