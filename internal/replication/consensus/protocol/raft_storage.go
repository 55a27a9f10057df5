package protocol

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/consensus/membership"
)

// readMode says why the Raft library is about to call Storage.Entries.
type readMode int

const (
	// readForReplication serves entries from memory only. For others it reports
	// ErrCompacted, which makes the library send nothing until a read-ahead completes.
	readForReplication readMode = iota
	// readForApply records the requested range, and returns its first entry without the payload, which the library does
	// not read. Disk.Apply reads the entries itself, so a backlog costs the Core neither memory nor disk reads.
	readForApply
	// readForCampaign reads the log. The Core campaigns only when the unapplied entries are cached, but one can leave the cache meanwhile.
	readForCampaign
)

// raftStorage adapts the log to the Raft library, whose storage calls must not wait for the disk.
type raftStorage struct {
	core *Core
	mode readMode
}

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	c := s.core
	return &raftpb.HardState{Term: new(c.term), Vote: new(c.vote), Commit: new(c.commit)}, newConfState(c.cluster), nil
}

func (s *raftStorage) Entries(low, high, maxSizeBytes uint64) ([]*raftpb.Entry, error) {
	c := s.core
	if s.mode == readForApply {
		c.writes.applicableIndex = high - 1
		term, err := c.log.GetTerm(low)
		return []*raftpb.Entry{{Index: &low, Term: &term}}, err
	}
	if s.mode == readForReplication && low < c.getFirstReplicableCachedIndex() {
		if entries := c.takeReadAhead(low, high); len(entries) > 0 {
			return entries, nil
		}
		return nil, raft.ErrCompacted
	}
	entries, err := readEntries(c.log, low, high, maxSizeBytes)
	if err != nil && s.mode == readForReplication {
		// The entry has just left the cache. The read-ahead meets the error again and handles it.
		return nil, raft.ErrCompacted
	}
	if err != nil {
		// The library panics at an error. It takes this entry for an unapplied change, and does not campaign. Disk.Apply meets the error again.
		return []*raftpb.Entry{{Index: &low, Type: raftpb.EntryConfChangeV2.Enum()}}, nil //nolint:nilerr // See above.
	}
	return entries, nil
}

func (s *raftStorage) Term(index uint64) (uint64, error) { return s.core.log.GetTerm(index) }
func (s *raftStorage) LastIndex() (uint64, error)        { return s.core.log.GetLastIndex(), nil }
func (s *raftStorage) FirstIndex() (uint64, error)       { return s.core.log.GetFirstIndex(), nil }

// Snapshot never returns one: the library does not say which follower is asking, so planCatchUp starts transfers.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	if s.core.leading != nil {
		s.core.leading.hasStarvedFollower = true
	}
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func newConfState(cluster membership.State) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range cluster.Members {
		if member.IsVoter() {
			state.Voters = append(state.Voters, uint64(member.ID))
		} else {
			state.Learners = append(state.Learners, uint64(member.ID))
		}
	}
	return raftpb.EnsureConfState(state)
}

// raftLogger logs the library's narration at debug level. The Core logs the events that matter to operators.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) logf(level slog.Level, format string, values ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft: "+fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(...any)                          {}
func (l raftLogger) Debugf(string, ...any)                 {}
func (l raftLogger) Info(values ...any)                    { l.Infof("%s", fmt.Sprint(values...)) }
func (l raftLogger) Infof(format string, values ...any)    { l.logf(slog.LevelDebug, format, values...) }
func (l raftLogger) Warning(values ...any)                 { l.Info(values...) }
func (l raftLogger) Warningf(format string, values ...any) { l.Infof(format, values...) }
func (l raftLogger) Error(values ...any)                   { l.Errorf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.logf(slog.LevelError, format, values...) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (l raftLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panicf(format string, values ...any)   { panic(fmt.Sprintf(format, values...)) }
