package snapshot

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/transfer/changes"
	"levee.example/levee/internal/write/apply"
)

const (
	// lastEventBudgetDivisor is the fraction of the memory budget for a lastEventTable.
	lastEventBudgetDivisor = 8
	// lastEventEntryBytes includes the unused slots of the map.
	lastEventEntryBytes = 64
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
		lastEvents := &lastEventTable{sequences: map[keyDigest]mvcc.Sequence{}, maxKeyCount: int(r.getBudgetBytes() / lastEventBudgetDivisor / lastEventEntryBytes)}
		err := file.readContents(0, func(contents Contents) error {
			if err := options.checkRevision(contents.store); err != nil {
				return err
			}
			if _, err := options.ReadChanges(ctx, lastEvents.addChange); err != nil {
				return err
			}
			options.HighestRevision = max(options.HighestRevision, contents.getHighestRevision())
			return r.importUnchangedKeys(ctx, contents, lastEvents)
		})
		if err != nil {
			return err
		}
		return r.importChanges(ctx, options, &changeImporter{lastEvents: lastEvents})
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
	sequences    map[keyDigest]mvcc.Sequence
	maxKeyCount  int
	lastSequence mvcc.Sequence
}

func (t *lastEventTable) addChange(change changes.Change) error {
	if change.IsEvent() {
		t.lastSequence = getNextSequence(t.lastSequence, change)
		digest := computeKeyDigest(change.Key)
		if _, isKnown := t.sequences[digest]; isKnown || len(t.sequences) < t.maxKeyCount {
			t.sequences[digest] = t.lastSequence
		}
	}
	return nil
}

func (t *lastEventTable) isUnchanged(key []byte) bool {
	_, isKnown := t.sequences[computeKeyDigest(key)]
	return !isKnown
}

// isNeeded reports whether the output depends on the event at sequence. A watch can start at the last revision, so it needs all events of that.
func (t *lastEventTable) isNeeded(event changes.Change, sequence mvcc.Sequence) bool {
	last, isKnown := t.sequences[computeKeyDigest(event.Key)]
	return !isKnown || sequence.Revision == t.lastSequence.Revision || sequence == last && event.Kind == changes.Put
}
