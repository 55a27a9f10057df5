package member_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
)

func TestHashKVDoesNotChangeWhenItsRevisionIsCompacted(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1)[0]
	client := m.NewClient()
	for _, key := range []string{"b", "a", "b", "a"} {
		putValue(t, m, key, "value")
	}
	getHash := func(revision int64) uint32 {
		response, err := client.HashKV(t.Context(), m.ClientURL, revision)
		require.NoError(t, err)
		return response.Hash
	}
	expected := getHash(4)
	_, err := client.Compact(t.Context(), 4, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	require.Equal(t, expected, getHash(4))
	require.NotEqual(t, expected, getHash(5))
}
