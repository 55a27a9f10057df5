package snapshot_test

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	etcdsnapshot "go.etcd.io/etcd/client/v3/snapshot"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
)

var plannedMigration = consensus.RestoreOptions{KeepsRevisions: true}

// readTestData returns a file that testdata/generate.sh recorded from etcd.
func readTestData(t testing.TB, name string) []byte {
	file, err := os.Open(filepath.Join("testdata", name+".gz"))
	require.NoError(t, err)
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	contents, err := io.ReadAll(reader)
	require.NoError(t, errors.Join(err, file.Close()))
	return contents
}

func writeTemporaryFile(t testing.TB, contents []byte) string {
	path := filepath.Join(t.TempDir(), "snapshot.db")
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	return path
}

func getAllKeys(t *testing.T, client *clientv3.Client, revision int64) *clientv3.GetResponse {
	response, err := client.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(revision))
	require.NoError(t, err)
	return response
}

func requireEqualJSON(t *testing.T, expected, actual any, description ...any) {
	expectedJSON, expectedErr := json.Marshal(expected)
	actualJSON, actualErr := json.Marshal(actual)
	require.NoError(t, errors.Join(expectedErr, actualErr))
	require.Equal(t, string(expectedJSON), string(actualJSON), description...)
}

func TestImportedClusterAnswersLikeEtcd(t *testing.T) {
	t.Parallel()
	const compactedRevision, lastRevision = 11, 19
	startTime := time.Now()
	members := membertest.StartRestoredCluster(t, 3, snapshot.RestoreOptions{SnapshotPath: writeTemporaryFile(t, readTestData(t, "etcd.db")), Member: plannedMigration})
	client := members[2].NewClient()
	for i, line := range strings.Fields(string(readTestData(t, "etcd-ranges.json"))) {
		var expected struct{ Kvs []*mvccpb.KeyValue }
		require.NoError(t, json.Unmarshal([]byte(line), &expected))
		requireEqualJSON(t, expected.Kvs, getAllKeys(t, client, int64(compactedRevision+i)).Kvs, "revision=%d", compactedRevision+i)
	}
	_, err := client.Get(t.Context(), "key", clientv3.WithRev(compactedRevision-1))
	require.ErrorIs(t, err, rpctypes.ErrCompacted)

	var expected struct{ Events []*clientv3.Event }
	require.NoError(t, json.Unmarshal(readTestData(t, "etcd-events.json"), &expected))
	var events []*clientv3.Event
	for response := range client.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(compactedRevision), clientv3.WithPrevKV()) {
		require.NoError(t, response.Err())
		if events = append(events, response.Events...); len(events) >= len(expected.Events) {
			break
		}
	}
	requireEqualJSON(t, expected.Events, events)

	leases, err := client.Leases(t.Context())
	require.NoError(t, err)
	keysByTTL := map[int64]string{}
	for _, lease := range leases.Leases {
		details, err := client.TimeToLive(t.Context(), lease.ID, clientv3.WithAttachedKeys())
		require.NoError(t, err)
		keysByTTL[details.GrantedTTL] = fmt.Sprintf("%s", details.Keys)
	}
	require.Equal(t, map[int64]string{3600: "[old/leased txn/a]", 7200: "[]"}, keysByTTL)

	require.EqualValues(t, lastRevision, getAllKeys(t, client, 0).Header.Revision)
	put, err := client.Put(t.Context(), "old/overwritten", "fourth", clientv3.WithPrevKV())
	require.NoError(t, err)
	require.Greater(t, put.Header.Revision, startTime.UnixMicro())
	require.Equal(t, "third", string(put.PrevKv.Value))
}

func TestBackupUnderLoadRestoresIntoNewCluster(t *testing.T) {
	t.Parallel()
	source := membertest.StartCluster(t, 3, "--value-copy-delay", "50ms")
	client := source[0].NewClient()
	var acknowledgedRevision atomic.Int64
	var isDone atomic.Bool
	var writers errgroup.Group
	for writerIndex := range 4 {
		writers.Go(func() error {
			for i := 0; !isDone.Load(); i++ {
				response, err := client.Put(t.Context(), fmt.Sprint(writerIndex, "/", i%30), strings.Repeat(fmt.Sprint(i), 200))
				if err != nil {
					return err
				}
				acknowledgedRevision.Store(response.Header.Revision)
			}
			return nil
		})
	}
	require.Eventually(t, func() bool { return acknowledgedRevision.Load() > 300 }, time.Minute, time.Millisecond)
	minRevision := acknowledgedRevision.Load()
	path := source[1].SaveBackup()
	isDone.Store(true)
	require.NoError(t, writers.Wait())

	status, err := snapshot.GetStatus(t.Context(), path, nil)
	require.NoError(t, err)
	revision := int64(status.Revision)
	require.GreaterOrEqual(t, revision, minRevision)
	expected := getAllKeys(t, client, revision)
	require.Equal(t, expected.Count, status.KeyCount)

	for _, m := range membertest.StartRestoredCluster(t, 3, snapshot.RestoreOptions{SnapshotPath: path, Member: plannedMigration}) {
		restoredClient := m.NewClient()
		actual := getAllKeys(t, restoredClient, 0)
		require.Equal(t, revision, actual.Header.Revision)
		require.NotEqual(t, expected.Header.ClusterId, actual.Header.ClusterId)
		requireEqualJSON(t, expected.Kvs, actual.Kvs)
		requireEqualJSON(t, getAllKeys(t, client, revision/2).Kvs, getAllKeys(t, restoredClient, revision/2).Kvs)
	}
}

