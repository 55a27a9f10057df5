package client

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
)

var modelSeed = flag.Uint64("model-seed", 1, "seed of the model test's writes and faults")

const modelKeyCount, modelValueBytes = 400, 2000

// A modelRun stops Mirror at each commit, and compares the view with an ordinary read at that position.
type modelRun struct {
	t       *testing.T
	random  *rand.Rand
	members []*membertest.Member
	writer  testClient
	view    steppedView
}

// steppedView reports each commit on commits, and then waits for a value on resume.
type steppedView struct {
	*testView
	ctx             context.Context
	commits, resume chan struct{}
}

func (v steppedView) Commit(position Position) error {
	err := v.testView.Commit(position)
	v.commits <- struct{}{}
	select {
	case <-v.resume:
		return err
	case <-v.ctx.Done():
		return v.ctx.Err()
	}
}

// readKeys repeats a Get that fails during an election.
func (r *modelRun) readKeys(options ...clientv3.OpOption) (response *clientv3.GetResponse, err error) {
	require.Eventually(r.t, func() bool {
		response, err = r.writer.Get(r.t.Context(), testPrefix, append(options, clientv3.WithPrefix())...)
		return err == nil || errors.Is(err, rpctypes.ErrCompacted)
	}, testTimeout, time.Millisecond)
	return response, err
}

// verifyCommits checks each commit until the view has reached the current position. It leaves Mirror stopped.
func (r *modelRun) verifyCommits() {
	current, _ := r.readKeys(clientv3.WithCountOnly())
	for {
		select {
		case <-r.view.commits:
		case <-time.After(testTimeout):
			require.FailNow(r.t, "Mirror has not committed", "retries: %v", r.view.getRetries())
		}
		keyValues, position := r.view.GetSnapshot()
		// A position that the client received before a compaction or a restore cannot be read any more.
		if expected, err := r.readKeys(clientv3.WithRev(position.Revision)); err == nil {
			require.Equal(r.t, expected.Header.ClusterId, position.ClusterID)
			requireEqualKeyValues(r.t, expected.Kvs, keyValues)
			if position.Revision >= current.Header.Revision {
				return
			}
		}
		r.view.resume <- struct{}{}
	}
}

// writeRandomKeys ignores errors, because the model is whatever the cluster holds.
func (r *modelRun) writeRandomKeys(ctx context.Context, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var operations []clientv3.Op
	for _, keyIndex := range random.Perm(modelKeyCount)[:1+random.IntN(20)] {
		if random.IntN(4) == 0 {
			operations = append(operations, clientv3.OpDelete(formatKey(keyIndex)))
		} else {
			operations = append(operations, clientv3.OpPut(formatKey(keyIndex), newValue(random, modelValueBytes)))
		}
	}
	if firstIndex := random.IntN(modelKeyCount); random.IntN(10) == 0 {
		operations = []clientv3.Op{clientv3.OpDelete(formatKey(firstIndex), clientv3.WithRange(formatKey(firstIndex+10)))}
	}
	_, _ = r.writer.Txn(ctx).Then(operations...).Commit()
}

func (r *modelRun) writeBurst() {
	for range 10 {
		r.writeRandomKeys(r.t.Context(), r.random)
	}
}

// restoreCluster rolls back a value that the view has already seen, which no count can reveal.
func (r *modelRun) restoreCluster() {
	applyOperations(r.t, r.writer, clientv3.OpPut(testPrefix+"rolled-back", "old"))
	backupPath := r.members[0].SaveBackup()
	applyOperations(r.t, r.writer, clientv3.OpPut(testPrefix+"rolled-back", "new"))
	r.view.resume <- struct{}{}
	r.verifyCommits()
	for _, member := range r.members {
		member.Stop()
		require.NoError(r.t, os.RemoveAll(member.DataDirectory))
	}
	for _, member := range r.members {
		member.RestoreBackup(r.members, snapshot.RestoreOptions{SnapshotPath: backupPath})
		member.Start()
	}
	for _, member := range r.members {
		member.WaitUntilReady()
	}
}

// faultyStream fails when shouldFail says so, as if its member had.
type faultyStream struct {
	grpc.ClientStream
	shouldFail func() bool
}

func (s faultyStream) RecvMsg(message any) error {
	if s.shouldFail() {
		return rpctypes.ErrGRPCStopped
	}
	return s.ClientStream.RecvMsg(message)
}

func TestEveryCommitEqualsTheClusterUnderFaults(t *testing.T) {
	t.Parallel()
	t.Logf("model-seed=%d", *modelSeed)
	members := membertest.StartCluster(t, 3)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r := &modelRun{
		t: t, random: rand.New(rand.NewPCG(*modelSeed, 0)), members: members, writer: newTestClient(t, getEndpoints(members)),
		view: steppedView{newTestView(), ctx, make(chan struct{}, 1), make(chan struct{})},
	}
	r.writeBurst()
	tasks.Go(func() {
		for random := rand.New(rand.NewPCG(*modelSeed, 1)); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			r.writeRandomKeys(ctx, random)
		}
	})
	var mustFail atomic.Bool
	var messageCount atomic.Int64
	mirror := newTestClient(t, getEndpoints(members), wrapStreams(func(stream grpc.ClientStream) grpc.ClientStream {
		return faultyStream{stream, func() bool { return mustFail.Swap(false) || messageCount.Add(1)%7 == 0 }}
	}))
	tasks.Go(func() { assert.ErrorIs(t, mirror.Mirror(ctx, r.view.newRequest(), r.view), context.Canceled) })
	r.verifyCommits()

	faults := []string{"compaction", "compaction", "compaction", "failure", "failure and compaction", "failure and compaction", "restore"}
	r.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	stopOrder := r.random.Perm(len(members))
	for _, fault := range faults {
		r.writeBurst()
		if strings.Contains(fault, "compaction") {
			compactHistory(t, r.writer)
			mustFail.Store(true)
		}
		var stopped *membertest.Member
		if strings.Contains(fault, "failure") {
			stopped, stopOrder = members[stopOrder[0]], stopOrder[1:]
			stopped.Stop()
		} else if fault == "restore" {
			r.restoreCluster()
		}
		r.view.resume <- struct{}{}
		r.verifyCommits()
		if stopped != nil {
			stopped.Start()
			stopped.WaitUntilReady()
		}
	}
	compactions := slices.DeleteFunc(r.view.getRetries(), func(err error) bool { return !errors.Is(err, rpctypes.ErrCompacted) })
	require.GreaterOrEqual(t, len(compactions), 5)
	require.ErrorContains(t, errors.Join(r.view.getRetries()...), "the cluster ID changed")
	require.EqualValues(t, 2, r.view.listCount.Load(), "only the start and the restore need a full list")
}
