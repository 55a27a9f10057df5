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
	writer.SetRecord(tableLeaseOwners, encodeLeaseKey(id), append(binary.BigEndian.AppendUint64([]byte{rowFormatVersion}, owner.CreationIndex), name...))
	owner.leaseCount.Add(1)
	r.ownedLeaseCount++
	return nil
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

// addToLeaseCount takes the fields of a row of tableLeaseOwners.
func (s Set) addToLeaseCount(fields []byte, delta int64) error {
	if len(fields) <= creationIndexSizeBytes {
		return fmt.Errorf("lease owner %x has no name", fields)
	}
	if owner := s[string(fields[creationIndexSizeBytes:])]; owner != nil && owner.CreationIndex == binary.BigEndian.Uint64(fields) {
		owner.leaseCount.Add(delta)
	}
	return nil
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
