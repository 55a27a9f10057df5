package watch

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// etcd3gw reports no end of a stream, and has the default user agent of its HTTP library.
func TestWatchOfEtcd3gwOutlivesAStall(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	startWatch := func(client Client) *testStream {
		s := newTestStream(t, f.hub)
		s.client, s.userAgent = client, "python-requests/2.28.1"
		s.startServing(f.hub).createWatch(&pb.WatchCreateRequest{Key: []byte("a")})
		return s
	}
	etcd3gw, patroni, requiringLeader := startWatch(Client{Kind: NonGRPCClient}), startWatch(Client{Kind: Patroni}), startWatch(Client{Kind: NonGRPCClient, RequiresProgress: true})
	f.hub.AbortStreams(errors.New("the member is stalled"))
	f.Put("a", "1")
	require.Len(t, etcd3gw.requireResponse().Events, 1)
	for _, ended := range []*testStream{patroni, requiringLeader} {
		_, err := ended.receive()
		require.ErrorIs(t, err, ErrAborted)
	}
}
