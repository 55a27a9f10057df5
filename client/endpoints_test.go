package client

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/server/member/membertest"
)

func TestDiscoveredEndpointsReachListsAndKeepThePreferredOne(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	seed := strings.TrimPrefix(members[0].ClientURL, "http://")
	c, err := New(Config{Config: clientv3.Config{Endpoints: []string{seed}, Logger: zap.NewNop()}, PreferredEndpoint: seed})
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	for range 20 {
		require.NoError(t, c.Sync(t.Context()))
		require.ElementsMatch(t, getEndpoints(members), c.endpoints)
		require.Equal(t, members[0].ClientURL, c.getNextEndpoint(""))
	}
}

// The race detector decides this test.
func TestDialDoesNotRaceWithAutomaticSync(t *testing.T) {
	t.Parallel()
	endpoint := membertest.New(t, "m0").ClientURL
	c := newTestClient(t, []string{endpoint})
	var update sync.WaitGroup
	update.Go(func() { c.Client.Client.SetEndpoints(endpoint) })
	_, err := c.getConnection(endpoint)
	update.Wait()
	require.NoError(t, err)
}
