package follow_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
	"levee.example/levee/internal/write/lease"
)

// getFollowError runs Follow, and cancels it once it follows the source.
func (p *clusterPair) getFollowError() error {
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	return getError(follow.Follow(ctx, p.getOptionsWithHook("following the source", cancel).Options))
}

// The source's new history could have deleted the key "lost", so the keys alone show no divergence.
func TestReloadKeepsTheKeysThatAnOldDiskOfTheSourceLacks(t *testing.T) {
	t.Parallel()
	witnessDirectory, copyPath := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	p := newClusterPair(t, membertest.StartCluster(t, 1, "--witness-directory", witnessDirectory)[0], membertest.StartCluster(t, 1)[0])
	putKey(t, p.sourceClient, "updated")
	p.source.Stop()
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(p.source.DataDirectory)))
	p.source.Start()
	p.source.WaitUntilReady()
	last := putKey(t, p.source.NewClient(), "lost")
	p.followUntil("following the source")
	expected := describeKeys(t, p.targetClient, last)

	p.source.Stop()
	require.NoError(t, errors.Join(os.RemoveAll(p.source.DataDirectory), os.RemoveAll(witnessDirectory), os.Rename(copyPath, p.source.DataDirectory)))
	p.source.Start()
	p.source.WaitUntilReady()
	p.sourceClient = p.source.NewClient()
	putKey(t, p.sourceClient, "updated")
	p.compactSource(putKey(t, p.sourceClient, "updated"))
	require.ErrorContains(t, p.getFollowError(), "an old copy of its disk")
	require.ErrorContains(t, p.getFollowError(), "an earlier command has found")
	p.promoteTarget()
	require.Equal(t, expected, describeKeys(t, p.targetClient, 0))
}

// The target gets a revision that the source never had, so the history ID shows no divergence.
func TestReloadRefusesVersionsThatCannotFollowTheTargets(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		targetChange changes.Change
		sourceKey    string
	}{
		"key that the target lacks": {changes.Change{Kind: changes.Put, Key: []byte("lost"), CreateRevision: 3, Version: 1}, "new"},
		"deleted key":               {changes.Change{Kind: changes.Delete, Key: []byte("old")}, "old"},
		"other create_revision":     {changes.Change{Kind: changes.Put, Key: []byte("old"), CreateRevision: 3, Version: 1}, "old"},
		"lower version":             {changes.Change{Kind: changes.Put, Key: []byte("old"), CreateRevision: 2, Version: 9}, "old"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startClusterPair(t)
			putKey(t, p.sourceClient, "old")
			p.followUntil("following the source")
			scenario.targetChange.Revision = 3
			p.appendTargetBatch(changes.Batch(nil).Append(scenario.targetChange))
			putKey(t, p.sourceClient, scenario.sourceKey)
			p.compactSource(putKey(t, p.sourceClient, scenario.sourceKey))
			require.ErrorIs(t, p.getFollowError(), follow.ErrHistoryDiverged)
			require.EqualValues(t, 3, p.readTargetStatus().Revision)
		})
	}
}

func TestReloadStartsOnlyIfTheTargetAdmitsItsContents(t *testing.T) {
	t.Parallel()
	for expectedText, fillSource := range map[string]func(*testing.T, *clientv3.Client){
		"a key of 140000 bytes": func(t *testing.T, client *clientv3.Client) { putKey(t, client, strings.Repeat("k", 140_000)) },
		"a Put of 900003 bytes": func(t *testing.T, client *clientv3.Client) {
			require.NoError(t, getError(client.Put(t.Context(), "key", strings.Repeat("v", 900_000))))
		},
		"leases, and the member": func(t *testing.T, client *clientv3.Client) {
			var grants errgroup.Group
			grants.SetLimit(256)
			for range budget.GetMaxLeaseBytes(budget.MinimumBytes)/lease.TimerSizeBytes + 1 {
				grants.Go(func() error { return getError(client.Grant(t.Context(), 3600)) })
			}
			require.NoError(t, grants.Wait())
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			t.Parallel()
			source := membertest.StartCluster(t, 1, "--memory-budget=512MiB", "--max-key-bytes=140000")[0]
			p := newClusterPair(t, source, membertest.StartCluster(t, 1, "--memory-budget=128MiB", "--max-request-bytes=200000")[0])
			last := putKey(t, p.sourceClient, "first")
			p.followUntil("following the source")
			fillSource(t, p.sourceClient)
			putKey(t, p.sourceClient, "second")
			p.compactSource(putKey(t, p.sourceClient, "third"))
			require.ErrorContains(t, p.getFollowError(), expectedText)
			p.promoteTarget()
			require.EqualValues(t, last, p.readTargetStatus().Revision)
		})
	}
}

func TestReloadStartsOnlyIfTheReferencesToItsStagedPutsFitARequest(t *testing.T) {
	t.Parallel()
	p := newClusterPair(t, membertest.StartCluster(t, 1, "--max-txn-ops=3000")[0], membertest.StartCluster(t, 1, "--max-request-bytes=10000")[0])
	last := putKey(t, p.sourceClient, "first")
	p.followUntil("following the source")
	var puts []clientv3.Op
	for index := range 3000 {
		puts = append(puts, clientv3.OpPut(strconv.Itoa(index), ""))
	}
	require.NoError(t, getError(p.sourceClient.Txn(t.Context()).Then(puts...).Commit()))
	p.compactSource(putKey(t, p.sourceClient, "second"))
	require.ErrorContains(t, p.getFollowError(), "too many Puts to stage")
	p.promoteTarget()
	require.EqualValues(t, last, p.readTargetStatus().Revision)
}
