package client

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
)

func newCheckpointPath(t *testing.T) string { return filepath.Join(t.TempDir(), "views", "fleet") }

func newPersistentView(path string) *testView {
	view := newTestView()
	view.checkpointPath = path
	return view
}

// runController runs Mirror with a new view until that is exact.
func runController(t *testing.T, member *membertest.Member, path string) (view *testView, receivedBytes int64) {
	c, view := newTestClient(t, []string{member.ClientURL}), newPersistentView(path)
	defer c.startMirror(t, view)()
	waitUntilExact(t, member.NewClient(), view)
	return view, c.links[member.ClientURL].receivedBytes.Load()
}

func decodeCheckpoint(contents []byte) (header checkpointHeader, keyValues []*mvccpb.KeyValue, err error) {
	reader, err := openCheckpoint(bytes.NewReader(contents), int64(len(contents)))
	if err != nil {
		return header, nil, err
	}
	err = reader.visitKeyValues(func(keyValue *mvccpb.KeyValue) error {
		keyValues = append(keyValues, proto.CloneOf(keyValue))
		return nil
	})
	return reader.header, keyValues, err
}

func readFile(t *testing.T, path string) []byte {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	return contents
}

func TestRestartFromACheckpointReceivesOnlyTheDifference(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 500, 2000
	member, path := membertest.StartCluster(t, 1)[0], newCheckpointPath(t)
	writer := member.NewClient()
	putKeys(t, writer, keyCount, valueBytes)
	runController(t, member, path)
	for index, isCompacted := range []bool{false, true} {
		applyOperations(t, writer, clientv3.OpDelete(formatKey(index)), clientv3.OpPut(formatKey(10+index), "changed"), clientv3.OpPut(formatKey(keyCount+index), "created"))
		if isCompacted {
			compactHistory(t, writer)
		}
		// A crash during a write leaves this file.
		require.NoError(t, os.WriteFile(path+".tmp", []byte(checkpointMagic), 0o600))
		view, receivedBytes := runController(t, member, path)
		require.EqualValues(t, keyCount+3, view.eventCount.Load())
		require.Less(t, receivedBytes, int64(keyCount*valueBytes/20))
		require.Equal(t, isCompacted, errors.Is(errors.Join(view.getRetries()...), rpctypes.ErrCompacted))
	}
}

func TestCheckpointOfAnotherStateIsNotLoaded(t *testing.T) {
	t.Parallel()
	member, path := membertest.StartCluster(t, 1)[0], newCheckpointPath(t)
	putKeys(t, member.NewClient(), 1, 1)
	runController(t, member, path)
	valid, _, err := decodeCheckpoint(readFile(t, path))
	require.NoError(t, err)
	for name, modify := range map[string]func(*checkpointHeader){
		"key":       func(h *checkpointHeader) { h.key += "0" },
		"range end": func(h *checkpointHeader) { h.rangeEnd = lowestKey },
		"cluster":   func(h *checkpointHeader) { h.position.ClusterID++ },
		"history":   func(h *checkpointHeader) { h.historyID++ },
		"revision":  func(h *checkpointHeader) { h.position.Revision++ },
	} {
		header := valid
		modify(&header)
		require.NoError(t, writeCheckpoint(path, header, slices.Values([]*mvccpb.KeyValue{{Key: []byte(formatKey(7))}})))
		view, _ := runController(t, member, path)
		require.ErrorIs(t, errors.Join(view.getRetries()...), ErrCheckpointUnusable, name)
		require.EqualValues(t, 1, view.eventCount.Load(), name)
	}

	require.NoError(t, os.WriteFile(path, []byte("endpoints: []"), 0o600))
	view, _ := runController(t, member, path)
	require.ErrorIs(t, errors.Join(view.getRetries()...), errNotACheckpoint)
	keptPaths, err := filepath.Glob(path + ".unrecognized-*")
	require.NoError(t, err)
	require.Len(t, keptPaths, 1)
	require.Equal(t, "endpoints: []", string(readFile(t, keptPaths[0])))
}

// The two histories have the same keys and revisions, and differ only in a value.
func TestCheckpointOfAReplacedHistoryIsNotLoaded(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"backup", "directory copy"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			members, path, copyDirectory := membertest.StartCluster(t, 1), newCheckpointPath(t), t.TempDir()
			member := members[0]
			putKeys(t, member.NewClient(), 1, 1)
			backupPath := member.SaveBackup()
			member.Stop()
			require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(member.DataDirectory)))
			for index, value := range []string{"first history", "second history"} {
				member.Stop()
				// The witness lies outside the data directory, and would reveal the rollback.
				member.Arguments = append(member.Arguments, "--witness-directory="+t.TempDir(), "--state-directory="+t.TempDir())
				require.NoError(t, os.RemoveAll(member.DataDirectory))
				if source == "backup" {
					member.RestoreBackup(members, snapshot.RestoreOptions{SnapshotPath: backupPath})
				} else {
					require.NoError(t, os.CopyFS(member.DataDirectory, os.DirFS(copyDirectory)))
				}
				member.Start()
				member.WaitUntilReady()
				applyOperations(t, member.NewClient(), clientv3.OpPut(formatKey(0), value))
				view, _ := runController(t, member, path)
				require.Equal(t, index > 0, errors.Is(errors.Join(view.getRetries()...), ErrCheckpointUnusable))
			}
		})
	}
}

