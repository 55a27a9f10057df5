package clients

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/client"
	"levee.example/levee/internal/bench/history"
)

const digestBytes = 8

// digestView is a client.ImportingView that keeps the digest of each key-value. It records its whole contents as a
// list after a checkpoint is loaded, after a resynchronization and at its end, so all three are verified.
type digestView struct {
	recordingView
	// keys is shared by the views of a range. digests has the same indexes, and zero for a key that does not exist.
	keys    []string
	digests []uint64
	// nextIndex follows the last key that was set.
	nextIndex int
	// resynchronization is not nil from GetKeys until the next Commit or Reset.
	resynchronization *listAttempt
	// isImporting means that the key-values since Reset come from the checkpoint.
	isImporting bool
	// afterCommit, if not nil, runs after each commit but that of the checkpoint.
	afterCommit func()
}

var _ client.ImportingView = (*digestView)(nil)

// mirrorWithCheckpoint returns the view's last revision.
func (r *reader) mirrorWithCheckpoint(ctx context.Context, path string, afterCommit func()) (revision int64) {
	keys := r.group.keys[r.Range.First:r.Range.End]
	view := &digestView{recordingView: recordingView{reader: r, ctx: ctx}, keys: keys, digests: make([]uint64, len(keys)), afterCommit: afterCommit}
	request := view.newRequest()
	recordError := request.OnRetry
	request.CheckpointPath, request.OnRetry = path, func(err error) {
		if !errors.Is(err, rpctypes.ErrCompacted) {
			recordError(err)
		}
	}
	err := r.connection.mirrorClient.Mirror(ctx, request, view)
	if ctx.Err() == nil || errors.Is(err, client.ErrCheckpointNotSaved) {
		r.group.problems.AddViolation(r.name, err)
	}
	if view.watch == nil || view.resynchronization != nil {
		return 0
	}
	r.watches = append(r.watches, *view.watch)
	view.recordContents(history.List{Client: r.name + " at its end", Range: r.Range}, view.watch.ThroughRevision)
	return view.watch.ThroughRevision
}

func (v *digestView) recordContents(record history.List, revision int64) {
	for _, digest := range v.digests {
		record.Summary.Count += int64(min(digest, 1))
		record.Summary.Digest += digest
	}
	record.Revision = revision
	v.reader.lists = append(v.reader.lists, record)
}

func (v *digestView) setDigest(key []byte, digest uint64) error {
	index, isFound := v.nextIndex, true
	if index == len(v.keys) || v.keys[index] != string(key) {
		index, isFound = slices.BinarySearch(v.keys, string(key))
	}
	if !isFound {
		return markWrongAnswer(fmt.Errorf("key %q was never written", key))
	}
	v.digests[index], v.nextIndex = digest, index+1
	return nil
}

func (v *digestView) Reset() {
	clear(v.digests)
	v.resynchronization, v.isImporting = nil, false
	v.recordingView.Reset()
}

func (v *digestView) ImportKeyValue(keyValue *mvccpb.KeyValue) error {
	if v.isImporting = true; len(keyValue.Value) != digestBytes {
		return markWrongAnswer(fmt.Errorf("the saved digest of key %q has %d bytes", keyValue.Key, len(keyValue.Value)))
	}
	return v.setDigest(keyValue.Key, binary.LittleEndian.Uint64(keyValue.Value))
}

func (v *digestView) Apply(event *mvccpb.Event) (err error) {
	if v.resynchronization == nil {
		if err := v.recordingView.Apply(event); err != nil {
			return err
		}
	} else {
		v.reader.listedBytes.Add(int64(len(event.Kv.Key) + len(event.Kv.Value)))
	}
	var digest uint64
	if event.Type == mvccpb.Event_PUT {
		if digest, _, err = history.DigestKeyValue(event.Kv); err != nil {
			return markWrongAnswer(err)
		}
	}
	return v.setDigest(event.Kv.Key, digest)
}

func (v *digestView) Commit(position client.Position) error {
	r := v.reader
	switch {
	case v.isImporting:
		v.recordContents(history.List{Client: r.name + " from its checkpoint", Range: r.Range}, position.Revision)
		v.list, v.watch, v.isImporting = nil, r.newWatch(position.Revision), false
		return nil
	case v.resynchronization != nil:
		v.recordContents(v.resynchronization.record, position.Revision)
		r.watches = append(r.watches, *v.watch)
		v.watch, v.resynchronization = r.newWatch(position.Revision), nil
		r.firstListTime.CompareAndSwap(0, int64(r.group.clock.GetTime()))
	default:
		if err := v.recordingView.Commit(position); err != nil {
			return err
		}
		if v.watch.ThroughRevision > v.watch.AfterRevision && r.firstListTime.Load() == 0 {
			r.firstListTime.Store(int64(r.group.clock.GetTime()))
		}
	}
	if v.afterCommit != nil {
		v.afterCommit()
	}
	return nil
}

func (v *digestView) GetKeys() iter.Seq[string] {
	v.resynchronization = v.reader.newListAttempt()
	v.reader.group.resynchronizationCount.Add(1)
	return func(yield func(string) bool) {
		for index, digest := range v.digests {
			if digest != 0 && !yield(v.keys[index]) {
				return
			}
		}
	}
}

func (v *digestView) ExportKeyValues() iter.Seq[*mvccpb.KeyValue] {
	digests := slices.Clone(v.digests)
	return func(yield func(*mvccpb.KeyValue) bool) {
		exported := &mvccpb.KeyValue{Value: make([]byte, digestBytes)}
		for index, digest := range digests {
			exported.Key = append(exported.Key[:0], v.keys[index]...)
			if binary.LittleEndian.PutUint64(exported.Value, digest); digest != 0 && !yield(exported) {
				return
			}
		}
	}
}
