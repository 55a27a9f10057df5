package apply

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// A following cluster gets the deletions of a revoke at once, and the removal of its lease only after the next listing. It cannot tell those
// deletions from others, so it queues their leases until a changes.ConfirmLeases. A promotion removes the queued leases that have no key,
// because their holders would otherwise keep renewing a lease whose locks they have lost.

// revokeQueueKey holds a revokeQueue in tableFollow. Each element has the last revision of a batch, and then lease IDs, all in 8 bytes.
const revokeQueueKey = "revokes"

// revokeQueue has the elements with the indexes in [Start, End).
type revokeQueue struct {
	Start, End uint64
	// Session is that of the last changes.ConfirmLeases. No other adds elements, because a command of release 0.4.0 would never confirm them.
	Session uint32
}

func encodeRevokeElementKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(revokeQueueKey), index)
}

func readRevokeQueue(writer *mvcc.Writer) (queue revokeQueue, exists bool, _ error) {
	encoded, exists, err := writer.GetRecord(tableFollow, []byte(revokeQueueKey))
	if exists {
		_, err = binary.Decode(encoded, binary.BigEndian, &queue)
	}
	return queue, exists, err
}

func (q *revokeQueue) writeRecord(writer *mvcc.Writer) error {
	encoded, err := binary.Append(nil, binary.BigEndian, q)
	writer.SetRecord(tableFollow, []byte(revokeQueueKey), encoded)
	return err
}

// removeElements removes the elements up to lastRevision, and calls visit, which may be nil, with each of their leases.
func (q *revokeQueue) removeElements(writer *mvcc.Writer, lastRevision mvcc.Revision, visit func(mvcc.LeaseID) error) error {
	for ; q.Start < q.End; q.Start++ {
		key := encodeRevokeElementKey(q.Start)
		element, exists, err := writer.GetRecord(tableFollow, key)
		if !exists || mvcc.Revision(binary.BigEndian.Uint64(element)) > lastRevision {
			return err
		}
		for encodedID := range slices.Chunk(slices.Clone(element[8:]), 8) {
			if visit == nil {
				break
			} else if err := visit(mvcc.LeaseID(binary.BigEndian.Uint64(encodedID))); err != nil {
				return err
			}
		}
		writer.DeleteRecord(tableFollow, key)
	}
	return nil
}

// findPossibleRevoke returns the lease of the first key that change deletes, if change starts its revision. All keys of a revoke have one lease.
func (a *Applier) findPossibleRevoke(writer *mvcc.Writer, change changes.Change) (mvcc.LeaseID, error) {
	if change.Kind == changes.Put || writer.GetSequence().Revision == change.Revision {
		return mvcc.NoLease, nil
	}
	keys := change.GetDeletedKeys()
	if change.Kind == changes.DeleteStagedKeys {
		var err error
		if keys, _, err = writer.GetRecord(tableFollow, encodeStagedKey(a.followStatus.StagedStart)); err != nil {
			return mvcc.NoLease, err
		}
	}
	for key := range keys.GetKeys() {
		if version, isLive, err := writer.GetVersion(key); isLive || err != nil {
			return version.Lease, err
		}
	}
	return mvcc.NoLease, nil
}

// queuePossibleRevokes takes the results of findPossibleRevoke for the batch that has led to a.followStatus.
func (a *Applier) queuePossibleRevokes(writer *mvcc.Writer, ids []mvcc.LeaseID) error {
	if len(ids) == 0 {
		return nil
	}
	queue, exists, err := readRevokeQueue(writer)
	if !exists || err != nil || queue.Session != a.followStatus.Session {
		return err
	}
	element := binary.BigEndian.AppendUint64(nil, uint64(a.followStatus.Revision))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		element = binary.BigEndian.AppendUint64(element, uint64(id))
	}
	writer.SetRecord(tableFollow, encodeRevokeElementKey(queue.End), element)
	queue.End++
	return queue.writeRecord(writer)
}

// dropOutdatedRevokes follows a changes.SetLease. A session that sends one before its first changes.ConfirmLeases replaces the leases
// by those of a snapshot, or belongs to a command of release 0.4.0, whose listings confirm nothing. Both are newer than the queue.
func (a *Applier) dropOutdatedRevokes(writer *mvcc.Writer) error {
	queue, exists, err := readRevokeQueue(writer)
	if !exists || err != nil || queue.Session == a.followStatus.Session {
		return err
	}
	if err := queue.removeElements(writer, a.followStatus.Revision, nil); err != nil {
		return err
	}
	return queue.writeRecord(writer)
}

func (a *Applier) confirmLeases(writer *mvcc.Writer, revision mvcc.Revision) error {
	queue, _, err := readRevokeQueue(writer)
	if err == nil {
		err = queue.removeElements(writer, revision, nil)
	}
	if err != nil {
		return err
	}
	queue.Session = a.followStatus.Session
	return queue.writeRecord(writer)
}

// VisitPossibleRevokes calls visit with each queued lease of store, and a revision that is not below its deletion.
func VisitPossibleRevokes(store *mvcc.Store, visit func(mvcc.LeaseID, mvcc.Revision)) error {
	return store.VisitRecords(tableFollow, func(key, element []byte) bool {
		if len(key) == len(encodeRevokeElementKey(0)) && bytes.HasPrefix(key, []byte(revokeQueueKey)) {
			for encodedID := range slices.Chunk(element[8:], 8) {
				visit(mvcc.LeaseID(binary.BigEndian.Uint64(encodedID)), mvcc.Revision(binary.BigEndian.Uint64(element)))
			}
		}
		return true
	})
}

// DeleteRevokeQueue calls visit, which may be nil, with each queued lease.
func DeleteRevokeQueue(writer *mvcc.Writer, visit func(mvcc.LeaseID) error) error {
	queue, exists, err := readRevokeQueue(writer)
	if !exists || err != nil {
		return err
	}
	writer.DeleteRecord(tableFollow, []byte(revokeQueueKey))
	return queue.removeElements(writer, math.MaxInt64, visit)
}

// LeaseKeyReader is an mvcc.Store or an mvcc.Writer.
type LeaseKeyReader interface {
	VisitLeaseKeys(id mvcc.LeaseID, fromKey []byte, visit func(key []byte) bool) error
}

// HasLeaseKeys reports whether a key has the lease id.
func HasLeaseKeys(reader LeaseKeyReader, id mvcc.LeaseID) (hasKeys bool, _ error) {
	err := reader.VisitLeaseKeys(id, nil, func([]byte) bool {
		hasKeys = true
		return false
	})
	return hasKeys, err
}

// completePossibleRevokes removes the queued leases that have no key.
func (a *Applier) completePossibleRevokes(writer *mvcc.Writer) error {
	// The removals follow the reads, each of which flushes the writer's changes.
	hasKeys := map[mvcc.LeaseID]bool{}
	var removedIDs []mvcc.LeaseID
	err := DeleteRevokeQueue(writer, func(id mvcc.LeaseID) error {
		if _, isChecked := hasKeys[id]; isChecked || !a.HasLease(id) {
			return nil
		}
		var err error
		if hasKeys[id], err = HasLeaseKeys(writer, id); !hasKeys[id] {
			removedIDs = append(removedIDs, id)
		}
		return err
	})
	for _, id := range removedIDs {
		if err == nil {
			err = a.applyLeaseChange(writer, changes.Change{Kind: changes.RemoveLease, Lease: id})
		}
	}
	return err
}
