package watch

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/tools/expectedfailure"
)

// etcd3gw reports no end of a stream, and has the default user agent of its HTTP library.
func TestWatchOfEtcd3gwOutlivesAStall(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "etcd3gw gets no further event", func(t *testing.T) {
		f := newFixture(t, Options{})
		s := newTestStream(t, f.hub)
		s.client, s.userAgent = Client{Kind: NonGRPCClient}, "python-requests/2.28.1"
		s.startServing(f.hub).createWatch(&pb.WatchCreateRequest{Key: []byte("a")})
		f.hub.AbortStreams(errors.New("the member is stalled"))
		f.Put("a", "1")
		_, err := s.receive()
		require.NoError(t, err, "etcd3gw gets no further event")
	})
}
