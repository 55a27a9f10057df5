package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"levee.example/levee/internal/server/member/membertest"
)

func TestCreatedHeaderSkipsNoEventOfALibraryThatResumesAfterIt(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1)[0]
	ctx, currentRevision := newWatchContext(t), putWatchedKeys(t, m.NewClient(), 5, 1)
	for _, c := range []struct {
		userAgent                       string
		startRevision, expectedRevision int64
	}{
		{"grpc-node-js/1", 3, 2},
		{"application grpc-java-netty/1", 3, 2},
		{"grpc-node-js/1", 0, currentRevision},
		// This client comes from a member that is ahead, and must not get its last events again.
		{"grpc-node-js/1", currentRevision + 3, currentRevision + 2},
		{"other", 3, currentRevision},
	} {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.ClientURL}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithUserAgent(c.userAgent)}})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		response := <-client.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithRev(c.startRevision), clientv3.WithCreatedNotify())
		require.True(t, response.Created, "%+v: error %v", c, response.Err())
		require.Equal(t, c.expectedRevision, response.Header.Revision, "%+v", c)
	}
}
