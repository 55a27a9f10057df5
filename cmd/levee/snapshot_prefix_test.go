package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
)

func TestPrefixWithALargeValueIsRestoredNearItsQuota(t *testing.T) {
	t.Parallel()
	member := membertest.StartCluster(t, 1, "--max-request-bytes=8388608", "--memory-budget=2GiB")[0]
	client, value := member.NewClient(), strings.Repeat("a", 3<<20)
	putKey := func(key string) {
		_, err := pb.NewKVClient(client.ActiveConnection()).Put(t.Context(), &pb.PutRequest{Key: []byte(key), Value: []byte(value)})
		require.NoError(t, err)
	}
	putKey("/team/a")
	path := member.SaveBackup()
	_, err := client.Delete(t.Context(), "/team/a")
	require.NoError(t, err)
	putKey("/team/z")
	operator := tenantOperator{t: t, member: member}
	operator.requireCommand("tenant set team --prefix /team/ --quota 4MiB")
	require.Contains(t, operator.requireCommand("snapshot restore-prefix "+path+" --prefix /team/"), "wrote 1 keys, deleted 1")
	response, err := client.Get(t.Context(), "/team/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.Equal(t, "/team/a", string(response.Kvs[0].Key))
}
