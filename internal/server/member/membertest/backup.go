package membertest

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	etcdsnapshot "go.etcd.io/etcd/client/v3/snapshot"
	"go.uber.org/zap"

	"levee.example/levee/internal/transfer/snapshot"
)

// SaveBackup uses the code of `etcdctl snapshot save`, and returns the file's path.
func (m *Member) SaveBackup() string {
	path := filepath.Join(m.t.TempDir(), "backup.db")
	_, err := etcdsnapshot.SaveWithVersion(m.t.Context(), zap.NewNop(), clientv3.Config{Endpoints: []string{m.ClientURL}, TLS: m.ClientTLS}, path)
	require.NoError(m.t, err)
	return path
}

// RestoreBackup creates the data directory of m, which is one of members.
func (m *Member) RestoreBackup(members []*Member, options snapshot.RestoreOptions) {
	options.FS, options.DataDirectory = vfs.Default, m.DataDirectory
	options.Member.Name, options.Member.AdvertisePeerURLs, options.Member.InitialCluster = m.Name, []string{m.PeerURL}, map[string][]string{}
	for _, member := range members {
		options.Member.InitialCluster[member.Name] = []string{member.PeerURL}
	}
	_, err := snapshot.Restore(m.t.Context(), options)
	require.NoError(m.t, err)
}

// StartRestoredCluster starts members that are restored with options, without --initial-cluster, and waits until each one serves.
func StartRestoredCluster(t testing.TB, memberCount int, options snapshot.RestoreOptions) []*Member {
	members := make([]*Member, memberCount)
	for index := range members {
		members[index] = New(t, fmt.Sprint("restored", index))
	}
	for _, m := range members {
		m.RestoreBackup(members, options)
		m.Start()
	}
	for _, m := range members {
		m.WaitUntilReady()
	}
	return members
}
