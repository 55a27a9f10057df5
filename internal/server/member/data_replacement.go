package member

import (
	"errors"

	"levee.example/levee/internal/storage/raftlog"
)

// errDataDiscarded means that the next start takes a snapshot in place of the member's data.
var errDataDiscarded = errors.New("the data was discarded to make room for a snapshot")

// discardDataIfReplaced runs after the log and the store are closed. One rename replaces them by a log that has only the term and the vote.
func (m *Member) discardDataIfReplaced() error {
	if m.node == nil {
		return nil
	}
	if mayDiscard, err := m.node.PrepareDataReplacement(); !mayDiscard {
		return err
	}
	directory := m.storage.directory
	staged, err := directory.CreateStagingGeneration()
	if err != nil {
		return err
	}
	log, err := raftlog.Open(raftlog.Options{FS: directory.GetFS(), Directory: staged.LogPath})
	if err != nil {
		return err
	}
	state := m.storage.log.GetState()
	state.Commit = 0
	if err := errors.Join(log.Append(nil, state), log.Sync(), log.Close()); err != nil {
		return err
	}
	if _, err := directory.Activate(staged); err != nil {
		return err
	}
	return errors.Join(directory.RemoveOldGenerations(), errDataDiscarded)
}
