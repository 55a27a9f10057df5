package backup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/backup"
)

func TestPrefixIsRestoredWithinALowLimitOfOperations(t *testing.T) {
	t.Parallel()
	runPrefixRestore(t, "--max-txn-ops=2", "value")
}

func TestPrefixIsRestoredWithinALowLimitOfRequestBytes(t *testing.T) {
	t.Parallel()
	runPrefixRestore(t, "--max-request-bytes=65536", strings.Repeat("v", 60000))
}

func TestPrefixIsRestoredWithTheLargestValueOfAPut(t *testing.T) {
	t.Parallel()
	const maxRequestBytes = 65536
	request := &pb.PutRequest{Key: []byte("/a/10"), Value: make([]byte, maxRequestBytes)}
	request.Value = request.Value[proto.Size(request)-maxRequestBytes:]
	runPrefixRestore(t, fmt.Sprint("--max-request-bytes=", maxRequestBytes), string(request.Value))
}

func runPrefixRestore(t *testing.T, memberFlag, value string) {
	const keyCount = 11
	member := membertest.StartCluster(t, 1, memberFlag)[0]
	client := member.NewClient()
	for index := range keyCount {
		_, err := client.Put(t.Context(), fmt.Sprint("/a/", index), value)
		require.NoError(t, err)
	}
	options := backup.PrefixOptions{Client: client, BackupPath: member.SaveBackup(), Prefix: "/a/"}
	_, err := client.Delete(t.Context(), "/a/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = backup.RestorePrefix(t.Context(), options)
	require.NoError(t, err)
	require.Len(t, readKeys(t, client, 0), keyCount)
}
