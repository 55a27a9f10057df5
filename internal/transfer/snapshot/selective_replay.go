package snapshot

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/changes"
)

const (
	// lastEventBudgetDivisor is the fraction of the memory budget for a lastEventTable.
	lastEventBudgetDivisor = 8
	// lastEventEntryBytes includes the unused slots of the map.
	lastEventEntryBytes = 96
)

// ReplaySelectively is Replay for a backup that is not on the disk. It stores only the versions that the output has, so its temporary
// files are in proportion to that. It is slower: it reads backup several times, sorts its keys, and calls options.ReadChanges twice.
func ReplaySelectively(ctx context.Context, backup *io.SectionReader, options ReplayOptions) error {
	file := &backupFile{file: backup, ctx: ctx, reportProgress: options.ReportProgress, hash: sha256.New(), skipsValues: true}
	if err := file.detectFormat(backup.Size()); err != nil {
		return err
	} else if file.format != FormatLevee {
		return fmt.Errorf("%w: it is an etcd snapshot", ErrDamaged)
	}
	// With a revision, extractFile only verifies the hash.
	r := &restorer{options: RestoreOptions{Revision: options.BackupRevision}}
	return r.replayFile(ctx, file, options, func(ctx context.Context) error {
		lastEvents := &lastEventTable{
			keys: map[keyDigest]changedKey{}, maxKeyCount: int(r.getBudgetBytes() / lastEventBudgetDivisor / lastEventEntryBytes), possibleRevokes: PossibleRevokes{},
		}
		err := file.readContents(0, func(contents Contents) error {
			if err := options.checkRevision(contents.store); err != nil {
				return err
			}
			if _, err := options.ReadChanges(ctx, lastEvents.addChange); err != nil {
				return err
			}
			if err := errors.Join(lastEvents.addRevokesOfBackupKeys(contents), lastEvents.possibleRevokes.addQueuedRevokes(contents.store)); err != nil {
				return err
			}
			options.HighestRevision = max(options.HighestRevision, contents.getHighestRevision())
			return r.importUnchangedKeys(ctx, contents, lastEvents)
		})
		if err != nil {
			return err
		}
		return r.importChanges(ctx, options, &changeImporter{lastEvents: lastEvents, possibleRevokes: lastEvents.possibleRevokes})
	})
}

// importUnchangedKeys fills the empty store with contents, except for the keys in lastEvents.
func (r *restorer) importUnchangedKeys(ctx context.Context, contents Contents, lastEvents *lastEventTable) error {
	// The records of leases and tenants have log indexes, which must not recur.
	applied := contents.store.GetAppliedState()
	applied.Index++
	if err := r.log.SkipTo(raftlog.EntryID{Index: applied.Index, Term: applied.Term}, raftlog.State{Term: applied.Term}); err != nil {
		return err
	}
	if err := r.store.BeginWrite().Commit(applied); err != nil {
		return err
	}
	status, err := apply.ReadFollowStatus(contents.store)
	if err != nil {
		return err
	}
	i := r.newImporter()
	defer func() { i.writer.Abort() }()
	if err := r.importContents(ctx, i, contents, lastEvents.isUnchanged); err != nil {
		return err
	}
	if status.Phase.IsFollowing() {
		apply.WriteFollowStatus(i.writer, status)
	}
	return i.finishImport(ctx)
}

// keyDigest is long enough that no two keys have the same.
type keyDigest [16]byte

func computeKeyDigest(key []byte) keyDigest {
	digest := sha256.Sum256(key)
	return keyDigest(digest[:])
}

// lastEventTable has the last event of the first maxKeyCount keys that change. Every version of the other keys is imported.
type lastEventTable struct {
	keys         map[keyDigest]changedKey
	maxKeyCount  int
	lastSequence mvcc.Sequence
	// possibleRevokes has those of keys, because the store never has their deleted versions.
	possibleRevokes PossibleRevokes
}

type changedKey struct {
	// sequence and lease are those of the last event.
	sequence mvcc.Sequence
	lease    mvcc.LeaseID
	// backupDeletionRevision is zero, or the revision that starts with the deletion of the backup's version.
	backupDeletionRevision mvcc.Revision
}

func (t *lastEventTable) addChange(change changes.Change) error {
	if change.Kind == changes.RemoveLease {
		t.possibleRevokes.removeLease(change.Lease, t.lastSequence.Revision)
	}
	if !change.IsEvent() {
		return nil
	}
	t.lastSequence = getNextSequence(t.lastSequence, change)
	digest := computeKeyDigest(change.Key)
	key, isKnown := t.keys[digest]
	if change.Kind == changes.Delete {
		if t.possibleRevokes.addDeletion(key.lease, t.lastSequence); !isKnown && startsRevision(t.lastSequence) {
			key.backupDeletionRevision = change.Revision
		}
	}
	if isKnown || len(t.keys) < t.maxKeyCount {
		key.sequence, key.lease = t.lastSequence, change.Lease
		t.keys[digest] = key
	}
	return nil
}

// addRevokesOfBackupKeys follows the last addChange.
func (t *lastEventTable) addRevokesOfBackupKeys(contents Contents) error {
	return contents.store.VisitVersions(mvcc.KeyRange{}, mvcc.AtRevision(contents.Revision), func(version *mvcc.Version) bool {
		if version.Lease != mvcc.NoLease {
			if revision := t.keys[computeKeyDigest(version.Key)].backupDeletionRevision; revision != 0 {
				t.possibleRevokes.addDeletion(version.Lease, mvcc.Sequence{Revision: revision})
			}
		}
		return true
	})
}

func (t *lastEventTable) isUnchanged(key []byte) bool {
	_, isKnown := t.keys[computeKeyDigest(key)]
	return !isKnown
}

// isNeeded reports whether the output depends on the event at sequence. A watch can start at the last revision, so it needs all events of that.
func (t *lastEventTable) isNeeded(event changes.Change, sequence mvcc.Sequence) bool {
	last, isKnown := t.keys[computeKeyDigest(event.Key)]
	return !isKnown || sequence.Revision == t.lastSequence.Revision || sequence == last.sequence && event.Kind == changes.Put
}
