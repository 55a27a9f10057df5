package member_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

func TestMemberServesReadsWhileSyncsFindNoSpace(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "no space left on device", func(t *testing.T) {
		m := membertest.StartCluster(t, 1)[0]
		putValue(t, m, "key", "value")
		m.Stop()
		m.LogFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				return syscall.ENOSPC
			}
			return nil
		}))
		m.Start()
		response, err := m.NewClient().Get(t.Context(), "key", clientv3.WithSerializable())
		require.NoError(t, err)
		require.Len(t, response.Kvs, 1)
	})
}
