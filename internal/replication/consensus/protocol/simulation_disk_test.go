package protocol

import (
	"errors"
	"hash/crc64"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/consensus/witness"
	"levee.example/levee/internal/replication/recovery"
	"levee.example/levee/internal/storage/raftlog"
)

const (
	entriesPerSegment = 4
	cachedEntryCount  = 6
	entrySizeBytes    = 100
)

var errInjectedCrash = errors.New("injected crash")

// logImage is a value: its entries slice is never modified in place.
type logImage struct {
	base    raftlog.EntryID
	entries []*raftpb.Entry
	state   raftlog.State
}

type storeImage struct {
	applied      raftlog.EntryID
	clusterState []byte
	hash         uint64
}

// directoryImage is a data directory. Assigning it makes a copy.
type directoryImage struct {
	// log is in the page cache, and store in the process. The others are durable.
	log, syncedLog      logImage
	store, flushedStore storeImage
	identity            []byte
}

// simulatedDisk implements Log, StateMachine, IdentityStore and Witness for one machine.
type simulatedDisk struct {
	directoryImage
	simulation *simulation
	witness    *witness.Record
	// recordedBarrier is in the cluster record, which outlives the data directory. It stays zero unless simulation.keepsRecords.
	recordedBarrier raftlog.EntryID
	// crashCountdown makes the write with this ordinal fail, which ends the process. Zero is off.
	crashCountdown int
	// unreadableIndex fails the reads that start at it.
	unreadableIndex uint64
	// runsSecondCluster exempts the machine from the checks of the one history.
	runsSecondCluster bool
}

func (d *simulatedDisk) checkCrash() error {
	if d.crashCountdown--; d.crashCountdown == 0 {
		return errInjectedCrash
	}
	return nil
}

func (d *simulatedDisk) write(mutate func()) error {
	err := d.checkCrash()
	if err == nil {
		mutate()
	}
	return err
}

func (d *simulatedDisk) Append(entries []*raftpb.Entry, state raftlog.State) error {
	return d.write(func() {
		for len(entries) > 0 && containsEntry(d, raftlog.EntryID{Index: entries[0].GetIndex(), Term: entries[0].GetTerm()}) {
			entries = entries[1:]
		}
		if len(entries) > 0 {
			kept := d.log.entries[:entries[0].GetIndex()-d.GetFirstIndex()]
			d.log.entries = append(slices.Clip(kept), entries...)
		}
		d.simulation.check(state.Commit <= d.GetLastIndex(), "commit index %d is beyond the last index %d", state.Commit, d.GetLastIndex())
		d.log.state = state
	})
}

func (d *simulatedDisk) Sync() error             { return d.write(func() { d.syncedLog = d.log }) }
func (d *simulatedDisk) GetState() raftlog.State { return d.log.state }
func (d *simulatedDisk) GetFirstIndex() uint64   { return d.log.base.Index + 1 }
func (d *simulatedDisk) GetLastIndex() uint64    { return d.log.base.Index + uint64(len(d.log.entries)) }
func (d *simulatedDisk) GetSizeBytes() int64     { return int64(len(d.log.entries)) * entrySizeBytes }

func (d *simulatedDisk) GetFirstCachedIndex() uint64 {
	return d.GetLastIndex() + 1 - uint64(min(len(d.log.entries), cachedEntryCount))
}

func (d *simulatedDisk) GetTerm(index uint64) (uint64, error) {
	switch {
	case index < d.log.base.Index:
		return 0, raft.ErrCompacted
	case index == d.log.base.Index:
		return d.log.base.Term, nil
	case index > d.GetLastIndex():
		return 0, raft.ErrUnavailable
	}
	return d.log.entries[index-d.GetFirstIndex()].GetTerm(), nil
}

