package formats

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
)

const (
	// archiveName holds dataDirectoryName and backupName.
	archiveName       = "files.zip"
	dataDirectoryName = "member0"
	backupName        = "backup.db"
	dataDumpName      = "data-directory.txt"
	backupDumpName    = "backup.txt"
)

func formatKeyValue(keyValue *mvccpb.KeyValue) string {
	if keyValue == nil {
		return "none"
	}
	return fmt.Sprintf("%q=%q create=%d mod=%d version=%d lease=%d", keyValue.Key, keyValue.Value, keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version, keyValue.Lease)
}

// dumpContents returns the keys at every retained revision, the events between them, the leases and the alarms.
func dumpContents(t *testing.T, client *clientv3.Client) string {
	var dump strings.Builder
	ctx := t.Context()
	current, err := client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(t, err)
	revision := current.Header.Revision
	for ; ; revision-- {
		response, err := client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision))
		if err != nil {
			require.ErrorIs(t, err, rpctypes.ErrCompacted)
			break
		}
		fmt.Fprintf(&dump, "revision %d\n", revision)
		for _, keyValue := range response.Kvs {
			fmt.Fprintf(&dump, "  %s\n", formatKeyValue(keyValue))
		}
	}
	// revision+1 is the compaction revision, whose events have no previous values.
	responses := client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision+2), clientv3.WithPrevKV())
	for revision < current.Header.Revision {
		response, isOpen := <-responses
		require.True(t, isOpen)
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			fmt.Fprintf(&dump, "%s %s\n  previous %s\n", event.Type, formatKeyValue(event.Kv), formatKeyValue(event.PrevKv))
			revision = event.Kv.ModRevision
		}
	}
	leases, err := client.Leases(ctx)
	require.NoError(t, err)
	for _, lease := range leases.Leases {
		details, err := client.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys())
		require.NoError(t, err)
		fmt.Fprintf(&dump, "lease %d ttl=%d keys=%q\n", lease.ID, details.GrantedTTL, details.Keys)
	}
	alarms, err := client.AlarmList(ctx)
	require.NoError(t, err)
	for _, alarm := range alarms.Alarms {
		fmt.Fprintf(&dump, "alarm %s member=%d\n", alarm.Alarm, alarm.MemberID)
	}
	return dump.String()
}

func extractFiles(t *testing.T, release string) (directory string) {
	archive, err := zip.OpenReader(filepath.Join("testdata", release, archiveName))
	require.NoError(t, err)
	defer func() { require.NoError(t, archive.Close()) }()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return directory
}

// requireContents starts member, compares it with the dump at dumpPath, and writes to it.
func requireContents(t *testing.T, member *membertest.Member, dumpPath string) {
	member.Start()
	member.WaitUntilReady()
	expected, err := os.ReadFile(dumpPath)
	require.NoError(t, err)
	client := member.NewClient()
	require.Equal(t, string(expected), dumpContents(t, client))
	_, err = client.AlarmDisarm(t.Context(), &clientv3.AlarmMember{})
	require.NoError(t, err)
	_, err = client.Put(t.Context(), "new", "value")
	require.NoError(t, err)
}

func TestFilesOfEveryReleaseAreRead(t *testing.T) {
	require.DirExists(t, filepath.Join("testdata", version.Levee), "run `make format-fixtures`")
	releases, err := os.ReadDir("testdata")
	require.NoError(t, err)
	for _, entry := range releases {
		release := entry.Name()
		t.Run(release+" data directory", func(t *testing.T) {
			member := membertest.New(t, dataDirectoryName)
			require.NoError(t, os.Rename(filepath.Join(extractFiles(t, release), dataDirectoryName), member.DataDirectory))
			requireContents(t, member, filepath.Join("testdata", release, dataDumpName))
		})
		t.Run(release+" backup", func(t *testing.T) {
			member := membertest.New(t, "restored")
			peerURLs := []string{member.PeerURL}
			_, err := snapshot.Restore(t.Context(), snapshot.RestoreOptions{
				FS: vfs.Default, SnapshotPath: filepath.Join(extractFiles(t, release), backupName), DataDirectory: member.DataDirectory,
				Member: consensus.RestoreOptions{Name: member.Name, AdvertisePeerURLs: peerURLs, InitialCluster: map[string][]string{member.Name: peerURLs}, KeepsRevisions: true},
			})
			require.NoError(t, err)
			requireContents(t, member, filepath.Join("testdata", release, backupDumpName))
		})
	}
}
