package apply

import (
	"errors"
	"fmt"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/write/changes"
	"levee.example/levee/internal/write/lease"
)

// applyBatch applies all of batch, which starts at position in the log, or returns a rejection.
func (a *Applier) applyBatch(writer *mvcc.Writer, batch changes.Batch, position raftlog.Position) (rejection, err error) {
	if writer.GetFormat() >= version.Format5 {
		if batch, rejection, err = ResolveStagedAuth(writer, batch); rejection != nil || err != nil {
			return rejection, err
		}
	}
	next, rejection := a.followStatus.Advance(batch)
	if rejection != nil {
		return rejection, nil
	} else if writer.GetFormat() < version.Format5 {
		next.ReloadBaseRevision = 0
	}
	var possibleRevokes []mvcc.LeaseID
	hasSetLease := false
	// The end of a snapshot replaces all leases.
	isStreaming := a.followStatus.Phase == changes.Streaming
	err = batch.Visit(func(change changes.Change, valueOffset int) error {
		if !change.IsEvent() {
			hasSetLease = hasSetLease || change.Kind == changes.SetLease
			isStreaming = change.Kind == changes.EndSnapshot || isStreaming && change.Kind != changes.BeginSnapshot
			return a.applyStateChange(writer, change)
		} else if isStreaming {
			if id, err := a.findPossibleRevoke(writer, change); err != nil {
				return err
			} else if id != mvcc.NoLease {
				possibleRevokes = append(possibleRevokes, id)
			}
		}
		return a.applyEventChange(writer, change, position.Add(valueOffset))
	})
	writer.EndRevision()
	if a.followStatus = next; err == nil && hasSetLease {
		err = a.dropOutdatedRevokes(writer)
	}
	if err != nil {
		return nil, err
	}
	return nil, a.queuePossibleRevokes(writer, possibleRevokes)
}

func (a *Applier) applyEventChange(writer *mvcc.Writer, change changes.Change, valuePosition raftlog.Position) error {
	newVersion := func(key []byte) mvcc.Version {
		version := mvcc.Version{Key: key, Sequence: writer.GetSequence().GetSuccessor()}
		if version.Sequence.Revision != change.Revision {
			version.Sequence = mvcc.Sequence{Revision: change.Revision}
		}
		return version
	}
	switch change.Kind {
	case changes.Put:
		version := newVersion(change.Key)
		version.CreateRevision, version.VersionNumber, version.Lease = change.CreateRevision, change.Version, change.Lease
		return writer.Import(version, mvcc.ValueReference{
			Position: valuePosition, EncodedSizeBytes: len(change.Value), SizeBytes: int(change.ValueSizeBytes), Checksum: mvcc.GetEncodedValueChecksum(change.Value),
		}, false)
	case changes.Delete:
		return writer.Import(newVersion(change.Key), mvcc.ValueReference{}, true)
	default:
		stagedKey := encodeStagedKey(a.followStatus.StagedStart)
		keys, exists, err := writer.GetRecord(tableFollow, stagedKey)
		if !exists {
			return errors.Join(fmt.Errorf("staged key list %d is unreadable", a.followStatus.StagedStart), err)
		}
		writer.DeleteRecord(tableFollow, stagedKey)
		a.followStatus.StagedStart++
		for key := range changes.KeyList(keys).GetKeys() {
			if err := writer.Import(newVersion(key), mvcc.ValueReference{}, true); err != nil {
				return err
			}
		}
		return visitStagedPut(keys, func(put changes.Change) error {
			version := newVersion(put.Key)
			version.CreateRevision, version.VersionNumber, version.Lease = min(put.CreateRevision, change.Revision), put.Version, put.Lease
			return writer.ImportInline(version, put.Value, int(put.ValueSizeBytes))
		})
	}
}

func (a *Applier) applyStateChange(writer *mvcc.Writer, change changes.Change) error {
	writer.EndRevision()
	current, compacted := writer.GetRevisions()
	switch status := &a.followStatus; change.Kind {
	case changes.StageKeys:
		writer.SetRecord(tableFollow, encodeStagedKey(status.StagedEnd), change.Key)
		status.StagedEnd++
		return nil
	case changes.StagePut:
		writer.SetRecord(tableFollow, encodeStagedKey(status.StagedEnd), encodeStagedPut(change))
		status.StagedEnd++
		return nil
	case changes.StageAuth:
		writer.SetRecord(tableFollow, encodeAuthPartKey(change.Version), change.Value)
		return nil
	case changes.SkipRevisions:
		return errors.Join(writer.AddRevisionGap(change.Revision), writer.CrossRevisionGap())
	case changes.Compact:
		return writer.SetRevisions(current, max(compacted, change.Revision))
	case changes.BeginSnapshot:
		a.publishLoading()
		status.FirstCompleteRevision = max(status.FirstCompleteRevision, change.Revision)
		return nil
	case changes.EndSnapshot:
		if status.FirstCompleteRevision > 0 {
			compacted = max(compacted, status.FirstCompleteRevision)
		}
		return writer.SetRevisions(change.Revision, compacted)
	case changes.SetSourceHistory, changes.RestrictReads:
		return nil // It changes only the status.
	case changes.ConfirmLeases:
		return a.confirmLeases(writer, change.Revision)
	case changes.SetAuth:
		deleteAuthParts(writer)
		dump, err := change.DecodeAuth()
		if err == nil {
			a.storeAuthState(writer, a.GetAuthState().Replace(dump))
		}
		return err
	case changes.SetTenants:
		return a.tenants.ReplaceTenants(writer, change.Value, a.applied.Index)
	default:
		return a.applyLeaseChange(writer, change)
	}
}

func (a *Applier) applyLeaseChange(writer *mvcc.Writer, change changes.Change) error {
	if _, exists := a.leaseTimers.FindRecord(change.Lease); exists {
		lease.DeleteRecord(writer, change.Lease)
		a.leaseTimers.Remove(change.Lease)
	}
	if change.Kind != changes.SetLease {
		return nil
	}
	return a.addLease(writer, lease.Record{Grant: lease.Grant{ID: change.Lease}, TTLSeconds: change.TTLSeconds})
}

// MeasureBatchDeletion bounds the disk space of the keys that batch stages or deletes, as if each had a lease, and of the staged Puts that it writes.
func MeasureBatchDeletion(store *mvcc.Store, batch changes.Batch) (sizes mvcc.DeletionSizes, err error) {
	const anyLease mvcc.LeaseID = 1
	addKeys := func(keys changes.KeyList) {
		for key := range keys.GetKeys() {
			sizes.UnleasedBytes += mvcc.GetDeletionSizeBytes(key, anyLease)
		}
	}
	deletesStagedKeys := false
	err = batch.Visit(func(change changes.Change, _ int) error {
		addKeys(change.GetDeletedKeys())
		deletesStagedKeys = deletesStagedKeys || change.Kind == changes.DeleteStagedKeys
		return nil
	})
	if err == nil && deletesStagedKeys {
		err = store.VisitRecords(tableFollow, func(key, value []byte) bool {
			if len(key) == len(encodeStagedKey(0)) {
				addKeys(value)
				// A record that does not decode fails in apply.
				_ = visitStagedPut(value, func(put changes.Change) error {
					sizes.UnleasedBytes += int64(len(put.Value)) + mvcc.GetDeletionSizeBytes(put.Key, anyLease)
					return nil
				})
			}
			return true
		})
	}
	return sizes, err
}
