package space

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/follow"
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
