package snapshot_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
)

// putKeys returns the header of the last Put.
func putKeys(t *testing.T, m *membertest.Member, prefix string, keyCount int) (header *pb.ResponseHeader) {
	client := m.NewClient()
	for index := range keyCount {
		response, err := client.Put(t.Context(), fmt.Sprint(prefix, index), "value")
		require.NoError(t, err)
		header = response.Header
	}
	return header
}

// requireNoRevisionReuse checks the successor of a cluster whose last response had the header lastSeen. It returns the successor's last header.
func requireNoRevisionReuse(t *testing.T, members []*membertest.Member, lastSeen *pb.ResponseHeader, expectedKeyCount int64) *pb.ResponseHeader {
	var listed *clientv3.GetResponse
	for _, m := range members {
		client := m.NewClient()
		listed = getAllKeys(t, client, 0)
		require.Equal(t, expectedKeyCount, listed.Count, m.Name)
		require.Greater(t, listed.Header.Revision, lastSeen.Revision, m.Name)
		require.NotEqual(t, lastSeen.ClusterId, listed.Header.ClusterId, m.Name)
		resumed := <-client.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(lastSeen.Revision+1))
		require.ErrorIs(t, resumed.Err(), rpctypes.ErrCompacted, m.Name)
	}
	header := putKeys(t, members[0], "successor/", 1)
	for _, m := range members {
		response := <-m.NewClient().Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(listed.Header.Revision+1))
		require.NoError(t, response.Err(), m.Name)
		require.Equal(t, header.Revision, response.Events[0].Kv.ModRevision, m.Name)
	}
	return header
}

func TestRestoreReusesNoRevision(t *testing.T) {
	t.Parallel()
	source := membertest.StartCluster(t, 1)[0]
	putKeys(t, source, "kept/", 10)
	options := snapshot.RestoreOptions{SnapshotPath: source.SaveBackup()}
	lastSeen := putKeys(t, source, "lost/", 50)
	// The second restore of the file must also pass the revisions of the first.
	for _, memberCount := range []int{3, 1} {
		lastSeen = requireNoRevisionReuse(t, membertest.StartRestoredCluster(t, memberCount, options), lastSeen, 10)
	}
}

func TestRepeatedRestoreWithBumpFlagsReusesNoRevision(t *testing.T) {
	t.Parallel()
	const revisionBump = 1_000_000_000_000
	options := snapshot.RestoreOptions{SnapshotPath: writeTemporaryFile(t, readTestData(t, "etcd-empty.db")), RevisionBump: revisionBump, MarkCompacted: true}
	source := membertest.StartRestoredCluster(t, 1, options)[0]
	options.SnapshotPath = source.SaveBackup()
	lastSeen := putKeys(t, source, "lost/", 5)
	for _, keepsRevisions := range []bool{false, true, false} {
		options.Member.KeepsRevisions = keepsRevisions
		lastSeen = requireNoRevisionReuse(t, membertest.StartRestoredCluster(t, 1, options), lastSeen, 0)
	}
}

// newEmptySnapshotOptions restores an etcd database that has no keys and is compacted at revision.
func newEmptySnapshotOptions(t *testing.T, revision mvcc.Revision) snapshot.RestoreOptions {
	path := filepath.Join(t.TempDir(), "db")
	database, err := etcdfile.Create(path, revision, 1<<20)
	require.NoError(t, err)
	require.NoError(t, database.Close())
	return snapshot.RestoreOptions{SnapshotPath: path, SkipHashCheck: true}
}

func TestMembersAgreeIfTheClockPassesTheRevisionBetweenTheirRestores(t *testing.T) {
	t.Parallel()
	members, revisionTime := []*membertest.Member{membertest.New(t, "a"), membertest.New(t, "b")}, time.Now().Add(time.Second)
	options := newEmptySnapshotOptions(t, mvcc.Revision(revisionTime.UnixMicro()))
	options.RevisionBump, options.MarkCompacted = 1000, true
	for _, m := range members {
		m.RestoreBackup(members, options)
		time.Sleep(time.Until(revisionTime))
	}
	membertest.StartMembers(members)
	requireNoRevisionReuse(t, members, &pb.ResponseHeader{Revision: revisionTime.UnixMicro()}, 0)
}

