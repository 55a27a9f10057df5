package integrity

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/migrate"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

// InspectGeneration establishes that the log and the store below directory belong together and have every
// file that they refer to. It then calls inspect with the store. It changes no file, and reads little of most.
// The store can be of any release. indexBytes is as in mvcc.Options.
func InspectGeneration(fs vfs.FS, directory string, indexBytes int64, inspect func(*mvcc.Store) error) (err error) {
	log, err := raftlog.Open(raftlog.Options{FS: fs, Directory: fs.PathJoin(directory, datadir.LogName), IsReadOnly: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	store, err := migrate.OpenReadOnly(fs, fs.PathJoin(directory, datadir.StoreName), log, indexBytes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	applied := store.GetAppliedState()
	if err := log.VerifyHasEntry(raftlog.EntryID{Index: applied.Index, Term: applied.Term}); err != nil {
		return fmt.Errorf("find the applied entry: %w", err)
	}
	return inspect(store)
}
