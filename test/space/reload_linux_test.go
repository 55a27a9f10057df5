package space

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
)

// followStopper calls cancel once the target has a complete revision.
type followStopper struct {
	io.Writer
	cancel context.CancelFunc
}

func (s followStopper) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "following the source") {
		s.cancel()
	}
	return s.Writer.Write(line)
}

func TestReloadStartsOnlyIfItFitsTheDisks(t *testing.T) {
	const oldKeyCount, newKeyCount = 10, 200
	target, source := startCluster(t, 3, 128<<20), membertest.StartCluster(t, 1)[0]
	plan, err := budget.NewPlan(budget.MinimumBytes, 0)
	require.NoError(t, err)
	options := follow.Options{Source: follow.Cluster{Endpoints: []string{source.ClientURL}}, WorkDirectory: t.TempDir(), Plan: plan}
	members := target.GetMembers()
	options.Target.Endpoints = []string{members[0].ClientURL}
	copySource := func() error {
		ctx, cancel := context.WithCancel(target.newContext())
		defer cancel()
		options.Output = followStopper{Writer: t.Output(), cancel: cancel}
		_, err := follow.Follow(ctx, options)
		return err
	}
	// A target that is loading refuses the read.
	requireTargetKeyCount := func(expected int) {
		target.waitUntil("the target has a complete revision", func() bool {
			response, err := target.openClient(members[0]).Get(target.newContext(), "/key/", clientv3.WithPrefix(), clientv3.WithCountOnly(), clientv3.WithSerializable())
			return err == nil && response.Count == int64(expected)
		})
	}
	writer := client{Client: source.NewClient(), t: t}
	writer.requirePuts(oldKeyCount)
	require.ErrorIs(t, copySource(), context.Canceled)
	writer.requirePuts(newKeyCount)
	writer.compactPhysically()

	// The values fit the free space, but not beside the margin. The command's only endpoint has room.
	for _, member := range members[1:] {
		target.extendFiller(member, target.getFreeBytes(member)-newKeyCount*valueSizeBytes-2<<20)
	}
	require.ErrorContains(t, copySource(), "the target stays at revision")
	requireTargetKeyCount(oldKeyCount)

	for _, member := range members[1:] {
		target.deleteFiller(member)
	}
	require.ErrorIs(t, copySource(), context.Canceled)
	requireTargetKeyCount(newKeyCount)
}

func TestReloadIsDiscardedOnlyIfTheEarlierKeysFitTheDisk(t *testing.T) {
	const keyCount = 50
	target := startCluster(t, 1, 128<<20)
	member := target.getLeader()
	connection := target.openClient(member).ActiveConnection()
	sendRequest := func(request changes.Request) (changes.Status, error) {
		response := &wrapperspb.BytesValue{}
		if err := connection.Invoke(target.newContext(), changes.FullMethodName, wrapperspb.Bytes(request.AppendTo(nil)), response); err != nil {
			return changes.Status{}, err
		}
		return changes.DecodeStatus(response.Value)
	}
	source := membertest.StartCluster(t, 1)[0]
	writer := client{Client: source.NewClient(), t: t}
	writer.requirePuts(keyCount)
	writer.compactPhysically()
	plan, err := budget.NewPlan(budget.MinimumBytes, 0)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(target.newContext())
	defer cancel()
	options := follow.Options{
		Source: follow.Cluster{Endpoints: []string{source.ClientURL}}, Target: follow.Cluster{Endpoints: []string{member.ClientURL}},
		WorkDirectory: t.TempDir(), Plan: plan, Output: followStopper{Writer: t.Output(), cancel: cancel},
	}
	_, err = follow.Follow(ctx, options)
	require.ErrorIs(t, err, context.Canceled)

	// A reload ends after its deletions.
	status, err := sendRequest(changes.Request{})
	require.NoError(t, err)
	batch := changes.Batch(nil).Append(changes.Change{Kind: changes.BeginSnapshot})
	for index := range keyCount {
		batch = batch.Append(changes.Change{Kind: changes.Delete, Revision: status.Revision + 1, Key: []byte(formatKey(index))})
	}
	loading, err := sendRequest(changes.Request{Header: changes.Header{Action: changes.AppendBatch, Session: status.Session, BatchIndex: status.BatchCount}, Batch: batch})
	require.NoError(t, err)

	target.extendFiller(member, target.getFreeBytes(member)-keyCount*valueSizeBytes)
	_, err = follow.DiscardReload(target.newContext(), options.Target, t.Output(), nil)
	require.ErrorContains(t, err, "it has changed no key")
	status, err = sendRequest(changes.Request{})
	require.NoError(t, err)
	require.Equal(t, loading.Revision, status.Revision)

	target.deleteFiller(member)
	_, err = follow.DiscardReload(target.newContext(), options.Target, t.Output(), nil)
	require.NoError(t, err)
	response, err := target.openClient(member).Get(target.newContext(), "/key/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(t, err)
	require.EqualValues(t, keyCount, response.Count)
}
