package tenant

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"levee.example/levee/internal/storage/mvcc"
)

const creationIndexSizeBytes = 8

func encodeLeaseKey(id mvcc.LeaseID) []byte { return binary.BigEndian.AppendUint64(nil, uint64(id)) }

// AddLease records that the tenant name owns the new lease id. It does nothing if there is no such tenant.
func (r *Registry) AddLease(writer *mvcc.Writer, name string, id mvcc.LeaseID) (rejection error) {
	owner := (*r.GetTenants())[name]
	if owner == nil {
		return nil
	}
	if count := owner.GetLeaseCount(); owner.MaxLeaseCount > 0 && count >= int64(owner.MaxLeaseCount) {
		return fmt.Errorf("%w: tenant %q has %d leases, and --max-leases is %d", ErrLimitExceeded, name, count, owner.MaxLeaseCount)
	}
	r.writeOwnerRow(writer, id, name, owner.CreationIndex)
	owner.leaseCount.Add(1)
	return nil
}

func (r *Registry) writeOwnerRow(writer *mvcc.Writer, id mvcc.LeaseID, name string, creationIndex uint64) {
	writer.SetRecord(tableLeaseOwners, encodeLeaseKey(id), append(binary.BigEndian.AppendUint64([]byte{rowFormatVersion}, creationIndex), name...))
	r.ownedLeaseCount++
}

// RestoreLeaseOwner gives the lease id to the tenant name, which a later RestoreTenants with the same logIndex may create.
// The lease counts are valid again only after LoadTenants. An error is a storage failure.
func (r *Registry) RestoreLeaseOwner(writer *mvcc.Writer, name string, id mvcc.LeaseID, logIndex uint64) error {
	if err := r.RemoveLease(writer, id); err != nil {
		return err
	}
	if owner := (*r.GetTenants())[name]; owner != nil {
		logIndex = owner.CreationIndex
	}
	r.writeOwnerRow(writer, id, name, logIndex)
	return nil
}

// ReadLeaseOwner returns the name of the tenant toward which the lease id counts, or "".
func (s Set) ReadLeaseOwner(reader RecordReader, id mvcc.LeaseID) (string, error) {
	value, exists, err := reader.GetRecord(tableLeaseOwners, encodeLeaseKey(id))
	if !exists {
		return "", err
	}
	owner, err := s.findLeaseOwner(value[1:])
	if owner == nil {
		return "", err
	}
	return owner.Name, nil
}

// RemoveLease deletes the owner of the lease id, if it has one. An error is a storage failure.
func (r *Registry) RemoveLease(writer *mvcc.Writer, id mvcc.LeaseID) error {
	if r.ownedLeaseCount == 0 {
		return nil
	}
	key := encodeLeaseKey(id)
	value, exists, err := writer.GetRecord(tableLeaseOwners, key)
	if !exists {
		return err
	}
	writer.DeleteRecord(tableLeaseOwners, key)
	r.ownedLeaseCount--
	return r.GetTenants().addToLeaseCount(value[1:], -1)
}

// findLeaseOwner takes the fields of a row of tableLeaseOwners. It returns nil if that tenant has been deleted.
func (s Set) findLeaseOwner(fields []byte) (*Tenant, error) {
	if len(fields) <= creationIndexSizeBytes {
		return nil, fmt.Errorf("lease owner %x has no name", fields)
	}
	if owner := s[string(fields[creationIndexSizeBytes:])]; owner != nil && owner.CreationIndex == binary.BigEndian.Uint64(fields) {
		return owner, nil
	}
	return nil, nil
}

// addToLeaseCount takes the fields of a row of tableLeaseOwners.
func (s Set) addToLeaseCount(fields []byte, delta int64) error {
	owner, err := s.findLeaseOwner(fields)
	if owner != nil {
		owner.leaseCount.Add(delta)
	}
	return err
}

// getLeaseCounter returns Tenant.leaseCount for a tenant that the entry at logIndex creates.
func (r *Registry) getLeaseCounter(name string, logIndex uint64) *atomic.Int64 {
	if r.newestCreationIndex != logIndex {
		r.newestCreationIndex, r.newestLeaseCounts = logIndex, map[string]*atomic.Int64{}
	}
	if r.newestLeaseCounts[name] == nil {
		r.newestLeaseCounts[name] = new(atomic.Int64)
	}
	return r.newestLeaseCounts[name]
}
