package protocol

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/storage/raftlog"
)

// ApplyResult is the outcome of one Disk.Apply call. It is valid until the next call.
type ApplyResult struct {
	// RequestCount is the number of applied requests of all members.
	RequestCount int
	entries      []*raftpb.Entry
	localBatches []appliedBatch
	changes      []appliedChange
}

// appliedBatch is a batch of this process, with the results of its requests.
type appliedBatch struct {
	sequence uint64
	// start and end delimit the batch in Disk.requests.
	start, end int
	requests   []Request
}

type appliedChange struct {
	requestID uint64
	// state is the cluster state after the change. It is unchanged if err is non-nil.
	state membership.State
	err   error
}

// Apply reads the next committed entries, up to throughIndex and a byte limit,
// and passes them to the state machine. The backlog stays on disk. An error is fatal.
func (d *Disk) Apply(throughIndex uint64) (ApplyResult, error) {
	stored, err := d.Log.ReadEntries(d.applied.Index+1, throughIndex+1, d.applyLimitBytes)
	if err != nil {
		return ApplyResult{}, fmt.Errorf("read committed entries [%d, %d]: %w", d.applied.Index+1, throughIndex, err)
	}
	clear(d.entries)
	clear(d.requests)
	d.entries, d.requests = d.entries[:0], d.requests[:0]
	result := ApplyResult{entries: unwrapEntries(stored)}
	for _, entry := range stored {
		if err := d.decodeEntry(entry, &result); err != nil {
			return ApplyResult{}, fmt.Errorf("decode committed entry %d: %w", entry.GetIndex(), err)
		}
	}
	// Decoding may have moved d.requests, so the subslices are taken afterwards.
	for i := range d.entries {
		count := len(d.entries[i].Requests)
		d.entries[i].Requests = d.requests[result.RequestCount:][:count:count]
		result.RequestCount += count
	}
	for i := range result.localBatches {
		batch := &result.localBatches[i]
		batch.requests = d.requests[batch.start:batch.end]
	}
	if err := d.StateMachine.Apply(d.entries); err != nil {
		return ApplyResult{}, fmt.Errorf("apply entries [%d, %d]: %w", d.applied.Index+1, d.applied.Index+uint64(len(stored)), err)
	}
	last := stored[len(stored)-1]
	d.applied = raftlog.EntryID{Index: last.GetIndex(), Term: last.GetTerm()}
	if len(result.changes) == 0 {
		return result, nil
	}
	return result, d.updateIdentity()
}

func (d *Disk) decodeEntry(entry raftlog.StoredEntry, result *ApplyResult) (err error) {
	committed := CommittedEntry{Index: entry.GetIndex(), Term: entry.GetTerm()}
	start := len(d.requests)
	if isChangeEntry(entry.Entry) {
		err = d.applyChange(entry.Entry, &committed, result)
	} else if len(entry.Data) > 0 {
		err = d.decodeRequests(entry, result)
	}
	committed.Requests = d.requests[start:]
	d.entries = append(d.entries, committed)
	return err
}

func (d *Disk) decodeRequests(entry raftlog.StoredEntry, result *ApplyResult) error {
	if err := checkEntryVersion(entry.Data); err != nil {
		return err
	}
	reader := byteReader{data: entry.Data, offset: 1}
	for reader.hasMore() {
		start := len(d.requests)
		header := readBatch(&reader, func(request []byte, offset int) {
			d.requests = append(d.requests, Request{Data: request, Position: entry.DataPosition.Add(offset)})
		})
		if header.Incarnation == d.incarnation {
			for i := start; i < len(d.requests); i++ {
				d.requests[i].IsLocal = true
			}
			result.localBatches = append(result.localBatches, appliedBatch{sequence: header.Sequence, start: start, end: len(d.requests)})
		}
	}
	return reader.err
}

// applyChange sets the fields of committed that describe the change, unless it is refused.
func (d *Disk) applyChange(entry *raftpb.Entry, committed *CommittedEntry, result *ApplyResult) error {
	change, err := decodeChange(entry)
	if err != nil {
		return err
	}
	next, refusal := d.cluster.Apply(change)
	if refusal == nil {
		next.Index, next.Term = entry.GetIndex(), entry.GetTerm()
		committed.ClusterState, committed.Format = next.Encode(), next.GetFormat()
		committed.RevisionFloor, committed.KeepsHistory = d.cluster.GetRevisionBump(change)
		d.cluster = next
	}
	result.changes = append(result.changes, appliedChange{requestID: change.RequestID, state: d.cluster, err: refusal})
	return nil
}