func (d *simulatedDisk) ReadEntries(low, high, maxSizeBytes uint64) (stored []raftlog.StoredEntry, err error) {
	if low < d.GetFirstIndex() {
		return nil, raft.ErrCompacted
	}
	if low >= high || high > d.GetLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	d.simulation.check(low >= d.GetFirstCachedIndex() || d.simulation.isInWorker, "the Core reads entry %d from the disk", low)
	if low == d.unreadableIndex {
		return nil, raftlog.ErrCorrupt
	}
	var sizeBytes uint64
	for _, entry := range d.log.entries[low-d.GetFirstIndex() : high-d.GetFirstIndex()] {
		if sizeBytes += uint64(len(entry.Data)); sizeBytes > maxSizeBytes && len(stored) > 0 {
			break
		}
		stored = append(stored, raftlog.StoredEntry{Entry: entry, DataPosition: raftlog.NewPosition(d.GetSegmentID(entry.GetIndex()), 0)})
	}
	return stored, nil
}

func (d *simulatedDisk) GetSegmentID(index uint64) raftlog.SegmentID {
	return raftlog.SegmentID(max(min(index, d.GetLastIndex()), d.GetFirstIndex())/entriesPerSegment + 1)
}

func (d *simulatedDisk) GetSegmentsSizeBytes(first, end raftlog.SegmentID) int64 {
	return max(int64(end)-int64(max(first, d.GetSegmentID(0))), 0) * entriesPerSegment * entrySizeBytes
}

func (d *simulatedDisk) deleteSegmentsBefore(id raftlog.SegmentID) {
	for _, image := range []*logImage{&d.log, &d.syncedLog} {
		for len(image.entries) > 1 && raftlog.SegmentID(image.entries[0].GetIndex()/entriesPerSegment+1) < id {
			image.base, image.entries = raftlog.EntryID{Index: image.entries[0].GetIndex(), Term: image.entries[0].GetTerm()}, image.entries[1:]
		}
	}
}

func (d *simulatedDisk) Apply(entries []CommittedEntry) error {
	return d.write(func() {
		for _, entry := range entries {
			d.simulation.check(entry.Index == d.store.applied.Index+1, "entry %d follows entry %d", entry.Index, d.store.applied.Index)
			d.store.applied = raftlog.EntryID{Index: entry.Index, Term: entry.Term}
			d.store.hash = crc64.Update(d.store.hash+entry.Term, d.simulation.hashTable, entry.ClusterState)
			if entry.ClusterState != nil {
				d.store.clusterState = entry.ClusterState
			}
			for i := range entry.Requests {
				d.store.hash = crc64.Update(d.store.hash, d.simulation.hashTable, entry.Requests[i].Data)
				entry.Requests[i].Result = entry.Index
			}
			if !d.runsSecondCluster {
				d.simulation.recordApplied(entry, d.store.hash)
			}
		}
	})
}

func (d *simulatedDisk) GetAppliedState() (raftlog.EntryID, []byte) {
	return d.store.applied, d.store.clusterState
}

func (d *simulatedDisk) GetFirstNeededSegment() raftlog.SegmentID {
	return d.GetSegmentID(d.flushedStore.applied.Index)
}

func (d *simulatedDisk) ReadIdentity() ([]byte, error) { return d.identity, nil }

func (d *simulatedDisk) WriteIdentity(encoded []byte) error {
	return d.write(func() {
		d.identity = encoded
		if identity, _ := ReadIdentity(d); d.simulation.keepsRecords && identity != nil {
			d.recordedBarrier = recovery.AdvanceRecordedBarrier(d.recordedBarrier, identity.Known)
		}
	})
}

func (d *simulatedDisk) Read() (*witness.Record, error) { return d.witness, nil }

func (d *simulatedDisk) Write(record *witness.Record) error {
	return d.write(func() { d.witness = record })
}

type simulatedSnapshot struct {
	store       storeImage
	target      *simulatedDisk
	onInstalled func()
}

func (s *simulatedSnapshot) GetMetadata() (raftlog.EntryID, []byte) {
	return s.store.applied, s.store.clusterState
}

func (s *simulatedSnapshot) Discard() error { return nil }

func (s *simulatedSnapshot) Install(state raftlog.State) error {
	d := s.target
	return d.write(func() {
		d.store, d.log = s.store, logImage{base: s.store.applied, state: state}
		d.flushedStore, d.syncedLog = d.store, d.log
		s.onInstalled()
	})
}