func TestCheckpointIsNotLoadedWithoutPermissionForItsWholeRange(t *testing.T) {
	t.Parallel()
	member, path, ctx := membertest.StartCluster(t, 1, "--bcrypt-cost=4")[0], newCheckpointPath(t), t.Context()
	root, rangeEnd, read := member.NewClient(), clientv3.GetPrefixRangeEnd(testPrefix), clientv3.PermissionType(clientv3.PermRead)
	putKeys(t, root, 10, 1)
	runController(t, member, path)
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	for _, name := range []string{"root", "controller"} {
		requireSuccess(root.RoleAdd(ctx, name))
		requireSuccess(root.UserAdd(ctx, name, "password"))
		requireSuccess(root.UserGrantRole(ctx, name, name))
	}
	requireSuccess(root.RoleGrantPermission(ctx, "controller", testPrefix, formatKey(5), read))
	requireSuccess(root.RoleGrantPermission(ctx, "controller", formatKey(5), rangeEnd, read))
	requireSuccess(root.AuthEnable(ctx))
	connectAs := func(name string) *Client {
		c, err := New(Config{Config: clientv3.Config{Endpoints: []string{member.ClientURL}, Username: name, Password: "password", Logger: zap.NewNop()}})
		require.NoError(t, err)
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	controller, view := connectAs("controller"), newPersistentView(path)
	require.ErrorIs(t, controller.Mirror(ctx, view.newRequest(), stoppingView{view.Cache}), errViewStopped)
	require.Empty(t, view.getRetries())

	requireSuccess(connectAs("root").RoleRevokePermission(ctx, "controller", formatKey(5), rangeEnd))
	view = newPersistentView(path)
	require.ErrorIs(t, controller.Mirror(ctx, view.newRequest(), view), rpctypes.ErrPermissionDenied)
	require.Zero(t, view.eventCount.Load())
}

// A crash leaves the file as a concurrent reader sees it.
func TestCheckpointIsExactAtAnyTimeDuringWrites(t *testing.T) {
	t.Parallel()
	member, view := membertest.StartCluster(t, 1)[0], newPersistentView(newCheckpointPath(t))
	writer := member.NewClient()
	putKeys(t, writer, 20, 100)
	view.checkpointInterval = time.Nanosecond
	newTestClient(t, []string{member.ClientURL}).startMirror(t, view)
	revisions, deadline := map[int64]bool{}, time.Now().Add(testTimeout)
	for index := 0; len(revisions) < 10; index++ {
		require.True(t, time.Now().Before(deadline), "saved revisions: %v", revisions)
		applyOperations(t, writer, clientv3.OpPut(formatKey(index%20), formatKey(index)), clientv3.OpDelete(formatKey((index+3)%20)))
		contents, err := os.ReadFile(view.checkpointPath)
		if len(revisions) == 0 && os.IsNotExist(err) {
			continue
		}
		header, keyValues, err := decodeCheckpoint(contents)
		require.NoError(t, err)
		expected, err := writer.Get(t.Context(), testPrefix, clientv3.WithPrefix(), clientv3.WithRev(header.position.Revision))
		require.NoError(t, err)
		requireEqualKeyValues(t, expected.Kvs, keyValues)
		revisions[header.position.Revision] = true
	}
}

func TestFailedSaveIsReportedAndKeepsThePreviousFile(t *testing.T) {
	t.Parallel()
	member, view := membertest.StartCluster(t, 1)[0], newPersistentView(newCheckpointPath(t))
	runController(t, member, view.checkpointPath)
	expected := readFile(t, view.checkpointPath)
	require.NoError(t, os.MkdirAll(view.checkpointPath+".tmp/child", 0o700))
	putKeys(t, member.NewClient(), 1, 1)
	view.checkpointInterval = time.Nanosecond
	newTestClient(t, []string{member.ClientURL}).startMirror(t, view)
	require.Eventually(t, func() bool { return errors.Is(errors.Join(view.getRetries()...), ErrCheckpointNotSaved) }, testTimeout, time.Millisecond)
	waitUntilExact(t, member.NewClient(), view)
	require.Equal(t, expected, readFile(t, view.checkpointPath))
}

// commitStoppingView fails after its first commit.
type commitStoppingView struct{ *Cache }

func (v commitStoppingView) Commit(position Position) error { return stoppingView(v).Commit(position) }

func TestLoadedCacheIsNotReadyBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	member, view := membertest.StartCluster(t, 1)[0], newPersistentView(newCheckpointPath(t))
	putKeys(t, member.NewClient(), 1, 1)
	runController(t, member, view.checkpointPath)
	putKeys(t, member.NewClient(), 2, 1)
	require.ErrorIs(t, newTestClient(t, []string{member.ClientURL}).Mirror(t.Context(), view.newRequest(), commitStoppingView{view.Cache}), errViewStopped)
	require.Len(t, getCachedKeys(view.Cache), 1)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, view.WaitForRevision(canceled, 1), context.Canceled)
}

func TestLoadedCacheIsNotReadyDuringAFullList(t *testing.T) {
	t.Parallel()
	cache := NewCache(nil)
	cache.setStartRevision(3)
	require.NoError(t, cache.Commit(Position{ClusterID: 1, Revision: 2}))
	cache.Reset()
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, cache.WaitForRevision(canceled, 1), context.Canceled)
}
