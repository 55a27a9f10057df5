package regression

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

func TestFormerMembersThatResumeAfterARestoreRefuseTheirClients(t *testing.T) {
	f := startCluster(t, localcluster.Options{MemberCount: 3}, 256)
	restored, former, ctx := f.Member, f.cluster.GetMembers()[1:], verifytest.NewContext(t)
	runLevee := func(arguments ...string) {
		output, err := exec.CommandContext(ctx, verifytest.GetServerCommand(t)[0], arguments...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	backupPath, key := filepath.Join(t.TempDir(), "backup.db"), []byte("key")
	runLevee("snapshot", "save", backupPath, "--endpoints", restored.ClientURL)
	connection := f.newConnection(strings.TrimPrefix(former[0].ClientURL, "http://"))
	_, err := pb.NewKVClient(connection).Put(ctx, &pb.PutRequest{Key: key})
	require.NoError(t, err)
	watch, err := pb.NewWatchClient(connection).Watch(ctx)
	require.NoError(t, err)
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}}))
	_, err = watch.Recv()
	require.NoError(t, err)

	replaced, err := restored.GetStatus(ctx)
	require.NoError(t, err)
	for _, member := range former {
		require.NoError(t, member.Pause())
	}
	require.NoError(t, restored.Kill())
	require.NoError(t, os.RemoveAll(restored.DataDirectory))
	runLevee("snapshot", "restore", backupPath, "--name=other", "--data-dir", restored.DataDirectory, "--initial-advertise-peer-urls", restored.AdvertisePeerURL)
	formerArguments := restored.ExtraArguments
	restored.ExtraArguments = append([]string{"--name=other", "--initial-cluster=other=" + restored.AdvertisePeerURL}, formerArguments...)
	require.NoError(t, restored.Start())
	require.NoError(t, restored.WaitUntilReady(ctx))
	f.putKeys("restored/", 1, 1, 1)
	for _, member := range former {
		require.NoError(t, member.Resume())
	}

	const reason = "has answered in place of the voter"
	_, err = watch.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	require.Eventually(t, func() bool {
		response, err := former[0].GetStatus(ctx)
		return err == nil && strings.Contains(strings.Join(response.Errors, ""), reason)
	}, time.Minute, 10*time.Millisecond)
	readKey := func() (*pb.RangeResponse, error) {
		return pb.NewKVClient(f.newConnection(connection.Target())).Range(ctx, &pb.RangeRequest{Key: key, Serializable: true})
	}
	_, err = readKey()
	require.ErrorContains(t, err, reason)
	require.Eventually(t, func() bool {
		update := &pb.MemberUpdateRequest{ID: replaced.Header.MemberId, PeerURLs: []string{restored.AdvertisePeerURL}}
		_, err := pb.NewClusterClient(connection).MemberUpdate(ctx, update)
		return err == nil
	}, time.Minute, 10*time.Millisecond, "a suspended member refuses MemberUpdate")
	runLevee("snapshot", "save", backupPath, "--allow-stale", "--endpoints", former[0].ClientURL)
	f.putKeys("restored/", 1, 1, 1)

	ctx = verifytest.NewContext(t)
	require.NoError(t, restored.Kill())
	require.NoError(t, os.RemoveAll(restored.DataDirectory))
	restored.ExtraArguments = formerArguments
	require.NoError(t, restored.Start())
	require.NoError(t, f.cluster.WaitUntilReady(ctx))
	response, err := readKey()
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
}