func TestKeptHistoryResumesOnlyClientsThatSawNoLostRevision(t *testing.T) {
	t.Parallel()
	source := membertest.StartCluster(t, 1)[0]
	kept := putKeys(t, source, "kept/", 3).Revision
	options := snapshot.RestoreOptions{SnapshotPath: source.SaveBackup(), Member: plannedMigration}
	lost := putKeys(t, source, "lost/", 1).Revision
	for range 2 {
		m := membertest.StartRestoredCluster(t, 1, options)[0]
		requireLostRevisionRefused := func() {
			client := m.NewClient()
			resumed := <-client.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(lost+1))
			require.Greater(t, resumed.CompactRevision, lost+1)
			read := clientv3.OpGet("kept/0", clientv3.WithRev(lost))
			for _, operation := range []clientv3.Op{read, clientv3.OpTxn(nil, []clientv3.Op{read}, nil), clientv3.OpTxn(nil, []clientv3.Op{read, clientv3.OpPut("key", "")}, nil)} {
				_, err := client.Do(t.Context(), operation)
				require.ErrorIs(t, err, rpctypes.ErrCompacted)
			}
			require.EqualValues(t, 2, getAllKeys(t, client, kept-1).Count)
		}
		requireLostRevisionRefused()
		live := m.NewClient().Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(kept+1))
		written := putKeys(t, m, "new/", 1).Revision
		require.Greater(t, written, lost)
		require.Equal(t, written, (<-live).Events[0].Kv.ModRevision)

		m.Stop()
		m.Start()
		m.WaitUntilReady()
		requireLostRevisionRefused()
		var revisions []int64
		for history := m.NewClient().Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(kept)); len(revisions) < 2; {
			response := <-history
			require.NoError(t, response.Err())
			for _, event := range response.Events {
				revisions = append(revisions, event.Kv.ModRevision)
			}
		}
		require.Equal(t, []int64{kept, written}, revisions)
		lost = written
	}
}

func TestRestoreOfRevisionAboveClockReusesNoRevision(t *testing.T) {
	t.Parallel()
	source := membertest.StartRestoredCluster(t, 1, newEmptySnapshotOptions(t, 1<<60))[0]
	path := source.SaveBackup()
	lastSeen := putKeys(t, source, "lost/", 50)
	for _, bumpCount := range []int64{0, 0, 1000} {
		options := snapshot.RestoreOptions{SnapshotPath: path, RevisionBump: bumpCount, MarkCompacted: bumpCount > 0}
		lastSeen = requireNoRevisionReuse(t, membertest.StartRestoredCluster(t, 1, options), lastSeen, 0)
	}
}

func TestOlderClusterEndsOnlyTheWatchesOfANewerOne(t *testing.T) {
	t.Parallel()
	older := membertest.StartCluster(t, 1)[0]
	kept := putKeys(t, older, "kept/", 3).Revision
	lost := putKeys(t, membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: older.SaveBackup()})[0], "lost/", 1).Revision
	client := older.NewClient()
	watchFrom := func(revision int64) clientv3.WatchChan {
		return client.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(revision))
	}
	future, endless := watchFrom(kept+2), watchFrom(math.MaxInt64-2)
	require.Equal(t, kept, (<-watchFrom(lost + 1)).CompactRevision)
	kept = putKeys(t, older, "kept/", 2).Revision
	require.Equal(t, kept, (<-future).Events[0].Kv.ModRevision)
	require.Empty(t, endless)

	older.Stop()
	older.Arguments = append(older.Arguments, "--replaces-cluster-id=abc")
	older.Start()
	client = older.NewClient()
	require.Eventually(t, func() bool {
		_, err := client.Get(t.Context(), "key", clientv3.WithRev(lost))
		return errors.Is(err, rpctypes.ErrCompacted)
	}, 30*time.Second, 10*time.Millisecond)
	written := putKeys(t, older, "new/", 1).Revision
	require.Greater(t, written, lost)
	require.Equal(t, written, (<-watchFrom(kept + 1)).Events[0].Kv.ModRevision)
	require.Positive(t, (<-watchFrom(lost + 1)).CompactRevision)
}

