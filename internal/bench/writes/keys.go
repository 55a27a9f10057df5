package writes

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/bench/workload"
)

const (
	compressionRatio = 2.5
	// A transaction of the load fits etcd's default limits.
	loadTxnKeyCount, loadWorkerCount = 64, 16
	listPageKeyCount                 = 5000
)

// keyState is what the responses say about one key. During the writes it belongs to one writer.
type keyState struct {
	name                       []byte
	valueSizeBytes             int
	modRevision, versionNumber int64
	checksum                   uint32
	isInFlight                 bool
	// uncertainChecksums belong to the writes since modRevision that failed, of which one may be applied.
	uncertainChecksums []uint32
}

// acceptStored checks a key-value that a member returned, and takes the state of an uncertain write from it.
func (s *keyState) acceptStored(stored *mvccpb.KeyValue) error {
	header, isIntact := workload.ParseValue(stored.Value)
	if stored.ModRevision > s.modRevision && slices.Contains(s.uncertainChecksums, header.Checksum) {
		s.recordWrite(stored.ModRevision, header.Checksum)
	}
	if !isIntact || string(stored.Key) != string(s.name) || stored.ModRevision != s.modRevision || stored.Version != s.versionNumber || header.Checksum != s.checksum {
		return fmt.Errorf("key %q has revision %d, version %d and checksum %x (intact: %t), expected key %q with %d, %d and %x",
			stored.Key, stored.ModRevision, stored.Version, header.Checksum, isIntact, s.name, s.modRevision, s.versionNumber, s.checksum)
	}
	return nil
}

func (s *keyState) recordWrite(revision int64, checksum uint32) {
	s.modRevision, s.versionNumber, s.checksum, s.uncertainChecksums = revision, s.versionNumber+1, checksum, nil
}

// keyTable holds the heartbeat keys and then the objects, in key order.
type keyTable struct {
	states []keyState
	// shuffledIndexes is a permutation of the indexes of states, so that consecutive writes are unrelated in key order.
	shuffledIndexes []int
	values          *workload.ValueGenerator
	// latestRevision is that of a recent response.
	latestRevision atomic.Int64
}

func newKeyTable(options *Options) *keyTable {
	t := &keyTable{values: workload.NewValueGenerator(options.Seed, compressionRatio)}
	// The seed in the names keeps the runs on one cluster apart.
	root := fmt.Sprintf("/%08x/", uint32(options.Seed))
	for index := range options.HeartbeatKeyCount {
		t.states = append(t.states, keyState{name: fmt.Appendf(nil, "%sleases/kube-node-lease/node-%09d", root, index), valueSizeBytes: options.HeartbeatSizeBytes})
	}
	for index := range options.ObjectCount {
		t.states = append(t.states, keyState{name: fmt.Appendf(nil, "%spods/namespace-%07d/pod-%09d", root, index/100, index), valueSizeBytes: options.ObjectSizeBytes})
	}
	t.shuffledIndexes = rand.New(rand.NewPCG(options.Seed, 0)).Perm(len(t.states))
	return t
}

// loadKeys creates all keys.
func (t *keyTable) loadKeys(ctx context.Context, client *clientv3.Client) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadWorkerCount)
	for indexes := range slices.Chunk(t.shuffledIndexes, loadTxnKeyCount) {
		group.Go(func() error {
			var puts []clientv3.Op
			for _, index := range indexes {
				state := &t.states[index]
				var value []byte
				value, state.checksum = t.values.AppendValue(nil, uint64(index), 0, state.valueSizeBytes)
				puts = append(puts, clientv3.OpPut(string(state.name), string(value)))
			}
			response, err := client.Txn(ctx).Then(puts...).Commit()
			if err != nil {
				return err
			}
			for _, index := range indexes {
				t.states[index].recordWrite(response.Header.Revision, t.states[index].checksum)
			}
			return nil
		})
	}
	err := group.Wait()
	for index := range t.states {
		t.latestRevision.Store(max(t.latestRevision.Load(), t.states[index].modRevision))
	}
	return err
}

// getRangeEnd returns the range end of a request whose last key is that of state.
func (s *keyState) getRangeEnd() string { return string(s.name) + "\x00" }

func (t *keyTable) verifyKeys(ctx context.Context, client *clientv3.Client) error {
	for states := range slices.Chunk(t.states, listPageKeyCount) {
		response, err := client.Get(ctx, string(states[0].name), clientv3.WithRange(states[len(states)-1].getRangeEnd()))
		if err != nil {
			return err
		}
		if len(response.Kvs) != len(states) {
			return fmt.Errorf("the range from %q has %d keys, expected %d", states[0].name, len(response.Kvs), len(states))
		}
		for index, stored := range response.Kvs {
			if err := states[index].acceptStored(stored); err != nil {
				return err
			}
		}
	}
	return nil
}