// The backup's log starts at index 1, so a joining member could replay it and miss the bump.
func TestMemberJoinsRestoredClusterWithBumpedRevision(t *testing.T) {
	t.Parallel()
	const revisionBump = 1_000_000_000
	source := membertest.StartCluster(t, 1)[0]
	_, err := source.NewClient().Put(t.Context(), "key", "value")
	require.NoError(t, err)
	founder := membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: source.SaveBackup(), RevisionBump: revisionBump, MarkCompacted: true, Member: plannedMigration})[0]
	client := founder.NewClient()
	require.ErrorIs(t, new(<-client.Watch(t.Context(), "key", clientv3.WithRev(3))).Err(), rpctypes.ErrCompacted)
	bumped := getAllKeys(t, client, 0).Header.Revision
	require.Greater(t, bumped, int64(2+revisionBump))

	joiner := membertest.New(t, "joiner")
	_, err = client.MemberAddAsLearner(t.Context(), []string{joiner.PeerURL})
	require.NoError(t, err)
	joiner.Arguments = append(joiner.Arguments, "--initial-cluster-state", "existing",
		"--initial-cluster", fmt.Sprintf("%s=%s,%s=%s", founder.Name, founder.PeerURL, joiner.Name, joiner.PeerURL))
	joiner.Start()
	joiner.WaitUntilReady()
	put, err := client.Put(t.Context(), "later", "value")
	require.NoError(t, err)
	require.Equal(t, bumped+1, put.Header.Revision)
	actual := getAllKeys(t, joiner.NewClient(), 0)
	require.Len(t, actual.Kvs, 2)
	requireEqualJSON(t, getAllKeys(t, client, 0).Kvs, actual.Kvs)
}

func TestBackupWithoutQuorumFails(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 2)
	_, err := members[0].NewClient().Put(t.Context(), "key", "value")
	require.NoError(t, err)
	members[1].Stop()
	path := filepath.Join(t.TempDir(), "backup.db")
	_, err = etcdsnapshot.SaveWithVersion(t.Context(), zap.NewNop(), clientv3.Config{Endpoints: []string{members[0].ClientURL}}, path)
	require.ErrorContains(t, err, "cannot confirm that it has the latest writes")
	require.NoFileExists(t, path)
}

func TestBackupOfCorruptFileFails(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1, "--value-copy-delay=1h")[0]
	_, err := m.NewClient().Put(t.Context(), "key", "intact")
	require.NoError(t, err)
	segmentPaths, err := filepath.Glob(filepath.Join(m.DataDirectory, "generation-*", "log", "*.log"))
	require.NoError(t, err)
	segment, err := os.OpenFile(segmentPaths[len(segmentPaths)-1], os.O_RDWR, 0)
	require.NoError(t, err)
	contents, err := io.ReadAll(segment)
	require.NoError(t, err)
	_, err = segment.WriteAt([]byte("X"), int64(strings.Index(string(contents), "intact")))
	require.NoError(t, errors.Join(err, segment.Close()))

	path := filepath.Join(t.TempDir(), "backup.db")
	_, err = etcdsnapshot.SaveWithVersion(t.Context(), zap.NewNop(), clientv3.Config{Endpoints: []string{m.ClientURL}, Logger: zap.NewNop()}, path)
	require.ErrorContains(t, err, "take the backup from another member")
	require.ErrorContains(t, err, filepath.Base(segment.Name()))
	require.NoFileExists(t, path)
}

func TestMemberRestoredAloneRefusesLargerInitialCluster(t *testing.T) {
	t.Parallel()
	restored, other := membertest.New(t, "a"), membertest.New(t, "b")
	restored.RestoreBackup([]*membertest.Member{restored}, snapshot.RestoreOptions{SnapshotPath: writeTemporaryFile(t, readTestData(t, "etcd.db"))})
	settings, err := config.Parse(append(restored.Arguments, "--initial-cluster", "a="+restored.PeerURL+",b="+other.PeerURL)...)
	require.NoError(t, err)
	// A service manager repeats the start.
	for range 2 {
		_, err = member.Start(settings, slog.New(slog.DiscardHandler))
		require.ErrorContains(t, err, "restored without it")
	}
	restored.Start()
	restored.WaitUntilReady()
}

// It is not parallel, because it counts the allocations of the whole process. `levee backup` calls GetStatus within 512 MiB.
func TestStatusOfASmallBackupAllocatesLittle(t *testing.T) {
	source := membertest.StartCluster(t, 1)[0]
	path := source.SaveBackup()
	source.Stop()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := snapshot.GetStatus(t.Context(), path, nil)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20))
}