func TestForcedClusterReusesNoRevision(t *testing.T) {
	t.Parallel()
	for name, expectedKeyCount := range map[string]int64{"lagging survivor": 10, "empty survivor": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := membertest.StartCluster(t, 3)
			survivor := members[0]
			putKeys(t, survivor, "kept/", 10)
			survivor.Stop()
			lastSeen := putKeys(t, members[1], "lost/", 50)
			members[1].Stop()
			members[2].Stop()
			if expectedKeyCount == 0 {
				require.NoError(t, os.RemoveAll(survivor.DataDirectory))
				survivor.Arguments = append(survivor.Arguments, "--witness-directory", t.TempDir(), "--state-directory", t.TempDir())
			}
			survivor.Arguments = append(survivor.Arguments, "--force-new-cluster", "--initial-cluster", survivor.Name+"="+survivor.PeerURL)
			survivor.Start()
			requireNoRevisionReuse(t, members[:1], lastSeen, expectedKeyCount)
		})
	}
}

func TestClusterFoundedAgainBeforeARebootReusesNoRevision(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 2} {
		members := membertest.StartCluster(t, memberCount)
		lastSeen := putKeys(t, members[0], "lost/", 5)
		// One witness suffices, whichever member becomes the first leader.
		for _, witnessHolder := range members {
			for _, m := range members {
				m.Stop()
				require.NoError(t, os.RemoveAll(m.DataDirectory))
				if m != witnessHolder {
					m.Arguments = append(m.Arguments, "--witness-directory", t.TempDir())
				}
			}
			for _, m := range members {
				m.Start()
			}
			lastSeen = requireNoRevisionReuse(t, members, lastSeen, 0)
		}
	}
}

func TestForceFlagDoesNotOverrideKeepRevisions(t *testing.T) {
	t.Parallel()
	m := membertest.New(t, "a")
	m.RestoreBackup([]*membertest.Member{m}, snapshot.RestoreOptions{SnapshotPath: writeTemporaryFile(t, readTestData(t, "etcd.db")), Member: plannedMigration})
	m.Arguments = append(m.Arguments, "--force-new-cluster")
	m.Start()
	require.EqualValues(t, 19, getAllKeys(t, m.NewClient(), 0).Header.Revision)
}

// The leftover member lacks writes that the other two had acknowledged before they were restored again.
func TestRestoredMajorityDoesNotJoinLeftoverMember(t *testing.T) {
	t.Parallel()
	options := snapshot.RestoreOptions{SnapshotPath: writeTemporaryFile(t, readTestData(t, "etcd-empty.db"))}
	members := membertest.StartRestoredCluster(t, 3, options)
	leftover := members[0]
	leftover.Stop()
	putKeys(t, members[1], "lost/", 5)
	for _, m := range members[1:] {
		m.Stop()
		require.NoError(t, os.RemoveAll(m.DataDirectory))
		m.RestoreBackup(members, options)
	}
	for _, m := range members {
		m.Start()
	}
	client := leftover.NewClient()
	require.Eventually(t, func() bool {
		status, err := client.Status(t.Context(), leftover.ClientURL)
		return err == nil && strings.Contains(fmt.Sprint(status.Errors), "acknowledged writes may be lost")
	}, 30*time.Second, 50*time.Millisecond)
}
